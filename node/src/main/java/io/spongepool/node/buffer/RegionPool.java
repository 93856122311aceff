package io.spongepool.node.buffer;

import io.netty.util.internal.CleanableDirectBuffer;
import io.spongepool.node.os.MemoryMapping;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Reuses anonymous mappings, in four size classes per doubling, and unmaps those that stay idle. Thread-safe. */
final class RegionPool {
    private static final Executor TRIM_TIMER = CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS, Runnable::run);
    private static final long MAX_IDLE_BYTES = 256L << 20;
    private static final int PAGE_BYTES = 4096;

    /** A region returns to the stripe of the thread that mapped it, whose CPU cache is likely to hold it. */
    private static final int STRIPE_COUNT = 32;

    private static final AtomicInteger THREAD_COUNT = new AtomicInteger();
    private static final ThreadLocal<Integer> STRIPE_INDEX =
            ThreadLocal.withInitial(() -> Math.floorMod(THREAD_COUNT.getAndIncrement(), STRIPE_COUNT));

    final LazyReuseLimit lazyReuseLimit = new LazyReuseLimit(System.nanoTime());

    private final Map<Integer, SizeClass> sizeClasses = new ConcurrentHashMap<>();
    private final LongAdder usedBytes = new LongAdder();
    private final LongAdder idleBytes = new LongAdder();
    private volatile boolean closed;

    RegionPool() {
        TRIM_TIMER.execute(this::trimPeriodically);
    }

    /** Returns {@code capacity} bytes of undefined content; {@code clean()} returns them to the pool. */
    Allocation acquireRegion(int capacity) {
        int stepBytes = Math.max(PAGE_BYTES, Integer.highestOneBit(capacity) / 4);
        int regionBytes = Math.addExact(Math.max(1, capacity), stepBytes - 1) & -stepBytes;
        int key = regionBytes / PAGE_BYTES * STRIPE_COUNT + STRIPE_INDEX.get();
        SizeClass sizeClass = sizeClasses.get(key);
        if (sizeClass == null) {
            sizeClass = sizeClasses.computeIfAbsent(key, unused -> new SizeClass(regionBytes));
        }
        Region region = sizeClass.pollNewest();
        // Otherwise each thread would keep its own peak.
        for (int offset = 1; region == null && offset < STRIPE_COUNT; offset++) {
            SizeClass other = sizeClasses.get(key - key % STRIPE_COUNT + (key + offset) % STRIPE_COUNT);
            region = other == null ? null : other.pollNewest();
        }
        if (region == null) {
            region = new Region(sizeClass);
        }
        usedBytes.add(regionBytes);
        return new Allocation(region, region.buffer.slice(0, capacity));
    }

    long getUsedBytes() {
        return usedBytes.sum();
    }

    long getIdleBytes() {
        return idleBytes.sum();
    }

    void close() {
        closed = true;
        sizeClasses.values().forEach(SizeClass::trimIdleRegions);
    }

    private void trimPeriodically() {
        sizeClasses.values().forEach(SizeClass::trimIdleRegions);
        if (!closed) {
            TRIM_TIMER.execute(this::trimPeriodically);
        }
    }

    record Allocation(Region region, ByteBuffer buffer) implements CleanableDirectBuffer {
        @Override
        public void clean() {
            if (region.lazilyFreed && region.sizeClass.hasExpiredPages(region)) {
                region.lazilyFreed = false;
                region.mapping.adviseRange(0, region.sizeClass.regionBytes, MemoryMapping.Advice.DONTNEED);
            }
            region.sizeClass.releaseRegion(region);
        }

        /** The next user of the region writes each byte before it reads it, which ends the advice for that page. */
        boolean freeLazily() {
            int length = region.sizeClass.regionBytes;
            if (!region.lazilyFreed) {
                region.lazilyFreed = true;
                region.lazilyFreedNanos = System.nanoTime();
                // Merging it with its neighbors into a huge page would make it unreclaimable again.
                region.mapping.adviseRange(0, length, MemoryMapping.Advice.NOHUGEPAGE);
            }
            return region.mapping.adviseRange(0, length, MemoryMapping.Advice.FREE);
        }
    }

    private static final class Region {
        final SizeClass sizeClass;
        final MemoryMapping mapping;
        final ByteBuffer buffer;
        boolean lazilyFreed;
        long lazilyFreedNanos;

        Region(SizeClass sizeClass) {
            this.sizeClass = sizeClass;
            try {
                mapping = MemoryMapping.mapAnonymous(sizeClass.regionBytes, MemoryMapping.PAGE_BYTES);
            } catch (IOException e) {
                throw new IllegalStateException("Cannot allocate a buffer of " + sizeClass.regionBytes + " bytes", e);
            }
            buffer = mapping.slice(0, sizeClass.regionBytes);
        }
    }

    private final class SizeClass {
        final int regionBytes;

        /** A stack, so that reuse hits the CPU cache and the surplus collects at the bottom. */
        private final Deque<Region> idleRegions = new ArrayDeque<>();

        /** The smallest size of the stack since the last trim. */
        private int surplusCount;

        SizeClass(int regionBytes) {
            this.regionBytes = regionBytes;
        }

        synchronized @Nullable Region pollNewest() {
            if (idleRegions.isEmpty()) {
                return null;
            }
            surplusCount = Math.min(surplusCount, idleRegions.size() - 1);
            idleBytes.add(-regionBytes);
            return idleRegions.pop();
        }

        boolean hasExpiredPages(Region region) {
            return lazyReuseLimit.isExpired(region.lazilyFreedNanos, System.nanoTime());
        }

        void releaseRegion(Region region) {
            usedBytes.add(-regionBytes);
            synchronized (this) {
                if (!closed && idleBytes.sum() < MAX_IDLE_BYTES) {
                    idleBytes.add(regionBytes);
                    idleRegions.push(region);
                    return;
                }
            }
            region.mapping.close();
        }

        void trimIdleRegions() {
            for (Region region = pollSurplus(); region != null; region = pollSurplus()) {
                region.mapping.close();
                idleBytes.add(-regionBytes);
            }
        }

        private synchronized @Nullable Region pollSurplus() {
            if (closed || surplusCount-- > 0) {
                return idleRegions.pollLast();
            }
            surplusCount = idleRegions.size();
            return null;
        }
    }
}
