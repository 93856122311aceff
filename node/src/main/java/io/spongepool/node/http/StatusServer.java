package io.spongepool.node.http;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.spongepool.node.admin.StatusSource;
import io.spongepool.node.config.ConfigException;
import io.spongepool.node.config.Settings;
import io.spongepool.node.storage.ThreadPools;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;

/** The read-only HTTP server: the web page, its data, the metrics and the health check. */
public final class StatusServer implements AutoCloseable {
    private static final int MAX_CONNECTION_COUNT = 64;
    private static final int EXCHANGE_TIMEOUT_SECONDS = 20;
    private static final String PLAIN_TEXT = "text/plain; charset=utf-8";

    static {
        // The JDK's server has no limits by default, and takes them only as system properties.
        System.setProperty("jdk.httpserver.maxConnections", String.valueOf(MAX_CONNECTION_COUNT));
        System.setProperty("sun.net.httpserver.maxReqTime", String.valueOf(EXCHANGE_TIMEOUT_SECONDS));
        System.setProperty("sun.net.httpserver.maxRspTime", String.valueOf(EXCHANGE_TIMEOUT_SECONDS));
        System.setProperty("sun.net.httpserver.nodelay", "true");
    }

    private record Response(int statusCode, String contentType, ByteBuffer body) {
        static Response of(String contentType, byte[] body) {
            return new Response(HttpURLConnection.HTTP_OK, contentType, ByteBuffer.wrap(body));
        }

        static Response ofText(int statusCode, String text) {
            return new Response(
                    statusCode, PLAIN_TEXT, ByteBuffer.wrap((text + "\n").getBytes(StandardCharsets.UTF_8)));
        }
    }

    private final HttpServer server;
    private final StatusSource source;
    private final ExecutorService executor = ThreadPools.createPool("spongepool-http", MAX_CONNECTION_COUNT);

    private StatusServer(HttpServer server, StatusSource source) {
        this.server = server;
        this.source = source;
    }

    public static StatusServer start(InetSocketAddress address, StatusSource source) throws IOException {
        HttpServer server;
        try {
            server = HttpServer.create(address, MAX_CONNECTION_COUNT);
        } catch (IOException e) {
            throw new ConfigException(
                    "Cannot listen on " + address.getHostString() + ":" + address.getPort() + ": " + e.getMessage()
                            + "; change " + Settings.HTTP_BIND + " or " + Settings.HTTP_PORT,
                    e);
        }
        StatusServer result = new StatusServer(server, source);
        server.setExecutor(result.executor);
        server.createContext("/", result::handleExchange);
        server.start();
        return result;
    }

    public int getPort() {
        return server.getAddress().getPort();
    }

    @Override
    public void close() {
        server.stop(0);
        executor.shutdownNow();
    }

    private void handleExchange(HttpExchange exchange) throws IOException {
        try (exchange) {
            String method = exchange.getRequestMethod();
            Response response = method.equals("GET") || method.equals("HEAD")
                    ? createResponse(exchange.getRequestURI().getPath())
                    : Response.ofText(HttpURLConnection.HTTP_BAD_METHOD, "This server is read-only");
            Headers headers = exchange.getResponseHeaders();
            headers.set("Allow", "GET, HEAD");
            headers.set("Content-Type", response.contentType());
            headers.set("Cache-Control", "no-store");
            headers.set("Content-Security-Policy", "default-src 'self'");
            headers.set("X-Content-Type-Options", "nosniff");
            if (method.equals("HEAD")) {
                exchange.sendResponseHeaders(response.statusCode(), -1);
            } else {
                exchange.sendResponseHeaders(
                        response.statusCode(), response.body().remaining());
                Channels.newChannel(exchange.getResponseBody()).write(response.body());
            }
        }
    }

    private Response createResponse(String path) throws IOException {
        try {
            return switch (path) {
                case "/" -> readResource("dashboard.html", "text/html");
                case "/dashboard.css" -> readResource("dashboard.css", "text/css");
                case "/dashboard.js",
                        "/tenants.js",
                        "/chart.js",
                        "/dom.js",
                        "/format.js",
                        "/nodes.js",
                        "/problems.js",
                        "/sessions.js",
                        "/waits.js" -> readResource(path.substring(1), "text/javascript");
                case "/status.json" ->
                    Response.of(
                            "application/json",
                            source.fetchReport().join().toJson().getBytes(StandardCharsets.UTF_8));
                case "/metrics" ->
                    Response.of(
                            PrometheusFormat.CONTENT_TYPE,
                            PrometheusFormat.formatSamples(
                                    source.fetchSnapshot().join().listSamples()));
                case "/health" -> checkHealth();
                default ->
                    Response.ofText(
                            HttpURLConnection.HTTP_NOT_FOUND, "The paths are /, /status.json, /metrics and /health");
            };
        } catch (CompletionException e) {
            return Response.ofText(HttpURLConnection.HTTP_UNAVAILABLE, "The node does not answer: " + e.getCause());
        }
    }

    private static Response readResource(String name, String mediaType) throws IOException {
        try (InputStream input = StatusServer.class.getResourceAsStream(name)) {
            return Response.of(mediaType + "; charset=utf-8", input.readAllBytes());
        }
    }

    /** Warnings keep status 200, because a supervisor's restart would make each of them worse. */
    private Response checkHealth() {
        List<String> warnings = source.fetchSnapshot().join().listWarnings();
        return Response.ofText(
                HttpURLConnection.HTTP_OK, warnings.isEmpty() ? "ok" : "warning\n" + String.join("\n", warnings));
    }
}
