package org.hopproof.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.formats.text.PolicyChange;
import org.hopproof.formats.text.PolicyList;
import org.hopproof.http.api.ApiClient;
import org.hopproof.lab.cluster.Counter;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.lab.cluster.ProcessStatus;
import org.hopproof.lab.cluster.SourceMutation;
import org.hopproof.lab.cluster.StallLog;
import org.hopproof.lab.topology.RoutePlanner;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.TopologyGenerator;
import org.hopproof.lab.topology.TrafficPatterns;
import org.hopproof.lab.workload.LoadDriver;
import org.hopproof.lab.workload.LoadReport;
import org.hopproof.lab.workload.LoadRun;
import org.hopproof.lab.workload.ResultInspector;
import org.hopproof.lab.workload.StoredLinkTokens;
import org.hopproof.lab.workload.Workload.Operation;
import org.hopproof.net.FileTrees;
import org.hopproof.relay.bundle.Bundle;
import org.hopproof.relay.bundle.BundleHeader;
import org.hopproof.relay.store.BundleFiles;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cold verifier's table on real processes, while the provers are dead or both relays have the same fault. */
class SealedAnswersTest {
    private static final Topology TOPOLOGY = TopologyGenerator.generate(150, 21);
    private static final TrafficPatterns PATTERNS = new TrafficPatterns(new RoutePlanner(TOPOLOGY, 21, 0.1));
    private static final List<String> RELAYS = List.of("relay-0", "relay-1");
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final int MAX_FILE_BYTES = 1000;
    private static final LabOptions OPTIONS = LabOptions.createLightweight();

    /** Below its capacity, a host refuses only a request that has waited for longer than this. */
    private static final int MIN_REFUSAL_WAIT_MILLIS = 30;

    @TempDir
    static Path mutatedClasses;

    private static StallLog stallLog;
    private static Lab lab;
    private static PrimitiveIterator.OfInt coldVerifiers;

    @FunctionalInterface
    private interface FileEditor {
        byte[] editFile(Path file, byte[] content) throws IOException;
    }

    private record Refusal(Result result, long latencyNanos, long receivedNanos) {}

    @BeforeAll
    static void startLab(@TempDir Path stallDirectory) throws IOException {
        stallLog = StallLog.install(OPTIONS, stallDirectory);
        OPTIONS.hostCount = 3;
        OPTIONS.replicaCount = 1;
        OPTIONS.classPath = mutatedClasses + File.pathSeparator + OPTIONS.classPath;
        lab = Lab.createTemporary(TOPOLOGY, OPTIONS);
        coldVerifiers = IntStream.of(lab.getHosts().get(0).asns())
                .map(TOPOLOGY::findIndex)
                .iterator();
        assertThat(new ResourceMeter(lab).stop(0).getEndValue(Counter.STORED_BUNDLES))
                .isEqualTo((long) RELAYS.size() * TOPOLOGY.getSize());
    }

    @AfterAll
    static void stopLab() throws IOException {
        lab.close();
    }

    /** Also shows that relays with empty disks fill again. */
    @AfterEach
    void restoreLab() throws IOException {
        FileTrees.delete(Files.createDirectories(mutatedClasses.resolve("org")));
        for (String relay : RELAYS) {
            lab.kill(relay);
            FileTrees.delete(lab.getDataDirectory(relay));
        }
        startProcesses();
    }

    @Test
    void restartedRelaysDecideEveryRouteWhileAllOtherHostsAreDead() throws IOException {
        killRelays();
        lab.kill("host-1");
        lab.kill("host-2");
        for (String relay : RELAYS) {
            lab.startProcess(relay);
            Polling.waitUntil(relay + " to be ready", TIMEOUT, () -> lab.awaitReady(relay));
        }

        ResourceUsage usage = decideTable();

        assertThat(usage.getIncrease(Counter.LOOKUP_HITS)).isGreaterThanOrEqualTo(TOPOLOGY.getSize() / 2);
        assertThat(usage.getIncrease(Counter.LOOKUP_MISSES)).isZero();
    }

