package io.spongepool.client;

/** Loads the classes of a first write and read while a new JVM opens its first session. Each takes half a millisecond. */
final class ClassPreloader extends Thread {
    private ClassPreloader() {
        super("spongepool-preload");
        setDaemon(true);
    }

    static void startLoading() {
        new ClassPreloader().start();
    }

    @Override
    public void run() {
        try {
            initializeClass(SpillFile.class);
            initializeClass(LocalFile.class);
            initializeClass(SpillOutputStream.class);
            initializeClass(LocalWriter.class);
            initializeClass(LocalSegment.class);
            initializeClass(LocalExtent.class);
            initializeClass(SpillInputStream.class);
            initializeClass(LocalReader.class);
        } catch (ClassNotFoundException | LinkageError e) {
            // The task's own first use of the class reports it.
        }
    }

    private static void initializeClass(Class<?> type) throws ClassNotFoundException {
        Class.forName(type.getName());
    }
}
