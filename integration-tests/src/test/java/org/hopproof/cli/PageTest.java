package org.hopproof.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.cli.CommandOutput.runCommand;
import static org.hopproof.formats.bgp.TestMessages.PREFIX;
import static org.hopproof.formats.bgp.TestMessages.decodeHex;
import static org.hopproof.formats.bgp.TestMessages.encodeInts;
import static org.hopproof.formats.bgp.TestMessages.encodePath;
import static org.hopproof.formats.bgp.TestMessages.encodeUpdate;
import static org.hopproof.net.Polling.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.core.path.Role;
import org.hopproof.core.policy.Policy;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.http.api.ApiClient;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.topology.Topology;
import org.hopproof.net.Json;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.logging.LogType;

/** Drives the page, and leaves screenshots in {@code target}. */
class PageTest extends PageTestBase {
    private Socket announceOverBmp(int... path) throws IOException {
        String body = "0000" + encodeInts(0, 0, 0, 0, 0, path[0], path[0], 1, 0, 0)
                + encodeUpdate("", encodePath(path), PREFIX);
        Socket socket = new Socket(bmpAddress.host(), bmpAddress.port(), InetAddress.getLoopbackAddress(), 0);
        socket.getOutputStream().write(decodeHex("03%08x00".formatted(6 + decodeHex(body).length) + body));
        return socket;
    }

    /** Asks {@code target} about non-neighbors until the querier, or all queriers together, reach their limit. */
    private void probeNetwork(int querier, int target, int firstIndex, int endIndex) throws IOException {
        for (int nonMember : Arrays.copyOfRange(NON_MEMBERS, firstIndex, endIndex)) {
            JsonNode result = new ApiClient(lab.getProfile(querier))
                    .get("verify?role=observer&path=" + nonMember + "," + target, JsonNode.class);
            if (result.path("reason").asText().equals("budget_exceeded")) {
                return;
            }
        }
    }

    @Test
    @Order(1)
    void showsALeakOfABmpRouterAndSharesItWithoutTheCredential() throws Exception {
        signIn(lab.getProfile(VERIFIER));
        browser.awaitText("#router-status", "down");
        browser.awaitText("#alerts", "127.0.0.1");
        try (Socket bmp = announceOverBmp(LEAKED_PATH);
                StreamRouter router = connectRouter()) {
            browser.awaitText(ROUTE_ROWS, "192.0.2.0/24");
            router.announceRoutes(0, 3, Role.PROVIDER, 64503, 64506, 64502);
            browser.awaitText("#leak-counts", "2 active, 4 routes");
            browser.awaitText("#router-status", bmp.getLocalAddress().getHostAddress() + "up, 1 route");
            browser.awaitText("#relay-status", "connected");
            browser.awaitCount("#alerts li", 0);
            browser.awaitCount(ROUTE_ROWS, 4);
            browser.clickElement(ROUTE_ROWS + ":last-child a");
            browser.awaitText("#verdict.invalid", "route leak");
            assertThat(browser.awaitText(".hop.leak", "leak: up to a provider"))
                    .contains("AS64502 is my provider", "AS64505, epoch 1");
            browser.saveScreenshot("page.png");
            browser.clickElement("#incidents li:last-child summary");
            browser.awaitText(".evidence p", "AS64502, epoch 1: AS64505 is not my provider");
        }
        browser.awaitText("#no-routes", "Unknown: without a BMP session, 127.0.0.1 may use leaks");
        waitUntil(
                () -> browser.readTexts("#incidents .state"),
                Collections.nCopies(2, "unproven now, may still leak")::equals);
        assertThat(browser.driver.manage().logs().get(LogType.BROWSER).getAll())
                .noneMatch(entry -> entry.getMessage().contains(getUrl(VERIFIER)));

        Object link = browser.driver.executeScript("return document.getElementById('share-link').href");
        assertThat(link).isEqualTo(getUrl(VERIFIER) + "#as=64510&path=64502+64505+64501+64500");
        replaceTab();
        browser.driver.get(link.toString().replace("http:", "https:"));
        submitSignIn("64510", lab.getRouterProfile(VERIFIER).credential());
        browser.awaitText(".leaker", "AS64505");
        browser.awaitText("#budget-status", "needs the operator credential");
        browser.awaitText("#log-status", "in sync");
    }

