package org.hopproof.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.cli.CommandOutput.runCommand;
import static org.hopproof.net.Polling.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.core.path.Role;
import org.hopproof.http.api.ApiClient;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** The page shows a result only with its input, never an unknown state as empty, and the outcome of each change. */
class PageStateTest extends PageTestBase {
    private static final String VALID_TEXT = "64502 64505";
    private static final String LEAKED_TEXT = "64502 64505 64501 64500";

    private void runOperatorCommand(int asn, Object... arguments) {
        CommandOutput output =
                runCommand(Stream.concat(Stream.of(arguments), Stream.of("--lab", lab.getDirectory(), "--as", asn))
                        .toArray());
        assertThat(output.status()).as(output.err()).isZero();
    }

    private JsonNode readReport(int asn, String path) throws IOException {
        return new ApiClient(lab.getProfile(asn)).get(path, JsonNode.class);
    }

    private void submitExemption(String prefix, String comment, String expiry) {
        browser.pasteText("[name=prefix]", prefix);
        browser.pasteText("[name=comment]", comment);
        browser.pasteText("[name=expires]", expiry);
        browser.clickElement("#add-exemption");
    }

    /** Counts the requests as they are sent, so that a missing one needs no wait. */
    private void countChangeRequests() {
        browser.driver.executeScript(
                "const send = fetch; window.changeCount = 0;"
                        + "window.fetch = (path, options) => { changeCount += options.method !== 'GET'; return send(path, options); }");
    }

    @Test
    void theRoleOfAClickedOrPastedRouteDoesNotApplyToTheNextRoute() throws Exception {
        signIn(lab.getProfile(VERIFIER));
        try (StreamRouter router = connectRouter()) {
            router.announceRoutes(0, 1, Role.CUSTOMER, 64503, 64506, 64502);
            browser.awaitText(ROUTE_ROWS, "64503 64506 64502");
            browser.clickElement(ROUTE_ROWS + " a");
            browser.awaitCount("#verdict", 1);
            assertThat(browser.driver.getCurrentUrl()).contains("role=customer");
            assertThat(browser.readValue("#path")).isEqualTo("64503 64506 64502");
            browser.clickElement("#verify");
            browser.awaitText("#advice", "Verified with the route's role, customer");
        }
        submitPath(VALID_TEXT);
        browser.awaitText("#verdict.valid", "valid");
        assertThat(browser.driver.getCurrentUrl()).doesNotContain("role=");

        String observedRoute = "{\"as_path\": [64501, 64500], \"neighbor_role\": \"observer\"}";
        submitPath(observedRoute);
        browser.awaitText("#verdict.valid", "valid");
        browser.driver.navigate().refresh();
        browser.awaitText("#verdict.valid", "valid");
        assertThat(browser.readValue("#role")).isEmpty();

        browser.pasteText("#role", "peer");
        submitPath(observedRoute);
        browser.awaitText("#advice", "The text states the role observer, so the selected role is ignored");
    }

    @Test
    void anEditRemovesTheResult() throws Exception {
        signIn(lab.getProfile(VERIFIER));
        for (Map.Entry<String, String> edit :
                Map.of("#path", LEAKED_TEXT, "#role", "customer").entrySet()) {
            browser.pasteText("#role", "");
            submitPath(VALID_TEXT);
            browser.awaitText("#verdict.valid", "valid");
            browser.pasteText(edit.getKey(), edit.getValue());
            assertThat(browser.readTexts("#result")).isEmpty();
        }
    }

    @Test
    void aLateDownloadDoesNotReportUnderALaterResult() throws Exception {
        signIn(lab.getProfile(VERIFIER));
        submitPath(VALID_TEXT);
        browser.awaitText("#verdict.valid", "valid");
        browser.holdResponses("evidence=true");
        browser.clickElement("#download-evidence");
        browser.awaitHeldResponses(1);
        submitPath(LEAKED_TEXT);
        browser.awaitText(".leaker", "AS64505");
        browser.releaseResponses();
        assertThat(browser.readTexts("#evidence-status")).isEmpty();
    }

