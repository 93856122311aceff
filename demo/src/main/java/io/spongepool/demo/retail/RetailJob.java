package io.spongepool.demo.retail;

import java.io.IOException;
import java.io.InputStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Paths;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Properties;
import org.apache.hadoop.conf.Configured;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.BytesWritable;
import org.apache.hadoop.mapreduce.Counter;
import org.apache.hadoop.mapreduce.CounterGroup;
import org.apache.hadoop.mapreduce.Counters;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.TaskCounter;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.util.Tool;
import org.apache.hadoop.util.ToolRunner;

/**
 * A reduce-side join of sellers with Zipf-skewed sales. It is an ordinary Hadoop job with no Spongepool code.
 * Arguments: {@code [-Dproperty=value]... OUTPUT_DIRECTORY RESULT_FILE}; see {@link JobResult}.
 */
public final class RetailJob extends Configured implements Tool {
    public static final String MAP_COUNT = "retail.map.count";
    public static final String MAP_BYTES = "retail.map.bytes";
    public static final String SEED = "retail.seed";

    /** Lets the local runner keep map output off the reducer's disk, as on a cluster, where other workers hold it. */
    static final String MAP_DIRECTORY = "retail.map.directory";

    private static final long POLL_MILLIS = 10;
    private static final long PROGRESS_INTERVAL_NANOS = 2_000_000_000L;

    public static void main(String[] arguments) throws Exception {
        System.exit(ToolRunner.run(new RetailJob(), arguments));
    }

    @Override
    public int run(String[] arguments) throws Exception {
        if (arguments.length != 2) {
            System.err.println("Usage: RetailJob [-Dproperty=value]... OUTPUT_DIRECTORY RESULT_FILE");
            return 2;
        }
        Path outputDirectory = new Path(arguments[0]);
        Job job = createJob(outputDirectory);
        long startNanos = System.nanoTime();
        job.submit();
        for (long nextReportNanos = startNanos + PROGRESS_INTERVAL_NANOS; !job.isComplete(); ) {
            if (System.nanoTime() - nextReportNanos >= 0) {
                printProgress(job.getCounters());
                nextReportNanos = System.nanoTime() + PROGRESS_INTERVAL_NANOS;
            }
            Thread.sleep(POLL_MILLIS);
        }
        long elapsedNanos = System.nanoTime() - startNanos;
        if (!job.isSuccessful()) {
            System.err.println("The job failed: " + job.getStatus().getFailureInfo());
            return 1;
        }
        Properties result = new Properties();
        for (CounterGroup group : job.getCounters()) {
            for (Counter counter : group) {
                result.setProperty(counter.getName(), Long.toString(counter.getValue()));
            }
        }
        result.setProperty(JobResult.ELAPSED_NANOS, Long.toString(elapsedNanos));
        result.setProperty(JobResult.OUTPUT_DIGEST, digestOutput(outputDirectory));
        try (Writer writer = Files.newBufferedWriter(Paths.get(arguments[1]))) {
            result.store(writer, null);
        }
        System.out.println("  output SHA-256 " + result.getProperty(JobResult.OUTPUT_DIGEST));
        return 0;
    }

    /** Uses counters, because the local runner's progress fractions are not monotonic. */
    private static void printProgress(Counters counters) {
        System.out.printf(
                "  mapped %,5d MiB, shuffled %,5d MiB, joined %,10d rows%n",
                counters.findCounter(TaskCounter.MAP_OUTPUT_MATERIALIZED_BYTES).getValue() >> 20,
                counters.findCounter(TaskCounter.REDUCE_SHUFFLE_BYTES).getValue() >> 20,
                counters.findCounter(TaskCounter.REDUCE_INPUT_RECORDS).getValue());
    }

    private Job createJob(Path outputDirectory) throws IOException {
        Job job = Job.getInstance(getConf(), "retail join");
        job.setJarByClass(RetailJob.class);
        job.setInputFormatClass(RetailInputFormat.class);
        job.setMapperClass(RowMapper.class);
        job.setMapOutputKeyClass(SaleKey.class);
        job.setMapOutputValueClass(BytesWritable.class);
        job.setPartitionerClass(SaleKey.SellerPartitioner.class);
        job.setSortComparatorClass(SaleKey.SortComparator.class);
        job.setGroupingComparatorClass(SaleKey.SellerComparator.class);
        job.setReducerClass(SellerReducer.class);
        FileOutputFormat.setOutputPath(job, outputDirectory);
        return job;
    }

    private String digestOutput(Path outputDirectory) throws IOException, NoSuchAlgorithmException {
        MessageDigest digest = MessageDigest.getInstance("SHA-256");
        FileSystem fileSystem = outputDirectory.getFileSystem(getConf());
        FileStatus[] parts =
                fileSystem.listStatus(outputDirectory, path -> path.getName().startsWith("part-"));
        Arrays.sort(parts);
        for (FileStatus part : parts) {
            try (InputStream input = fileSystem.open(part.getPath())) {
                digest.update(input.readAllBytes());
            }
        }
        return HexFormat.of().formatHex(digest.digest());
    }
}
