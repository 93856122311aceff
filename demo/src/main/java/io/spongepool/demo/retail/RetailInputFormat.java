package io.spongepool.demo.retail;

import java.io.DataInput;
import java.io.DataOutput;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.io.BytesWritable;
import org.apache.hadoop.io.Writable;
import org.apache.hadoop.mapreduce.InputFormat;
import org.apache.hadoop.mapreduce.InputSplit;
import org.apache.hadoop.mapreduce.JobContext;
import org.apache.hadoop.mapreduce.RecordReader;
import org.apache.hadoop.mapreduce.TaskAttemptContext;

/** Generates the seller and sale tables, so that the job needs no input files. */
public final class RetailInputFormat extends InputFormat<SaleKey, BytesWritable> {
    @Override
    public List<InputSplit> getSplits(JobContext context) {
        return Stream.<InputSplit>generate(GeneratedSplit::new)
                .limit(context.getConfiguration().getInt(RetailJob.MAP_COUNT, 1))
                .toList();
    }

    @Override
    public RecordReader<SaleKey, BytesWritable> createRecordReader(InputSplit split, TaskAttemptContext context) {
        return new RowGenerator();
    }

    /** Has no state, because the map task's index selects the rows. */
    public static final class GeneratedSplit extends InputSplit implements Writable {
        @Override
        public long getLength() {
            return 0;
        }

        @Override
        public String[] getLocations() {
            return new String[0];
        }

        @Override
        public void write(DataOutput output) {}

        @Override
        public void readFields(DataInput input) {}
    }
}
