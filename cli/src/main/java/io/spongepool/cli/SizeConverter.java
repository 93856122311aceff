package io.spongepool.cli;

import io.spongepool.node.config.Units;
import picocli.CommandLine;

/** Parses a size option as the configuration file does. */
final class SizeConverter implements CommandLine.ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
        try {
            return Units.parseSize(text);
        } catch (IllegalArgumentException e) {
            throw new CommandLine.TypeConversionException(e.getMessage());
        }
    }
}
