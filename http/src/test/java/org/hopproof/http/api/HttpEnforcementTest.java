package org.hopproof.http.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.http.api.HttpFixture.VERIFIER;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpResponse;
import java.util.Map;
import org.hopproof.log.client.LogView;
import org.junit.jupiter.api.Test;

class HttpEnforcementTest extends HttpTestBase {
    @Test
    void readsEachUsualSpellingOfAnExpiry() throws Exception {
        for (String expiry : new String[] {
            "2999-01-31T12:00:00Z",
            "2999-01-31 12:00:00Z",
            "2999-01-31t13:00+01:00",
            "2999-01-31T06:30:00-0530",
            "2999-01-31 14:00:00+02"
        }) {
            JsonNode report = fixture.createOperator(VERIFIER)
                    .post(
                            "enforcement/exemptions",
                            Map.of("origin", 64500, "comment", "test", "expires", expiry),
                            JsonNode.class);
            assertThat(report.findValuesAsText("expires")).as(expiry).containsExactly("2999-01-31T12:00:00Z");
        }
    }

    @Test
    void namesTheBadFieldAndChangesNothing() throws Exception {
        JsonNode settings = fixture.createOperator(VERIFIER).get("enforcement", JsonNode.class);
        assertBadRequest(
                "PUT", "limit", "{'max_unrouted_prefixes': 25.000}", "max_unrouted_prefixes: expected an integer");
        assertBadRequest(
                "PUT", "limit", "{'max_unrouted_prefixes': '25,000'}", "max_unrouted_prefixes: expected an integer");
        assertBadRequest("PUT", "limit", "{'max_unrouted_prefixes': -1}", "is negative");
        assertBadRequest("PUT", "mode", "{'mode': 'off'}", "report_only");
        assertBadRequest("PUT", "mode", "{'mode': 'report_only', 'router': 'edge1'}", "is not an IP address");
        assertBadRequest("POST", "exemptions", "{'comment': 'test'}", "needs a prefix");
        assertBadRequest("POST", "exemptions", "{'orgin': 1, 'comment': 'test'}", "unknown field 'orgin'");
        for (String expiry : new String[] {"2999-01-31T12:00:00", "2999-02-30T12:00:00Z", "01/02/2999"}) {
            assertBadRequest(
                    "POST",
                    "exemptions",
                    "{'origin': 1, 'comment': 'test', 'expires': '" + expiry + "'}",
                    "is not a time such as");
        }
        assertThat(fixture.createOperator(VERIFIER).get("enforcement", JsonNode.class))
                .isEqualTo(settings);
    }

    @Test
    void withoutTheLogAReadNeedsTheFlagAndAReleaseWorks() throws Exception {
        fixture.log.setAvailable(false);
        fixture.wallOffsetMillis.set(LogView.USABLE_MILLIS);

        HttpResponse<String> response = fixture.sendAsOperator("GET", "enforcement", "");
        assertThat(response.statusCode()).isEqualTo(503);
        assertThat(response.body()).contains("--allow-outdated");
        assertThat(fixture.sendAsOperator("GET", "enforcement?allow_outdated=true", "")
                        .body())
                .contains("\"mode\":\"enforce\"", "\"may_be_outdated\":true");
        assertThat(fixture.sendAsOperator("POST", "enforcement/release", "").statusCode())
                .isEqualTo(200);

        fixture.log.setAvailable(true);
        assertThat(fixture.sendAsOperator("GET", "enforcement", "").body()).contains("\"may_be_outdated\":false");
    }

    private void assertBadRequest(String method, String path, String body, String expectedMessage) throws Exception {
        HttpResponse<String> response = fixture.sendAsOperator(method, "enforcement/" + path, body.replace('\'', '"'));
        assertThat(response.statusCode()).as(body).isEqualTo(400);
        assertThat(response.body()).contains(expectedMessage);
    }
}
