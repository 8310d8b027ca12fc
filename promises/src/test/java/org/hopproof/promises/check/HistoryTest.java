package org.hopproof.promises.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.promises.history.Event.Answer.NOT_PROVIDER;
import static org.hopproof.promises.history.Event.Answer.PEER;
import static org.hopproof.promises.history.Event.Answer.PROVIDER;
import static org.hopproof.promises.history.Event.Verdict.INVALID;
import static org.hopproof.promises.history.Event.Verdict.REFUSED;
import static org.hopproof.promises.history.Event.Verdict.UNKNOWN;
import static org.hopproof.promises.history.Event.Verdict.VALID;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.hopproof.promises.check.Report.Promise;
import org.hopproof.promises.history.Event;
import org.hopproof.promises.history.Event.BudgetRead;
import org.hopproof.promises.history.Event.Change;
import org.hopproof.promises.history.Event.Citation;
import org.hopproof.promises.history.Event.Host;
import org.hopproof.promises.history.Event.LogRead;
import org.hopproof.promises.history.Event.PolicyRead;
import org.hopproof.promises.history.Event.Proof;
import org.hopproof.promises.history.Event.Request;
import org.hopproof.promises.history.Event.Result;
import org.hopproof.promises.history.Event.Verdict;
import org.hopproof.promises.history.HistoryFile;
import org.hopproof.promises.history.Topology;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Each test adds one defect to a correct history, and expects exactly that promise to be reported. In that history,
 * AS64505 drops its provider AS64504 at 10 s, the load ends at 100 s, and each network then makes its final change.
 */
class HistoryTest {
    private static final long END_MS = 100_000;
    private static final int CHANGED_ASN = 64505;
    private static final Host HOST = new Host(CHANGED_ASN, 0);
    private static final Host STANDBY = new Host(CHANGED_ASN, 1);
    private static final Set<Integer> REMAINING_PROVIDERS = Set.of(64503);
    private static final int DROP_MARKER = 100_000;
    private static final int FINAL_MARKER = 100_002;
    private static final int EXTRA_MARKER = 100_004;
    private static final List<Integer> UP_PATH = List.of(CHANGED_ASN, 64504, 64502);
    private static final List<Integer> LEAK_PATH = List.of(64501, 64507, 64502);
    private static final List<Citation> LEAK_CITATIONS = List.of(
            new Citation(64502, 64507, 1, NOT_PROVIDER),
            new Citation(64501, 64507, 1, NOT_PROVIDER),
            new Citation(64507, 64501, 1, PROVIDER),
            new Citation(64507, 64502, 1, PROVIDER));
    private static final List<Citation> UP_CITATIONS = List.of(
            new Citation(CHANGED_ASN, 64504, 1, PROVIDER),
            new Citation(64504, 64502, 1, PROVIDER),
            new Citation(64502, 64504, 1, NOT_PROVIDER));

    private final List<Event> events = new ArrayList<>();
    private final List<Host> hosts = Topology.NETWORKS.stream()
            .map(network -> new Host(network.asn(), 0))
            .toList();
    private List<Fault> faults = List.of();

