package io.spongepool.node.peer;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** A TCP proxy on a loopback port. */
final class TestProxy implements AutoCloseable {
    private final ServerSocket server = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
    private final List<Socket> sockets = new CopyOnWriteArrayList<>();
    private final Set<Socket> mutedSockets = ConcurrentHashMap.newKeySet();

    TestProxy() throws IOException {}

    String getAddress() {
        return "127.0.0.1:" + server.getLocalPort();
    }

    void startRelay(InetSocketAddress target) {
        startThread(() -> {
            while (true) {
                Socket client = server.accept();
                Socket upstream = new Socket(target.getAddress(), target.getPort());
                sockets.addAll(List.of(client, upstream));
                startThread(() -> relayBytes(client, upstream));
                startThread(() -> relayBytes(upstream, client));
            }
        });
    }

    /** Discards the bytes of the open connections from now on. The kernel still acknowledges them. */
    void muteOpenConnections() {
        mutedSockets.addAll(sockets);
    }

    private void relayBytes(Socket source, Socket target) throws IOException {
        byte[] buffer = new byte[8192];
        for (int count; (count = source.getInputStream().read(buffer)) > 0; ) {
            if (!mutedSockets.contains(source)) {
                target.getOutputStream().write(buffer, 0, count);
            }
        }
    }

    private interface SocketTask {
        void run() throws IOException;
    }

    private static void startThread(SocketTask task) {
        new Thread(() -> {
                    try {
                        task.run();
                    } catch (IOException e) {
                        // The proxy or a peer has closed the socket.
                    }
                })
                .start();
    }

    @Override
    public void close() throws IOException {
        server.close();
        for (Socket socket : sockets) {
            socket.close();
        }
    }
}