    @Test
    void savesNoEvidenceForAnIncidentWhoseEpochsAreReplaced() throws Exception {
        signIn(lab.getProfile(VERIFIER));
        browser.driver.get(getUrl(VERIFIER) + "#as=64510&prefix=10.0.7.0/24");
        try (StreamRouter router = connectRouter()) {
            router.announceRoutes(7, 8, Role.PROVIDER, LEAKED_PATH);
            browser.awaitText("#incidents .state", "leaking");
            runOperatorCommand(64501, "policy", "add", "--providers", 64505);
            try {
                browser.awaitText("#incidents .state", "ended");
                browser.clickElement("#incidents strong");
                browser.clickElement("#incidents button");
                browser.awaitText("#incidents .hint", "No file was saved: the present answers do not prove");

                // The later announcement shows that the node has processed the withdrawal.
                router.withdrawRoutes(7, 8);
                router.announceRoutes(8, 9, Role.PROVIDER, 64503, 64506, 64502);
                waitUntil(() -> !readReport(VERIFIER, "leaks?prefix=10.0.8.0/24")
                        .path("routes")
                        .isEmpty());
            } finally {
                runOperatorCommand(64501, "policy", "remove", "--providers", 64505);
            }
        }
        submitPath(LEAKED_TEXT);
        browser.awaitText(".leaker", "AS64505");
        browser.clickElement("#incidents button");
        browser.awaitText("#incidents .hint", "No file was saved: AS64501 has replaced epoch");
        assertThat(browser.readTexts("#incidents .period"))
                .singleElement()
                .asString()
                .endsWith(" UTC");
    }

    @Test
    void aDoubleClickChangesOneRow() throws Exception {
        int asn = STUBS[2];
        for (int otherAsn : List.of(64500, 64501)) {
            runOperatorCommand(asn, "enforcement", "exempt", "--origin", otherAsn, "--comment", "ticket");
            runOperatorCommand(asn, "budget", "block", otherAsn);
        }
        signIn(lab.getProfile(asn));
        countChangeRequests();
        for (String list : List.of("#exemptions", "#queriers")) {
            browser.awaitCount(list + " li", 2);
            browser.clickInSeries(list + " button", 1);
            browser.awaitCount(list + " li", 1);
            browser.clickInSeries(list + " button", 2);
        }
        assertThat(browser.driver.executeScript("return changeCount")).isEqualTo(2L);
        browser.awaitText("#enforcement-notice", "Removed the exemption \"origin 6450");
        browser.awaitText("#budget-notice", "Unblocked AS64500");
    }

    @Test
    void aPollFromBeforeASwitchDoesNotRestoreTheOldMode() throws Exception {
        signIn(lab.getProfile(STUBS[3]));
        browser.holdResponses("GET .*/enforcement[?]");
        browser.awaitHeldResponses(1);
        browser.clickElement("#switch-mode");
        browser.driver.switchTo().alert().accept();
        browser.awaitText("#enforcement-mode", "report only");
        browser.releaseResponses();
        assertThat(browser.readTexts("#enforcement-mode")).containsExactly("report only");
    }

    @Test
    @Order(LATE)
    void anUnacknowledgedSwitchIsPendingUntilAPollShowsIt() throws Exception {
        int asn = STUBS[4];
        signIn(lab.getProfile(asn));
        lab.pause(lab.getHostName(asn));
        try {
            browser.clickElement("#switch-mode");
            browser.driver.switchTo().alert().accept();
            browser.awaitText("#enforcement-pending", "Switching to report only is not acknowledged, and may still");
            browser.awaitText("#enforcement-status", "Not loaded");
        } finally {
            lab.resume(lab.getHostName(asn));
        }
        // The browser may have had no free connection for its request.
        runOperatorCommand(asn, "enforcement", "mode", "report-only");
        browser.awaitText("#enforcement-notice", "Switched to report only");
        assertThat(browser.readTexts("#enforcement-pending, #enforcement-error"))
                .isEmpty();
    }