    @BeforeEach
    void createCorrectHistory() {
        for (Host host : hosts) {
            events.add(createRead(host, 0, 1, Set.of(), Set.of()));
            Topology.listRoutes(host.asn()).forEach(path -> events.add(createTrueResult(Request.ANNOUNCE, path, 1000)));
        }
        events.add(createChange(DROP_MARKER, REMAINING_PROVIDERS, 10_000, 200, 2));
        events.add(createRead(HOST, 11_000, 2, Set.of(DROP_MARKER), Set.of(DROP_MARKER)));
        for (Host host : hosts) {
            Topology.listRoutes(host.asn()).forEach(path -> events.add(createTrueResult(Request.PUSH, path, 12_000)));
            boolean isChanged = host.equals(HOST);
            int epoch = isChanged ? 3 : 2;
            Set<Integer> markers = isChanged ? Set.of(DROP_MARKER, FINAL_MARKER) : Set.of(FINAL_MARKER);
            events.add(new Change(
                    host, FINAL_MARKER, getProviders(host.asn(), epoch), END_MS + 1, END_MS + 2, 200, epoch, true, ""));
            events.add(createRead(host, END_MS + 3, epoch, markers, markers));
        }
        events.add(createTrueResult(Request.VERIFY, LEAK_PATH, 2000));
        events.add(createTrueResult(Request.VERIFY, UP_PATH, 99_000));
        events.add(new LogRead(0, CHANGED_ASN, END_MS + 3, END_MS + 4, 3, "c3"));
        events.add(new LogRead(0, 64501, 500, 501, 1, "a1"));
        events.add(new Result(
                Request.GUESS,
                new Host(Topology.OUTSIDER, 0),
                List.of(64501, 64502),
                600,
                601,
                UNKNOWN,
                "peering_unconfirmed",
                false,
                List.of(new Citation(64501, 64502, 1, NOT_PROVIDER), new Citation(64502, 64501, 1, NOT_PROVIDER)),
                List.of(new Proof(64501, 64502, 1, false, "a1"))));
        addCharges(new Host(64506, 0), 0, BudgetCheck.MAX_CHARGE_COUNT);
        events.add(createResult(
                Request.GUESS, List.of(64506, Topology.FIRST_GUESS + 20), 6000, UNKNOWN, "budget_exceeded", List.of()));
    }

    private static Set<Integer> getProviders(int asn, int epoch) {
        return Topology.getNetwork(asn).getProviders(asn != CHANGED_ASN || epoch == 1);
    }

    private static PolicyRead createRead(
            Host host, long timeMs, int epoch, Set<Integer> peerMarkers, Set<Integer> customerMarkers) {
        Set<Integer> peers = new TreeSet<>(Topology.getNetwork(host.asn()).peers());
        peers.addAll(peerMarkers);
        Set<Integer> customers = Topology.getNetwork(host.asn()).getCustomers();
        customerMarkers.forEach(marker -> customers.add(marker + 1));
        return new PolicyRead(host, timeMs, timeMs + 1, epoch, getProviders(host.asn(), epoch), peers, customers);
    }

    private static Change createChange(int marker, Set<Integer> providers, long timeMs, int status, int epoch) {
        return new Change(HOST, marker, providers, timeMs, timeMs + 10, status, epoch, true, "");
    }

    private static Result createTrueResult(Request request, List<Integer> path, long timeMs) {
        Oracle.Answers answers =
                (asn, subject) -> Oracle.getTrueAnswer(asn, subject, getProviders(asn, timeMs > 10_000 ? 2 : 1));
        List<Citation> citations = new ArrayList<>();
        for (int i = 1; i < path.size(); i++) {
            for (int end = 0; end < 2; end++) {
                int asn = path.get(i - end);
                int subject = path.get(i - 1 + end);
                citations.add(new Citation(
                        asn, subject, asn == CHANGED_ASN && timeMs > 10_000 ? 2 : 1, answers.getAnswer(asn, subject)));
            }
        }
        Oracle oracle = new Oracle(path, answers);
        Verdict verdict = oracle.isLeakProven() ? INVALID : oracle.isValleyFree() ? VALID : UNKNOWN;
        return createResult(request, path, timeMs, verdict, verdict == UNKNOWN ? "peering_unconfirmed" : "", citations);
    }

    private static Result createResult(
            Request request,
            List<Integer> path,
            long timeMs,
            Verdict verdict,
            String reason,
            List<Citation> citations) {
        Host host = new Host(request == Request.GUESS ? Topology.OUTSIDER : path.get(path.size() - 1), 0);
        return new Result(
                request, host, path, timeMs, timeMs + 5, verdict, reason, verdict == INVALID, citations, List.of());
    }

    private void addResult(List<Integer> path, long timeMs, Verdict verdict, List<Citation> citations) {
        events.add(createResult(Request.VERIFY, path, timeMs, verdict, "", citations));
    }

    private void addAnsweredGuess(int subject, long timeMs) {
        events.add(createResult(
                Request.GUESS,
                List.of(64507, subject),
                timeMs,
                UNKNOWN,
                "no_commitment",
                List.of(new Citation(64507, subject, 1, NOT_PROVIDER))));
    }