    @Test
    void warnsOfARoutersNeighborThatThePolicyLacks() throws Exception {
        signIn(lab.getProfile(VERIFIER));
        Socket bmp = announceOverBmp(64501, 64500);
        try (bmp) {
            browser.awaitText("#alerts", "The policy lacks 1 of the routers' neighbors (AS64501)");
            assertThat(new ApiClient(lab.getProfile(VERIFIER))
                            .getHostStatus()
                            .routers()
                            .unlistedNeighborCount())
                    .isEqualTo(1);
            assertThat(new ApiClient(lab.getRouterProfile(VERIFIER))
                            .getNetworkStatus()
                            .warnings())
                    .isEmpty();
        }
        browser.awaitText("#alerts", "has no BMP session");
    }

    @Test
    void listsExactlyTheRoutesThatLeakNowWhateverIsLookedUp() throws Exception {
        signIn(lab.getProfile(VERIFIER));
        try (StreamRouter router = connectRouter()) {
            router.announceRoutes(0, 25, Role.PROVIDER, LEAKED_PATH);
            browser.awaitCount(ROUTE_ROWS, 25);
            router.withdrawRoutes(0, 25);
            router.announceRoutes(0, 25, Role.PROVIDER, LEAKED_PATH);
            submitPath("64503 64506 64502");
            for (int count = 0; count < 10; count++) {
                browser.awaitText(".leaker", "AS64506");
                browser.driver.navigate().refresh();
            }
            browser.awaitText("#leak-counts", "1 active, 25 routes");
            browser.awaitCount(ROUTE_ROWS, 25);

            submitPath("64502 64505 64501 64500");
            browser.awaitText("#verdict", "invalid");
            runCommand("policy", "add", "--providers", 64505, "--lab", lab.getDirectory(), "--as", 64501);
            browser.awaitCount(ROUTE_ROWS, 0);
            browser.awaitText("#verdict.valid", "valid");
            browser.awaitText("#leak-counts", "0 active, 0 routes");
        } finally {
            runCommand("policy", "remove", "--providers", 64505, "--lab", lab.getDirectory(), "--as", 64501);
        }
    }

    @Test
    void pagesAndFiltersTheRoutesAndKeepsTheFocus() throws Exception {
        signIn(lab.getProfile(VERIFIER));
        try (StreamRouter router = connectRouter()) {
            router.announceRoutes(1, 61, Role.PROVIDER, LEAKED_PATH);
            browser.awaitCount(ROUTE_ROWS, 50);
            browser.driver.executeScript("document.querySelector('#routes a').focus()");
            router.announceRoutes(0, 1, Role.PROVIDER, LEAKED_PATH);
            browser.awaitText(ROUTE_ROWS, "10.0.0.0/24");
            assertThat(browser.readTexts("tr:focus-within"))
                    .singleElement()
                    .asString()
                    .startsWith("10.0.1.0/24");

            browser.clickElement("#route-pages .next");
            browser.awaitCount(ROUTE_ROWS, 11);
            browser.pasteText("#filter-prefix", "10.0.8.0/22");
            browser.clickElement("#apply-filter");
            browser.awaitCount(ROUTE_ROWS, 4);
            browser.pasteText("#filter-state", "ended");
            browser.clickElement("#apply-filter");
            browser.awaitText("#no-incidents", "No incident");
            browser.pasteText("#filter-leaker", "<b>x</b>");
            browser.clickElement("#apply-filter");
            browser.awaitText("#leaks-error", "The leaker filter is not valid: '<b>x</b>' is not an ASN");
            browser.awaitCount("#filter-leaker[aria-invalid=true]", 1);
            browser.clickElement("#clear-filter");
            browser.awaitCount(ROUTE_ROWS, 50);
            browser.clickElement("#route-pages .next");
            browser.driver.navigate().refresh();
            browser.awaitCount(ROUTE_ROWS, 11);
            router.withdrawRoutes(38, 61);
            browser.awaitCount(ROUTE_ROWS, 38);
        }
    }

