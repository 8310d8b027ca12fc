package org.hopproof.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.gateway.Polling.waitUntil;
import static org.hopproof.gateway.http.HttpFixture.LEAKED_PATH;
import static org.hopproof.gateway.http.HttpFixture.VALID_PATH;
import static org.hopproof.gateway.http.HttpFixture.VERIFIER;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.WindowType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogType;

/** Drives the page in headless Chromium, and leaves a screenshot in {@code target/page.png}. */
class PageTest extends HttpTestBase {
    private static ChromeDriver browser;

    @BeforeAll
    static void startBrowser() {
        Optional<File> chromium = findProgram("chromium");
        Optional<File> driver = findProgram("chromedriver");
        assumeTrue(chromium.isPresent() && driver.isPresent(), "chromium and chromedriver are not on PATH");
        ChromeOptions options = new ChromeOptions()
                .setBinary(chromium.get())
                .addArguments("--headless", "--disable-gpu", "--disable-quic", "--disable-dev-shm-usage")
                .addArguments("--disable-background-networking", "--disable-component-update", "--disable-sync")
                .addArguments("--no-first-run", "--hide-scrollbars", "--window-size=1200,975");
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox");
        }
        browser = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(driver.get())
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

    @AfterAll
    static void stopBrowser() {
        if (browser != null) {
            browser.quit();
        }
    }

    /** Reads in one script call, because the page replaces elements while it refreshes. */
    private static String awaitText(String selector, String expected) throws Exception {
        String script = "return [...document.querySelectorAll(arguments[0])].filter(e => e.checkVisibility())"
                + ".map(e => e.textContent).join(' ')";
        return waitUntil(() -> (String) browser.executeScript(script, selector), text -> text.contains(expected));
    }

    private static void enterText(String id, String text) {
        WebElement input = browser.findElement(By.id(id));
        input.clear();
        input.sendKeys(text);
    }

    private static void signIn(String credential) throws Exception {
        awaitText("#sign-in", "Sign in");
        enterText("credential", credential);
        browser.findElement(By.id("sign-in")).click();
    }

    private static void submitPath(String path) throws Exception {
        awaitText("#verify", "Verify");
        enterText("path", path);
        browser.findElement(By.id("verify")).click();
    }

    @Test
    void drawsALeakAndSharesItWithoutTheCredential() throws Exception {
        String credential = fixture.getNetwork(VERIFIER).operatorCredential();
        fixture.awaitVerdict(VALID_PATH);
        fixture.awaitVerdict(LEAKED_PATH);
        fixture.sendAsOperator(
                "POST", "verify", "{\"prefix\": \"203.0.113.0/24\", \"as_path\": [" + LEAKED_PATH + "]}");
        browser.manage().logs().get(LogType.BROWSER);
        browser.get(fixture.getUrl());
        enterText("network", "AS64510");
        signIn(credential);

        submitPath("AS64502 AS64501 AS64500 i");
        awaitText("#verdict.valid", "valid");
        assertThat(awaitText(".hop", "across a peering")).doesNotContain("leak");
        submitPath("64502 64505 64501 64500");
        awaitText("#verdict.invalid", "route leak");
        assertThat(awaitText(".hop.leak", "leak: up to a provider"))
                .contains("AS64502 is my provider", "AS64505, epoch 1");
        awaitText(".leaker", "AS64505");
        awaitText("#leaks tbody", "203.0.113.0/24");
        awaitText("#budget-status", "open");
        Files.write(Path.of("target", "page.png"), browser.getScreenshotAs(OutputType.BYTES));
        assertThat(browser.manage().logs().get(LogType.BROWSER).getAll())
                .noneMatch(entry -> entry.getMessage().contains(fixture.getUrl()));

        String link = browser.findElement(By.id("share-link")).getDomProperty("href");
        assertThat(link).isEqualTo(fixture.getUrl() + "/#as=64510&path=64502+64505+64501+64500");
        browser.switchTo().newWindow(WindowType.TAB).get(link);
        signIn(fixture.getNetwork(VERIFIER).routerCredential());
        awaitText(".leaker", "AS64505");
        awaitText("#budget-status", "needs the operator credential");
    }

    @Test
    void showsErrorsAsText() throws Exception {
        browser.get(fixture.getUrl() + "/#as=64510");
        signIn("wrong");
        awaitText("#sign-in-error", "not valid for AS64510");
        signIn(fixture.getNetwork(VERIFIER).operatorCredential());
        submitPath("64502 <b>x</b>");
        awaitText("#verify-error", "<b>x</b>");
        submitPath("64502 64999");
        awaitText("#verdict.unknown", "unknown");
        awaitText(".hop.unproven", "unproven");
    }
}