    private void addCharges(Host host, int firstIndex, int count) {
        events.add(new BudgetRead(
                host,
                5000,
                IntStream.range(0, count)
                        .mapToObj(i -> Topology.FIRST_GUESS + firstIndex + i)
                        .collect(Collectors.toSet())));
    }

    private void replaceFinalRead(Set<Integer> peerMarkers, Set<Integer> customerMarkers) {
        events.removeIf(
                event -> event instanceof PolicyRead read && read.host().equals(HOST) && read.sentMs() > END_MS);
        events.add(createRead(HOST, END_MS + 3, 3, peerMarkers, customerMarkers));
    }

    private List<Event> completeEvents() {
        List<Event> complete = new ArrayList<>(events);
        hosts.forEach(host -> complete.add(new Event.Disconnect(host, END_MS + 10)));
        complete.add(new Event.Load(Event.FORMAT_VERSION, 0, END_MS, hosts, 1));
        return complete;
    }

    private void assertViolations(Promise... expected) {
        Report report = new History(completeEvents()).checkPromises(faults);
        assertThat(report.getViolatedPromises()).as(report.toString()).containsExactlyInAnyOrder(expected);
    }

    private void assertViolation(String expectedMessage, Promise... expected) {
        assertViolations(expected);
        assertThat(new History(completeEvents()).checkPromises(faults).toString())
                .contains(expectedMessage);
    }

    @Test
    void acceptsCorrectHistoryAndReadsItBack(@TempDir Path directory) throws IOException {
        addResult(LEAK_PATH, 3000, INVALID, LEAK_CITATIONS);
        addResult(UP_PATH, 40_000, VALID, UP_CITATIONS);
        assertViolations();
        Path file = directory.resolve("history.jsonl.gz");
        try (HistoryFile history = new HistoryFile(file)) {
            completeEvents().forEach(history::appendEvent);
        }
        assertThat(HistoryFile.readEvents(file)).isEqualTo(completeEvents());
    }

    @Test
    void refusesIncompleteHistory() {
        assertThatThrownBy(() -> new History(events)).hasMessageContaining("incomplete");
    }

    @Test
    void rejectsValidLeak() {
        addResult(LEAK_PATH, 3000, VALID, LEAK_CITATIONS);
        assertViolations(Promise.P1_VERDICT);
    }

    @Test
    void rejectsInvalidValleyFreePath() {
        addResult(UP_PATH, 3000, INVALID, UP_CITATIONS);
        assertViolations(Promise.P1_VERDICT);
    }

    @Test
    void rejectsValidPeeringThatOneEndClaims() {
        addResult(
                List.of(64501, 64502, 64507),
                3000,
                VALID,
                List.of(
                        new Citation(64501, 64502, 1, PEER),
                        new Citation(64502, 64501, 1, NOT_PROVIDER),
                        new Citation(64507, 64502, 1, PROVIDER)));
        assertViolations(Promise.P1_VERDICT);
    }

    @Test
    void rejectsDecidedPathWithUncitedHop() {
        addResult(LEAK_PATH, 3000, INVALID, LEAK_CITATIONS.subList(0, 2));
        assertViolations(Promise.P2_CITATION);
    }

    @Test
    void rejectsFalseCitation() {
        addResult(UP_PATH, 20_000, VALID, List.of(new Citation(CHANGED_ASN, 64504, 2, PROVIDER), UP_CITATIONS.get(2)));
        assertViolations(Promise.P2_CITATION);
    }

    @Test
    void rejectsCitationBeforeItsChange() {
        addResult(
                List.of(CHANGED_ASN, 64503),
                3000,
                VALID,
                List.of(
                        new Citation(CHANGED_ASN, 64503, 2, PROVIDER),
                        new Citation(64503, CHANGED_ASN, 1, NOT_PROVIDER)));
        assertViolations(Promise.P2_CITATION);
    }

    @Test
    void rejectsTwoEpochsOfOneNetwork() {
        addResult(
                List.of(64503, CHANGED_ASN, 64504),
                20_000,
                INVALID,
                List.of(
                        new Citation(64503, CHANGED_ASN, 1, NOT_PROVIDER),
                        new Citation(CHANGED_ASN, 64503, 2, PROVIDER),
                        UP_CITATIONS.get(0),
                        new Citation(64504, CHANGED_ASN, 1, NOT_PROVIDER)));
        assertViolations(Promise.P2_CITATION);
    }

