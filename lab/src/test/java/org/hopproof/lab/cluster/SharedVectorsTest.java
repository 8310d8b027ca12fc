package org.hopproof.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.hopproof.core.Labels;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.gateway.client.VerifyClient;
import org.hopproof.lab.topology.Topology;
import org.hopproof.net.Json;
import org.hopproof.verifier.evaluation.Pipeline;
import org.junit.jupiter.api.Test;

/** Runs the outside ASPA test cases through real processes. Each case gets its own range of ASNs in one lab. */
class SharedVectorsTest {
    private static final int[] NONE = {};
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private record Case(String name, int verifier, Update update, String expectedRampCheck) {}

    private final List<Policy> members = new ArrayList<>();
    private final List<Policy> nonMembers = new ArrayList<>();
    private int lastAsn;

    @Test
    void rampCheckMatchesEveryVector() throws IOException {
        Path directory = Path.of(System.getProperty("hopproof.shared"), "vectors");
        assumeTrue(Files.isDirectory(directory), "the vectors are absent");
        List<Case> cases = new ArrayList<>();
        try (Stream<Path> files = Files.list(directory)) {
            for (Path file : files.toList()) {
                for (String line : Files.readAllLines(file)) {
                    cases.add(addCase(Json.MAPPER.readTree(line)));
                }
            }
        }
        assertThat(cases).isNotEmpty();

        LabOptions options = LabOptions.createLightweight();
        options.replicaCount = 1;
        SoftAssertions softly = new SoftAssertions();
        try (Lab lab = Lab.createTemporary(new Topology(members, nonMembers), options);
                VerifyClient client = new VerifyClient()) {
            for (Case vector : cases) {
                Result result =
                        Polling.waitForValue(vector.name, TIMEOUT, () -> findResultWithinDeadline(client, lab, vector));
                softly.assertThat(Labels.format(result.rampCheck))
                        .as("%s, with reason %s", vector.name, result.reason)
                        .isEqualTo(vector.expectedRampCheck);
            }
        }
        softly.assertAll();
    }

    /** At the deadline, an unknown can have the reason of a non-member's hop although an answer was late. */
    private static Optional<Result> findResultWithinDeadline(VerifyClient client, Lab lab, Case vector)
            throws IOException {
        var profile = lab.getRouterProfile(vector.verifier);
        long startNanos = System.nanoTime();
        Result result = client.verify(profile, vector.update, false).join();
        boolean isLate = Duration.ofNanos(System.nanoTime() - startNanos).toMillis() >= Pipeline.TIME_LIMIT_MILLIS - 1;
        boolean isTimeout = result.reason == Reason.TIMEOUT || (isLate && result.rampCheck == Verdict.UNKNOWN);
        return isTimeout ? Optional.empty() : Optional.of(result);
    }

    private Case addCase(JsonNode vector) {
        Map<Long, Integer> asns = new HashMap<>();
        int[] path = translateAsns(asns, vector.get("as_path"));
        JsonNode records = vector.get("providers");
        for (Map.Entry<String, JsonNode> record : records.properties()) {
            int asn = translateAsn(asns, Long.parseLong(record.getKey()));
            members.add(new Policy(asn, translateAsns(asns, record.getValue()), NONE, NONE));
        }
        asns.forEach((original, asn) -> {
            if (!records.has(original.toString())) {
                nonMembers.add(new Policy(asn, NONE, NONE, NONE));
            }
        });
        boolean isDownstream = vector.get("direction").asText().equals("downstream");
        int verifier = ++lastAsn;
        members.add(new Policy(verifier, isDownstream && path.length > 0 ? new int[] {path[0]} : NONE, NONE, NONE));
        return new Case(
                vector.get("source").asText() + " " + vector.get("case").asText(),
                verifier,
                Update.of(isDownstream ? Role.PROVIDER : Role.CUSTOMER, path),
                path.length == 0 ? "refused" : vector.get("expected").asText());
    }

    private int[] translateAsns(Map<Long, Integer> asns, JsonNode originals) {
        return originals
                .valueStream()
                .mapToInt(original -> translateAsn(asns, original.asLong()))
                .toArray();
    }

    private int translateAsn(Map<Long, Integer> asns, long original) {
        return original == 0 ? 0 : asns.computeIfAbsent(original, unused -> ++lastAsn);
    }
}