    @Test
    void namesTheExemptionThatANewOneReplaces() throws Exception {
        signIn(lab.getProfile(STUBS[5]));
        submitExemption("192.0.2.0/24", "first", "2999-01-31T12:00:00Z");
        browser.awaitText("#exemptions", "first");
        submitExemption("192.0.2.0/24", "second", "");
        assertThat(browser.awaitText("#enforcement-notice", "It never expires"))
                .contains("It replaced \"prefix 192.0.2.0/24, expires 2999-01-31 12:00:00 UTC: first\"");
    }

    @Test
    void saysThatAnExemptionOfACoveringPrefixMatchesNoLeak() throws Exception {
        signIn(lab.getProfile(VERIFIER));
        try (StreamRouter router = connectRouter()) {
            router.announceRoutes(1280, 1281, Role.PROVIDER, 64503, 64506, 64502);
            browser.awaitText(ROUTE_ROWS, "10.5.0.0/24");
            submitExemption("10.5.0.0/16", "covering", "");
            browser.awaitText("#enforcement-notice", "It matches no route that leaks now, so not 10.5.0.0/24");
            submitExemption("10.5.0.0/2", "typing error", "");
            browser.awaitText("#enforcement-error", "has address bits beyond its length");
            submitExemption("10.5.0.0/24", "exact", "");
            assertThat(browser.awaitText("#enforcement-notice", "exactly 10.5.0.0/24"))
                    .doesNotContain("matches no route");
            browser.pasteText("[name=origin]", "64999");
            submitExemption("", "origin", "");
            browser.awaitText("#enforcement-notice", "It matches no route that leaks now.");
        }
    }

    @Test
    void neitherASecondSubmissionNorALateReplyErasesAnything() throws Exception {
        signIn(lab.getProfile(STUBS[10]));
        submitExemption("192.0.2.0/24", "first", "");
        browser.awaitText("#enforcement-notice", "Saved the exemption");
        countChangeRequests();
        browser.clickElement("#add-exemption");
        assertThat(browser.driver.executeScript("return changeCount")).isEqualTo(0L);

        browser.holdResponses("POST .*/exemptions");
        submitExemption("198.51.100.0/24", "second", "");
        browser.awaitHeldResponses(1);
        browser.pasteText("[name=prefix]", "203.0.113");
        browser.releaseResponses();

        browser.awaitText("#enforcement-notice", "exactly 198.51.100.0/24");
        assertThat(browser.readValue("[name=prefix]")).isEqualTo("203.0.113");
    }

    @Test
    void aChangeThatDidNotReachTheNodeIsNoLongerBlamedOnItOnceItResponds() throws Exception {
        signIn(lab.getProfile(STUBS[11]));
        browser.driver.executeScript("const send = fetch; window.fetch = (path, options) =>"
                + " options.body?.includes('lost') ? Promise.reject(new TypeError()) : send(path, options)");
        submitExemption("192.0.2.0/24", "lost", "");
        assertThat(browser.awaitText("#enforcement-pending", "has not taken effect"))
                .doesNotContain("cannot be reached");

        submitExemption("192.0.2.0/24", "saved", "");

        browser.awaitText("#enforcement-notice", "Saved the exemption");
        assertThat(browser.readTexts("#enforcement-pending, #enforcement-error"))
                .isEmpty();
    }

    @Test
    void aChangeThatTimedOutMayStillTakeEffect() throws Exception {
        signIn(lab.getProfile(STUBS[0]));
        browser.driver.executeScript("""
                const send = fetch;
                window.fetch = (path, options) => {
                  if (options.method !== 'POST') return send(path, options);
                  window.sendDelayedRequest = () => void send(path, {...options, signal: null});
                  return Promise.reject(new DOMException('', 'TimeoutError'));
                };""");
        submitExemption("192.0.2.0/24", "delayed", "");
        assertThat(browser.awaitText("#enforcement-pending", "has not taken effect"))
                .contains("may still take effect");

        browser.driver.executeScript("sendDelayedRequest()");

        browser.awaitText("#enforcement-notice", "Saved the exemption");
    }