    @Test
    void rejectsLogReadBehindAcknowledgement() {
        events.add(new LogRead(0, CHANGED_ASN, 10_020, 10_030, 1, "c1"));
        assertViolations(Promise.P3_LOG);
    }

    @Test
    void rejectsLogReadBehindEarlierRead() {
        events.add(new LogRead(0, CHANGED_ASN, 10_001, 10_002, 2, "c2"));
        events.add(new LogRead(1, CHANGED_ASN, 10_003, 10_004, 1, "c1"));
        assertViolations(Promise.P3_LOG);
    }

    @Test
    void rejectsProofOfAnotherRoot() {
        events.add(new LogRead(0, CHANGED_ASN, 1000, 1001, 1, "c1"));
        events.add(new Result(
                Request.VERIFY,
                new Host(64502, 0),
                UP_PATH,
                3000,
                3001,
                VALID,
                "",
                false,
                UP_CITATIONS,
                List.of(new Proof(CHANGED_ASN, 64504, 1, true, "ff"))));
        assertViolations(Promise.P3_LOG);
    }

    @Test
    void rejectsCitationOfSupersededEpoch() {
        addResult(UP_PATH, 40_011, VALID, UP_CITATIONS);
        assertViolations(Promise.P4_FRESHNESS);
    }

    @Test
    void rejectsLatePush() {
        events.removeIf(event -> event instanceof Result result
                && result.request() == Request.PUSH
                && result.path().equals(UP_PATH));
        events.add(createTrueResult(Request.PUSH, UP_PATH, 42_000));
        assertViolations(Promise.P4_FRESHNESS);
    }

    @Test
    void rejectsAnswerOffThePath() {
        addResult(List.of(64504, 64502), 3000, VALID, UP_CITATIONS);
        assertViolations(Promise.P5_OFF_PATH);
    }

    @Test
    void rejectsRefilledBudget() {
        addCharges(new Host(64507, 0), 0, 4);
        addCharges(new Host(64507, 1), 4, 4);
        assertViolations();
        addCharges(new Host(64507, 0), 8, 1);
        assertViolations(Promise.P5_BUDGET);
    }

    @Test
    void rejectsAnswerFromSpentBudget() {
        addCharges(new Host(64507, 0), 0, BudgetCheck.MAX_CHARGE_COUNT);
        addAnsweredGuess(Topology.FIRST_GUESS + 20, 6000);
        assertViolations(Promise.P5_BUDGET);
    }

    @Test
    void rejectsBudgetThatNeverCharges() {
        IntStream.rangeClosed(0, BudgetCheck.MAX_ANSWER_COUNT)
                .forEach(i -> addAnsweredGuess(Topology.FIRST_GUESS + i, 6000));
        assertViolations(Promise.P5_BUDGET);
    }

    @Test
    void rejectsPeeringWithoutToken() {
        events.add(createResult(
                Request.GUESS, List.of(64501, 64502), 3000, UNKNOWN, "", List.of(new Citation(64501, 64502, 1, PEER))));
        assertViolations(Promise.G1_PEERING);
    }

    @Test
    void rejectsBudgetRefusalDespiteTokens() {
        events.add(createResult(Request.VERIFY, UP_PATH, 3000, UNKNOWN, "budget_exceeded", List.of()));
        assertViolations(Promise.G4_TOKENS, Promise.AVAILABILITY);
    }

    @Test
    void rejectsMissingResult() {
        events.add(createResult(Request.GUESS, List.of(64501, 64502), 3000, REFUSED, Result.PROTOCOL_ERROR, List.of()));
        assertViolations(Promise.STREAM_PROTOCOL);
    }

    @Test
    void rejectsAcknowledgementOfEarlierEpoch() {
        events.add(createChange(EXTRA_MARKER, null, 50_000, 200, 1));
        replaceFinalRead(Set.of(DROP_MARKER, FINAL_MARKER), Set.of(DROP_MARKER, FINAL_MARKER, EXTRA_MARKER));
        assertViolations(Promise.CHANGE_ORDER);
    }

