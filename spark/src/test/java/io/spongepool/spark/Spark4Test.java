package io.spongepool.spark;

class Spark4Test extends AbstractSparkTest {
    Spark4Test() {
        super("target/classpath", "2.13");
    }
}