    @Test
    void bringsTheLeakerOfATappedRouteIntoViewOnAPhoneAndMarksBothLeaks() throws Exception {
        browser.setViewport(390, 700);
        signIn(lab.getProfile(VERIFIER));
        try (StreamRouter router = connectRouter()) {
            router.announceRoutes(0, 30, Role.PROVIDER, TWICE_LEAKED_PATH);
            browser.awaitText(ROUTE_ROWS + ":nth-child(30)", "64503 64506");
            browser.saveScreenshot("page-phone-list.png");
            browser.clickElement(ROUTE_ROWS + ":last-child a");
            browser.awaitCount(".leaker", 2);
            assertThat(browser.readTexts(".leaker .name")).containsExactly("AS64505", "AS64506");
            waitUntil(
                    () -> browser.isInViewport(".leaker") && browser.isInViewport("#verdict"), isVisible -> isVisible);
            assertThat(browser.driver.executeScript("return document.documentElement.scrollWidth"))
                    .isEqualTo(390L);
            browser.saveScreenshot("page-phone.png");
        }
    }

    @Test
    void acceptsInputAsPeoplePasteItOrNamesTheCause() throws Exception {
        String credential = lab.getProfile(VERIFIER).credential();
        browser.driver.get(getUrl(VERIFIER));
        submitSignIn("   ", credential);
        browser.awaitText("#sign-in-error", "Enter the network's AS number");
        submitSignIn("AS0", credential);
        browser.awaitText("#sign-in-error", "AS0 is reserved");
        submitSignIn("64510", "wrong");
        browser.awaitText("#sign-in-error", "not valid for AS64510");
        submitSignIn("64510", "hp1_\u00e9\u20ac 1");
        browser.awaitText("#sign-in-error", "one word");
        submitSignIn(
                "64510",
                new ApiClient(lab.getProfile(VERIFIER))
                        .get("metrics-credential", JsonNode.class)
                        .path("credential")
                        .asText());
        browser.awaitText("#sign-in-error", "The metrics credential opens only /metrics");
        submitSignIn(" as64510 ", "credential: \u201c" + credential + "\u201d ");
        browser.awaitText("#session-name", "AS64510, operator");
        browser.driver.get(getUrl(VERIFIER) + "#as=AS64510&path=64502");
        browser.awaitText("#verdict.valid", "valid");

        List<String> pastes = List.of(
                "64502 64505 64501" + " 64500".repeat(1500),
                "\tBGP.as_path: 64502 64505 64501 64500",
                "    AS path: 64502 64505 64501 64500 I, validation-state: unverified",
                "*> 192.0.2.0/24     198.51.100.1             0    100      0 64502 64505 64501 64500 i");
        for (String text : pastes) {
            submitPath(text);
            browser.awaitText(".leaker", "AS64505");
        }
        Map<String, String> causes = Map.of(
                "64502 0",
                "AS0, which is reserved",
                "64502 <b>",
                "'<b",
                " ",
                "Enter an AS path",
                "{\"as_path\": [64502, 645",
                "the text is truncated in or after the field 'as_path'.");
        for (Map.Entry<String, String> cause : causes.entrySet()) {
            submitPath(cause.getKey());
            browser.awaitText("#verify-error, #explanation", cause.getValue());
        }
    }

    @Test
    void restoresTheViewFromAnAddressWithoutLinkTokens() throws Exception {
        String row = "*> 203.0.113.0/24 192.0.2.1 0 100 0 64502 64505 64501 64500 i";
        String json =
                "{\"as_path\": [64501, 64500], \"neighbor_role\": \"observer\", \"large_communities\": [\"64500:77:88\"]}";
        signIn(lab.getProfile(VERIFIER));
        submitPath(row);
        browser.awaitText(".leaker", "AS64505");
        browser.pasteText("#filter-leaker", "64505");
        browser.clickElement("#apply-filter");
        submitPath(json);
        browser.awaitText("#verdict.valid", "valid");
        assertThat(browser.driver.getCurrentUrl()).endsWith("#as=64510&leaker=64505&path=64501+64500&role=observer");
        browser.driver.navigate().refresh();
        browser.awaitText("#verdict.valid", "valid");
        assertThat(browser.readValue("#path")).isEqualTo(json);
        assertThat(browser.readValue("#filter-leaker")).isEqualTo("64505");
        browser.driver.navigate().back();
        browser.driver.navigate().back();
        browser.awaitText(".leaker", "AS64505");
        assertThat(browser.readValue("#path")).isEqualTo(row);
        assertThat(browser.readValue("#filter-leaker")).isEmpty();
        assertThat(browser.driver.getCurrentUrl()).endsWith("#as=64510&path=64502+64505+64501+64500");
    }