    @Test
    void rejectsStaleReadOfReplicatedChange() {
        events.add(createRead(STANDBY, 10_500, 1, Set.of(), Set.of()));
        assertViolations(Promise.CHANGE_ORDER);
    }

    @Test
    void rejectsEffectOfRejectedChange() {
        events.add(createChange(EXTRA_MARKER, null, 50_000, 400, 0));
        replaceFinalRead(Set.of(DROP_MARKER, FINAL_MARKER), Set.of(DROP_MARKER, FINAL_MARKER, EXTRA_MARKER));
        assertViolations(Promise.CHANGE_ORDER);
    }

    @Test
    void rejectsPartialChange() {
        events.add(createChange(EXTRA_MARKER, REMAINING_PROVIDERS, 50_000, 503, 0));
        replaceFinalRead(Set.of(DROP_MARKER, FINAL_MARKER), Set.of(DROP_MARKER, FINAL_MARKER, EXTRA_MARKER));
        assertViolations(Promise.CHANGE_ATOMICITY);
    }

    @Test
    void rejectsFailedChangeThatPassesLaterAcknowledgement() {
        events.add(createChange(EXTRA_MARKER, null, 5000, 503, 0));
        assertViolations();
        replaceFinalRead(Set.of(DROP_MARKER, FINAL_MARKER), Set.of(DROP_MARKER, FINAL_MARKER, EXTRA_MARKER));
        assertViolations(Promise.CHANGE_FENCE);
    }

    @Test
    void rejectsLostCommitment() {
        replaceFinalRead(Set.of(FINAL_MARKER), Set.of(FINAL_MARKER));
        assertViolations(Promise.CHANGE_DURABILITY);
    }

    @Test
    void rejectsLostCustomer() {
        events.add(createChange(EXTRA_MARKER, null, 50_000, 200, 2));
        assertViolations(Promise.CHANGE_DURABILITY);
    }

    @Test
    void rejectsWatchedRouteThatStaysUndecided() {
        events.add(createResult(Request.PUSH, LEAK_PATH, 60_000, UNKNOWN, "unreachable", List.of()));
        assertViolations(Promise.PROGRESS);
    }

    @Test
    void rejectsReplicaThatServesNoFinalRead() {
        events.removeIf(event -> event instanceof LogRead read && read.sentMs() > END_MS);
        assertViolations(Promise.PROGRESS);
    }

    @Test
    void excusesMissOnlyOnFailedMachineOrInOutage() {
        events.add(createResult(Request.VERIFY, UP_PATH, 51_000, UNKNOWN, "timeout", List.of()));
        events.add(new Result(
                Request.VERIFY,
                new Host(64502, 1),
                LEAK_PATH,
                51_000,
                51_001,
                INVALID,
                "",
                true,
                LEAK_CITATIONS,
                List.of()));
        faults = Fault.parseFaults(List.of("50 55 tolerated 0 power loss"));
        assertViolations();
        faults = Fault.parseFaults(List.of("50 55 outage 2,3 power loss"));
        assertViolations();
        faults = Fault.parseFaults(List.of("50 55 tolerated 2 power loss"));
        assertViolations(Promise.AVAILABILITY);
    }

    @Test
    void lastHopNeedsTheAnswerOfTheVerifierOnly() {
        addResult(UP_PATH, 3000, VALID, List.of(UP_CITATIONS.get(0), UP_CITATIONS.get(2)));
        assertViolations();
        addResult(UP_PATH, 3000, VALID, UP_CITATIONS.subList(0, 2));
        assertViolation("a hop of a decided path is unproven", Promise.P2_CITATION);
    }

    @Test
    void rejectsBadProof() {
        events.add(createResult(Request.GUESS, List.of(64501, 64502), 3000, UNKNOWN, "bad_proof", List.of()));
        assertViolation("proof failed", Promise.P2_CITATION);
    }

    @Test
    void rejectsTwoPoliciesOfOneEpoch() {
        events.add(new PolicyRead(STANDBY, 500, 501, 1, REMAINING_PROVIDERS, Set.of(), Set.of()));
        assertViolation("the policy differs", Promise.P3_LOG);
    }

