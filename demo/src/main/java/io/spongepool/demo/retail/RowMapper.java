package io.spongepool.demo.retail;

import org.apache.hadoop.io.BytesWritable;
import org.apache.hadoop.mapreduce.MRConfig;
import org.apache.hadoop.mapreduce.Mapper;

/** Emits rows unchanged, into {@link RetailJob#MAP_DIRECTORY} if that is set. */
public final class RowMapper extends Mapper<SaleKey, BytesWritable, SaleKey, BytesWritable> {
    @Override
    protected void setup(Context context) {
        String directory = context.getConfiguration().get(RetailJob.MAP_DIRECTORY);
        if (directory != null) {
            context.getConfiguration().set(MRConfig.LOCAL_DIR, directory + "/" + context.getTaskAttemptID());
        }
    }
}