    @Test
    void aNoticeIsRemovedWhenItsChangeIsUndoneElsewhere() throws Exception {
        int asn = STUBS[0];
        runOperatorCommand(asn, "budget", "block", 64506);
        signIn(lab.getProfile(asn));
        browser.clickElement("#switch-mode");
        browser.driver.switchTo().alert().accept();
        browser.awaitText("#enforcement-notice", "Switched to report only");
        browser.awaitCount("#queriers button", 1);
        browser.clickElement("#queriers button");
        browser.awaitText("#budget-notice", "Unblocked AS64506");

        runOperatorCommand(asn, "enforcement", "mode", "enforce");
        runOperatorCommand(asn, "budget", "block", 64506);
        try {
            browser.awaitText("#enforcement-mode", "enforce");
            browser.awaitText("#queriers", "AS64506 (blocked)");
            assertThat(browser.readTexts("#enforcement-notice, #budget-notice")).isEmpty();
        } finally {
            runOperatorCommand(asn, "budget", "unblock", 64506);
        }
    }

    @Test
    void countsTheUndecidedRoutes() throws Exception {
        int asn = STUBS[7];
        try (StreamRouter router = new StreamRouter(lab.getRouterProfile(asn))) {
            router.announceRoutes(0, 2, Role.PROVIDER, 64503);
            router.announceRoutes(2, 3, Role.CUSTOMER, NON_MEMBERS[0], NON_MEMBERS[1], NON_MEMBERS[2]);
            waitUntil(
                    () -> readReport(asn, "undecided"),
                    report -> report.path("watched_route_count").asInt() == 3
                            && report.path("undecided_route_count").asInt() == 1);
            signIn(lab.getProfile(asn));
            browser.awaitText("#undecided-status", "1 of 3");
        }
    }

    @Test
    void aRouteNamesThePolicyThatMayOmitAProvider() throws Exception {
        signIn(lab.getProfile(STUBS[6]));
        try (StreamRouter router = new StreamRouter(lab.getRouterProfile(STUBS[6]))) {
            router.announceRoutes(30, 31, Role.PROVIDER, 64503, 64506, 64500);
            assertThat(browser.awaitText(ROUTE_ROWS, "10.0.30.0/24")).contains("AS64506, or AS64500 omits a provider");
            assertThat(browser.readTexts(ROUTE_ROWS + " .invalid")).isEmpty();
        }
    }

    @Test
    void anEmptyFormIsNotReportedAsSaved() throws Exception {
        signIn(lab.getProfile(64501));
        submitExemption("192.0.2.0/24", "first", "");
        browser.awaitText("#enforcement-notice", "Saved the exemption");
        browser.clickElement("#add-exemption");
        assertThat(browser.readTexts("#enforcement-error"))
                .containsExactly("The form is empty, so nothing further was saved.");
    }

    @Test
    void aNonAsciiCredentialIsNotReportedAsMissing() throws Exception {
        browser.driver.get(getUrl(VERIFIER));
        submitSignIn("64510", "\u043a\u043b\u044e\u0447");
        assertThat(browser.awaitText("#sign-in-error", "credential")).contains("ASCII letters");
    }

    @Test
    void aFilterWithoutAMatchDoesNotDenyAllIncidents() throws Exception {
        signIn(lab.getProfile(STUBS[7]));
        browser.driver.get(getUrl(STUBS[7]) + "#as=" + STUBS[7] + "&leaker=64999");
        browser.awaitText("#no-incidents", "No incident matches the filter");
        browser.awaitText("#no-routes", "No route matches the filter");
    }

    @Test
    void aLongValueDoesNotWrapItsName() throws Exception {
        signIn(lab.getProfile(VERIFIER));
        assertThat(browser.driver.executeScript("""
                        const row = document.querySelector('#log-status div');
                        row.querySelector('dd').textContent = 'a long error '.repeat(30);
                        const range = document.createRange();
                        range.selectNodeContents(row.querySelector('dt'));
                        return range.getClientRects().length;""")).isEqualTo(1L);
    }