    @Test
    void namesOnlyTheNonMemberOfAnUnprovenHop() throws Exception {
        signIn(lab.getProfile(VERIFIER));
        submitPath("70123 64500");
        assertThat(browser.awaitText("#advice", "AS70123")).doesNotContain("No answer", "AS645");
    }

    @Test
    void linksAnIncidentFindsItOnceEndedAndDownloadsEvidenceThatAuditReads() throws Exception {
        signIn(lab.getProfile(VERIFIER));
        String id;
        try (StreamRouter router = connectRouter()) {
            router.announceRoutes(900, 901, Role.PROVIDER, 64502, 64506, 64503);
            id = waitUntil(
                    () -> new ApiClient(lab.getProfile(VERIFIER))
                            .get("incidents?prefix=10.3.132.0/24", JsonNode.class)
                            .at("/incidents/0/id")
                            .asText(),
                    text -> !text.isEmpty());
            browser.awaitText("#incidents li:first-child .incident-id", "Incident " + id);
            browser.clickElement(".incident-id");
            assertThat(browser.driver.getCurrentUrl()).endsWith("#as=64510&incident=" + id);
            browser.awaitCount("#incidents li", 1);
            browser.awaitCount("#incidents details[open]", 1);
            router.withdrawRoutes(900, 901);
            browser.awaitText("#incidents .state", "ended");
        }
        browser.driver.get(getUrl(VERIFIER) + "#as=64510&state=ended&prefix=10.3.0.0/16");
        browser.awaitText("#incidents .state", "ended");
        assertThat(browser.readTexts(".incident-id")).containsExactly("Incident " + id);
        browser.clickElement("#incidents strong");
        assertThat(runAudit(browser.downloadFile("#incidents button", directory.resolve("incident-" + id + ".jsonl"))))
                .contains("1 results confirmed", "invalid, leaker AS64506");
        browser.awaitText("#incidents .hint", "--output log.export && hopproof audit");
        submitPath("64502 64505");
        browser.awaitText("#verdict.valid", "valid");
        assertThat(runAudit(browser.downloadFile("#download-evidence", directory.resolve("evidence.jsonl"))))
                .contains("valid, no leak is proven");
        browser.saveScreenshot("page-evidence.png");

        HttpRequest batch = HttpRequest.newBuilder(
                        URI.create(getUrl(VERIFIER) + "v1/networks/64510/batch?evidence=true"))
                .header("Authorization", "Bearer " + lab.getProfile(VERIFIER).credential())
                .version(HttpClient.Version.HTTP_1_1)
                .POST(HttpRequest.BodyPublishers.ofString("64502 64506 64503"))
                .build();
        String line = HttpClient.newHttpClient()
                .send(batch, HttpResponse.BodyHandlers.ofString())
                .body();
        assertThat(runAudit(Files.writeString(
                        directory.resolve("batch.json"),
                        line + Json.MAPPER.readTree(line).toPrettyString())))
                .contains("2 results confirmed");
    }

    private String runAudit(Path evidenceFile) {
        CommandOutput output = runCommand("audit", "--log", lab.getDataDirectory("log-0"), "--evidence", evidenceFile);
        assertThat(output.status()).as(output.out() + output.err()).isZero();
        return output.out();
    }

    @Test
    @Order(LATE)
    void showsABlockAsPendingUntilTheLogReturns() throws Exception {
        int target = STUBS[2];
        probeNetwork(STUBS[3], target, 0, 70);
        signIn(lab.getProfile(target));
        browser.awaitText("#queriers li:first-child", "AS" + STUBS[3]);
        lab.pause("log-0");
        try {
            browser.clickElement("#queriers button");
            browser.driver.switchTo().alert().accept();
            browser.awaitText("#budget-pending", "Blocking AS" + STUBS[3] + " is pending");
            browser.awaitText("#budget-pending", "may still take effect");
        } finally {
            lab.resume("log-0");
        }
        browser.awaitText("#queriers", "(blocked)");
        assertThat(browser.readTexts("#budget-pending, #budget-error")).isEmpty();
    }