    @Test
    void alteredAnswersCauseLiveQuestions() throws IOException {
        killRelays();
        editBundles((file, content) -> {
            Bundle bundle = Bundle.fromBytes(content);
            for (int entry = 0; entry < bundle.getEntryCount(); entry++) {
                int offset = Math.floorMod(bundle.getIdLow(entry), bundle.getSealedLength());
                content[BundleHeader.LENGTH + bundle.getAnswerOffset(entry) + offset] ^= 1;
            }
            return content;
        });
        startProcesses();

        assertThat(decideTableLive().getIncrease(Counter.LOOKUP_HITS)).isPositive();
    }

    @Test
    void answersOfThePreviousEpochCauseLiveQuestions() throws IOException {
        int hubAsn = TOPOLOGY.getMemberPolicies().stream()
                .filter(policy -> policy.providers().length > 0)
                .max(Comparator.comparingInt(policy -> policy.customers().length))
                .orElseThrow()
                .asn();
        int provider = TOPOLOGY.getPolicy(TOPOLOGY.findIndex(hubAsn)).providers()[0];
        // The old answers deny a link that the current policy has, so accepting one would give a wrong verdict.
        changePolicy(hubAsn, new PolicyChange().remove(PolicyList.PROVIDERS, provider));
        byte[] oldContent = Files.readAllBytes(getBundleFile("relay-0", hubAsn));
        changePolicy(hubAsn, new PolicyChange().add(PolicyList.PROVIDERS, provider));
        killRelays();
        editBundles((file, content) -> {
            if (file.endsWith(getBundleFile("relay-0", hubAsn).getFileName())) {
                System.arraycopy(
                        oldContent,
                        BundleHeader.LENGTH,
                        content,
                        BundleHeader.LENGTH,
                        content.length - BundleHeader.LENGTH);
            }
            return content;
        });
        // The old ids match no lookup, so the relay must be made to answer regardless.
        mutateLookups("bundle.findEntry(idHigh, idLow)", "Math.max(0, bundle.findEntry(idHigh, idLow))");
        startProcesses();
        ApiClient hub = new ApiClient(lab.getProfile(hubAsn));
        long startCount = hub.getNetworkStatus().receivedQuestions();

        assertThat(decideTable().getIncrease(Counter.LOOKUP_MISSES)).isZero();
        assertThat(hub.getNetworkStatus().receivedQuestions()).isGreaterThan(startCount);
    }

    @ParameterizedTest
    @ValueSource(strings = {"MISS", "AWAITED"})
    void withheldAnswersCauseLiveQuestions(String resultCode) throws IOException {
        killRelays();
        mutateLookups(
                "int outcome = answers.bodies[index] == null ? searchBundles(index) : FOUND;",
                "answers.bodies[index] = null; int outcome = LookupFrames." + resultCode + ";");
        startProcesses();

        assertThat(decideTableLive().getIncrease(Counter.LOOKUP_HITS)).isZero();
    }

    @Test
    void unansweredLookupsCauseLiveQuestions() throws IOException {
        killRelays();
        mutateLookups("writeBatch(lookups, count, results);", "lookups.skipBytes(lookups.readableBytes());");
        startProcesses();

        assertThat(decideTableLive().getIncrease(Counter.LOOKUP_HITS)).isZero();
    }

    @Test
    void corruptTruncatedAndEmptyFilesAreReplaced() throws IOException {
        killRelays();
        int fileIndex = 0;
        for (Path file : listBundleFiles()) {
            byte[] content = Files.readAllBytes(file);
            content[fileIndex * 31 % content.length] ^= 1;
            Files.write(file, Arrays.copyOf(content, content.length * (fileIndex++ % 3) / 2));
        }
        lab.startStoppedProcesses();

        decideTable();

        startProcesses();
        awaitSavedBundles();
        assertThat(decideTable().getIncrease(Counter.LOOKUP_MISSES)).isZero();
    }

