package org.hopproof.formats.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Role;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.HopType;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.net.Json;
import org.junit.jupiter.api.Test;

class ResultFormatTest {
    private static final String LEAK = """
            {"verdict": "invalid", "reason": "route_leak", "ramp_check": "invalid", "leak_proven": true, "hops": [
              {"from": 1, "to": 2, "type": "up", "citations": [{"asn": 1, "epoch": 3, "answer": "provider"}]},
              {"from": 2, "to": 4294967295, "type": "down", "citations": [
                {"asn": 2, "epoch": 1, "answer": "not_provider"}, {"asn": 4294967295, "epoch": 7, "answer": "provider"}]},
              {"from": 4294967295, "to": 4, "type": "up", "citations": [
                {"asn": 4294967295, "epoch": 7, "answer": "provider"}, {"asn": 4, "epoch": 1, "answer": "not_provider"}]},
              {"from": 4, "to": 5, "type": "peer", "citations": [
                {"asn": 4, "epoch": 1, "answer": "peer"}, {"asn": 5, "epoch": 2, "answer": "peer"}]}],
             "evidence": [{"asn": 4, "epoch": 1, "subject": 5, "opening": "AAEC", "peer_key": "/w=="}]}
            """;

    private static Result parseResult(String text) throws IOException {
        try {
            return ResultJson.read(Json.MAPPER.readTree(text));
        } catch (JacksonException e) {
            throw new BadInputException("invalid JSON", e);
        }
    }

    @Test
    void writesBackHopsCitationsAndEvidence() throws IOException {
        assertThat(ResultJson.format(parseResult(LEAK))).isEqualTo(LEAK.replaceAll("\\s", ""));
    }

    @Test
    void writesARefusalWithItsDetail() {
        assertThat(ResultJson.format(Result.refuse(Reason.MALFORMED_PATH, "line 2: \"x\"")))
                .isEqualTo("{\"verdict\":\"refused\",\"reason\":\"malformed_path\",\"ramp_check\":\"refused\","
                        + "\"leak_proven\":false,\"hops\":[],\"detail\":\"line 2: \\\"x\\\"\"}");
    }

    @Test
    void blamesTheFirstNetworkThatSendsTheRouteUpAgain() throws IOException {
        assertThat(ResultText.explain(parseResult(LEAK), Role.OBSERVER))
                .containsExactly(
                        "invalid (route_leak): AS4294967295 received the route from its provider AS2 and announced it"
                                + " to its provider AS4 [role: observer]",
                        "  AS1 -> AS2           up        AS1 answers provider (epoch 3)",
                        "  AS2 -> AS4294967295  down      AS2 answers not_provider (epoch 1),"
                                + " AS4294967295 answers provider (epoch 7)",
                        "  AS4294967295 -> AS4  up        AS4294967295 answers provider (epoch 7),"
                                + " AS4 answers not_provider (epoch 1)  <- leak",
                        "  AS4 -> AS5           peer      AS4 answers peer (epoch 1), AS5 answers peer (epoch 2)");
    }

    @Test
    void explainsALeakThatAPublicRecordProves() throws IOException {
        String text = """
                {"verdict": "unknown", "reason": "no_commitment", "ramp_check": "invalid", "leak_proven": true, "hops": [
                  {"from": 1, "to": 2, "type": "unproven", "citations": [],
                   "aspa_citations": [{"asn": 1, "answer": "not_provider"}]},
                  {"from": 2, "to": 3, "type": "up", "citations": [{"asn": 3, "epoch": 1, "answer": "not_provider"}]}]}
                """;
        assertThat(ResultJson.format(parseResult(text))).isEqualTo(text.replaceAll("\\s", ""));
        assertThat(ResultText.explain(parseResult(text), Role.UNSPECIFIED))
                .containsExactly(
                        "unknown (no_commitment): a network on the path has no commitment in the log, but a leak is"
                                + " proven: AS2 received the route from the non-customer AS1 and announced it to its"
                                + " provider AS3; either AS2 leaks, or the policy of AS1 omits its provider AS2"
                                + " [role: customer]",
                        "  AS1 -> AS2  unproven  AS1 publishes not_provider (ASPA record)",
                        "  AS2 -> AS3  up        AS3 answers not_provider (epoch 1)  <- leak");
    }

    @Test
    void namesEachPolicyThatMayOmitTheLeakerAsAProvider() throws IOException {
        Result result = parseResult(LEAK);
        assertThat(ResultText.findPossiblyIncompletePolicies(result, Role.OBSERVER))
                .isEmpty();
        result.setHop(1, HopType.UNLISTED, Answer.NOT_PROVIDER, 1, Answer.NOT_PROVIDER, 7);
        assertThat(ResultText.describeCause(result, Role.OBSERVER))
                .endsWith("; either AS4294967295 leaks, or the policy of AS2 omits its provider AS4294967295");
        result.setHop(2, HopType.UNLISTED, Answer.NOT_PROVIDER, 7, Answer.NOT_PROVIDER, 1);
        assertThat(JsonValues.buildObject(
                                generator -> ResultJson.writeExplanationFields(generator, result, Role.OBSERVER))
                        .path("possibly_incomplete_policies"))
                .hasToString("[2,4]");
        result.setHop(1, HopType.PEER, Answer.PEER, 1, Answer.PEER, 7);
        assertThat(ResultText.findPossiblyIncompletePolicies(result, Role.OBSERVER))
                .containsExactly(4L);
    }

    @Test
    void namesAMissingLinkToken() throws IOException {
        String text = """
                {"verdict": "unknown", "reason": "peering_unconfirmed", "ramp_check": "valid", "leak_proven": false,
                 "lacks_link_token": true, "hops": []}
                """;
        assertThat(ResultJson.format(parseResult(text))).isEqualTo(text.replaceAll("\\s", ""));
        assertThat(ResultText.summarize(parseResult(text), Role.PEER)).contains("no valid link token", "[role: peer]");
    }

    @Test
    void blamesThePoisoningNetworkAndNotTheAsnThatItInserted() throws IOException {
        Result poisoned = parseResult(LEAK.replaceAll("(from|to|asn)\": 4\\b", "$1\": 2"));
        JsonNode fields = JsonValues.buildObject(
                generator -> ResultJson.writeExplanationFields(generator, poisoned, Role.OBSERVER));
        assertThat(fields.path("explanation").asText())
                .startsWith("AS2 occurs twice")
                .contains("poisoning");
        assertThat(fields.path("leaker").asInt()).isEqualTo(2);
    }

    @Test
    void rejectsHopsThatDoNotFormAPathAndForeignCitations() {
        assertThatThrownBy(() -> parseResult(LEAK.replace("\"from\": 4,", "\"from\": 9,")))
                .hasMessageContaining("hops[3] starts at AS9");
        assertThatThrownBy(() -> parseResult(LEAK.replace("{\"asn\": 1,", "{\"asn\": 9,")))
                .hasMessageContaining("hops[0] cites AS9");
    }

    @Test
    void failsOnMutatedInputOnlyWithBadInput() throws IOException {
        TextFuzzer.fuzzParser(LEAK, text -> ResultText.explain(parseResult(text), Role.UNSPECIFIED));
    }
}
