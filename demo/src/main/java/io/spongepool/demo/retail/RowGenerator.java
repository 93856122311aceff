package io.spongepool.demo.retail;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.io.BytesWritable;
import org.apache.hadoop.mapreduce.InputSplit;
import org.apache.hadoop.mapreduce.RecordReader;
import org.apache.hadoop.mapreduce.TaskAttemptContext;

/** One map task's rows: sales with Zipf-distributed sellers and incompressible receipts. Map 0 adds the sellers. */
final class RowGenerator extends RecordReader<SaleKey, BytesWritable> {
    private static final int SELLER_COUNT = 10_000;

    /** Gives the largest seller 61% of the sales. */
    private static final double ZIPF_EXPONENT = 2;

    private static final int RECEIPT_BYTES = 496;

    private final double[] cumulativeWeights = new double[SELLER_COUNT];
    private final SaleKey key = new SaleKey();
    private final BytesWritable value = new BytesWritable();
    private SplittableRandom random = new SplittableRandom(0);
    private long firstSaleId;
    private long saleCount;
    private long saleIndex;
    private int remainingSellers;

    @Override
    public void initialize(InputSplit split, TaskAttemptContext context) {
        Configuration configuration = context.getConfiguration();
        int mapIndex = context.getTaskAttemptID().getTaskID().getId();
        random = new SplittableRandom(configuration.getLong(RetailJob.SEED, 0) + mapIndex).split();
        saleCount = configuration.getLongBytes(RetailJob.MAP_BYTES, 1 << 20) / (SaleKey.BYTES + RECEIPT_BYTES);
        firstSaleId = mapIndex * saleCount;
        remainingSellers = mapIndex == 0 ? SELLER_COUNT : 0;
        double totalWeight = 0;
        for (int sellerId = 0; sellerId < SELLER_COUNT; sellerId++) {
            totalWeight += Math.pow(sellerId + 1, -ZIPF_EXPONENT);
            cumulativeWeights[sellerId] = totalWeight;
        }
    }

    @Override
    public boolean nextKeyValue() {
        if (remainingSellers > 0) {
            generateSeller(--remainingSellers);
        } else if (saleIndex < saleCount) {
            generateSale(firstSaleId + saleIndex++);
        } else {
            return false;
        }
        return true;
    }

    private void generateSeller(int sellerId) {
        key.setFields(sellerId, 0, 0);
        byte[] name = ("seller-" + sellerId).getBytes(UTF_8);
        value.set(name, 0, name.length);
    }

    private void generateSale(long saleId) {
        int index = Arrays.binarySearch(cumulativeWeights, random.nextDouble(cumulativeWeights[SELLER_COUNT - 1]));
        key.setFields(index < 0 ? -index - 1 : index, random.nextInt(1, 100_000), saleId);
        value.setSize(RECEIPT_BYTES);
        ByteBuffer receipt = ByteBuffer.wrap(value.getBytes(), 0, RECEIPT_BYTES);
        while (receipt.hasRemaining()) {
            receipt.putLong(random.nextLong());
        }
    }

    @Override
    public SaleKey getCurrentKey() {
        return key;
    }

    @Override
    public BytesWritable getCurrentValue() {
        return value;
    }

    @Override
    public float getProgress() {
        return (float) saleIndex / (float) Math.max(1, saleCount);
    }

    @Override
    public void close() {}
}
