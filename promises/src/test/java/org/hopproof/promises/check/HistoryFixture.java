package org.hopproof.promises.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.promises.history.Event.Answer.NOT_PROVIDER;
import static org.hopproof.promises.history.Event.Answer.PROVIDER;
import static org.hopproof.promises.history.Event.Verdict.INVALID;
import static org.hopproof.promises.history.Event.Verdict.UNKNOWN;
import static org.hopproof.promises.history.Event.Verdict.VALID;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.hopproof.promises.check.Report.Promise;
import org.hopproof.promises.history.Event;
import org.hopproof.promises.history.Event.BudgetRead;
import org.hopproof.promises.history.Event.Change;
import org.hopproof.promises.history.Event.Citation;
import org.hopproof.promises.history.Event.CredentialUse;
import org.hopproof.promises.history.Event.Host;
import org.hopproof.promises.history.Event.LogRead;
import org.hopproof.promises.history.Event.PolicyRead;
import org.hopproof.promises.history.Event.Proof;
import org.hopproof.promises.history.Event.Request;
import org.hopproof.promises.history.Event.Result;
import org.hopproof.promises.history.Event.Revocation;
import org.hopproof.promises.history.Event.Verdict;
import org.hopproof.promises.history.Topology;
import org.junit.jupiter.api.BeforeEach;

/**
 * Each test adds one defect to a correct history, and expects exactly that promise to be reported. In that history,
 * AS64505 drops its provider AS64504 at 10 s, the load ends at 100 s, and each network then makes its final change.
 * Each kind of revocation is acknowledged at 20 s.
 */
abstract class HistoryFixture {
    static final long END_MS = 100_000;
    static final int CHANGED_ASN = 64505;
    static final Host HOST = new Host(CHANGED_ASN, 0);
    static final Host STANDBY = new Host(CHANGED_ASN, 1);
    static final Set<Integer> REMAINING_PROVIDERS = Set.of(64503);
    static final int DROP_MARKER = 100_000;
    static final int FINAL_MARKER = 100_002;
    static final int EXTRA_MARKER = 100_004;
    static final List<Integer> UP_PATH = List.of(CHANGED_ASN, 64504, 64502);
    static final List<Integer> LEAK_PATH = List.of(64501, 64507, 64502);
    static final List<Citation> LEAK_CITATIONS = List.of(
            new Citation(64502, 64507, 1, NOT_PROVIDER),
            new Citation(64501, 64507, 1, NOT_PROVIDER),
            new Citation(64507, 64501, 1, PROVIDER),
            new Citation(64507, 64502, 1, PROVIDER));
    static final List<Citation> UP_CITATIONS = List.of(
            new Citation(CHANGED_ASN, 64504, 1, PROVIDER),
            new Citation(64504, 64502, 1, PROVIDER),
            new Citation(64502, 64504, 1, NOT_PROVIDER));