    @Test
    void largeTextDoesNotWidenThePage() throws Exception {
        browser.setViewport(320, 700);
        signIn(lab.getProfile(VERIFIER));
        try (StreamRouter router = connectRouter()) {
            router.announceRoutes(20, 21, Role.PROVIDER, 64503, 64506, 64502);
            browser.awaitText(ROUTE_ROWS, "10.0.20.0/24");
            browser.clickElement(ROUTE_ROWS + " a");
            browser.awaitCount("#verdict", 1);
            assertThat(browser.driver.executeScript(
                            "document.querySelectorAll('body *:not(svg *)').forEach((element) => element.style.fontSize = '30px');"
                                    + "return document.documentElement.scrollWidth"))
                    .isEqualTo(320L);
        }
    }

    @Test
    void acceptsADurationOrItsOwnTimeFormatAsAnExpiry() throws Exception {
        int asn = STUBS[6];
        signIn(lab.getProfile(asn));
        Instant start = Instant.now();
        submitExemption("192.0.2.0/24", "duration", "7 Days");
        browser.awaitText("#exemptions", "duration");
        assertThat(Instant.parse(readReport(asn, "enforcement")
                                .at("/exemptions/0/expires")
                                .asText())
                        .minus(Duration.ofDays(7)))
                .isBetween(start.minusSeconds(60), Instant.now().plusSeconds(60));
        for (String time : List.of("2999-01-30 12:00:00", "2999-01-31 12:00:00 UTC")) {
            submitExemption("192.0.2.0/24", "time", time);
            browser.awaitText("#exemptions", time);
        }
    }

    @Test
    void aRefusedFilterShowsTheListsAsNotLoaded() throws Exception {
        signIn(lab.getProfile(STUBS[7]));
        browser.awaitText("#no-routes", "None.");
        browser.pasteText("#filter-prefix", "10.100.1.5");
        browser.clickElement("#apply-filter");
        for (int count = 0; count < 2; count++) {
            browser.awaitText("#leaks-error", "The prefix filter is not valid");
            assertThat(browser.readTexts("#no-incidents, #no-routes")).containsExactly("Not loaded.", "Not loaded.");
            browser.driver.navigate().refresh();
        }
    }

    @Test
    void verifiesTheRouteThatBirdListsBesideItsRejection() throws Exception {
        signIn(lab.getProfile(VERIFIER));
        submitPath("""
                192.0.2.0/24         unreachable [hopproof 12:00:01.000 from 127.0.0.1] * (101) [i]
                \tBGP.as_path:
                \tBGP.large_community: (64510, 7910, 12345) (64510, 7908, 2)
                                     unicast [provider 12:00:00.000] (100) [AS64500i]
                \tBGP.as_path: 64502 64505 64501 64500
                """);
        browser.awaitText(".leaker", "AS64505");
    }

    @Test
    void signingOutErasesTheRouteAndItsLinkTokens() throws Exception {
        signIn(lab.getProfile(VERIFIER));
        for (String path : List.of("64502", "64503")) {
            submitPath("{\"as_path\": [" + path + "], \"large_communities\": [\"64500:7777777:88\"]}");
            browser.awaitText("#verdict.valid", "valid");
        }
        browser.clickElement("#sign-out");
        int otherAsn = IntStream.of(lab.getHost(VERIFIER).asns())
                .filter(asn -> asn != VERIFIER)
                .findFirst()
                .orElseThrow();
        submitSignIn("AS" + otherAsn, lab.getProfile(otherAsn).credential());
        browser.awaitText("#session-name", "AS" + otherAsn);
        assertThat(browser.readValue("#path")).isEmpty();

        browser.driver.navigate().back();
        browser.awaitText("#sign-in", "Sign in");
        assertThat(browser.driver.executeScript("return JSON.stringify([history.state, sessionStorage])"))
                .asString()
                .doesNotContain("7777777");
        submitSignIn("AS" + otherAsn, lab.getProfile(otherAsn).credential());
        browser.awaitText("#session-name", "AS" + otherAsn);
        assertThat(browser.readValue("#path")).isEmpty();
    }