    @Test
    void warnsThatAWrongPathSpendsABudget() throws Exception {
        signIn(lab.getProfile(VERIFIER));
        browser.awaitText("#verify-panel .hint", "spends the privacy budgets");
        // A secret key decides which guesses are charged, so no other test may assert on these networks' budgets.
        for (int count = 1; count <= 2; count++) {
            submitPath("64503 " + STUBS[5] + " " + STUBS[5 + count]);
            browser.awaitText("#budget-warning", "unconfirmed links in this tab: " + count);
        }
        submitPath("64503 " + STUBS[3]);
        browser.awaitText("#verdict.valid", "valid");
        assertThat(browser.readTexts("#budget-warning")).isEmpty();
    }

    @Test
    void namesAProbingMemberAndBlocksIt() throws Exception {
        int target = STUBS[4];
        signIn(lab.getProfile(target));
        probeNetwork(STUBS[5], target, 0, 70);
        browser.awaitText("#queriers", "AS" + STUBS[5] + " (at its limit) guessed AS65");
        browser.awaitText("#budget-status .unknown", "being probed");
        browser.awaitText("#alerts", "AS" + STUBS[5] + " reached the limit");
        browser.clickElement("#queriers button");
        browser.driver.switchTo().alert().accept();
        browser.awaitText("#queriers", "(blocked)");
        assertThat(new ApiClient(lab.getProfile(target))
                        .get("budget", JsonNode.class)
                        .path("blocked_queriers"))
                .hasToString("[" + STUBS[5] + "]");
        browser.clickElement("#queriers button");
        browser.awaitText("#queriers", "(at its limit)");

        probeNetwork(STUBS[6], target, 70, 135);
        probeNetwork(STUBS[7], target, 135, 200);
        browser.awaitText("#budget-status .invalid", "exhausted");
        browser.awaitText("#alerts .invalid", "hopproof budget reset");
        browser.saveScreenshot("page-probed.png");
    }

    @Test
    void showsALeakThatPublicRecordsProveUntilTheyAreMissing() throws Exception {
        signIn(lab.getProfile(VERIFIER));
        browser.awaitText("#aspa-status", "current");
        submitPath("64502 70003 70002 70001");
        browser.awaitText("#verdict.invalid", "leak proven (unknown");
        browser.awaitText(".hop.leak", "AS70003, public ASPA");
        Files.delete(directory.resolve("rpki.json"));
        try {
            browser.awaitText("#alerts", "ASPA records are missing");
            browser.awaitText("#verdict.unknown", "unknown");
        } finally {
            writeAspaFile();
        }
    }

    @Test
    void showsABusyStateWhileTheNodeIsPaused() throws Exception {
        signIn(lab.getProfile(VERIFIER));
        lab.pause(lab.getHostName(VERIFIER));
        try {
            submitPath("64502");
            assertThat(browser.readTexts("#verify-busy")).containsExactly("Verifying\u2026");
        } finally {
            lab.resume(lab.getHostName(VERIFIER));
        }
        browser.awaitText("#verdict.valid", "valid");
        assertThat(browser.readTexts("#verify-busy")).isEmpty();
    }

    @Test
    void asksForTheNewCredentialAfterARotation() throws Exception {
        int asn = STUBS[8];
        signIn(lab.getRouterProfile(asn));
        Path config = lab.getDataDirectory(lab.getHostName(asn)).resolveSibling("node.toml");
        CommandOutput output = runCommand(
                "rotate",
                "credential",
                "router",
                "--config",
                config,
                "--as",
                asn,
                "--output",
                directory.resolve("router.toml"));
        assertThat(output.status()).as(output.err()).isZero();
        browser.awaitText("#sign-in-error", "no longer valid");
        assertThat(browser.readTexts("#dashboard")).isEmpty();
        submitSignIn(
                "AS" + asn, ClientProfile.load(directory.resolve("router.toml")).credential());
        browser.awaitText("#session-name", "router");
    }

