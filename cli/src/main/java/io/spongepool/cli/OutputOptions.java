package io.spongepool.cli;

import picocli.CommandLine.Option;

/** The options of the commands that print tables. */
final class OutputOptions {
    private static final int DEFAULT_ROW_COUNT = 20;

    @Option(names = "--json", description = "Print one JSON object.")
    boolean json;

    @Option(names = "--all", description = "Do not limit tables to " + DEFAULT_ROW_COUNT + " rows.")
    boolean allRows;

    int getMaxRowCount() {
        return allRows ? Integer.MAX_VALUE : DEFAULT_ROW_COUNT;
    }
}
