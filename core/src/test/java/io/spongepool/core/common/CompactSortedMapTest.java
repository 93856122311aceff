package io.spongepool.core.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CompactSortedMapTest {
    private final CompactSortedMap<Long> map = new CompactSortedMap<>(value -> value);

    /** Each key is up to {@code spread} from a base that moves by {@code drift}. */
    @ParameterizedTest
    @CsvSource({"0, 3000", "1, 1", "1, 20", "-1, 1", "-1, 700"})
    void behavesLikeTreeMap(int drift, int spread) {
        Random random = new Random(spread);
        TreeMap<Long, Long> expected = new TreeMap<>();
        for (int step = 0; step < 20_000; step++) {
            long key = (long) drift * step + random.nextInt(spread);
            assertThat(map.get(key)).isEqualTo(expected.get(key));
            assertThat(map.put(key, key)).isEqualTo(expected.put(key, key));
            long removedKey = (long) drift * random.nextInt(step + 1) + random.nextInt(spread);
            assertThat(map.remove(removedKey)).isEqualTo(expected.remove(removedKey));
            assertThat(map.hasKeyBelow(removedKey)).isEqualTo(expected.lowerKey(removedKey) != null);
            assertThat(map.listValues(removedKey, removedKey + 9, 5))
                    .isEqualTo(expected.subMap(removedKey, removedKey + 9).values().stream()
                            .limit(5)
                            .toList());
            if (step % 5000 == 4000) {
                map.values().removeIf(value -> value % 500 > 20);
                expected.values().removeIf(value -> value % 500 > 20);
            }
        }
        assertThat(List.copyOf(map.entrySet())).isEqualTo(List.copyOf(expected.entrySet()));
        assertThat(map.values().toArray()).isEqualTo(expected.values().toArray());
        expected.keySet().forEach(map::remove);
        assertThat(map.size()).isZero();
        assertThat(map.values().iterator().hasNext()).isFalse();
    }

    @Test
    void rejectsValueWithOtherKey() {
        assertThatIllegalArgumentException().isThrownBy(() -> map.put(1L, 2L));
    }
}
