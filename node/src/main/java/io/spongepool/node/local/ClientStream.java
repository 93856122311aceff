package io.spongepool.node.local;

import io.netty.buffer.ByteBuf;
import io.netty.channel.IoEventLoop;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import java.io.EOFException;
import java.io.IOException;

/** The bytes to and from one client, on a socket or on two pipes. Use it only on its event loop. */
final class ClientStream {
    interface Listener {
        void onReadable();

        void onWritable();

        /** The client has disconnected while reading was paused. */
        void onHangup();
    }

    /** The descriptors of a new connection, which are the same for a socket. */
    record Endpoint(FileDescriptor input, FileDescriptor output) {}

    private final WatchedDescriptor input;
    private final WatchedDescriptor output;
    private final Listener listener;
    private boolean reading = true;
    private boolean writing;

    ClientStream(Endpoint endpoint, Listener listener) {
        this.listener = listener;
        input = new WatchedDescriptor(endpoint.input(), this::onEvent);
        output = endpoint.input().equals(endpoint.output())
                ? input
                : new WatchedDescriptor(endpoint.output(), this::onEvent);
    }

    void register(IoEventLoop loop) {
        input.register(loop);
        if (!output.equals(input)) {
            output.register(loop);
        }
        updateInterest();
    }

    /** Appends up to {@code maxBytes} to {@code target}, a direct buffer, and returns their count. */
    int readBytes(ByteBuf target, int maxBytes) throws IOException {
        int count = input.fd().read(target.nioBuffer(target.writerIndex(), maxBytes), 0, maxBytes);
        if (count < 0) {
            throw new EOFException("The client closed the connection");
        }
        target.writerIndex(target.writerIndex() + count);
        return count;
    }

    /** Consumes what the stream accepts of {@code source}, a direct buffer, and returns the byte count. */
    int writeBytes(ByteBuf source) throws IOException {
        int count = output.fd().write(source.nioBuffer(), 0, source.readableBytes());
        source.skipBytes(count);
        return count;
    }

    void setReading(boolean enabled) {
        reading = enabled;
        updateInterest();
    }

    /** Selects whether {@link Listener#onWritable} is called. */
    void setWriting(boolean enabled) {
        writing = enabled;
        updateInterest();
    }

    void close() {
        input.close();
        output.close();
    }

    private void updateInterest() {
        if (output.equals(input)) {
            input.setInterest(reading, writing);
        } else {
            input.setInterest(reading, false);
            output.setInterest(false, writing);
        }
    }

    private void onEvent(EpollIoOps events) {
        if (events.contains(EpollIoOps.EPOLLOUT)) {
            listener.onWritable();
        }
        // Netty has no constant for EPOLLHUP, so it is whatever else is reported.
        if (events.without(EpollIoOps.EPOLLOUT).value() == 0) {
            return;
        }
        if (reading) {
            listener.onReadable();
        } else if (events.without(EpollIoOps.EPOLLOUT)
                        .without(EpollIoOps.EPOLLIN)
                        .value()
                != 0) {
            listener.onHangup();
        }
    }
}
