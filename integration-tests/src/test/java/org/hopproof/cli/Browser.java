package org.hopproof.cli;

import static org.hopproof.net.Polling.waitUntil;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Headless Chromium. Without it on the PATH the test is skipped. */
final class Browser implements AutoCloseable {
    final ChromeDriver driver;

    Browser() {
        Optional<File> chromium = findProgram("chromium");
        Optional<File> driverProgram = findProgram("chromedriver");
        assumeTrue(chromium.isPresent() && driverProgram.isPresent(), "chromium and chromedriver are not on PATH");
        ChromeOptions options = new ChromeOptions()
                .setBinary(chromium.get())
                .addArguments("--headless", "--disable-gpu", "--disable-quic", "--disable-dev-shm-usage")
                .addArguments("--disable-background-networking", "--disable-component-update", "--disable-sync")
                .addArguments("--no-first-run", "--hide-scrollbars");
        // A lab's HTTPS listener presents its self-signed host key.
        options.setAcceptInsecureCerts(true);
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox");
        }
        driver = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(driverProgram.get())
                        .build(),
                options);
    }

    private static Optional<File> findProgram(String name) {
        return Pattern.compile(File.pathSeparator)
                .splitAsStream(System.getenv("PATH"))
                .map(directory -> new File(directory, name))
                .filter(File::canExecute)
                .findFirst();
    }

    void setViewport(int width, int height) {
        driver.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", width, "height", height, "deviceScaleFactor", 1, "mobile", false));
    }

    /** Returns the text of each visible match. It reads in one script call, because the page refreshes itself. */
    List<String> readTexts(String selector) {
        String script =
                "return [...document.querySelectorAll(arguments[0])].filter(e => e.checkVisibility()).map(e => e.textContent)";
        return ((List<?>) driver.executeScript(script, selector))
                .stream().map(String::valueOf).toList();
    }

    String awaitText(String selector, String expected) throws Exception {
        return waitUntil(() -> String.join(" ", readTexts(selector)), text -> text.contains(expected));
    }

    void awaitCount(String selector, int expectedCount) throws Exception {
        waitUntil(() -> readTexts(selector), texts -> texts.size() == expectedCount);
    }

    /** Sets the value of an input at once, as pasting does. */
    void pasteText(String selector, String text) {
        driver.executeScript(
                "const input = document.querySelector(arguments[0]); input.value = arguments[1];"
                        + "input.dispatchEvent(new Event('input', {bubbles: true}))",
                selector,
                text);
    }

    /** From now on, the page gets a response whose method and path match {@code pattern} only when it is released. */
    void holdResponses(String pattern) {
        driver.executeScript("""
                const pattern = new RegExp(arguments[0]);
                const send = fetch;
                window.heldResponses = [];
                window.fetch = async (path, options) => {
                  const response = await send(path, options);
                  if (!pattern.test(`${options.method} ${path}`)) return response;
                  const content = await response.json();
                  await new Promise((release) => heldResponses.push(release));
                  return { ok: response.ok, status: response.status, json: async () => content };
                };
                """, pattern);
    }

    void awaitHeldResponses(long count) {
        waitUntil(() -> (Long) driver.executeScript("return heldResponses.length"), heldCount -> heldCount >= count);
    }

    /** Returns after the page has handled them. Later responses are held again. */
    void releaseResponses() {
        driver.executeAsyncScript("heldResponses.splice(0).forEach((release) => release()); setTimeout(arguments[0])");
    }

    /** Sends click number {@code clickCount} of a series, such as 2 for the second click of a double-click. */
    void clickInSeries(String selector, int clickCount) {
        List<?> center = (List<?>) driver.executeScript(
                "const element = document.querySelector(arguments[0]); element.scrollIntoView({block: 'center'});"
                        + "const box = element.getBoundingClientRect();"
                        + "return [box.x + box.width / 2, box.y + box.height / 2]",
                selector);
        for (String type : List.of("mousePressed", "mouseReleased")) {
            driver.executeCdpCommand(
                    "Input.dispatchMouseEvent",
                    Map.of(
                            "type",
                            type,
                            "x",
                            center.get(0),
                            "y",
                            center.get(1),
                            "button",
                            "left",
                            "clickCount",
                            clickCount));
        }
    }

    String readValue(String selector) {
        return driver.findElement(By.cssSelector(selector)).getDomProperty("value");
    }

    /** Clicks {@code selector} and waits for the download of {@code file}. */
    Path downloadFile(String selector, Path file) throws Exception {
        driver.executeCdpCommand(
                "Browser.setDownloadBehavior",
                Map.of("behavior", "allow", "downloadPath", file.getParent().toString()));
        clickElement(selector);
        waitUntil(() -> file.toFile().length(), length -> length > 0);
        return file;
    }

    void clickElement(String selector) {
        driver.findElement(By.cssSelector(selector)).click();
    }

    boolean isInViewport(String selector) {
        String script = "const box = document.querySelector(arguments[0]).getBoundingClientRect();"
                + "return box.width > 0 && box.top >= 0 && box.left >= 0 && box.bottom <= innerHeight && box.right <= innerWidth";
        return (Boolean) driver.executeScript(script, selector);
    }

    void saveScreenshot(String fileName) throws IOException {
        Files.write(Path.of("target", fileName), driver.getScreenshotAs(OutputType.BYTES));
    }

    @Override
    public void close() {
        driver.quit();
    }
}