    @Test
    void rejectsChangeWithoutItsProviders() {
        events.replaceAll(event -> event instanceof PolicyRead read && read.epoch() == 3
                ? new PolicyRead(HOST, read.sentMs(), read.receivedMs(), 3, Set.of(), read.peers(), read.customers())
                : event);
        assertViolation("the providers are not those of the last change", Promise.CHANGE_ATOMICITY);
    }

    @Test
    void rejectsReadThatLacksAnUnreplicatedChangeAfter30Seconds() {
        events.replaceAll(event -> event instanceof Change change && change.marker() == DROP_MARKER
                ? new Change(HOST, DROP_MARKER, REMAINING_PROVIDERS, 10_000, 10_010, 200, 2, false, "")
                : event);
        events.add(createRead(STANDBY, 40_010, 1, Set.of(), Set.of()));
        assertViolations();
        events.add(createRead(STANDBY, 40_011, 1, Set.of(), Set.of()));
        assertViolation("lacks a change of over 30 s before", Promise.P4_FRESHNESS);
    }

    @Test
    void rejectsHostThatTakesNoFinalChange() {
        events.replaceAll(event -> event instanceof Change change && change.epoch() == 3
                ? new Change(HOST, FINAL_MARKER, REMAINING_PROVIDERS, END_MS + 1, END_MS + 2, 503, 0, false, "")
                : event);
        assertViolation("no final change", Promise.PROGRESS);
    }

    @Test
    void rejectsHostThatServesNoFinalPolicy() {
        events.removeIf(
                event -> event instanceof PolicyRead read && read.host().asn() == 64507 && read.sentMs() > END_MS);
        assertViolation("no final policy", Promise.PROGRESS);
    }

    @Test
    void rejectsHostsThatEndWithDifferentCustomers() {
        events.add(createChange(EXTRA_MARKER, null, 50_000, 0, 0));
        events.add(createRead(
                STANDBY,
                END_MS + 3,
                3,
                Set.of(DROP_MARKER, FINAL_MARKER),
                Set.of(DROP_MARKER, FINAL_MARKER, EXTRA_MARKER)));
        assertViolation("different customers", Promise.PROGRESS);
    }

    @Test
    void rejectsRouterThatStaysDisconnected() {
        events.add(new Event.Disconnect(HOST, 60_000));
        assertViolation("too few were watched", Promise.PROGRESS);
    }

    @Test
    void rejectsOutageThatExcusesTheEndOfTheLoad() {
        faults = Fault.parseFaults(List.of("50 90 outage 0 power loss"));
        assertViolation("the load ended before the recovery", Promise.PROGRESS);
    }

    @Test
    void recorderStallExcusesNoLateResult() {
        events.add(new Event.Stall(3201, 201));
        events.add(new Result(
                Request.VERIFY, new Host(64502, 0), UP_PATH, 3000, 3201, VALID, "", false, UP_CITATIONS, List.of()));
        assertViolation("late=1, longest_recorder_stall_ms=201", Promise.AVAILABILITY);
    }

    @Test
    void droppedLinkExcusesNoUnknownForAProvenLeak() {
        Result leak = createTrueResult(Request.VERIFY, List.of(64504, CHANGED_ASN, 64503), 20_000);
        assertThat(leak.verdict()).isEqualTo(INVALID);
        events.add(createResult(Request.VERIFY, leak.path(), 20_000, UNKNOWN, "peering_unconfirmed", leak.citations()));
        assertViolations(Promise.AVAILABILITY);
    }

    @Test
    void rejectsHistoryInWhichACheckCannotFail() {
        events.removeIf(event -> event instanceof Result result && result.request() == Request.GUESS);
        assertViolation("no proof has the epoch", Promise.COVERAGE);
        assertViolation("no guess was sent to a spent budget", Promise.COVERAGE);
        assertViolation("no peering's two ends answered", Promise.COVERAGE);
    }

    @Test
    void namesBadLineOfFaults() {
        assertThatThrownBy(() -> Fault.parseFaults(List.of("# comment", "50 55 power loss")))
                .hasMessageContaining("line 2");
        assertThatThrownBy(() -> Fault.parseFaults(List.of("50 55 outage 0 a", "54 60 outage 0 b")))
                .hasMessageContaining("line 2");
    }
}
