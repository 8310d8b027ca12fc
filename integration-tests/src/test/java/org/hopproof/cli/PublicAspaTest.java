package org.hopproof.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.cli.CommandOutput.runCommand;
import static org.hopproof.net.Polling.waitUntil;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.core.path.Role;
import org.hopproof.http.api.ApiClient;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.net.Json;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A lab started with {@code --aspa}. The verifier's providers are the member AS2 and the non-member AS100. */
@Timeout(300)
class PublicAspaTest {
    private static final int VERIFIER = 9;
    private static final int PROVIDER = 100;

    /** @param path neighbor first */
    private record Case(String name, List<Integer> path, boolean isDownstream, String expectedRampCheck) {}

    @TempDir
    private static Path directory;

    private static Lab lab;
    private static ApiClient client;

    private final Map<Integer, List<Integer>> records = new HashMap<>();

    @BeforeAll
    static void startLab() throws IOException {
        Path policies = Files.writeString(directory.resolve("policies.jsonl"), """
                {"asn": 1, "providers": [2]}
                {"asn": 2, "providers": [], "customers": [1, 9]}
                {"asn": 9, "providers": [2, 100]}
                """);
        Path file = directory.resolve("rpki.json");
        String command =
                "lab up --lab %s --policies %s --aspa %s --hosts 2 --log-replicas 1 --host-setting warm_up_seconds=0"
                        .formatted(directory.resolve("lab"), policies, file);
        assertThat(runCommand((Object[]) command.split(" ")).err()).contains("--aspa: no such file");
        Files.writeString(file, "{\"aspas\": []}");
        CommandOutput output = runCommand((Object[]) command.split(" "));
        assertThat(output.status()).as(output.err()).isZero();
        lab = Lab.open(directory.resolve("lab"));
        client = new ApiClient(lab.getProfile(VERIFIER));
    }

    @AfterAll
    static void stopLab() throws IOException {
        lab.stop();
    }

    private void writeRecords(Instant generated) throws IOException {
        List<Map<String, Object>> list = records.entrySet().stream()
                .map(record -> Map.of(
                        "customer",
                        "AS" + record.getKey(),
                        "providers",
                        record.getValue().isEmpty() ? List.of(0) : record.getValue()))
                .toList();
        Json.MAPPER.writeValue(
                directory.resolve("rpki.json").toFile(),
                Map.of("metadata", Map.of("generated", generated.getEpochSecond()), "aspas", list));
    }

    /** Publishes a stale document first, by which the arrival of the current one is recognized. */
    private void publishRecords() throws Exception {
        writeRecords(Instant.now().minus(Duration.ofDays(2)));
        waitUntil(() -> client.getHostStatus().aspa().state().getLabel(), "stale"::equals);
        writeRecords(Instant.now());
        waitUntil(() -> client.getHostStatus().aspa().recordCount(), count -> count == records.size());
    }

    private static JsonNode verifyPath(List<Integer> path, String role) throws Exception {
        String text = path.stream().map(String::valueOf).collect(Collectors.joining(","));
        return waitUntil(
                () -> client.get("verify?role=" + role + "&path=" + text, JsonNode.class),
                result -> !result.path("reason").asText().equals("timeout"));
    }

    private void checkCases(List<Case> cases) throws Exception {
        publishRecords();
        for (Case sample : cases) {
            JsonNode result = verifyPath(sample.path, sample.isDownstream ? "observer" : "customer");
            assertThat(result.path("ramp_check").asText()).as(sample.toString()).isEqualTo(sample.expectedRampCheck);
            assertThat(result.path("leak_proven").asBoolean())
                    .as(sample.toString())
                    .isEqualTo(sample.expectedRampCheck.equals("invalid"));
            assertThat(result.path("verdict").asText()).as(sample.toString()).isEqualTo("unknown");
        }
        assertThat(cases.stream().map(Case::expectedRampCheck).distinct()).hasSize(3);
    }

    /** Returns the number of networks in the longest ramp that starts at the first element of {@code path}. */
    private int measureRamp(List<Integer> path, boolean acceptsNoRecord) {
        int length = 1;
        while (length < path.size()) {
            List<Integer> providers = records.get(path.get(length - 1));
            if (providers == null ? !acceptsNoRecord : !providers.contains(path.get(length))) {
                break;
            }
            length++;
        }
        return length;
    }

    private String runPlainAspa(List<Integer> path, boolean isDownstream) {
        List<Integer> originFirst = new ArrayList<>(path);
        Collections.reverse(originFirst);
        if (measureRamp(originFirst, true) + (isDownstream ? measureRamp(path, true) : 0) < path.size()) {
            return "invalid";
        }
        return measureRamp(originFirst, false) + (isDownstream ? measureRamp(path, false) : 0) < path.size()
                ? "unknown"
                : "valid";
    }

