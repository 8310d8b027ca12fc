package org.hopproof.leaks;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.hopproof.verifier.WatchedTable;
import org.hopproof.verifier.watch.UnansweredLinkScan.ClientLink;
import org.junit.jupiter.api.Test;

class UnansweredLinksTest {
    private static final String CLIENT_NAME = "stream 192.0.2.1:4000";
    private static final String CLIENT_KEY = ClientMonitor.getClientKey(CLIENT_NAME);
    private static final Incident.Link LINK = new Incident.Link(1, 20, 30);
    private static final Incident.Link OTHER_LINK = new Incident.Link(1, 21, 30);

    private final List<Object> scannedLinks = new ArrayList<>();
    private final CompletableFuture<Set<ClientLink>> scan = new CompletableFuture<>();
    private final WatchedTable table = (WatchedTable) Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {WatchedTable.class}, (proxy, method, arguments) -> {
                if (method.getName().equals("listWatchingClients")) {
                    return Set.of(CLIENT_NAME, "stream 192.0.2.2:4000");
                }
                scannedLinks.add(arguments[0]);
                return scan;
            });
    private final UnansweredLinks links = new UnansweredLinks(asn -> table);

    private List<Boolean> runRound() {
        links.beginRound();
        return List.of(
                links.mayHaveUnansweredRoute(LINK, CLIENT_KEY), links.mayHaveUnansweredRoute(OTHER_LINK, CLIENT_KEY));
    }

    @Test
    void onlyACompletedScanClearsALinkAndOnlyForOneRound() {
        for (int round = 0; round < 3; round++) {
            assertThat(runRound()).containsExactly(true, true);
        }
        ClientLink unanswered = new ClientLink(CLIENT_NAME, 20, 30);
        assertThat(scannedLinks).containsExactly(Set.of(unanswered, new ClientLink(CLIENT_NAME, 21, 30)));

        scan.complete(Set.of(unanswered));

        assertThat(runRound()).containsExactly(true, false);
        assertThat(runRound()).containsExactly(true, true);
    }
}
