package io.spongepool.systemtests.client;

/** The same contract for files that the task stores itself, wholly or up to where the grant ends. */
class ShortCircuitSpillFileTest extends SpillFileTest {
    @Override
    boolean usesShortCircuit() {
        return true;
    }
}
