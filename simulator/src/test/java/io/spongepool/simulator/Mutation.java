package io.spongepool.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.tools.ToolProvider;

/** A change to one source file of the core. It is compiled at test time, so production code needs no switch. */
record Mutation(String file, String original, String replacement) {
    private static final String CLASS_PATH = System.getProperty("java.class.path");

    /** Compiles the changed file into {@code directory}. {@code original} matches any whitespace. */
    private void compileSource(Path directory) throws IOException {
        Path source = Path.of("../core/src/main/java/io/spongepool/core", file + ".java");
        String regex = original.replace(" ", "")
                .chars()
                .mapToObj(character -> Pattern.quote(Character.toString(character)))
                .collect(Collectors.joining("\\s*"));
        Matcher matcher = Pattern.compile(regex).matcher(Files.readString(source));
        assertThat(matcher.find()).as("%s contains %s", file, original).isTrue();
        Path changed = Files.writeString(
                directory.resolve(source.getFileName()), matcher.replaceAll(Matcher.quoteReplacement(replacement)));

        assertThat(ToolProvider.getSystemJavaCompiler()
                        .run(null, null, null, "-cp", CLASS_PATH, "-d", directory.toString(), changed.toString()))
                .isZero();
    }

    /** Returns a class loader with the simulator and the changed core. Each mutation must change a different file. */
    static URLClassLoader createClassLoader(List<Mutation> mutations, Path directory) throws IOException {
        for (Mutation mutation : mutations) {
            mutation.compileSource(directory);
        }
        List<URL> urls = new ArrayList<>(List.of(directory.toUri().toURL()));
        for (String entry : CLASS_PATH.split(File.pathSeparator, -1)) {
            urls.add(Path.of(entry).toUri().toURL());
        }
        return new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
    }
}
