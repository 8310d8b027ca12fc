package org.hopproof.gateway.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JacksonException;
import java.io.IOException;
import org.hopproof.core.BadInputException;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.net.Json;
import org.junit.jupiter.api.Test;

class ResultFormatTest {
    private static final String LEAK = """
            {"verdict": "invalid", "reason": "route_leak", "ramp_check": "invalid", "hops": [
              {"from": 1, "to": 2, "type": "up", "citations": [{"asn": 1, "epoch": 3, "answer": "provider"}]},
              {"from": 2, "to": 4294967295, "type": "down", "citations": [
                {"asn": 2, "epoch": 1, "answer": "not_provider"}, {"asn": 4294967295, "epoch": 7, "answer": "provider"}]},
              {"from": 4294967295, "to": 4, "type": "up", "citations": [
                {"asn": 4294967295, "epoch": 7, "answer": "provider"}]},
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
                        + "\"hops\":[],\"detail\":\"line 2: \\\"x\\\"\"}");
    }

    @Test
    void blamesTheFirstNetworkThatSendsTheRouteUpAgain() throws IOException {
        assertThat(ResultText.explain(parseResult(LEAK)))
                .containsExactly(
                        "invalid (route_leak): AS4294967295 received the route from its provider AS2 and announced it"
                                + " to its provider AS4",
                        "  AS1 -> AS2           up        AS1 answers provider (epoch 3)",
                        "  AS2 -> AS4294967295  down      AS2 answers not_provider (epoch 1),"
                                + " AS4294967295 answers provider (epoch 7)",
                        "  AS4294967295 -> AS4  up        AS4294967295 answers provider (epoch 7)  <- leak",
                        "  AS4 -> AS5           peer      AS4 answers peer (epoch 1), AS5 answers peer (epoch 2)");
    }

    @Test
    void marksNoLeakUnlessTheVerdictIsInvalid() throws IOException {
        assertThat(ResultText.findLeakHop(parseResult(LEAK.replaceFirst("invalid", "unknown"))))
                .isEqualTo(-1);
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
        TextFuzzer.fuzzParser(LEAK, text -> ResultText.explain(parseResult(text)));
    }
}
