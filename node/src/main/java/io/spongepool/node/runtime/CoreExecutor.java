package io.spongepool.node.runtime;

import io.spongepool.core.port.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks one at a time in submission order, never reentrantly; each task happens before the next. Thread-safe.
 *
 * <p>To save a thread wake-up, a submitter runs the queue itself when no other thread does, so it must hold no lock
 * that a task takes. A dedicated thread runs the timers and takes over long queues.
 */
public final class CoreExecutor implements Executor, Scheduler, AutoCloseable {
    static final int MAX_BATCH_TASK_COUNT = 128;

    /** A timer is late by up to an eighth of its delay and this long, so that each request's timer is no wake-up. */
    private static final long MAX_TIMER_SLACK_NANOS = 1 << 23;

    private final long originNanos = System.nanoTime();
    private final Consumer<Throwable> fatalErrorHandler;
    private final Thread dedicatedThread;
    private final ReentrantLock lock = new ReentrantLock();
    private final Condition runnerFinished = lock.newCondition();
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final NavigableMap<Long, List<Runnable>> timersByDeadline = new TreeMap<>();
    private @Nullable Thread runner;
    private volatile boolean closed;

    /** After a task throws, {@code fatalErrorHandler} is called once and no further task runs. */
    public CoreExecutor(Consumer<Throwable> fatalErrorHandler) {
        this.fatalErrorHandler = fatalErrorHandler;
        dedicatedThread = new Thread(this::runDedicatedThread, "spongepool-core");
        dedicatedThread.setDaemon(true);
        dedicatedThread.start();
    }

    @Override
    public void execute(Runnable task) {
        lock.lock();
        try {
            if (closed) {
                return;
            }
            boolean idle = runner == null && tasks.isEmpty();
            tasks.add(task);
            if (!idle) {
                return;
            }
            runner = Thread.currentThread();
        } finally {
            lock.unlock();
        }
        runBatch();
    }

    @Override
    public long getNanos() {
        return System.nanoTime() - originNanos;
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        lock.lock();
        try {
            if (closed) {
                return;
            }
            if (delayNanos <= 0 && runner != null) {
                tasks.add(task);
                return;
            }
            long slackNanos = Math.min(MAX_TIMER_SLACK_NANOS, Long.highestOneBit(Math.max(1, delayNanos / 8)));
            long deadlineNanos = (getNanos() + Math.min(delayNanos, Long.MAX_VALUE / 2) + slackNanos - 1) & -slackNanos;
            boolean earliest = timersByDeadline.isEmpty() || deadlineNanos < timersByDeadline.firstKey();
            timersByDeadline
                    .computeIfAbsent(deadlineNanos, unused -> new ArrayList<>())
                    .add(task);
            if (!earliest) {
                return;
            }
        } finally {
            lock.unlock();
        }
        LockSupport.unpark(dedicatedThread);
    }

    private void runBatch() {
        int taskCount = 0;
        for (Runnable task = pollTask(taskCount); task != null; task = pollTask(++taskCount)) {
            try {
                task.run();
            } catch (Throwable error) {
                closed = true;
                // Give up the runner role first: the handler may wait for a shutdown hook that calls close().
                pollTask(taskCount);
                fatalErrorHandler.accept(error);
                return;
            }
        }
    }

    /** Returns the next task of the batch, or gives up the runner role and returns null. */
    private @Nullable Runnable pollTask(int completedTaskCount) {
        lock.lock();
        try {
            if (!closed && completedTaskCount < MAX_BATCH_TASK_COUNT && !tasks.isEmpty()) {
                return tasks.remove();
            }
            runner = null;
            runnerFinished.signalAll();
            if (closed || !tasks.isEmpty()) {
                LockSupport.unpark(dedicatedThread);
            }
            return null;
        } finally {
            lock.unlock();
        }
    }

    private void runDedicatedThread() {
        while (!closed) {
            boolean runnable;
            long waitNanos;
            lock.lock();
            try {
                long nowNanos = getNanos();
                while (!timersByDeadline.isEmpty() && timersByDeadline.firstKey() <= nowNanos) {
                    tasks.addAll(timersByDeadline.pollFirstEntry().getValue());
                }
                waitNanos = timersByDeadline.isEmpty() ? Long.MAX_VALUE : timersByDeadline.firstKey() - nowNanos;
                runnable = runner == null && !tasks.isEmpty();
                if (runnable) {
                    runner = dedicatedThread;
                }
            } finally {
                lock.unlock();
            }
            if (runnable) {
                runBatch();
            } else if (!closed) {
                LockSupport.parkNanos(waitNanos);
            }
        }
    }

    /** Drops queued and future tasks, and waits for a task that is running on another thread. */
    @Override
    public void close() {
        lock.lock();
        try {
            closed = true;
            LockSupport.unpark(dedicatedThread);
            while (runner != null && !runner.equals(Thread.currentThread())) {
                runnerFinished.awaitUninterruptibly();
            }
        } finally {
            lock.unlock();
        }
    }
}