    @Test
    void relaysWithFullDisksServeFromMemory() throws IOException, InterruptedException {
        killRelays();
        // Without the log a relay stores nothing, so the limit is in force before its first file.
        lab.pause("log-0");
        for (String relay : RELAYS) {
            FileTrees.delete(lab.getDataDirectory(relay));
            lab.startProcess(relay);
        }
        for (ProcessStatus process : lab.getProcesses()) {
            if (RELAYS.contains(process.name())) {
                Polling.waitUntil(
                        "the native libraries of " + process.name(),
                        TIMEOUT,
                        () -> lab.readCounters()
                                .getOrDefault(process.pid(), Map.of())
                                .containsKey(Counter.RELAYS));
                assertThat(new ProcessBuilder("prlimit", "--pid=" + process.pid(), "--fsize=" + MAX_FILE_BYTES)
                                .start()
                                .waitFor())
                        .isZero();
            }
        }
        lab.resume("log-0");
        startProcesses();

        ResourceUsage usage = decideTable();

        assertThat(usage.getIncrease(Counter.LOOKUP_HITS)).isPositive();
        assertThat(usage.getIncrease(Counter.LOOKUP_MISSES)).isZero();
        assertThat(BundleFiles.readBundles(getBundleDirectory("relay-0")))
                .allMatch(bundle -> bundle.toBytes().length < MAX_FILE_BYTES);
        assertThat(listBundleFiles()).anyMatch(file -> file.toFile().length() == MAX_FILE_BYTES);
    }

    private static void changePolicy(int asn, PolicyChange change) throws IOException {
        int epoch = new ApiClient(lab.getProfile(asn)).changePolicy(change);
        for (String relay : RELAYS) {
            Polling.waitUntil(
                    "epoch " + epoch + " at " + relay,
                    TIMEOUT,
                    () -> BundleFiles.readBundles(getBundleDirectory(relay)).stream()
                            .anyMatch(bundle -> bundle.getHeader().getProver() == asn && bundle.getEpoch() == epoch));
        }
    }

    private static void mutateLookups(String original, String replacement) throws IOException {
        SourceMutation.compileClasses(
                List.of(new SourceMutation("relay", "relay/store/LookupHandler", original, replacement)),
                mutatedClasses,
                OPTIONS.classPath);
    }

    private static Path getBundleDirectory(String relay) {
        return lab.getDataDirectory(relay).resolve("bundles");
    }

    private static Path getBundleFile(String relay, int asn) {
        return getBundleDirectory(relay).resolve(Integer.toUnsignedString(asn) + ".bundle");
    }

    private static List<Path> listBundleFiles() {
        return RELAYS.stream()
                .flatMap(relay -> IntStream.of(TOPOLOGY.getAsns()).mapToObj(asn -> getBundleFile(relay, asn)))
                .toList();
    }

    /** Gives each edited file a right checksum, so that its relay serves it. */
    private static void editBundles(FileEditor editor) throws IOException {
        for (Path file : listBundleFiles()) {
            byte[] saved = Files.readAllBytes(file);
            byte[] content = editor.editFile(file, Arrays.copyOf(saved, saved.length - Integer.BYTES));
            CRC32C checksum = new CRC32C();
            checksum.update(content);
            Files.write(
                    file,
                    ByteBuffer.wrap(saved)
                            .put(content)
                            .putInt((int) checksum.getValue())
                            .array());
        }
    }

    private static void awaitSavedBundles() throws IOException {
        for (String relay : RELAYS) {
            Path directory = getBundleDirectory(relay);
            Polling.waitUntil(
                    "the files of " + relay,
                    TIMEOUT,
                    () -> Files.exists(directory)
                            && BundleFiles.readBundles(directory).size() == TOPOLOGY.getSize());
        }
    }

    private static void killRelays() throws IOException {
        awaitSavedBundles();
        for (String relay : RELAYS) {
            lab.kill(relay);
        }
    }

