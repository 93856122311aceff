package io.spongepool.hadoop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.apache.hadoop.io.compress.BZip2Codec;
import org.apache.hadoop.io.compress.SnappyCodec;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MergeFactorTest {
    private static final long HEAP_BYTES = 800 * Fixtures.MIB;

    private final JobConf job = new JobConf(false);

    @Test
    void limitsReadersToATenthOfTheHeap() {
        assertThat(MergeFactor.chooseFactor(job, HEAP_BYTES)).isEqualTo(1000);
        assertThat(MergeFactor.chooseFactor(job, HEAP_BYTES / 8)).isEqualTo(128);
        job.setMapOutputCompressorClass(SnappyCodec.class);
        assertThat(MergeFactor.chooseFactor(job, HEAP_BYTES)).isEqualTo(96);
        job.setBoolean(MRJobConfig.MR_ENCRYPTED_INTERMEDIATE_DATA, true);
        assertThat(MergeFactor.chooseFactor(job, HEAP_BYTES)).isEqualTo(74);
        job.setMapOutputCompressorClass(BZip2Codec.class);
        assertThat(MergeFactor.chooseFactor(job, HEAP_BYTES)).isEqualTo(15);
    }

    @Test
    void keepsLargerStockFactorUnlessOverridden() {
        job.setInt(MRJobConfig.IO_SORT_FACTOR, 2000);
        assertThat(MergeFactor.chooseFactor(job, HEAP_BYTES)).isEqualTo(2000);
        job.set(SpongepoolProperties.MERGE_FACTOR, " 7\r\n");
        assertThat(MergeFactor.chooseFactor(job, HEAP_BYTES)).isEqualTo(7);
    }

    @ParameterizedTest
    @ValueSource(strings = {"1", "-5", "wide", "99999999999"})
    void rejectsInvalidOverride(String text) {
        job.set(SpongepoolProperties.MERGE_FACTOR, text);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> MergeFactor.chooseFactor(job, HEAP_BYTES))
                .withMessageContainingAll(SpongepoolProperties.MERGE_FACTOR, text);
    }
}
