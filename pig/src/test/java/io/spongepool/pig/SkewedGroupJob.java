package io.spongepool.pig;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.Properties;
import org.apache.pig.PigServer;
import org.apache.pig.data.Tuple;

/** The job of the tests and the benchmark: a skewed GROUP with a nested ORDER and DISTINCT, on MapReduce. */
public final class SkewedGroupJob {
    private SkewedGroupJob() {}

    /**
     * Arguments: {@code WORK_DIRECTORY ROW_COUNT SEED HOT_PERCENT [BARRIER_DIRECTORY]}. System properties become job
     * properties. Bags spill to {@code java.io.tmpdir}; all other files are in the work directory.
     */
    public static void main(String[] arguments) throws IOException {
        String workDirectory = Path.of(arguments[0]).toRealPath().toString();
        Path input = Path.of(workDirectory, "sales.tsv");
        writeSales(input, Long.parseLong(arguments[1]), Long.parseLong(arguments[2]), Integer.parseInt(arguments[3]));
        PigServer pig = createPigServer(workDirectory);
        pig.registerQuery("""
                DEFINE Digest io.spongepool.pig.DigestFunction('%s');
                keys = LOAD '%s' AS (shop:int, id:long);
                sales = FOREACH keys GENERATE io.spongepool.pig.PayloadFunction(id) AS receipt, shop, id;
                shops = GROUP sales BY shop;
                report = FOREACH shops {
                    ordered = ORDER sales BY id DESC;
                    receipts = DISTINCT sales.receipt;
                    GENERATE Digest(ordered), COUNT(receipts);
                };
                """.formatted(arguments.length > 4 ? arguments[4] : "", input));
        long digest = 0;
        long distinctCount = 0;
        for (Iterator<Tuple> rows = pig.openIterator("report"); rows.hasNext(); ) {
            Tuple row = rows.next();
            digest += (Long) row.get(0);
            distinctCount += (Long) row.get(1);
        }
        pig.shutdown();
        System.out.println("RESULT " + digest + " " + distinctCount);
    }

    static PigServer createPigServer(String workDirectory) throws IOException {
        Properties properties = new Properties();
        properties.setProperty("hadoop.tmp.dir", workDirectory);
        properties.setProperty("pig.temp.dir", workDirectory);
        properties.setProperty("mapreduce.jobtracker.staging.root.dir", workDirectory);
        properties.setProperty("exectype", "local");
        properties.putAll(System.getProperties());
        return new PigServer(properties);
    }

    private static void writeSales(Path file, long rowCount, long seed, int hotPercent) throws IOException {
        try (Writer writer = Files.newBufferedWriter(file)) {
            for (long id = seed; id < seed + rowCount; id++) {
                writer.write((id % 100 < hotPercent ? 0 : id % 997) + "\t" + id + "\n");
            }
        }
    }
}
