package org.hopproof.http.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.http.api.HttpFixture.VERIFIER;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class ApiClientTest extends HttpTestBase {
    /** The status as a client knows it that is older than all its other fields. */
    record EarlierStatus(long asn) {}

    @Test
    void ignoresFieldsThatALaterNodeHasAdded() throws IOException {
        assertThat(fixture.createOperator(VERIFIER).get("status", EarlierStatus.class))
                .isEqualTo(new EarlierStatus(VERIFIER));
    }
}
