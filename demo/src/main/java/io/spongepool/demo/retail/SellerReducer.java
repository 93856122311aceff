package io.spongepool.demo.retail;

import java.io.IOException;
import java.util.zip.CRC32C;
import org.apache.hadoop.io.BytesWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Reducer;

/**
 * Joins a seller with its sales, and writes the name, sale count, revenue, number of distinct prices and a checksum.
 * The checksum covers every receipt in sort order, so a lost, changed or reordered record changes the output.
 */
public final class SellerReducer extends Reducer<SaleKey, BytesWritable, Text, Text> {
    @Override
    protected void reduce(SaleKey key, Iterable<BytesWritable> rows, Context context)
            throws IOException, InterruptedException {
        Text name = new Text();
        CRC32C checksum = new CRC32C();
        long saleCount = 0;
        long revenueCents = 0;
        int priceCount = 0;
        int previousPrice = 0;
        for (BytesWritable row : rows) {
            // Hadoop updates key as the iteration advances.
            int price = key.getPriceCents();
            if (price == 0) {
                name.set(row.getBytes(), 0, row.getLength());
                continue;
            }
            saleCount++;
            revenueCents += price;
            priceCount += price == previousPrice ? 0 : 1;
            previousPrice = price;
            checksum.update(row.getBytes(), 0, row.getLength());
        }
        if (saleCount > 0) {
            context.write(
                    name, new Text(saleCount + "\t" + revenueCents + "\t" + priceCount + "\t" + checksum.getValue()));
        }
    }
}