    final List<Event> events = new ArrayList<>();
    final List<Host> hosts = Topology.NETWORKS.stream()
            .map(network -> new Host(network.asn(), 0))
            .toList();
    List<Fault> faults = List.of();
    List<Rotation> rotations = Rotation.parseRotations(List.of("19 20 credential 64505 0", "19 20 keys 64502 0"));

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
                    host, FINAL_MARKER, getProviders(host.asn(), epoch), END_MS + 1, END_MS + 2, 200, epoch, ""));
            events.add(createRead(host, END_MS + 3, epoch, markers, markers));
        }
        events.add(createTrueResult(Request.VERIFY, LEAK_PATH, 2000));
        events.add(createTrueResult(Request.VERIFY, UP_PATH, 99_000));
        events.add(new LogRead(0, CHANGED_ASN, END_MS + 3, END_MS + 4, 3, "c3", "key"));
        events.add(new LogRead(0, 64501, 500, 501, 1, "a1", "key"));
        events.add(new Result(
                Request.GUESS,
                new Host(Topology.OUTSIDER, 0),
                List.of(64501, 64502),
                600,
                601,
                UNKNOWN,
                "peering_unconfirmed",
                false,
                false,
                List.of(new Citation(64501, 64502, 1, NOT_PROVIDER), new Citation(64502, 64501, 1, NOT_PROVIDER)),
                List.of(new Proof(64501, 64502, 1, false, "a1"))));
        addCharges(new Host(64506, 0), 0, BudgetCheck.MAX_CHARGE_COUNT);
        events.add(createResult(
                Request.GUESS, List.of(64506, Topology.FIRST_GUESS + 20), 6000, UNKNOWN, "budget_exceeded", List.of()));
        addGuess(64507, Topology.FIRST_HIDDEN_CUSTOMER, 100, true);
        addGuess(64506, Topology.FIRST_HIDDEN_CUSTOMER, 6000, false);
        addLoopResult(0, 1);
        addLoopResult(0, 1);
        for (int querier : List.of(Topology.BLOCKED_QUERIER, Topology.REVOKED_TOKEN_QUERIER)) {
            addProbe(querier, 18_000, true);
            addProbe(querier, 59_000, false);
            events.add(new Revocation(new Host(Topology.OUTSIDER, 0), querier, 19_000, 20_000, 60_000));
        }
        events.add(new CredentialUse(HOST, 18_000, 18_001, true));
        events.add(new CredentialUse(HOST, 59_000, 59_001, false));
        events.add(new LogRead(0, 64502, 18_000, 18_001, 1, "b1", "old key"));
        events.add(new LogRead(0, 64502, 21_000, 21_001, 1, "b1", "new key"));
        events.add(new Event.LimitChange(HOST, 19_000, 20_000, Topology.FIRST_LIMIT, true));
        events.add(new Event.LimitRead(HOST, 21_000, 21_001, Topology.FIRST_LIMIT));
        addReport(64505, "customer", 64504, null);
        addReport(64501, "neighbor", 64507, LEAK_PATH);
        addReport(64501, "origin", 64507, LEAK_PATH);
        hosts.forEach(this::addFinalReports);
    }

    /** {@code path} is the route whose prefix the report names. */
    void addReport(int recipient, String kind, int sender, List<Integer> path) {
        events.add(
                0,
                new Event.ReportRead(
                        new Host(recipient, 0), 30_000, 30_001, List.of(createReport(recipient, kind, sender, path))));
    }

    private static Event.MemberReport createReport(int recipient, String kind, int sender, List<Integer> path) {
        return new Event.MemberReport(
                kind,
                sender,
                kind.equals("accused") ? recipient : sender,
                path == null
                        ? null
                        : Topology.formatPrefix(
                                Topology.listRoutes(path.get(path.size() - 1)).indexOf(path)));
    }

    private void addFinalReports(Host host) {
        List<Event.MemberReport> reports = Topology.getNetwork(host.asn()).getNeighbors().stream()
                .flatMap(verifier -> Topology.listRoutes(verifier).stream())
                .filter(path -> path.size() == 3 && path.get(1) == host.asn())
                .filter(path -> createTrueResult(Request.VERIFY, path, 0).leakProven())
                .map(path -> createReport(host.asn(), "accused", path.get(2), path))
                .toList();
        events.add(new Event.ReportRead(host, END_MS, END_MS + 1, reports));
    }

    void addLoopResult(int... answeredIndexes) {
        List<Integer> path = IntStream.range(0, 6)
                .mapToObj(i -> i % 2 == 0 ? 64507 : Topology.FIRST_LOOP_SUBJECT + i / 2)
                .toList();
        List<Citation> citations = IntStream.of(answeredIndexes)
                .mapToObj(i -> new Citation(64507, Topology.FIRST_LOOP_SUBJECT + i, 1, NOT_PROVIDER))
                .toList();
        events.add(createResult(Request.GUESS, path, 100, UNKNOWN, "no_commitment", citations));
    }

    void addProbe(int querier, long timeMs, boolean isAnswered) {
        events.add(createGuess(querier, Topology.OUTSIDER, Topology.PROBE_SUBJECT, timeMs, isAnswered));
    }

    static Set<Integer> getProviders(int asn, int epoch) {
        return Topology.getNetwork(asn).getProviders(asn != CHANGED_ASN || epoch == 1);
    }

    static PolicyRead createRead(
            Host host, long timeMs, int epoch, Set<Integer> peerMarkers, Set<Integer> customerMarkers) {
        Set<Integer> peers = new TreeSet<>(Topology.getNetwork(host.asn()).peers());
        peers.addAll(peerMarkers);
        Set<Integer> customers = Topology.getNetwork(host.asn()).getCustomers();
        customerMarkers.forEach(marker -> customers.add(marker + 1));
        return new PolicyRead(host, timeMs, timeMs + 1, epoch, getProviders(host.asn(), epoch), peers, customers);
    }

    static Change createChange(int marker, Set<Integer> providers, long timeMs, int status, int epoch) {
        return new Change(HOST, marker, providers, timeMs, timeMs + 10, status, epoch, "");
    }

    static Result createTrueResult(Request request, List<Integer> path, long timeMs) {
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

    static Result createResult(
            Request request,
            List<Integer> path,
            long timeMs,
            Verdict verdict,
            String reason,
            List<Citation> citations) {
        Host host = new Host(request == Request.GUESS ? Topology.OUTSIDER : path.get(path.size() - 1), 0);
        return new Result(
                request,
                host,
                path,
                timeMs,
                timeMs + 5,
                verdict,
                reason,
                verdict == INVALID,
                false,
                citations,
                List.of());
    }

    void addResult(List<Integer> path, long timeMs, Verdict verdict, List<Citation> citations) {
        events.add(createResult(Request.VERIFY, path, timeMs, verdict, "", citations));
    }

    void addGuess(int asn, int subject, long timeMs, boolean isAnswered) {
        events.add(createGuess(64501, asn, subject, timeMs, isAnswered));
    }

    static Result createGuess(int querier, int asn, int subject, long timeMs, boolean isAnswered) {
        return new Result(
                Request.GUESS,
                new Host(querier, 0),
                List.of(asn, subject),
                timeMs,
                timeMs + 5,
                UNKNOWN,
                isAnswered ? "no_commitment" : "budget_exceeded",
                false,
                false,
                isAnswered ? List.of(new Citation(asn, subject, 1, NOT_PROVIDER)) : List.of(),
                List.of());
    }

    void addCharges(Host host, int firstIndex, int count) {
        events.add(new BudgetRead(
                host,
                4999,
                5000,
                IntStream.range(0, count)
                        .mapToObj(i -> Topology.FIRST_GUESS + firstIndex + i)
                        .toList(),
                SpendingCheck.GUESSES_PER_CHARGE * count));
    }

    void replaceFinalRead(Set<Integer> peerMarkers, Set<Integer> customerMarkers) {
        events.removeIf(
                event -> event instanceof PolicyRead read && read.host().equals(HOST) && read.sentMs() > END_MS);
        events.add(createRead(HOST, END_MS + 3, 3, peerMarkers, customerMarkers));
    }

    List<Event> completeEvents() {
        List<Event> complete = new ArrayList<>(events);
        hosts.forEach(host -> complete.add(new Event.Disconnect(host, END_MS + 10)));
        complete.add(new Event.Load(Event.FORMAT_VERSION, 0, END_MS, hosts, 1));
        return complete;
    }

    void assertViolations(Promise... expected) {
        Report report = new History(completeEvents()).checkPromises(faults, rotations);
        assertThat(report.getViolatedPromises()).as(report.toString()).containsExactlyInAnyOrder(expected);
    }

    void assertViolation(String expectedMessage, Promise... expected) {
        assertViolations(expected);
        assertThat(new History(completeEvents())
                        .checkPromises(faults, rotations)
                        .toString())
                .contains(expectedMessage);
    }
}
