package io.spongepool.spark;

class Spark3Test extends AbstractSparkTest {
    Spark3Test() {
        super("runtime-3.5/target/classpath", "2.12");
    }
}
