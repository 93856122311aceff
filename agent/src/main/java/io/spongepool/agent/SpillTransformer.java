package io.spongepool.agent;

import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.lang.instrument.ClassFileTransformer;
import java.security.ProtectionDomain;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Applies a plan completely or not at all: every class is checked when the first of them loads. Thread-safe. */
public final class SpillTransformer implements ClassFileTransformer {
    private final RewritePlan plan;
    private final ClassLoader engineLoader;
    private final PrintStream warnings;
    private @Nullable Boolean planMatches;
    private boolean hasWarned;

    /**
     * Creates a transformer.
     *
     * @param engineLoader the loader of the hooks, which must also be the engine's because they call each other
     * @param warnings a stream and not a logger, because initializing a logger during class loading can deadlock
     */
    public SpillTransformer(RewritePlan plan, ClassLoader engineLoader, PrintStream warnings) {
        this.plan = plan;
        this.engineLoader = engineLoader;
        this.warnings = warnings;
    }

    @Override
    public byte @Nullable [] transform(
            @Nullable ClassLoader loader,
            @Nullable String className,
            @Nullable Class<?> redefinedClass,
            @Nullable ProtectionDomain domain,
            byte[] classFile) {
        if (className == null || !plan.sitesByClass().containsKey(className)) {
            return null;
        }
        if (!engineLoader.equals(loader)) {
            printWarningOnce(className + " is not loaded from the JVM's class path");
            return null;
        }
        return isPlanMatching() ? ClassRewriter.rewriteClass(plan, classFile) : null;
    }

    private synchronized boolean isPlanMatching() {
        if (planMatches == null) {
            try {
                checkAllClasses();
                planMatches = true;
            } catch (IOException | RuntimeException e) {
                planMatches = false;
                printWarningOnce(String.valueOf(e.getMessage()));
            }
        }
        return planMatches;
    }

    private void checkAllClasses() throws IOException {
        for (String className : new TreeSet<>(plan.sitesByClass().keySet())) {
            try (InputStream input = engineLoader.getResourceAsStream(className + ".class")) {
                if (input == null) {
                    throw new IOException(className + " does not exist");
                }
                ClassRewriter.rewriteClass(plan, input.readAllBytes());
            }
        }
    }

    private synchronized void printWarningOnce(String reason) {
        if (!hasWarned) {
            hasWarned = true;
            warnings.println(
                    "Spongepool is disabled and spills go to local disk, because the agent does not match this "
                            + plan.engineName() + " installation: " + reason);
        }
    }
}
