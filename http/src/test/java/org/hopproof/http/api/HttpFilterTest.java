package org.hopproof.http.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.http.api.HttpFixture.LEAKED_PATH;
import static org.hopproof.http.api.HttpFixture.LEAKER;
import static org.hopproof.http.api.HttpFixture.VERIFIER;
import static org.hopproof.http.api.HttpFixture.createRoute;
import static org.hopproof.net.Polling.waitUntil;

import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.util.Map;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Role;
import org.hopproof.core.policy.AspaRecords;
import org.hopproof.http.api.FilterEndpoint.Report;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HttpFilterTest extends HttpTestBase {
    private static final String MASK = "[= * 64502 64505 64501 * =]";

    private ApiClient client;

    @BeforeEach
    void announceLeak() throws Exception {
        client = fixture.createOperator(VERIFIER);
        fixture.openRouterSession(VERIFIER)
                .accept(session -> session.announce(1, createRoute("192.0.2.0/24", Role.PROVIDER, LEAKED_PATH)));
        waitUntil(() -> client.getNetworkStatus().leakCount(), count -> count == 1);
    }

    private Report readFilter(String parameters) throws IOException {
        return client.get("enforcement/filters?format=bird" + parameters, Report.class);
    }

    @Test
    void theFirstFilterHasTheListedLeakAndLosesItWithThePolicy() throws Exception {
        Report first = readFilter("");
        assertThat(first.configuration()).contains(MASK);
        assertThat(first.isFresh()).isTrue();
        assertThat(readFilter("&after=" + first.version())).isEqualTo(first);

        fixture.sendAsOperator("PUT", "enforcement/mode", "{\"mode\": \"report_only\", \"router\": \"2001:db8::1\"}");
        assertThat(readFilter("&router=2001:DB8:0::1").patternCount()).isZero();
        assertThat(readFilter("&router=192.0.2.1")).isEqualTo(first);

        fixture.createOperator(64501)
                .send(
                        HttpMethod.PATCH,
                        "policy?force=true",
                        Map.of("providers", new int[] {LEAKER}, "peers", new int[] {64502}),
                        Object.class);
        waitUntil(() -> readFilter("&after=" + first.version()).patternCount(), count -> count == 0);
    }

    @Test
    void anExemptionIsInTheFilterWhenItIsAcknowledged() throws Exception {
        assertThat(readFilter("").patternCount()).isOne();
        client.post("enforcement/exemptions", Map.of("leaker", LEAKER, "comment", "test"), Object.class);
        assertThat(readFilter("").patternCount()).isZero();
    }

    @Test
    void aStaleHostHoldsItsFilterUntilTheRelease() throws Exception {
        assertThat(readFilter("").patternCount()).isOne();
        fixture.log.setAvailable(false);
        fixture.wallOffsetMillis.set(60_000);
        waitUntil(() -> fixture.getText("/metrics"), text -> text.contains("hopproof_leak_held_routes 1.0"));
        assertThat(waitUntil(() -> readFilter(""), report -> !report.isFresh()).configuration())
                .contains(MASK);

        fixture.sendAsOperator("POST", "enforcement/release", "");
        waitUntil(() -> readFilter("").patternCount(), count -> count == 0);
    }

    @Test
    void aPublicRecordGivesAFactForAsLongAsItSaysSo() throws Exception {
        String mask = "[= * 64505 64998 * =]";
        fixture.host.setAspaRecords(AspaRecords.of(Map.of(64998, new int[] {64501})));
        fixture.openRouterSession(VERIFIER)
                .accept(session -> session.announce(1, createRoute("10.0.0.0/8", Role.PEER, "64505,64998")));
        waitUntil(() -> readFilter("").configuration(), text -> text.contains(mask));

        fixture.host.setAspaRecords(AspaRecords.of(Map.of(64998, new int[] {64505})));
        waitUntil(() -> readFilter("").configuration(), text -> !text.contains(mask));
    }

    @Test
    void refusesBadParameters() {
        Map.of(
                        "", "format is missing",
                        "?format=ios", "is not one of frr, bird, junos, iosxr, eos, sros",
                        "?format=frr&router=edge1", "'edge1' is not an IP address")
                .forEach((query, message) -> assertThatThrownBy(
                                () -> client.get("enforcement/filters" + query, Report.class))
                        .isInstanceOf(BadInputException.class)
                        .hasMessageContaining(message));
    }
}
