package io.spongepool.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowingConsumer;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Headless Chromium. Screenshots go to {@code target/screenshots}. */
final class Browser implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(90);

    private final ChromeDriver driver;

    Browser(Path profileDirectory) {
        ChromeOptions options = new ChromeOptions()
                .setBinary(findProgram("chromium").toFile())
                .addArguments(
                        "--headless",
                        "--disable-gpu",
                        "--disable-quic",
                        "--no-first-run",
                        "--no-proxy-server",
                        "--disable-background-networking",
                        "--disable-component-update",
                        "--disable-sync",
                        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*",
                        "--user-data-dir=" + profileDirectory,
                        "--window-size=1360,1500");
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox");
        }
        driver = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(findProgram("chromedriver").toFile())
                        .build(),
                options);
    }

    ChromeDriver getDriver() {
        return driver;
    }

    WebElement findElement(String selector) {
        return driver.findElement(By.cssSelector(selector));
    }

    Object runScript(String script, Object... arguments) {
        return driver.executeScript(script, arguments);
    }

    /** Returns the text of all matching elements, read atomically. */
    String getText(String selector) {
        return (String) runScript(
                "return [...document.querySelectorAll(arguments[0])].map((element) => element.innerText).join('\\n')",
                selector);
    }

    long countElements(String selector) {
        return (Long) runScript("return document.querySelectorAll(arguments[0]).length", selector);
    }

    void waitForText(String selector, String... expectedTexts) {
        waitForText(selector, text -> assertThat(text).contains(expectedTexts));
    }

    void waitForText(String selector, ThrowingConsumer<String> assertion) {
        await().atMost(TIMEOUT).untilAsserted(() -> assertion.accept(getText(selector)));
    }

    void waitForRefresh() {
        String source = getText("#source");
        waitForText("#source", text -> assertThat(text).isNotEqualTo(source));
    }

    void saveScreenshot(String name) throws IOException {
        Path directory = Files.createDirectories(Path.of("target/screenshots"));
        Files.write(directory.resolve(name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
    }

    @Override
    public void close() {
        driver.quit();
    }

    private static Path findProgram(String name) {
        Optional<Path> program = Stream.of(System.getenv("PATH").split(":", 0))
                .map(entry -> Path.of(entry, name))
                .filter(Files::isExecutable)
                .findFirst();
        assumeTrue(program.isPresent(), name + " is not on PATH");
        return program.orElseThrow();
    }
}
