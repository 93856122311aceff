package io.spongepool.spark;

import io.spongepool.adapter.FailureRecord;
import java.util.List;
import java.util.ListIterator;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import scala.Function1;
import scala.collection.BufferedIterator;
import scala.collection.Iterator;
import scala.collection.JavaConverters;
import scala.runtime.AbstractFunction1;

/**
 * Makes an iterator return neither a row nor the end of the rows once its attempt has lost data, even if job code
 * ignored that. Thread-safe.
 */
public final class IteratorChecks {
    private static final CheckedIteratorFactory ITERATOR_FACTORY = new CheckedIteratorFactory();

    /** About one for each running task. */
    private static final List<Registration> REGISTRATIONS = new CopyOnWriteArrayList<>();

    private static final class Registration {
        final Object iterator;
        final FailureRecord failureRecord;

        Registration(Object iterator, FailureRecord failureRecord) {
            this.iterator = iterator;
            this.failureRecord = failureRecord;
        }
    }

    /** A separate class, so that the transformer is registered only in a JVM that needs it. */
    private static final class Jvm {
        static final IteratorInstrumenter INSTRUMENTER = IteratorInstrumenter.install(SparkAgent.getInstrumentation());
    }

    private IteratorChecks() {}

    /** Called by every instance of an instrumented class, and checks only the registered ones. */
    public static void checkIterator(Object iterator) {
        if (FailureRecord.hasAnyAttemptFailed()) {
            for (Registration registration : REGISTRATIONS) {
                if (registration.iterator == iterator) {
                    registration.failureRecord.checkOutput();
                }
            }
        }
    }

    /** Called at the entry of an instrumented {@code forEachRemaining}, which may pass its action on. */
    public static <T> @Nullable Consumer<T> checkAction(Object iterator, @Nullable Consumer<T> action) {
        return action == null || !isPlainLambda(action)
                ? action
                : row -> {
                    checkIterator(iterator);
                    action.accept(row);
                };
    }

    /** The same for Scala's {@code foreach}. */
    public static <T, R> Function1<T, R> checkAction(Object iterator, Function1<T, R> action) {
        if (!isPlainLambda(action)) {
            return action;
        }
        return new AbstractFunction1<T, R>() {
            @Override
            public R apply(T row) {
                checkIterator(iterator);
                return action.apply(row);
            }
        };
    }

    /** For a consumer in Spark itself, which uses only the methods of {@link Iterator}. */
    static <T> Iterator<T> wrapIterator(Iterator<T> rows, FailureRecord failureRecord) {
        return ITERATOR_FACTORY.wrapIterator(rows, failureRecord);
    }

    /** For a consumer in a job or a plugin, which may cast {@code rows} to the class that its own code has returned. */
    @SuppressWarnings("deprecation") // Scala 2.12 lacks the successor of JavaConverters.
    static <T> Iterator<T> checkPreservingClass(Iterator<T> rows, FailureRecord failureRecord) {
        failureRecord.checkOutput();
        if (!rows.getClass().getName().endsWith("$JIteratorWrapper")) {
            return !isPlainLibraryIterator(rows) && tryRegister(rows, failureRecord)
                    ? rows
                    : wrapIterator(rows, failureRecord);
        }
        // Spark's Java API wraps a job's iterator, and unwraps it again for the job's next function.
        java.util.Iterator<T> original = JavaConverters.asJavaIterator(rows);
        boolean keepsIterator = original == null
                || (!isPlainLibraryIterator(original)
                        && (tryRegister(original, failureRecord) || tryRegister(rows, failureRecord)));
        return keepsIterator
                ? rows
                : JavaConverters.asScalaIterator(CheckedJavaIterator.wrapIterator(original, failureRecord));
    }

    static void removeRegistrations(FailureRecord failureRecord) {
        REGISTRATIONS.removeIf(registration -> registration.failureRecord == failureRecord);
    }

    /** Such classes are not instrumented, because the whole JVM uses them. */
    private static boolean isPlainLibraryIterator(Object iterator) {
        return isLibraryClass(iterator.getClass())
                && !(iterator instanceof AutoCloseable
                        || iterator instanceof BufferedIterator
                        || iterator instanceof ListIterator);
    }

    /** An iterator may cast any other action to a type of its job. */
    private static boolean isPlainLambda(Object action) {
        for (Class<?> type : action.getClass().getInterfaces()) {
            if (!isLibraryClass(type)) {
                return false;
            }
        }
        return action.getClass().isSynthetic();
    }

    private static boolean isLibraryClass(Class<?> type) {
        return type.getName().startsWith("java.") || type.getName().startsWith("scala.");
    }

    private static boolean tryRegister(Object iterator, FailureRecord failureRecord) {
        return Jvm.INSTRUMENTER.tryInstrument(iterator.getClass())
                && REGISTRATIONS.add(new Registration(iterator, failureRecord));
    }
}
