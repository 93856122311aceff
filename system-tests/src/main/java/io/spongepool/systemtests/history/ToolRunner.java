package io.spongepool.systemtests.history;

import io.spongepool.node.config.Units;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine;

/** Runs a tool's command line, with sizes and durations in the syntax of the node's settings. */
final class ToolRunner {
    static final class SizeConverter implements CommandLine.ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            return Units.parseSize(text);
        }
    }

    private ToolRunner() {}

    static void runTool(Callable<Integer> tool, String[] arguments) {
        System.exit(new CommandLine(tool)
                .registerConverter(Duration.class, Units::parseDuration)
                .execute(arguments));
    }
}
