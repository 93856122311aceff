package io.spongepool.systemtests.client;

/** The same on each Java version for a file that starts in the task's own segments. */
class ShortCircuitJavaVersionTest extends JavaVersionTest {
    @Override
    boolean usesShortCircuit() {
        return true;
    }
}
