package org.hopproof.lab.history;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.policy.Relation;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.lab.topology.Oracle;
import org.hopproof.lab.topology.PolicyHistory;
import org.hopproof.lab.topology.Topology;
import org.jspecify.annotations.Nullable;

/**
 * What the operators' side of a history says about each epoch. An acknowledged epoch holds the acknowledged policy.
 * Any other may hold the policy of any attempt that was not acknowledged; citations narrow that choice, so all
 * verdicts must agree on it. A large step of a host's clock can make a periodic epoch due, which repeats the policy. Not thread-safe.
 */
final class Commitments implements PolicyHistory {
    static final int NEVER = Integer.MAX_VALUE;

    /** A periodic epoch is due 3.5 days after the last epoch at the earliest. This leaves half a day for the run. */
    private static final long MIN_EPOCH_STEP_MILLIS = Duration.ofDays(3).toMillis();

    private record Attempt(Policy policy, int sentMillis, int receivedMillis, int epoch) {}

    private record Interval(int fromMillis, int toMillis) {}

    private static final class Network {
        /** In order of submission. The first is the initial policy. */
        final List<Attempt> attempts = new ArrayList<>();

        /** Sorted. Each attempt creates at most one epoch, and each large clock step two for each host. */
        final IntArrayList earliestEpochMillis = new IntArrayList();

        int firstClockStepMillis = NEVER;
        final TreeMap<Integer, Attempt> firstAcknowledgements = new TreeMap<>();
        final Map<Integer, List<Attempt>> candidatesByEpoch = new HashMap<>();
        final Map<Interval, List<Policy>> policiesByInterval = new HashMap<>();
        boolean hasSeveralPolicies;
    }

    private final Int2ObjectMap<Network> networks = new Int2ObjectOpenHashMap<>();
    private final Oracle initialOracle;

    /** Reports the acknowledgements that contradict each other. */
    Commitments(History history, Violations violations) {
        Topology topology = history.topology();
        initialOracle = new Oracle(topology);
        for (Policy policy : topology.getMemberPolicies()) {
            Network network = new Network();
            networks.put(policy.asn(), network);
            addAttempt(network, new Attempt(policy, -1, -1, 1), violations);
        }
        List<Event.Commit> commits = new ArrayList<>(history.getEvents(Event.Commit.class));
        commits.sort(Comparator.comparingInt(Event.Commit::sentMillis));
        for (Event.Commit commit : commits) {
            Network network = networks.get((int) commit.asn());
            if (network == null) {
                throw new BadInputException("a commit event names AS" + commit.asn() + ", which is no member");
            }
            int[] customers = network.attempts.get(0).policy.customers();
            Policy policy =
                    new Policy((int) commit.asn(), toInts(commit.providers()), toInts(commit.peers()), customers);
            addAttempt(
                    network,
                    new Attempt(policy, commit.sentMillis(), commit.receivedMillis(), commit.epoch()),
                    violations);
        }
        addClockSteps(history);
    }

    private void addClockSteps(History history) {
        Placement placement = new Placement(history);
        List<Event.Fault> steps = history.getEvents(Event.Fault.class).stream()
                .filter(fault -> Math.abs(fault.clockStepMillis()) >= MIN_EPOCH_STEP_MILLIS)
                .toList();
        networks.forEach((asn, network) -> {
            long hostMask = placement.getNetworkMask(asn);
            for (Event.Fault step : steps) {
                if ((placement.getHostMask(step.process()) & hostMask) != 0) {
                    network.firstClockStepMillis = Math.min(network.firstClockStepMillis, step.startMillis());
                    network.earliestEpochMillis.addAll(
                            Collections.nCopies(2 * Long.bitCount(hostMask), step.startMillis()));
                }
            }
            network.earliestEpochMillis.sort(null);
        });
    }

    private static int[] toInts(long[] asns) {
        return LongStream.of(asns).mapToInt(asn -> (int) asn).toArray();
    }

    private static void addAttempt(Network network, Attempt attempt, Violations violations) {
        network.attempts.add(attempt);
        network.earliestEpochMillis.add(attempt.sentMillis);
        network.hasSeveralPolicies |= !attempt.policy.hasSameCommittedLists(network.attempts.get(0).policy);
        if (attempt.epoch == 0) {
            return;
        }
        String name = Asn.format(attempt.policy.asn());
        if (findAcknowledgementMillis(network, attempt.epoch + 1) < attempt.sentMillis) {
            violations.addViolation(
                    Promise.P3,
                    attempt.receivedMillis,
                    () -> name + " acknowledged epoch " + attempt.epoch + " after a higher one");
        }
        Attempt first = network.firstAcknowledgements.putIfAbsent(attempt.epoch, attempt);
        if (first != null && !first.policy.hasSameCommittedLists(attempt.policy)) {
            violations.addViolation(
                    Promise.P3,
                    attempt.receivedMillis,
                    () -> name + " acknowledged epoch " + attempt.epoch + " for two different policies");
        }
    }

    /** Returns when an epoch of {@code asn} from {@code epoch} up was first acknowledged, or {@link #NEVER}. */
    int findAcknowledgementMillis(int asn, int epoch) {
        Network network = networks.get(asn);
        return network == null ? NEVER : findAcknowledgementMillis(network, epoch);
    }

