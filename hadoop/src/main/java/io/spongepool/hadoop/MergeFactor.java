package io.spongepool.hadoop;

import io.spongepool.adapter.StoredInputStream;
import org.apache.hadoop.io.compress.BZip2Codec;
import org.apache.hadoop.io.compress.DefaultCodec;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapreduce.CryptoUtils;
import org.apache.hadoop.mapreduce.MRJobConfig;

/**
 * Chooses the fan-in of merges. Hadoop's default of 10 avoids disk seeks by rewriting the data; Spongepool prefetches
 * whole chunks, so only the readers' memory limits it. See journal/hadoop-merge-factor.md.
 */
final class MergeFactor {
    private static final int MAX_AUTOMATIC_FACTOR = 1000;

    /** Codec buffers are mostly off-heap, and a default container has a quarter of its heap size for those. */
    private static final int HEAP_DIVISOR = 10;

    private static final long PLAIN_READER_BYTES = StoredInputStream.BUFFER_BYTES + 16 * 1024L;
    private static final long CODEC_READER_BYTES = 768L << 10;
    private static final long BZIP2_READER_BYTES = 5L << 20;

    private MergeFactor() {}

    static int chooseFactor(JobConf job, long heapBytes) {
        String override = job.getTrimmed(SpongepoolProperties.MERGE_FACTOR, "");
        if (!override.isEmpty()) {
            return parseFactor(override);
        }
        int affordable = (int) Math.min(MAX_AUTOMATIC_FACTOR, heapBytes / HEAP_DIVISOR / estimateReaderBytes(job));
        return Math.max(affordable, getStockFactor(job));
    }

    static int getStockFactor(JobConf job) {
        return job.getInt(MRJobConfig.IO_SORT_FACTOR, MRJobConfig.DEFAULT_IO_SORT_FACTOR);
    }

    private static long estimateReaderBytes(JobConf job) {
        long cipherBytes = CryptoUtils.isEncryptedSpillEnabled(job)
                ? 2
                        * 1024L
                        * job.getInt(
                                MRJobConfig.MR_ENCRYPTED_INTERMEDIATE_DATA_BUFFER_KB,
                                MRJobConfig.DEFAULT_MR_ENCRYPTED_INTERMEDIATE_DATA_BUFFER_KB)
                : 0;
        return PLAIN_READER_BYTES + cipherBytes + estimateCodecBytes(job);
    }

    private static long estimateCodecBytes(JobConf job) {
        if (!job.getCompressMapOutput()) {
            return 0;
        }
        return BZip2Codec.class.isAssignableFrom(job.getMapOutputCompressorClass(DefaultCodec.class))
                ? BZIP2_READER_BYTES
                : CODEC_READER_BYTES;
    }

    private static int parseFactor(String text) {
        if (!text.matches("[0-9]{1,5}") || Integer.parseInt(text) < 2) {
            throw new IllegalArgumentException(
                    SpongepoolProperties.MERGE_FACTOR + " must be an integer from 2 to 99999, but is '" + text + "'");
        }
        return Integer.parseInt(text);
    }
}
