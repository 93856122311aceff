package io.spongepool.node.local;

import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A non-blocking descriptor on an event loop; Netty has no channel for a pipe. Use it only on that loop. */
final class WatchedDescriptor implements EpollIoHandle {
    private static final Logger LOGGER = LoggerFactory.getLogger(WatchedDescriptor.class);

    private final FileDescriptor descriptor;
    private final Consumer<EpollIoOps> eventHandler;
    private @Nullable IoRegistration registration;
    private EpollIoOps interest = EpollIoOps.NONE;

    /** Takes ownership of {@code descriptor}. */
    WatchedDescriptor(FileDescriptor descriptor, Consumer<EpollIoOps> eventHandler) {
        this.descriptor = descriptor;
        this.eventHandler = eventHandler;
    }

    void register(IoEventLoop loop) {
        registration = loop.register(this).syncUninterruptibly().getNow();
    }

    /** Selects the events to report. Errors and hangups are always reported. */
    void setInterest(boolean readable, boolean writable) {
        EpollIoOps events = EpollIoOps.EPOLLERR
                .with(readable ? EpollIoOps.EPOLLIN : EpollIoOps.NONE)
                .with(writable ? EpollIoOps.EPOLLOUT : EpollIoOps.NONE);
        if (registration != null && !events.equals(interest)) {
            interest = events;
            registration.submit(events);
        }
    }

    @Override
    public FileDescriptor fd() {
        return descriptor;
    }

    @Override
    public void handle(IoRegistration source, IoEvent event) {
        eventHandler.accept(((EpollIoEvent) event).ops());
    }

    /** Idempotent. */
    @Override
    public void close() {
        if (registration != null) {
            registration.cancel();
            registration = null;
        }
        try {
            descriptor.close();
        } catch (IOException e) {
            LOGGER.debug("Cannot close descriptor {}", descriptor.intValue(), e);
        }
    }
}
