package io.spongepool.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocalSegmentTest {
    private static final String MOUNT_TABLE = """
            /dev/sdb /data/1 xfs rw 0 0
            /dev/sda / ext4 rw 0 0
            /dev/sdc /data/2 xfs rw 0 0
            /dev/sdd /data/2 btrfs rw 0 0
            /dev/sde /disk\\040a xfs rw 0 0
            """;

    @ParameterizedTest
    @CsvSource({"/data/1/tasks/a, xfs", "/data/10/a, ext4", "/data/2/a, btrfs", "/disk a/b, xfs"})
    void findsFileSystemTypeOfPath(String path, String expectedType) {
        assertThat(LocalSegment.findFileSystemType(path, MOUNT_TABLE)).isEqualTo(expectedType);
    }
}