    @Test
    void listsAStandbyAndWarnsOfADeadRelay() throws Exception {
        LabOptions options = LabOptions.createLightweight();
        options.replicaCount = 1;
        options.standbyCount = 1;
        Topology topology = new Topology(List.of(new Policy(1, NONE, NONE, NONE), new Policy(2, NONE, NONE, NONE)));
        try (Lab replicated = Lab.createTemporary(topology, options)) {
            browser.driver.get("http://" + replicated.getProfile(1).httpAddress());
            submitSignIn("1", replicated.getProfile(1).credential());
            browser.awaitText("#network-status", "This hostjoined");
            browser.awaitText("#network-status", "joined; its state is on its own page");
            assertThat(browser.readTexts("#network-status .valid")).containsExactly("ready", "joined");
            replicated.kill("relay-0");

            browser.awaitText("#relay-status .invalid", "down");
            browser.awaitText("#alerts", "The relay at");
        }
    }

    @Test
    void aReleaseAtOneHostDoesNotClaimTheStateOfTheOtherOrOfTheRoutes() throws Exception {
        LabOptions options = LabOptions.createLightweight();
        options.replicaCount = 1;
        options.standbyCount = 1;
        Topology topology = new Topology(List.of(
                new Policy(64501, NONE, NONE, new int[] {64505}),
                new Policy(64502, NONE, NONE, new int[] {64505, VERIFIER}),
                new Policy(64505, new int[] {64501, 64502}, NONE, NONE),
                new Policy(VERIFIER, new int[] {64502}, NONE, NONE)));
        try (Lab replicated = Lab.createTemporary(topology, options);
                StreamRouter router = new StreamRouter(replicated.getRouterProfile(VERIFIER))) {
            browser.driver.get("http://" + replicated.getProfile(VERIFIER).httpAddress());
            submitSignIn("64510", replicated.getProfile(VERIFIER).credential());
            router.announceRoutes(0, 1, Role.PROVIDER, 64502, 64505, 64501);
            browser.awaitText(ROUTE_ROWS, "10.0.0.0/24");
            replicated.kill("log-0");
            browser.awaitText("#alerts", "The log does not respond");
            browser.awaitCount("#release-holds", 1);
            browser.awaitText(ROUTE_ROWS + " .action", "not known now");
            browser.awaitText("#incidents .state", "not known now");

            browser.clickElement("#release-holds");
            browser.driver.switchTo().alert().accept();

            browser.awaitText("#release-status", "once the network's other hosts have released them too");
            browser.awaitCount("#release-holds", 0);
            browser.awaitText("#alerts", "Another host of this network may hold leaks");
            browser.driver.navigate().refresh();
            browser.awaitText("#no-routes", "Not available without the log");
        }
    }

    @Test
    @Order(LATE)
    void warnsOfADeadHostAndNamesTheNetworkThatDidNotAnswer() throws Exception {
        int remoteAsn = IntStream.of(STUBS)
                .skip(9)
                .filter(asn -> !lab.getHostName(asn).equals(lab.getHostName(VERIFIER)))
                .findFirst()
                .orElseThrow();
        signIn(lab.getProfile(VERIFIER));
        lab.kill(lab.getHostName(remoteAsn));
        browser.awaitText("#alerts", "members are unreachable");
        submitPath("64503 " + remoteAsn);
        assertThat(browser.awaitText("#advice", "AS" + remoteAsn)).contains("No answer from", "ask the operators");
        browser.awaitText("#result-time", "Verified at");
        browser.saveScreenshot("page-unreachable.png");
        lab.startProcess(lab.getHostName(remoteAsn));
        browser.awaitText("#verdict.valid", "valid");
    }

