package io.spongepool.spark;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class Spark3Test extends AbstractSparkTest {
    Spark3Test() {
        super(8);
    }

    @ParameterizedTest
    @CsvSource({
        "2.12:3.3.4, 8",
        "2.12:3.3.4, 11",
        "2.13:3.3.4, 17",
        "2.12:3.4.4, 8",
        "2.12:3.4.4, 11",
        "2.12:3.4.4, 17",
        "2.13:3.5.10, 11",
        "2.12:3.5.10, 17"
    })
    @Tag("long")
    void runsOnOtherVersions(String versions, int javaVersion) throws IOException {
        verifyVersions(versions, javaVersion);
    }

    @Override
    protected List<String> readEngineJars() throws IOException {
        return readClassPath("runtime-3.5/target/classpath");
    }

    @Test
    @Tag("long")
    @Override
    void freesSpillsOfFailedAndSpeculativelyKilledAttempts() throws IOException {
        super.freesSpillsOfFailedAndSpeculativelyKilledAttempts();
    }
}
