package io.spongepool.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.core.admin.AdminService;
import io.spongepool.core.status.Metric;
import io.spongepool.node.admin.FixedStatusSource;
import io.spongepool.node.admin.StatusCollector;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class StatusServerTest {
    @Test
    void exportsCountersAndGauges() throws Exception {
        try (StatusServer server = startServer(Map.of(Metric.LENT_BYTES, 4096L))) {
            assertThat(sendRequest(server, "GET", "metrics").body())
                    .contains(
                            "# TYPE spongepool_lent_bytes gauge\nspongepool_lent_bytes 4096.0\n",
                            "# TYPE spongepool_placed_bytes_total counter\n",
                            "spongepool_placed_bytes_total{tier=\"remote_memory\"} 2.0\n");
        }
    }

    @Test
    void healthListsWarnings() throws Exception {
        try (StatusServer healthy = startServer(Map.of());
                StatusServer degraded = startServer(Map.of(Metric.DEGRADED_STRIPES, 7L))) {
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
        try (StatusServer server = startServer(Map.of())) {
            assertThat(sendRequest(server, method, path).statusCode()).isEqualTo(expectedStatusCode);
        }
    }

    private static StatusServer startServer(Map<Metric, Long> metrics) throws IOException {
        return StatusServer.start(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), new FixedStatusSource(metrics));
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
