package io.spongepool.spark;

import io.spongepool.agent.SpillStore;
import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.util.Objects;
import scala.collection.Iterator;

/**
 * Gives each class of iterator its own copy of {@link CheckedIterator}. A shared class would have megamorphic calls,
 * which the JIT compiler cannot inline (journal/ignored-spill-failures.md). Thread-safe.
 */
final class CheckedIteratorFactory extends ClassValue<Constructor<?>> {
    @SuppressWarnings("unchecked") // The wrapper returns the elements of rows.
    <T> Iterator<T> wrapIterator(Iterator<T> rows, SpillStore store) {
        try {
            return (Iterator<T>) get(rows.getClass()).newInstance(rows, store);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("Spongepool cannot wrap " + rows.getClass(), e);
        }
    }

    @Override
    protected Constructor<?> computeValue(Class<?> iteratorClass) {
        try (InputStream classFile = CheckedIterator.class.getResourceAsStream("CheckedIterator.class")) {
            return MethodHandles.lookup()
                    .defineHiddenClass(Objects.requireNonNull(classFile).readAllBytes(), true)
                    .lookupClass()
                    .getDeclaredConstructor(Iterator.class, SpillStore.class);
        } catch (IOException | ReflectiveOperationException e) {
            throw new LinkageError("Spongepool cannot define a wrapper for " + iteratorClass, e);
        }
    }
}