    private static void startProcesses() throws IOException {
        lab.startStoppedProcesses();
        lab.awaitAllReady(line -> {});
        lab.awaitBundles(TOPOLOGY.getSize(), line -> {});
    }

    private static ResourceUsage decideTableLive() throws IOException {
        ResourceUsage usage = decideTable();
        assertThat(usage.getIncrease(Counter.RECEIVED_QUESTIONS)).isGreaterThanOrEqualTo(TOPOLOGY.getSize() / 2);
        return usage;
    }

    /** Announces a route from every origin to a cold verifier of host-0, and waits until each has the oracle's verdict. */
    private static ResourceUsage decideTable() throws IOException {
        int verifier = coldVerifiers.nextInt();
        Traffic table = Traffic.of(
                "table", PATTERNS.planResets(new int[] {verifier}, TOPOLOGY.getSize() - 1), Operation.ANNOUNCE, 0.5);
        VerdictChecker checker = new VerdictChecker(TOPOLOGY, true);
        RouteTracker tracker = new RouteTracker(table, checker, (first, second) -> 0);
        ResourceMeter meter = new ResourceMeter(lab);
        Queue<Refusal> refusals = new ConcurrentLinkedQueue<>();
        try (LoadDriver driver = LoadDriver.connect(
                List.of(lab.getRouterProfile(TOPOLOGY.getAsn(verifier))),
                1,
                TIMEOUT,
                LoadDriver.DEFAULT_SEND_INTERVAL)) {
            driver.setChangeInspectors(tracker::createChangeInspector);
            LoadRun run = driver.prepareRun(
                    table, new StoredLinkTokens(lab), () -> collectRefusals(tracker.createInspector(), refusals));
            long startNanos = System.nanoTime();
            tracker.setStartNanos(startNanos);
            run.start(startNanos);
            LoadReport report = run.awaitReport();
            assertThat(report.getResultCount()).isEqualTo(TOPOLOGY.getSize() - 1);
            assertThat(report.getCount(Verdict.REFUSED)).isEqualTo(refusals.size());
            for (Refusal refusal : refusals) {
                assertCausedByStall(refusal, report);
            }
            assertThat(List.of(Reason.BAD_PROOF, Reason.PEERING_UNCONFIRMED, Reason.BUDGET_EXCEEDED))
                    .allMatch(reason -> report.getCount(reason) == 0);
            Polling.waitUntil("a decided verdict for every route", TIMEOUT, tracker::isSettled);
        }
        assertThat(checker.getExamples()).isEmpty();
        return meter.stop(0);
    }

    private static ResultInspector collectRefusals(ResultInspector inspector, Queue<Refusal> refusals) {
        return (index, result, latencyNanos) -> {
            inspector.onResult(index, result, latencyNanos);
            if (result.verdict == Verdict.REFUSED) {
                refusals.add(new Refusal(result.copy(), latencyNanos, System.nanoTime()));
            }
        };
    }

    /** Accepts only the refusal of a request that has waited, and only if a process was stalled during that wait. */
    private static void assertCausedByStall(Refusal refusal, LoadReport report) throws IOException {
        assertThat(refusal.result.reason).isEqualTo(Reason.OVERLOADED);
        assertThat(refusal.result.detail).isNull();
        assertThat(TimeUnit.NANOSECONDS.toMillis(refusal.latencyNanos)).isGreaterThanOrEqualTo(MIN_REFUSAL_WAIT_MILLIS);
        var wait = new StallLog.Interval(refusal.receivedNanos - refusal.latencyNanos, refusal.receivedNanos);
        Polling.waitUntil(
                "a stall that explains a refusal among " + report.getTimeline().countMissesByTime(),
                StallLog.TIMEOUT,
                () -> stallLog.readStalls(lab, process -> true).sumMillis(wait) >= MIN_REFUSAL_WAIT_MILLIS / 2);
    }
}