    @Test
    void provesExactlyTheLeaksThatPlainAspaFindsAmongNonMembers() throws Exception {
        Random random = new Random(15);
        List<Integer> asns = IntStream.range(200, 212).boxed().collect(Collectors.toCollection(ArrayList::new));
        for (int asn : asns.subList(0, 9)) {
            records.put(
                    asn,
                    asns.stream()
                            .filter(other -> other != asn && random.nextBoolean())
                            .toList());
        }
        List<Case> cases = new ArrayList<>();
        for (int index = 0; index < 200; index++) {
            Collections.shuffle(asns, random);
            List<Integer> path = List.copyOf(asns.subList(0, 2 + random.nextInt(5)));
            boolean isDownstream = random.nextBoolean();
            cases.add(new Case("random " + index, path, isDownstream, runPlainAspa(path, isDownstream)));
        }
        checkCases(cases);
    }

    @Test
    void provesTheLeaksOfTheOutsideVectorsFromRecordsAlone() throws Exception {
        Path vectors = Path.of(System.getProperty("hopproof.shared"), "vectors");
        assumeTrue(Files.isDirectory(vectors), "the vectors are absent");
        List<Case> cases = new ArrayList<>();
        Map<String, Integer> asnsByName = new HashMap<>();
        try (Stream<Path> files = Files.list(vectors)) {
            for (Path file : files.toList()) {
                for (JsonNode vector : CommandOutput.parseLines(Files.readString(file))) {
                    String name = file.getFileName() + " " + vector.path("case").asText() + " " + cases.size() + " ";
                    Function<String, Integer> translator = asn -> asn.equals("0")
                            ? 0
                            : asnsByName.computeIfAbsent(name + asn, key -> 1000 + asnsByName.size());
                    Function<JsonNode, List<Integer>> listTranslator = list -> list.valueStream()
                            .map(JsonNode::asText)
                            .map(translator)
                            .toList();
                    List<Integer> path = listTranslator.apply(vector.path("as_path"));
                    if (path.stream().distinct().count() > 1) {
                        vector.path("providers")
                                .forEachEntry(
                                        (asn, list) -> records.put(translator.apply(asn), listTranslator.apply(list)));
                        cases.add(new Case(
                                name,
                                path,
                                vector.path("direction").asText().equals("downstream"),
                                vector.path("expected").asText()));
                    }
                }
            }
        }
        checkCases(cases);
    }

    @Test
    void rejectsAWatchedRouteOnlyWhileTheRecordsAreCurrent() throws Exception {
        records.putAll(Map.of(PROVIDER, List.of(0), 301, List.of(0)));
        publishRecords();
        try (StreamRouter router = new StreamRouter(lab.getRouterProfile(VERIFIER))) {
            router.announceRoutes(0, 3, Role.PROVIDER, PROVIDER, 302, 301);
            waitUntil(() -> client.getNetworkStatus().leakCount(), count -> count == 3);
            writeRecords(Instant.now().minus(Duration.ofDays(2)));
            waitUntil(() -> client.getNetworkStatus().leakCount(), count -> count == 0);
            assertThat(runCommand("status", "--lab", lab.getDirectory(), "--as", VERIFIER)
                            .out())
                    .contains("ASPA records are stale");
            try (BufferedReader metrics = client.openLines("/metrics")) {
                assertThat(metrics.lines())
                        .contains("hopproof_aspa_source{state=\"stale\"} 1.0", "hopproof_aspa_records 0.0");
            }
            writeRecords(Instant.now());
            waitUntil(() -> client.getNetworkStatus().leakCount(), count -> count == 3);
        }
    }

    @Test
    void neverUsesTheRecordOfAMemberEvenWhileItIsSilent() throws Exception {
        int member = Stream.of(1, 2)
                .filter(asn -> !lab.getHostName(asn).equals(lab.getHostName(VERIFIER)))
                .findFirst()
                .orElseThrow();
        records.putAll(Map.of(1, List.of(0), 2, List.of(0), 400, List.of(0)));
        publishRecords();
        assertThat(verifyPath(List.of(2, 1), "customer").path("ramp_check").asText())
                .isEqualTo("valid");
        lab.pause(lab.getHostName(member));
        try {
            assertThat(verifyPath(List.of(PROVIDER, 400), "observer").toString())
                    .contains("aspa_citations");
            JsonNode result = client.get("verify?role=customer&path=500," + member, JsonNode.class);
            assertThat(result.toString()).contains("\"leak_proven\":false").doesNotContain("aspa_citations");
        } finally {
            lab.resume(lab.getHostName(member));
        }
    }
}
