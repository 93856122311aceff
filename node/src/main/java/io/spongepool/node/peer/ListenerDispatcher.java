package io.spongepool.node.peer;

import io.spongepool.core.message.PeerListener;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs network events on the core executor, and keeps those that precede the listener. Thread-safe. */
final class ListenerDispatcher {
    final Executor core;
    private final List<Consumer<PeerListener>> earlyEvents = new ArrayList<>();
    private volatile @Nullable PeerListener listener;
    private volatile BiConsumer<String, InetAddress> conflictHandler = (address, ipAddress) -> {};

    ListenerDispatcher(Executor core) {
        this.core = core;
    }

    void setListener(PeerListener newListener) {
        core.execute(() -> {
            listener = newListener;
            earlyEvents.forEach(event -> event.accept(newListener));
            earlyEvents.clear();
        });
    }

    /** Before this is true, the core executor may be busy with the replay of the metadata log. */
    boolean hasListener() {
        return listener != null;
    }

    void setConflictHandler(BiConsumer<String, InetAddress> handler) {
        conflictHandler = handler;
    }

    void dispatchConflict(String address, InetAddress localIpAddress) {
        dispatchEvent(unused -> conflictHandler.accept(address, localIpAddress));
    }

    void dispatchEvent(Consumer<PeerListener> event) {
        core.execute(() -> {
            if (listener == null) {
                earlyEvents.add(event);
            } else {
                event.accept(listener);
            }
        });
    }
}
