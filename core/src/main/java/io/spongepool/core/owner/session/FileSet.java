package io.spongepool.core.owner.session;

import io.spongepool.core.common.CompactSortedMap;
import java.util.AbstractSet;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Files of one session, by id. */
final class FileSet extends AbstractSet<OwnedFile> {
    private final CompactSortedMap<OwnedFile> files = new CompactSortedMap<>(OwnedFile::getId);
    private @Nullable OwnedFile firstAdded;

    /** Returns whether {@code file} was added first. After the removal of that file, the lowest id counts as first. */
    boolean isFirstAdded(OwnedFile file) {
        return !files.isEmpty() && file.equals(contains(firstAdded) ? firstAdded : files.getFirstValue());
    }

    @Override
    public boolean add(OwnedFile file) {
        firstAdded = files.isEmpty() ? file : firstAdded;
        return files.put(file.getId(), file) == null;
    }

    @Override
    public boolean contains(@Nullable Object element) {
        return element instanceof OwnedFile file && files.containsKey(file.getId());
    }

    @Override
    public boolean remove(Object element) {
        firstAdded = element.equals(firstAdded) ? null : firstAdded;
        return element instanceof OwnedFile file && files.remove(file.getId()) != null;
    }

    @Override
    public void clear() {
        files.clear();
    }

    @Override
    public Iterator<OwnedFile> iterator() {
        return files.values().iterator();
    }

    @Override
    public int size() {
        return files.size();
    }
}
