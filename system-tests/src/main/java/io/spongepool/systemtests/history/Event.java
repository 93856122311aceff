package io.spongepool.systemtests.history;

/** One line of a history file: the fields in this order, separated by tabs. */
record Event(
        long timeMillis, Phase phase, Operation operation, int nodeIndex, String actor, Extent extent, String detail) {
    static final String HEADER = "# spongepool history 1";
    private static final int FIELD_COUNT = 10;

    enum Phase {
        BEGIN,
        OK,
        ERROR
    }

    /** A range of a task's file, with the CRC-32 of the bytes sent or received. */
    record Extent(int fileIndex, long offset, long length, long checksum) {
        static final Extent NONE = new Extent(0, 0, 0, 0);
    }

    static Event parseLine(String line) {
        String[] fields = line.split("\t", -1);
        if (fields.length != FIELD_COUNT) {
            throw new IllegalArgumentException("Expected " + FIELD_COUNT + " fields, but found " + fields.length);
        }
        Extent extent = new Extent(
                Integer.parseInt(fields[5]),
                Long.parseLong(fields[6]),
                Long.parseLong(fields[7]),
                Long.parseLong(fields[8]));
        return new Event(
                Long.parseLong(fields[0]),
                Phase.valueOf(fields[1]),
                Operation.valueOf(fields[2]),
                Integer.parseInt(fields[3]),
                fields[4],
                extent,
                fields[9]);
    }

    String formatLine() {
        return timeMillis + "\t" + phase + "\t" + operation + "\t" + nodeIndex + "\t" + actor + "\t"
                + extent.fileIndex() + "\t" + extent.offset() + "\t" + extent.length() + "\t" + extent.checksum() + "\t"
                + detail.replace('\t', ' ').replace('\n', ' ');
    }
}