    @Test
    void countsTheUnlistedQueriersAndShowsEachPendingChange() throws Exception {
        int asn = STUBS[8];
        for (int querier : Arrays.copyOf(NON_MEMBERS, 52)) {
            runOperatorCommand(asn, "budget", "block", querier);
        }
        signIn(lab.getProfile(asn));
        browser.awaitText("#budget-status", "Queriers not listed2;");
        browser.holdResponses("/budget");
        browser.awaitHeldResponses(1);
        browser.clickElement("#queriers li:nth-child(1) button");
        browser.clickElement("#queriers li:nth-child(2) button");
        assertThat(browser.awaitText("#budget-pending", "Unblocking AS65001")).contains("Unblocking AS65000");
    }

    @Test
    void eachFormKeepsItsTextWhenTheOtherIsSubmitted() throws Exception {
        signIn(lab.getProfile(VERIFIER));
        browser.pasteText("#path", VALID_TEXT);
        browser.pasteText("#filter-leaker", "64505");
        browser.clickElement("#apply-filter");
        assertThat(browser.readValue("#path")).isEqualTo(VALID_TEXT);
        browser.pasteText("#filter-leaker", "64506");
        browser.clickElement("#verify");
        assertThat(browser.readValue("#filter-leaker")).isEqualTo("64506");
    }

    @Test
    void saysThatARouterWithoutASessionIsNotEnforced() throws Exception {
        signIn(lab.getProfile(BGP_NETWORK));
        assertThat(browser.awaitText("#enforcement-status", "127.0.0.1"))
                .contains("no BGP session")
                .doesNotContain("leaks: 0");
    }

    @Test
    void aLongCommentDoesNotWidenThePage() throws Exception {
        browser.setViewport(390, 700);
        signIn(lab.getProfile(STUBS[9]));
        submitExemption("192.0.2.0/24", "https://tickets.example.net/" + "x".repeat(100), "");
        browser.awaitText("#exemptions", "tickets");
        assertThat(browser.driver.executeScript("return document.documentElement.scrollWidth"))
                .isEqualTo(390L);
    }

    @Test
    @Order(LATE + 1)
    void aLogOutageIsShownEarlyAndNeverAsTheEndOfALeak() throws Exception {
        signIn(lab.getProfile(VERIFIER));
        browser.driver.get(getUrl(VERIFIER) + "#as=64510&prefix=10.0.9.0/24");
        try (StreamRouter router = connectRouter()) {
            router.announceRoutes(9, 10, Role.PROVIDER, LEAKED_PATH);
            browser.awaitText(ROUTE_ROWS, "10.0.9.0/24");
            lab.kill("log-0");
            browser.awaitText("#alerts", "The log does not respond");
            browser.awaitText("#incidents .state", "held without a proof");
            browser.awaitText(ROUTE_ROWS + " .action", "held");
            browser.awaitCount("#release-holds", 1);
            browser.awaitText("#network-status .invalid", "not ready");
            assertThat(browser.awaitText("#alerts", "leak_held"))
                    .contains("1 leaks are held")
                    .doesNotContain("stay rejected", "routers reject");
            int otherAsn = IntStream.of(lab.getHost(VERIFIER).asns())
                    .filter(asn -> asn != VERIFIER)
                    .findFirst()
                    .orElseThrow();
            assertThat(runCommand("status", "--lab", lab.getDirectory(), "--as", otherAsn)
                            .out())
                    .contains("not ready")
                    .doesNotContain("leak_held");
            browser.clickElement("#release-holds");
            browser.driver.switchTo().alert().accept();
            browser.awaitText("#release-status", "Released 1 held route");
            browser.awaitText("#no-routes", "Unknown: without the log, routers may use leaks");
            assertThat(browser.readTexts("#incidents .state")).containsExactly("unproven now, may still leak");
        }
        lab.kill(lab.getHostName(VERIFIER));
        lab.startProcess(lab.getHostName(VERIFIER));
        browser.awaitText("#log-status", "never");
        browser.driver.navigate().refresh();
        browser.awaitCount("#leaks-error", 1);
        assertThat(browser.readTexts("#no-incidents, #no-routes")).containsExactly("Not loaded.", "Not loaded.");
    }
}