    private static int findAcknowledgementMillis(Network network, int epoch) {
        Map.Entry<Integer, Attempt> entry = network.firstAcknowledgements.ceilingEntry(epoch);
        return entry == null ? NEVER : entry.getValue().receivedMillis;
    }

    /** Returns the earliest time at which {@code epoch} of {@code asn} can exist, or {@link #NEVER}. */
    int findSubmissionMillis(int asn, int epoch) {
        Network network = networks.get(asn);
        if (network == null || epoch < 1) {
            return NEVER;
        }
        int countedMillis =
                epoch <= network.earliestEpochMillis.size() ? network.earliestEpochMillis.getInt(epoch - 1) : NEVER;
        List<Attempt> candidates = getCandidates(network, epoch);
        return candidates.isEmpty() ? NEVER : Math.max(countedMillis, candidates.get(0).sentMillis);
    }

    /** Returns the attempts that may have created {@code epoch}, in order of submission. */
    private static List<Attempt> getCandidates(Network network, int epoch) {
        List<Attempt> candidates = network.candidatesByEpoch.get(epoch);
        if (candidates == null) {
            Attempt acknowledged = network.firstAcknowledgements.get(epoch);
            int latestMillis = findAcknowledgementMillis(network, epoch);
            candidates = Stream.concat(network.attempts.stream(), streamRepetitions(network, epoch))
                    .filter(attempt -> (attempt.epoch == 0 || attempt.epoch == epoch)
                            && attempt.sentMillis <= latestMillis
                            && (acknowledged == null || acknowledged.policy.hasSameCommittedLists(attempt.policy)))
                    .sorted(Comparator.comparingInt(Attempt::sentMillis))
                    .toList();
            network.candidatesByEpoch.put(epoch, candidates);
        }
        return candidates;
    }

    /** Returns {@code epoch} as a periodic one, for each candidate of the epoch before it. */
    private static Stream<Attempt> streamRepetitions(Network network, int epoch) {
        if (network.firstClockStepMillis == NEVER || epoch < 2 || epoch > network.earliestEpochMillis.size()) {
            return Stream.empty();
        }
        return getCandidates(network, epoch - 1).stream()
                .map(previous -> new Attempt(
                        previous.policy, Math.max(previous.sentMillis, network.firstClockStepMillis), NEVER, 0))
                .distinct();
    }

    /** Keeps the candidates for {@code epoch} under which {@code answer} is true, if there are any. */
    void narrowCandidates(int asn, int epoch, int subject, Answer answer) {
        Network network = networks.get(asn);
        if (network == null || network.firstAcknowledgements.containsKey(epoch)) {
            return;
        }
        List<Attempt> matching = getCandidates(network, epoch).stream()
                .filter(attempt -> {
                    Relation relation = attempt.policy.getRelation(subject);
                    return answer == Answer.PEER
                            ? relation == Relation.PEER
                            : (answer == Answer.PROVIDER) == (relation == Relation.PROVIDER);
                })
                .toList();
        if (!matching.isEmpty()) {
            network.candidatesByEpoch.put(epoch, matching);
        }
    }

    @Override
    public @Nullable Policy findPolicy(int asn, int epoch) {
        Network network = networks.get(asn);
        List<Attempt> candidates = network == null || epoch < 1 ? List.of() : getCandidates(network, epoch);
        return candidates.isEmpty() ? null : candidates.get(0).policy;
    }

    /** Returns the verdicts of {@code route} under all policies that may have been current between the two times. */
    Set<Verdict> findVerdicts(Route route, int fromMillis, int toMillis) {
        Set<Verdict> verdicts = EnumSet.noneOf(Verdict.class);
        listOracles(route, fromMillis, toMillis)
                .forEach(oracle -> verdicts.add(oracle.getExpectedVerdict(route.verifier, route.update)));
        return verdicts;
    }

    /** Returns whether any policies that may have been current between the two times give this {@code leak_proven}. */
    boolean allowsLeakProven(Route route, boolean isLeakProven, int fromMillis, int toMillis) {
        return listOracles(route, fromMillis, toMillis).stream()
                .anyMatch(oracle -> oracle.isLeakExpected(route.verifier, route.update) == isLeakProven);
    }

    private List<Oracle> listOracles(Route route, int fromMillis, int toMillis) {
        List<Oracle> oracles = List.of(initialOracle);
        for (int asn : route.getNetworks().toArray()) {
            Network network = networks.get(asn);
            if (network != null && network.hasSeveralPolicies) {
                List<Policy> policies = network.policiesByInterval.computeIfAbsent(
                        new Interval(fromMillis, toMillis), key -> findPolicies(network, fromMillis, toMillis));
                oracles = oracles.stream()
                        .flatMap(oracle -> policies.stream().map(oracle::withPolicy))
                        .toList();
            }
        }
        return oracles;
    }

    private static List<Policy> findPolicies(Network network, int fromMillis, int toMillis) {
        List<Policy> policies = new ArrayList<>();
        for (int epoch = 1; epoch <= network.earliestEpochMillis.size(); epoch++) {
            if (findAcknowledgementMillis(network, epoch + 1) >= fromMillis) {
                if (network.earliestEpochMillis.getInt(epoch - 1) > toMillis) {
                    break;
                }
                for (Attempt attempt : getCandidates(network, epoch)) {
                    if (attempt.sentMillis <= toMillis && !policies.contains(attempt.policy)) {
                        policies.add(attempt.policy);
                    }
                }
            }
        }
        return policies;
    }
}
