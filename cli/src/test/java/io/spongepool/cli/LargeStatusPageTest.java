package io.spongepool.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.spongepool.node.http.StatusServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Dimension;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;

/** Uses the page of a {@link GeneratedCluster} in a browser that lacks recent JavaScript functions. */
@Timeout(300)
final class LargeStatusPageTest {
    @TempDir
    static Path directory;

    private static Browser browser;
    private static StatusServer server;

    @BeforeAll
    static void startBrowser() throws IOException {
        server = StatusServer.start(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), new GeneratedCluster(1000));
        browser = new Browser(directory);
        browser.getDriver()
                .executeCdpCommand(
                        "Page.addScriptToEvaluateOnNewDocument",
                        Map.of("source", "delete Map.groupBy; delete Object.groupBy; delete AbortSignal.timeout;"));
    }

    @AfterAll
    static void stopBrowser() {
        server.close();
        if (browser != null) {
            browser.close();
        }
    }

    @BeforeEach
    void openPage() {
        browser.getDriver().get("http://127.0.0.1:" + server.getPort() + "/");
        browser.waitForText("#totals", "999 up", "1 down; 2 versions");
    }

    @Test
    void showsProblemsAndReclaims() throws IOException {
        assertThat(browser.countElements("a.cell")).isEqualTo(1000);
        assertThat(browser.getText("#banner")).isEmpty();
        assertThat(browser.getText("#problems h3")).isEqualTo("Node down\nDisk failed: 7 nodes");
        assertThat(browser.getText("#releases")).contains("worker5:7420 reclaiming, 47 MiB left");
        browser.saveScreenshot("1000-nodes");
        browser.findElement("#problems summary").click();
        browser.waitForRefresh();
        assertThat(browser.getText("#problems"))
                .contains("worker920:7420 Disk directory /data/2/spongepool has failed");
    }

    @Test
    void showsCausesOfLongestBlockedSessions() throws IOException {
        assertThat(browser.countElements("#waits tbody tr")).isEqualTo(10);
        assertThat(browser.getText("#waits tbody tr:first-child"))
                .contains("worker996:7420", "95 MiB/s", "110.7 s", "Holder's disk 90%", "worker20:7420 49.8 s");
        assertThat(browser.getText("#waits tbody tr:nth-child(2)"))
                .contains("210 MiB/s", "Fault 90%", "Remote memory 50%");
        browser.findElement("#waits tbody a").click();
        browser.waitForText(
                "#node-details",
                "Blocked for 110.7 s: Holder's disk 90%, Node's CPU 10%",
                "Waited most for worker20:7420");
        browser.saveScreenshot("waits");
    }

    @Test
    void showsTenantsAndRacksOf500Nodes() throws IOException {
        try (StatusServer smallerServer = StatusServer.start(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), new GeneratedCluster(500))) {
            browser.getDriver().get("http://127.0.0.1:" + smallerServer.getPort() + "/#node=worker189%3A7420");
            browser.waitForText("#totals", "499 up");
            assertThat(browser.countElements(".rack")).isEqualTo(13);
            assertThat(browser.countElements("a.cell")).isEqualTo(500);
            assertThat(browser.countElements("#tenants tbody tr")).isEqualTo(8);
            assertThat(browser.getText("#tenants tr[data-key='queue:root.adhoc']"))
                    .contains("700 GiB", "4 TiB");
            assertThat(browser.getText("#node-details")).contains("tenant user:1003;");
            assertThat(browser.runScript("return document.documentElement.scrollWidth <= innerWidth"))
                    .isEqualTo(true);
            browser.runScript("scrollTo(0, 0)");
            browser.saveScreenshot("500-nodes");
        }
    }

    @Test
    void showsTenantNamesAsText() {
        browser.getDriver().get("http://127.0.0.1:" + server.getPort() + "/#node=worker93%3A7420");
        browser.waitForText("#node-details", "tenant team:<img src=x onerror=alert(1)>;");
        assertThat(browser.countElements("img")).isZero();
    }

    @Test
    void searchSelectsNodeThatOutlastsRefreshAndReload() throws IOException {
        browser.findElement("#search").sendKeys(" Worker81", Keys.ENTER);
        browser.waitForText("#node-details h2", "worker81:7420");
        assertThat(browser.countElements("a.cell:not(.unmatched)")).isEqualTo(11);
        browser.waitForRefresh();
        browser.getDriver().navigate().refresh();
        browser.waitForText("#node-details", "worker81:7420", "0.1.0 (abc1234)", "_r_000081_0");
        assertThat(browser.getDriver().getCurrentUrl()).contains("node=worker81%3A7420");
        assertThat(browser.getText("#matches")).contains("worker819:7420");
        browser.saveScreenshot("search");
    }

    @Test
    void refreshKeepsSelectedTextThatChangesOrMoves() {
        for (String selector : List.of("#problems p", "#sessions tbody tr:nth-child(2) .task")) {
            Object selectedText = browser.runScript(
                    "getSelection().selectAllChildren(document.querySelector(arguments[0])); return String(getSelection())",
                    selector);
            browser.waitForRefresh();
            browser.waitForRefresh();
            assertThat(browser.runScript("return String(getSelection())"))
                    .isEqualTo(selectedText)
                    .isNotEqualTo("");
            assertThat(browser.findElement("#frozen").isDisplayed()).isTrue();
        }
        browser.runScript("getSelection().removeAllRanges()");
        await().until(() -> !browser.findElement("#frozen").isDisplayed());
    }

    @Test
    void scrollsToDetailsOfLinkedNode() {
        Dimension windowSize = browser.getDriver().manage().window().getSize();
        browser.getDriver().manage().window().setSize(new Dimension(windowSize.getWidth(), 600));
        try {
            // The second click selects the node that is already selected.
            for (int clickCount = 0; clickCount < 2; clickCount++) {
                browser.runScript("scrollTo(0, 0)");
                assertThat(getDetailsOffset()).isGreaterThan(1);
                WebElement link = browser.findElement("#problems a");
                link.click();
                await().untilAsserted(() -> assertThat(getDetailsOffset()).isBetween(-0.01, 0.9));
                assertThat(browser.getText("#node-details h2")).isEqualTo(link.getText());
            }
        } finally {
            browser.getDriver().manage().window().setSize(windowSize);
        }
    }

    /** Returns the distance of the details from the top of the viewport, as a fraction of the viewport's height. */
    private static double getDetailsOffset() {
        return ((Number) browser.runScript(
                        "return document.getElementById('node-details').getBoundingClientRect().top / innerHeight"))
                .doubleValue();
    }
}
