package io.spongepool.spark;

import java.io.IOException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class Spark3Test extends AbstractSparkTest {
    Spark3Test() {
        super("runtime-3.5/target/classpath", "2.12");
    }

    @Test
    @Tag("long")
    @Override
    void freesSpillsOfFailedAndSpeculativelyKilledAttempts() throws IOException {
        super.freesSpillsOfFailedAndSpeculativelyKilledAttempts();
    }
}
