package org.hopproof.http.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.http.api.HttpFixture.VERIFIER;

import java.io.IOException;
import org.hopproof.net.Json;
import org.junit.jupiter.api.Test;

class ApiClientTest extends HttpTestBase {
    /** The status as a client knows it that is older than all its other fields. */
    record EarlierStatus(long asn) {}

    @Test
    void ignoresFieldsThatALaterNodeHasAdded() throws IOException {
        assertThat(fixture.createOperator(VERIFIER).get("status", EarlierStatus.class))
                .isEqualTo(new EarlierStatus(VERIFIER));
    }

    @Test
    void readsTheFilterOfAFullTable() throws Exception {
        FilterEndpoint.Report report =
                new FilterEndpoint.Report("version", true, 1, 0, null, 0, "  2001:db8::/32\n".repeat(1_300_000));
        assertThat(ApiClient.parseResponse(Json.MAPPER.writeValueAsBytes(report), FilterEndpoint.Report.class)
                        .equals(report))
                .isTrue();
    }
}
