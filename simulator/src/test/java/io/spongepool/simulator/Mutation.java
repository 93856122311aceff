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
    /** Returns a class loader with the simulator and the changed core. {@code original} matches any whitespace. */
    URLClassLoader compile(Path directory) throws IOException {
        Path source = Path.of("../core/src/main/java/io/spongepool/core", file + ".java");
        String regex = original.replace(" ", "")
                .chars()
                .mapToObj(character -> Pattern.quote(Character.toString(character)))
                .collect(Collectors.joining("\\s*"));
        Matcher matcher = Pattern.compile(regex).matcher(Files.readString(source));
        assertThat(matcher.find()).as("%s contains %s", file, original).isTrue();
        Path changed = Files.writeString(
                directory.resolve(source.getFileName()), matcher.replaceAll(Matcher.quoteReplacement(replacement)));
        String classPath = System.getProperty("java.class.path");
        assertThat(ToolProvider.getSystemJavaCompiler()
                        .run(null, null, null, "-cp", classPath, "-d", directory.toString(), changed.toString()))
                .isZero();
        List<URL> urls = new ArrayList<>(List.of(directory.toUri().toURL()));
        for (String entry : classPath.split(File.pathSeparator, -1)) {
            urls.add(Path.of(entry).toUri().toURL());
        }
        return new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
    }
}
