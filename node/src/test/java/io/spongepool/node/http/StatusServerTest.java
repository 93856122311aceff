package io.spongepool.node.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.spongepool.core.admin.AdminService;
import io.spongepool.core.status.Metric;
import io.spongepool.node.admin.FixedStatusSource;
import io.spongepool.node.admin.StatusCollector;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class StatusServerTest {
    private static final String MARKUP = "<img src=x onerror=alert(1)></td><b>&amp;";

    @TempDir
    Path directory;

    @Test
    void exportsCountersAndGauges() throws Exception {
        try (StatusServer server = startServer(1, Map.of(Metric.LENT_BYTES, 4096L))) {
            assertThat(sendRequest(server, "GET", "metrics").body())
                    .contains(
                            "# TYPE spongepool_lent_bytes gauge\nspongepool_lent_bytes 4096.0\n",
                            "# TYPE spongepool_placed_bytes_total counter\n",
                            "spongepool_placed_bytes_total{tier=\"remote_memory\"} 2.0\n");
        }
    }

    @Test
    void healthListsWarnings() throws Exception {
        try (StatusServer healthy = startServer(1, Map.of());
                StatusServer degraded = startServer(1, Map.of(Metric.DEGRADED_STRIPES, 7L))) {
            assertThat(sendRequest(healthy, "GET", "health").body()).isEqualTo("ok\n");
            assertThat(sendRequest(degraded, "GET", "health").body()).startsWith("warning\n7 stripes are degraded");
        }
    }

    @Test
    void healthFailsWhenTheCoreExecutorDoesNotAnswer() throws Exception {
        AdminService admin = (AdminService) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {AdminService.class}, (proxy, method, arguments) -> null);
        try (StatusServer server = StatusServer.start(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                new StatusCollector(admin, task -> {}, status -> null))) {
            assertThat(sendRequest(server, "GET", "health").statusCode()).isEqualTo(503);
        }
    }

    @ParameterizedTest
    @CsvSource({"POST,health,405", "DELETE,'',405", "GET,StatusServer.class,404", "HEAD,health,200"})
    void servesOnlyReadsOfKnownPaths(String method, String path, int expectedStatusCode) throws Exception {
        try (StatusServer server = startServer(1, Map.of())) {
            assertThat(sendRequest(server, method, path).statusCode()).isEqualTo(expectedStatusCode);
        }
    }

    @Test
    void pageShowsThousandNodesAndMarkupAsText() throws Exception {
        try (StatusServer server = startServer(1000, Map.of())) {
            String page = renderPage(server);
            assertThat(Pattern.compile("<button class=\"cell").matcher(page).results())
                    .hasSize(1000);
            assertThat(page)
                    .contains("worker5:7420: reclaiming, lends 5 GiB of 10 GiB", "1000 MiB/s", "/rack-24")
                    .contains("&lt;img src=x onerror=alert(1)&gt;&lt;/td&gt;&lt;b&gt;&amp;amp;")
                    .doesNotContain("<img", "<b>");
        }
    }

    private String renderPage(StatusServer server) throws Exception {
        assumeTrue(
                Stream.of(System.getenv("PATH").split(":", 0))
                        .anyMatch(entry -> Files.isExecutable(Path.of(entry, "chromium"))),
                "chromium is not on PATH");
        List<String> command = new ArrayList<>(List.of(
                "chromium",
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--user-data-dir=" + directory.resolve("profile"),
                "--virtual-time-budget=1000",
                "--window-size=1280,1100",
                "--screenshot=" + Path.of("target/dashboard-1000-nodes.png").toAbsolutePath(),
                "--dump-dom",
                getUri(server).toString()));
        if (System.getProperty("user.name").equals("root")) {
            command.add(1, "--no-sandbox");
        }
        Path output = directory.resolve("page.html");
        Process browser = new ProcessBuilder(command)
                .redirectOutput(output.toFile())
                .redirectError(new File("target/chromium.log"))
                .start();
        try {
            assertThat(browser.waitFor(120, TimeUnit.SECONDS)).isTrue();
        } finally {
            browser.destroyForcibly();
        }
        return Files.readString(output);
    }

    private static StatusServer startServer(int nodeCount, Map<Metric, Long> metrics) throws IOException {
        return StatusServer.start(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                new FixedStatusSource(nodeCount, MARKUP, metrics));
    }

    private static URI getUri(StatusServer server) {
        return URI.create("http://127.0.0.1:" + server.getPort() + "/");
    }

    private static HttpResponse<String> sendRequest(StatusServer server, String method, String path) throws Exception {
        return HttpClient.newHttpClient()
                .send(
                        HttpRequest.newBuilder(getUri(server).resolve(path))
                                .method(method, HttpRequest.BodyPublishers.noBody())
                                .build(),
                        HttpResponse.BodyHandlers.ofString());
    }
}
