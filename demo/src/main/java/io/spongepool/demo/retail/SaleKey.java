package io.spongepool.demo.retail;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.hadoop.io.BytesWritable;
import org.apache.hadoop.io.WritableComparable;
import org.apache.hadoop.io.WritableComparator;
import org.apache.hadoop.mapreduce.Partitioner;

/** Orders rows by seller, price and sale id. A seller's own row has price 0, so it precedes the seller's sales. */
public final class SaleKey implements WritableComparable<SaleKey> {
    static final int BYTES = 16;

    private static final int PRICE_OFFSET = 4;
    private static final int SALE_ID_OFFSET = 8;

    private final byte[] bytes = new byte[BYTES];
    private final ByteBuffer fields = ByteBuffer.wrap(bytes);

    /** No argument is negative, so byte order equals numeric order. */
    void setFields(int sellerId, int priceCents, long saleId) {
        fields.putInt(0, sellerId).putInt(PRICE_OFFSET, priceCents).putLong(SALE_ID_OFFSET, saleId);
    }

    int getSellerId() {
        return fields.getInt(0);
    }

    int getPriceCents() {
        return fields.getInt(PRICE_OFFSET);
    }

    @Override
    public void write(DataOutput output) throws IOException {
        output.write(bytes);
    }

    @Override
    public void readFields(DataInput input) throws IOException {
        input.readFully(bytes);
    }

    @Override
    public int compareTo(SaleKey other) {
        return Arrays.compareUnsigned(bytes, other.bytes);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof SaleKey key && Arrays.equals(bytes, key.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }

    /** Compares serialized keys. */
    public static final class SortComparator extends WritableComparator {
        @Override
        public int compare(
                byte[] left, int leftOffset, int leftLength, byte[] right, int rightOffset, int rightLength) {
            return compareBytes(left, leftOffset, BYTES, right, rightOffset, BYTES);
        }
    }

    /** Groups serialized keys by seller. */
    public static final class SellerComparator extends WritableComparator {
        @Override
        public int compare(
                byte[] left, int leftOffset, int leftLength, byte[] right, int rightOffset, int rightLength) {
            return Integer.compare(readInt(left, leftOffset), readInt(right, rightOffset));
        }
    }

    /** Sends all rows of a seller to one reducer. */
    public static final class SellerPartitioner extends Partitioner<SaleKey, BytesWritable> {
        @Override
        public int getPartition(SaleKey key, BytesWritable value, int partitionCount) {
            return key.getSellerId() % partitionCount;
        }
    }
}
