package io.spongepool.hadoop;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import org.apache.hadoop.conf.Configured;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.IntWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.map.TokenCounterMapper;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.mapreduce.lib.reduce.IntSumReducer;
import org.apache.hadoop.util.Tool;
import org.apache.hadoop.util.ToolRunner;

/** The job that tests run as a separate process. Arguments: {@code [-Dproperty=value]... INPUT OUTPUT}. */
public final class WordCountJob extends Configured implements Tool {
    /** If set, each attempt of reducer 0 waits at a barrier in this directory, with all of its runs written. */
    static final String BARRIER_DIRECTORY = "test.barrier.directory";

    /** If true, the driver's JVM outlives the job until its standard input ends. */
    static final String KEEP_ALIVE = "test.keep-alive";

    public static void main(String[] arguments) throws Exception {
        System.exit(ToolRunner.run(new WordCountJob(), arguments));
    }

    @Override
    public int run(String[] arguments) throws Exception {
        Job job = Job.getInstance(getConf());
        job.setMapperClass(TokenCounterMapper.class);
        job.setReducerClass(BarrierReducer.class);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(IntWritable.class);
        FileInputFormat.addInputPath(job, new Path(arguments[0]));
        FileOutputFormat.setOutputPath(job, new Path(arguments[1]));
        boolean succeeded = job.waitForCompletion(true);
        if (getConf().getBoolean(KEEP_ALIVE, false)) {
            System.in.readAllBytes();
        }
        return succeeded ? 0 : 1;
    }

    /** Attempt N creates {@code N.waiting}, and then waits for {@code N.resume} or {@code N.throw}. */
    public static final class BarrierReducer extends IntSumReducer<Text> {
        @Override
        protected void setup(Context context) throws IOException, InterruptedException {
            String directory = context.getConfiguration().get(BARRIER_DIRECTORY);
            if (directory == null || context.getTaskAttemptID().getTaskID().getId() != 0) {
                return;
            }
            int attemptIndex = context.getTaskAttemptID().getId();
            Files.writeString(
                    new File(directory, attemptIndex + ".waiting").toPath(),
                    context.getTaskAttemptID() + " " + ProcessHandle.current().pid());
            while (!new File(directory, attemptIndex + ".resume").exists()) {
                if (new File(directory, attemptIndex + ".throw").exists()) {
                    throw new IOException("Injected reducer failure");
                }
                context.progress();
                Thread.sleep(20);
            }
        }
    }
}
