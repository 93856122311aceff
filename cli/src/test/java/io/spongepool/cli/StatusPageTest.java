package io.spongepool.cli;

import static io.spongepool.cli.CommandResult.readOutput;
import static io.spongepool.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.client.SpillSession;
import io.spongepool.client.testing.SeededFile;
import io.spongepool.node.cluster.LocalCluster;
import io.spongepool.node.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Follows an incident in a cluster of real processes, on the page and in the status of a node that has no fault. */
@Timeout(600)
final class StatusPageTest {
    private static final String LONG_NAME = "<img src=x onerror=alert(1)>" + "W".repeat(462) + "_r_000007_0";

    @TempDir
    Path directory;

    private LocalCluster cluster;
    private Browser browser;

    @Test
    void namesEveryFaultOfOtherNodes() throws Exception {
        try (Browser startedBrowser = new Browser(directory.resolve("profile"));
                LocalCluster startedCluster = LocalCluster.builder(directory.resolve("cluster"))
                        .nodeCount(5)
                        .memoryBytes(64L << 20)
                        .setting(4, "memory.size", "0")
                        .setting(4, "disk.size", "0")
                        .setting("placement.strict-tier-order", "true")
                        .start()) {
            browser = startedBrowser;
            cluster = startedCluster;
            browser.getDriver().get(cluster.getNode(0).getHttpUri().toString());
            browser.waitForText("#sessions", "No task is spilling");
            checkFrozenNode();
            SpillSession first = SpillSession.open(cluster.getNode(4).getSocket(), "attempt_1_r_000001_0");
            SpillSession second = SpillSession.open(cluster.getNode(4).getSocket(), LONG_NAME);
            SeededFile.writeFile(first, 48, 1);
            SeededFile.writeFile(second, 24, 2);
            checkSessions();
            checkDrain();
            List<SpillSession> sessions = new ArrayList<>(List.of(first, second));
            while (sessions.size() < 13) {
                sessions.add(SpillSession.open(
                        cluster.getNode(4).getSocket(),
                        "attempt_1700000000000_0042_r_0000" + (10 + sessions.size()) + "_0"));
                SeededFile.writeFile(sessions.get(sessions.size() - 1), 4, sessions.size());
            }
            checkStalledTasks();
            checkLostLenders(sessions);
        }
    }

    private void checkFrozenNode() throws IOException {
        cluster.getNode(0).pause();
        browser.waitForText("#banner", "The node does not answer in time", "The figures below are from");
        browser.waitForText(
                ".plot",
                text -> assertThat(browser.countElements(".plot .outage")).isPositive());
        browser.saveScreenshot("frozen-node");
        cluster.getNode(0).resume();
        browser.waitForText("#banner", text -> assertThat(text).isEmpty());
        browser.waitForText("#problems", "No problems");
    }

    private void checkSessions() throws IOException {
        browser.waitForText("#sessions tbody tr:first-child", "000001_0", "48 MiB");
        browser.waitForText("#sessions tbody tr:last-child", "<img src=x", "_r_000007_0", "24 MiB");
        browser.waitForText("#sessions tbody tr:last-child td:nth-child(5)", "MiB");
        assertThat(browser.countElements("img")).isZero();
        assertThat(browser.findElement("#sessions td:nth-child(2)").getSize().getWidth())
                .isGreaterThan(140);
        assertThat(browser.findElement("#sessions tbody tr:last-child")
                        .getSize()
                        .getHeight())
                .isLessThan(40);
        browser.saveScreenshot("sessions");
    }

    /** A drain cannot advance while the owner is paused. */
    private void checkDrain() throws Exception {
        LocalNode lender = cluster.getNode(3);
        cluster.getNode(4).pause();
        lender.drain();
        browser.waitForText("#releases", text -> assertThat(text).matches("\\S+ draining, [\\d.]+ MiB left"));
        lender.lend(Long.MAX_VALUE);
        cluster.getNode(4).resume();
        browser.waitForText("#releases", text -> assertThat(text).isEmpty());
    }