    @Test
    @Order(LATE)
    void evidenceThatAnOutagePreventsNamesTheUnreachableNetwork() throws Exception {
        int remoteAsn = IntStream.of(64502, 64503)
                .filter(asn -> !lab.getHostName(asn).equals(lab.getHostName(VERIFIER)))
                .findFirst()
                .orElseThrow();
        signIn(lab.getProfile(VERIFIER));
        browser.driver.get(getUrl(VERIFIER) + "#as=64510&prefix=10.0.5.0/24");
        try (StreamRouter router = connectRouter()) {
            router.announceRoutes(5, 6, Role.PROVIDER, 64503, 64506, 64502);
            browser.awaitText("#incidents .state", "leaking");
            lab.kill(lab.getHostName(remoteAsn));
            browser.clickElement("#incidents strong");
            browser.clickElement("#incidents button");
            assertThat(browser.awaitText("#incidents .hint", "No file was saved"))
                    .contains("AS" + remoteAsn, "try again")
                    .doesNotContain("keeps no earlier proofs");
        } finally {
            lab.startProcess(lab.getHostName(remoteAsn));
        }
    }

    @Test
    @Order(LATE + 1)
    void keepsTheSpentBudgetAfterALostDiskAndThenReportsALogWithoutAQuorum() throws Exception {
        int asn = STUBS[0];
        String host = lab.getHostName(asn);
        probeNetwork(STUBS[1], asn, 0, 70);
        signIn(lab.getProfile(asn));
        browser.awaitText("#budget-status", "being probed");
        String spentBudget = runCommand("budget", "show", "--json", "--lab", lab.getDirectory(), "--as", asn)
                .out();
        lab.kill(host);
        browser.awaitText("#alerts", "The node cannot be reached");
        try (Stream<Path> files = Files.walk(lab.getDataDirectory(host))) {
            for (Path file : files.filter(path -> path.getFileName().toString().startsWith("records.db"))
                    .toList()) {
                Files.delete(file);
            }
        }
        lab.startProcess(host);
        browser.awaitText("#network-status .valid", "ready");
        browser.awaitText("#budget-status", "being probed");
        assertThat(Json.MAPPER
                        .readTree(runCommand("budget", "show", "--json", "--lab", lab.getDirectory(), "--as", asn)
                                .out())
                        .path("queriers"))
                .isNotEmpty()
                .isEqualTo(Json.MAPPER.readTree(spentBudget).path("queriers"));

        lab.kill(lab.awaitLogLeader());
        lab.kill(host);
        lab.startProcess(host);
        browser.awaitText("#log-status .invalid", "no sync");
        browser.awaitText("#alerts .invalid", "No sync with the log");
        assertThat(browser.readTexts("#network-status .valid, #budget-status .valid"))
                .isEmpty();
    }

    @Test
    void anOperatorAddsAndRemovesAnExemption() throws Exception {
        signIn(lab.getProfile(VERIFIER));
        browser.pasteText("[name=origin]", "AS64500");
        browser.clickElement("#add-exemption");
        browser.awaitText("#enforcement-error", "is missing");
        browser.pasteText("[name=comment]", "<b>ticket</b>");
        browser.clickElement("#add-exemption");
        browser.awaitText("#exemptions", "origin 64500: <b>ticket</b>");
        browser.clickElement("#exemptions button");
        browser.awaitCount("#exemptions li", 0);
    }

    @Test
    void anOperatorSwitchesTheModeAfterAConfirmation() throws Exception {
        signIn(lab.getProfile(VERIFIER));
        browser.awaitText("#switch-mode", "Switch to report only");
        browser.clickElement("#switch-mode");
        browser.driver.switchTo().alert().dismiss();
        assertThat(readEnforcementMode()).isEqualTo("enforce");

        for (String mode : List.of("report_only", "enforce")) {
            String label = mode.replace('_', ' ');
            browser.clickElement("#switch-mode");
            assertThat(browser.driver.switchTo().alert().getText()).isEqualTo("Switch every router to " + label + "?");
            browser.driver.switchTo().alert().accept();
            browser.awaitText("#enforcement-mode", label);
            assertThat(readEnforcementMode()).isEqualTo(mode);
        }
    }

    @Test
    void aRouterCredentialGetsNoEnforcementControls() throws Exception {
        signIn(lab.getRouterProfile(VERIFIER));
        browser.awaitText("#enforcement-mode", "enforce");
        assertThat(browser.readTexts("#switch-mode, #add-exemption")).isEmpty();
    }

    private String readEnforcementMode() throws IOException {
        return new ApiClient(lab.getProfile(VERIFIER))
                .get("enforcement", JsonNode.class)
                .path("mode")
                .asText();
    }
}
