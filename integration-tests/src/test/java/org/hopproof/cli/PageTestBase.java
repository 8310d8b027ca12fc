package org.hopproof.cli;

import static org.hopproof.net.Polling.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.hopproof.core.policy.Policy;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.topology.Topology;
import org.hopproof.leaks.aspa.AspaSettings;
import org.hopproof.net.Address;
import org.hopproof.net.TestAddresses;
import org.hopproof.router.bgp.BgpSettings;
import org.hopproof.router.bmp.BmpSettings;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.WindowType;

/**
 * A browser and a real lab for each test class. AS64505 leaks from AS64501 to AS64502, and AS64506 from AS64502 to
 * AS64503; the last two are the verifier's providers. The tests that stop processes run last.
 */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
abstract class PageTestBase {
    static final int VERIFIER = 64510;
    static final int[] LEAKED_PATH = {64502, 64505, 64501, 64500};
    static final int[] TWICE_LEAKED_PATH = {64503, 64506, 64502, 64505, 64501, 64500};
    static final int[] STUBS = IntStream.range(64520, 64532).toArray();
    static final int[] NON_MEMBERS = IntStream.range(65000, 65200).toArray();

    /** Has a BGP router that never connects. */
    static final int BGP_NETWORK = STUBS[1];

    static final int[] NONE = {};
    static final int LATE = Order.DEFAULT + 1;
    static final String ROUTE_ROWS = "#routes tbody tr";

    Path directory;

    Browser browser;
    Lab lab;
    Address bmpAddress;

    @BeforeAll
    void startLab(@TempDir Path temporaryDirectory) throws IOException {
        directory = temporaryDirectory;
        browser = new Browser();
        List<Policy> members = new ArrayList<>(List.of(
                new Policy(64500, new int[] {64501}, NONE, NONE),
                new Policy(64501, NONE, NONE, new int[] {64500, 64505}),
                new Policy(64502, NONE, NONE, new int[] {64505, 64506, VERIFIER}),
                new Policy(
                        64503,
                        NONE,
                        NONE,
                        IntStream.concat(IntStream.of(64506, VERIFIER), IntStream.of(STUBS))
                                .toArray()),
                new Policy(64505, new int[] {64501, 64502}, NONE, NONE),
                new Policy(64506, new int[] {64502, 64503}, NONE, NONE),
                new Policy(VERIFIER, new int[] {64502, 64503}, NONE, NONE)));
        IntStream.of(STUBS).forEach(asn -> members.add(new Policy(asn, new int[] {64503}, NONE, NONE)));
        List<Policy> nonMembers = IntStream.of(NON_MEMBERS)
                .mapToObj(asn -> new Policy(asn, NONE, NONE, NONE))
                .toList();
        bmpAddress = TestAddresses.reserveAddress();
        Address bgpAddress = TestAddresses.reserveAddress();
        writeAspaFile();
        LabOptions options = LabOptions.createLightweight();
        options.replicaCount = 1;
        options.hostConfigurer = (host, config) -> {
            config.aspa = AspaSettings.of(directory.resolve("rpki.json").toString());
            if (IntStream.of(host.asns()).anyMatch(asn -> asn == VERIFIER)) {
                config.bmp = List.of(BmpSettings.of(VERIFIER, List.of(bmpAddress), List.of("127.0.0.1")));
            }
            if (IntStream.of(host.asns()).anyMatch(asn -> asn == BGP_NETWORK)) {
                config.bgp = List.of(BgpSettings.of(BGP_NETWORK, List.of(bgpAddress), List.of("127.0.0.1")));
            }
        };
        lab = Lab.createTemporary(new Topology(members, nonMembers), options);
    }

    void writeAspaFile() throws IOException {
        Files.writeString(
                directory.resolve("rpki.json"),
                "{\"aspas\": [{\"customer\": 70001, \"providers\": [0]}, {\"customer\": 70003, \"providers\": [0]}]}");
    }

    @AfterAll
    void stopLab() throws IOException {
        if (browser != null) {
            browser.close();
        }
        if (lab != null) {
            lab.close();
        }
    }

    /** A new tab has no credential. */
    @BeforeEach
    void replaceTab() {
        String oldTab = browser.driver.getWindowHandle();
        String newTab = browser.driver.switchTo().newWindow(WindowType.TAB).getWindowHandle();
        browser.driver.switchTo().window(oldTab).close();
        browser.driver.switchTo().window(newTab);
        browser.setViewport(1200, 1195);
    }

    String getUrl(int asn) {
        return "http://" + lab.getProfile(asn).httpAddress() + "/";
    }

    void submitSignIn(String network, String credential) throws Exception {
        browser.awaitText("#sign-in", "Sign in");
        browser.pasteText("#network", network);
        browser.pasteText("#credential", credential);
        browser.clickElement("#sign-in");
    }

    void signIn(ClientProfile profile) throws Exception {
        browser.driver.get(getUrl(profile.asn()));
        submitSignIn("AS" + profile.asn(), profile.credential());
        browser.awaitText("#log-status", "State");
        waitUntil(() -> browser.readTexts("#enforcement-mode"), texts -> !texts.contains(""));
    }

    void submitPath(String text) {
        browser.pasteText("#path", text);
        browser.clickElement("#verify");
    }

    StreamRouter connectRouter() {
        return new StreamRouter(lab.getRouterProfile(VERIFIER));
    }
}