    private void checkStalledTasks() throws Exception {
        browser.waitForText("#sessions", "_0042_r_", "3 more");
        assertThat(
                        browser.runScript(
                                "return [...document.querySelectorAll('#sessions td.number')].filter(cell => cell.scrollWidth > cell.clientWidth).length"))
                .as("clipped sizes")
                .isEqualTo(0L);
        cluster.getNode(4).kill();
        browser.waitForText("#sessions", "stalled", "000001_0", "3 more");
        browser.waitForText("#totals", "in 13 sessions");
        assertThat(readOutput("status", "--all", "--socket", cluster.getNode(0).getSocket())
                        .lines()
                        .filter(line -> line.contains("Task stalled")))
                .hasSize(13);
        browser.saveScreenshot("stalled-tasks");
        cluster.getNode(4).start();
        browser.waitForText(
                "#sessions", text -> assertThat(text).contains("000001_0").doesNotContain("stalled"));
    }

    private void checkLostLenders(List<SpillSession> sessions) throws Exception {
        Path socket = cluster.getNode(0).getSocket();
        String lender = getAddress(1);
        browser.findElement("a.cell[data-key='" + lender + "']").click();
        cluster.getNode(1).kill();
        cluster.getNode(2).kill();
        String[] expectedTexts = {"Node down", lender, getAddress(2), "Data unreadable", "task attempt_1_r_000001_0"};
        // The warning about degraded stripes can name a lender before the trackers count it as down.
        browser.waitForText(
                "#problems", text -> assertThat(text).contains(expectedTexts).contains("Node down: 2 nodes"));
        browser.waitForText("#node-details", lender, "No report for");
        assertThat(browser.countElements("a.cell.down")).isEqualTo(2);
        assertThat(readOutput("status", "--socket", socket)).contains(expectedTexts);
        browser.saveScreenshot("two-lenders-down");

        runCommand("status", "--wait-healthy", "--timeout", "8 s", "--socket", socket)
                .assertFailure("Not healthy", getAddress(4) + " has ");

        for (SpillSession session : sessions) {
            session.close();
        }
        browser.waitForText("#problems", "Data lost");
        browser.waitForText(
                "#problems",
                text -> assertThat(browser.findElement("#problems").getDomProperty("textContent"))
                        .contains("task attempt_1_r_000001_0 was still unreadable"));
        cluster.getNode(4).stop();
        cluster.getNode(4).start();
        assertThat(readOutput("status", "--all", "--socket", cluster.getNode(4).getSocket()))
                .contains("task attempt_1_r_000001_0 was still unreadable");

        // No running tracker has heard from the lender, so its name comes from their files.
        browser.getDriver().get(cluster.getNode(3).getHttpUri() + "#node=" + lender);
        browser.waitForText("#node-details", lender);
        cluster.getNode(0).kill();
        browser.waitForText("#problems", "No tracker");
        browser.waitForText(
                "#problems",
                text -> assertThat(browser.getDriver().getTitle())
                        .isEqualTo("(" + browser.countElements("#problems p") + ") Spongepool"));
        assertThat(browser.runScript("""
                document.getElementById("search").dispatchEvent(new Event("input"));
                return document.getElementById("problems").innerText;""")).asString().contains("No tracker");
        assertThat(readOutput("status", "--socket", cluster.getNode(3).getSocket()))
                .contains("No tracker answers; the seeds are " + getAddress(0));
        cluster.getNode(0).start();
        cluster.getNode(2).start();
        browser.waitForText(
                "#problems", text -> assertThat(text).contains(lender).doesNotContain(getAddress(2) + " No report"));
        assertThat(readOutput("dismiss", cluster.getNode(1).getHost(), "--socket", socket))
                .contains("Dismissed " + lender, "these trackers did not answer: " + getAddress(1));
        browser.waitForText("#node-details", lender, "No tracker lists this node");
    }

    private String getAddress(int nodeIndex) {
        return cluster.getNode(nodeIndex).getHost() + ":"
                + cluster.getNode(nodeIndex).getPort();
    }
}
