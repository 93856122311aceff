package io.spongepool.client;

import io.spongepool.protocol.Buffers;
import io.spongepool.protocol.FrameHeader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Writes requests to one transport. A caller writes a few short frames itself, which saves a thread wake-up; this
 * class's thread writes whatever could block, and what no caller waits for. Guarded by the connection's lock.
 */
final class FrameSender implements Runnable {
    /** The smallest capacity of a pipe. */
    private static final int MAX_CALLER_BYTES = 4096;

    private static final int HEADER_BUFFER_BYTES = 16 << 10;
    private static final int MAX_BODIES_PER_WRITE = 128;
    private static final long LINGER_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final NodeConnection connection;
    private final ReentrantLock lock;
    private final Condition wakeup;
    private final RequestQueue requests;
    private final Transport transport;
    private final ByteBuffer headers = ByteBuffer.allocate(HEADER_BUFFER_BYTES);
    private boolean writing;
    private boolean urgent;
    private boolean idle;
    private boolean stopped;

    FrameSender(NodeConnection connection, RequestQueue requests, Transport transport) {
        this.connection = connection;
        this.lock = connection.lock;
        this.wakeup = lock.newCondition();
        this.requests = requests;
        this.transport = transport;
    }

    /** Starts sending the queued requests. Returns whether it has released the lock meanwhile. */
    boolean sendNow() {
        if (stopped || requests.getUnsentCount() == 0) {
            return false;
        }
        boolean written = !writing && transport.supportsCallerWrites() && writeFromCaller();
        if (requests.getUnsentCount() > 0) {
            urgent = true;
            onWindowChanged();
        }
        return written;
    }

    /** Sends the queued requests within a millisecond, together with those that follow. */
    void sendSoon() {
        if (idle && requests.peekSendable() != null) {
            idle = false;
            wakeup.signal();
        }
    }

    void onWindowChanged() {
        if ((idle || urgent) && requests.peekSendable() != null) {
            idle = false;
            wakeup.signal();
        }
    }

    /** Takes the lock. */
    void stop() {
        lock.lock();
        try {
            stopped = true;
            wakeup.signal();
        } finally {
            lock.unlock();
        }
    }

    @Override
    public void run() {
        lock.lock();
        try {
            long tickNanos = System.nanoTime();
            while (!stopped) {
                boolean sendable = !writing && requests.peekSendable() != null;
                if (sendable && urgent) {
                    writeBatch();
                } else {
                    idle = !sendable;
                    wakeup.awaitNanos(sendable ? LINGER_NANOS : IDLE_NANOS);
                    idle = false;
                    urgent |= sendable;
                }
                urgent &= requests.getUnsentCount() > 0;
                if (System.nanoTime() - tickNanos >= IDLE_NANOS) {
                    tickNanos = System.nanoTime();
                    connection.onTick();
                }
            }
        } catch (IOException e) {
            // The receiving thread still reads what the node has sent, and then the end of the stream.
            stopped = true;
        } catch (InterruptedException e) {
            transport.close();
        } catch (RuntimeException | Error e) {
            connection.terminateAfterError(e);
        } finally {
            lock.unlock();
        }
    }

    private boolean writeFromCaller() {
        headers.clear();
        for (Request request = requests.peekSendable(); request != null; request = requests.peekSendable()) {
            FrameHeader header = request.createHeader();
            if (requests.getSentFrameBytes() + FrameHeader.BYTES + header.bodyLength() > MAX_CALLER_BYTES) {
                break;
            }
            requests.markSent(header);
            header.encode(headers).put(header.bodyLength() > 0 ? request.sliceBody() : Request.EMPTY_BODY.slice());
        }
        if (headers.position() == 0) {
            return false;
        }
        writing = true;
        lock.unlock();
        try {
            transport.writeFromCaller(headers.array(), headers.position());
        } catch (IOException e) {
            // The receiving thread notices the loss of the connection.
        } finally {
            lock.lock();
            writing = false;
        }
        return true;
    }

    private void writeBatch() throws IOException {
        List<ByteBuffer> parts = new ArrayList<>();
        headers.clear();
        int startIndex = 0;
        for (Request request = requests.peekSendable();
                request != null && headers.remaining() >= FrameHeader.BYTES && parts.size() < 2 * MAX_BODIES_PER_WRITE;
                request = requests.peekSendable()) {
            FrameHeader header = request.createHeader();
            requests.markSent(header);
            header.encode(headers);
            if (header.bodyLength() > 0) {
                parts.add(Buffers.sliceRange(headers, startIndex, headers.position() - startIndex));
                parts.add(request.sliceBody());
                startIndex = headers.position();
            }
        }
        if (headers.position() > startIndex) {
            parts.add(Buffers.sliceRange(headers, startIndex, headers.position() - startIndex));
        }
        ByteBuffer[] sources = parts.toArray(new ByteBuffer[0]);
        writing = true;
        lock.unlock();
        try {
            while (sources[sources.length - 1].hasRemaining()) {
                transport.getOutput().write(sources);
            }
        } finally {
            lock.lock();
            writing = false;
        }
    }
}
