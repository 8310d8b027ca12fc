package org.hopproof.promises.client;

import static org.hopproof.promises.client.Tasks.getTimeMs;
import static org.hopproof.promises.client.Tasks.retryUntilTrue;
import static org.hopproof.promises.client.Tasks.sleepUntil;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.hopproof.promises.client.StreamCodec.Update;
import org.hopproof.promises.history.Event;
import org.hopproof.promises.history.Event.Request;
import org.hopproof.promises.history.Topology;
import org.hopproof.promises.history.Topology.Network;

/** Loads a new federation as its routers, operators and guessing members, and records what they send and receive. */
public final class Recorder {
    /** Longer than the 30 s of P4, so that a stale verdict cannot pass as one of the next period. */
    private static final long PROVIDER_PERIOD_MS = 45_000;

    private static final long CONTENTION_PERIOD_MS = 1500;
    private static final long LIMIT_PERIOD_MS = 10_000;
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(3);
    private static final int FIRST_LOOP_ASN = 64504;
    private static final int LOOP_PATH_COUNT = 4;
    private static final int LOOP_SUBJECT_COUNT = 16;
    private static final long MIN_STALL_MS = 50;
    private static final long WARM_UP_MS = 20_000;
    private static final List<List<Integer>> PEERINGS = List.of(List.of(64501, 64502), List.of(64503, 64504));

    private final Consumer<Event> history;
    private final List<Profile> profiles;
    private final List<LogReader> logReaders;
    private final LinkTokens tokens = new LinkTokens();
    private final List<Member> members = new ArrayList<>();
    private final Random random = new Random();
    private long startMs;
    private long endMs;

    private record Member(
            Network network,
            List<List<Integer>> routes,
            List<Profile> hosts,
            List<Operator> operators,
            List<Router> routers,
            AtomicInteger nextMarker) {}

    public Recorder(Path directory, Path launcher, Consumer<Event> history)
            throws IOException, GeneralSecurityException {
        this.history = history;
        profiles = Profile.readAll(directory);
        logReaders = LogReader.createAll(launcher, directory.resolve("federation"), history);
        for (Network network : Topology.NETWORKS) {
            List<Profile> hosts = profiles.stream()
                    .filter(profile -> profile.host().asn() == network.asn())
                    .toList();
            members.add(new Member(
                    network,
                    Topology.listRoutes(network.asn()),
                    hosts,
                    hosts.stream()
                            .map(host -> new Operator(host, READ_TIMEOUT, history))
                            .toList(),
                    hosts.stream()
                            .map(host -> new Router(host, tokens::getCommunities, history))
                            .toList(),
                    new AtomicInteger(Topology.FIRST_MARKER)));
        }
    }

    /** Records {@code rate} updates a second for {@code durationMs}. {@code startListener} is told when that begins. */
    public void recordHistory(int rate, long durationMs, Runnable startListener) throws Exception {
        Tasks setup = new Tasks();
        members.forEach(member -> setup.startTask(() -> setInitialPolicy(member)));
        setup.awaitAll();
        startMs = getTimeMs() + WARM_UP_MS;
        endMs = startMs + durationMs;

        Tasks readers = new Tasks();
        Tasks load = new Tasks();
        for (Member member : members) {
            for (int i = 0; i < member.hosts.size(); i++) {
                Router router = member.routers.get(i);
                readers.repeatTask(200, router::runConnection);
                readers.repeatTask(2, router::writeFrames);
                readers.repeatTask(100, () -> router.repeatAnnouncement(random));
                Router next = member.routers.get((i + 1) % member.routers.size());
                readers.repeatTask(20, () -> router.takeOverdueUpdates().forEach(next::sendUpdate));
                ResumptionReader.startAll(readers, member.hosts.get(i), router, history);
            }
            for (Operator operator : member.operators) {
                readers.repeatTask(1000, operator::readPolicy);
                readers.repeatTask(1000, operator::useFirstRouterCredential);
                readers.repeatTask(2000, operator::readBudget);
                readers.repeatTask(5000, operator::readReports);
                readers.repeatTask(5000, operator::readLimit);
                readers.repeatTask(10_000, () -> readTokens(operator));
            }
            if (Topology.CONTENDED_ASNS.contains(member.network.asn())) {
                member.operators.forEach(operator -> load.startTask(() -> sendContendingChanges(member, operator)));
            } else {
                load.startTask(() -> sendPeriodicChanges(member));
            }
            load.startTask(() -> raiseLimits(member));
            load.startTask(() -> sendGuesses(member.network.asn()));
            if (member.network.asn() >= FIRST_LOOP_ASN) {
                load.startTask(() -> sendLoopPaths(member.network.asn()));
            }
        }
        Member outsider = getMember(Topology.OUTSIDER);
        for (int querier : List.of(Topology.BLOCKED_QUERIER, Topology.REVOKED_TOKEN_QUERIER)) {
            Revoker revoker = new Revoker(
                    querier, () -> outsider.operators.get(outsider.routers.indexOf(chooseRouter(outsider))), history);
            load.startTask(() -> revoker.revokeRepeatedly(endMs));
            readers.repeatTask(50, () -> chooseRouter(getMember(querier)).sendUpdate(revoker.createProbe()));
        }
        logReaders.forEach(reader -> readers.repeatTask(
                500, () -> reader.readCommitment(choose(members).network.asn())));
        readers.repeatTask(0, this::detectStall);
        load.startTask(() -> sendUpdates(rate));
        sleepUntil(startMs);
        startListener.run();
        load.awaitAll();
        recordFinalState();
        readers.stopAll();
        history.accept(new Event.Load(
                Event.FORMAT_VERSION,
                startMs,
                endMs,
                profiles.stream().map(Profile::host).toList(),
                logReaders.size()));
    }

    private void detectStall() throws InterruptedException {
        long dueMs = getTimeMs() + 10;
        sleepUntil(dueMs);
        long nowMs = getTimeMs();
        if (nowMs - dueMs >= MIN_STALL_MS) {
            history.accept(new Event.Stall(nowMs, nowMs - dueMs));
        }
    }

    private void setInitialPolicy(Member member) throws Exception {
        Network network = member.network;
        Set<Integer> customers = network.getCustomers();
        IntStream.rangeClosed(Topology.FIRST_HIDDEN_CUSTOMER, Topology.PROBE_SUBJECT)
                .forEach(customers::add);
        Map<String, ?> policy =
                Map.of("providers", network.getProviders(true), "peers", network.peers(), "customers", customers);
        Operator first = member.operators.get(0);
        if (!retryUntilTrue(() -> first.sendRequest("PUT", "policy", policy).status() == 200)) {
            throw new IOException(
                    "AS" + network.asn() + " takes no policy: " + first.sendRequest("PUT", "policy", policy));
        }
        if (network.asn() == Topology.OUTSIDER
                && !retryUntilTrue(() -> first.sendRequest("PUT", "budget/settings", Map.of("guess_limit", 0))
                                .status()
                        == 200)) {
            throw new IOException("AS" + network.asn() + " takes no guess_limit");
        }
        for (Operator operator : member.operators) {
            if (!retryUntilTrue(() -> operator.readPolicy() && readTokens(operator))) {
                throw new IOException("a host of AS" + network.asn() + " serves no policy or no tokens");
            }
        }
        retryUntilTrue(() -> choose(logReaders).readCommitment(network.asn()));
    }

    private boolean readTokens(Operator operator) throws InterruptedException {
        Operator.Response response = operator.sendRequest("GET", "tokens", null);
        tokens.addTokens(response.body());
        return response.status() == 200;
    }

    /** Open loop. A request for proofs bypasses the answer cache, so that a quarter of the updates need the network. */
    private void sendUpdates(int rate) throws InterruptedException {
        List<Member> verifiers =
                members.stream().filter(member -> !member.routes.isEmpty()).toList();
        for (long index = 0, dueMs = startMs - WARM_UP_MS;
                dueMs < endMs;
                dueMs = startMs - WARM_UP_MS + ++index * 1000 / rate) {
            sleepUntil(dueMs);
            // The rate rises linearly in the first half of the warm-up, while the recorder's own code is compiled.
            if (random.nextLong(WARM_UP_MS / 2) > dueMs - startMs + WARM_UP_MS) {
                continue;
            }
            Member verifier = choose(verifiers);
            List<Integer> path = choose(verifier.routes);
            chooseRouter(verifier)
                    .sendUpdate(new Update(Request.VERIFY, path, tokens.getCommunities(path), index % 4 == 0, dueMs));
        }
    }

    /**
     * About 32 wrong guesses spend a budget. The intervals differ, so that each network's runs out at another time.
     * While hidden customers are left, each guess names one with a probability of 1/2.
     */
    private void sendGuesses(int asn) throws InterruptedException {
        long intervalMs = 1 + (endMs - startMs) * (1 + Topology.getDirectoryIndex(asn)) / 800;
        int nextNonNeighbor = Topology.FIRST_GUESS;
        int nextNeighbor = Topology.FIRST_HIDDEN_CUSTOMER;
        List<Member> queriers =
                members.stream().filter(member -> member.network.asn() != asn).toList();
        for (long dueMs = startMs; dueMs < endMs; dueMs += intervalMs) {
            sleepUntil(dueMs);
            int subject =
                    nextNeighbor < Topology.PROBE_SUBJECT && random.nextBoolean() ? nextNeighbor++ : nextNonNeighbor++;
            sendGuess(choose(queriers), List.of(asn, subject));
            sendGuess(getMember(Topology.OUTSIDER), choose(PEERINGS));
        }
    }

    /** Each path puts {@code asn} next to 16 new subjects. Its querier sends it once a second, to any of its own hosts. */
    private void sendLoopPaths(int asn) throws InterruptedException {
        for (long dueMs = startMs; dueMs < endMs; dueMs += 1000) {
            sleepUntil(dueMs);
            int pathIndex = (int) (LOOP_PATH_COUNT * (dueMs - startMs) / (endMs - startMs));
            List<Integer> path = new ArrayList<>();
            for (int i = 0; i < LOOP_SUBJECT_COUNT; i++) {
                path.addAll(List.of(asn, Topology.FIRST_LOOP_SUBJECT + pathIndex * LOOP_SUBJECT_COUNT + i));
            }
            sendGuess(members.get(pathIndex % Topology.getDirectoryIndex(FIRST_LOOP_ASN)), path);
        }
    }

    private void sendGuess(Member querier, List<Integer> path) {
        chooseRouter(querier).sendUpdate(new Update(Request.GUESS, path, List.of(), true, getTimeMs()));
    }

    private Member getMember(int asn) {
        return members.get(Topology.getDirectoryIndex(asn));
    }

    /** All hosts of the network get a change within the same few milliseconds. A third change only the customers. */
    private void sendContendingChanges(Member member, Operator operator) throws InterruptedException {
        while (getTimeMs() < endMs) {
            sleepUntil((getTimeMs() / CONTENTION_PERIOD_MS + 1) * CONTENTION_PERIOD_MS + random.nextInt(30));
            if (random.nextInt(3) == 0) {
                operator.changePolicy(member.nextMarker.getAndAdd(2), null);
            } else {
                changeProviders(member, operator);
            }
            operator.readPolicy();
        }
    }

    private void sendPeriodicChanges(Member member) throws Exception {
        for (long dueMs = getPhaseStartMs(member) + PROVIDER_PERIOD_MS; dueMs < endMs; dueMs += PROVIDER_PERIOD_MS) {
            sleepUntil(dueMs);
            retryUntilTrue(() -> changeProviders(member, choose(member.operators)));
        }
    }

    private void raiseLimits(Member member) throws InterruptedException {
        int limit = Topology.FIRST_LIMIT;
        for (long dueMs = startMs + random.nextLong(LIMIT_PERIOD_MS); dueMs < endMs; dueMs += LIMIT_PERIOD_MS) {
            sleepUntil(dueMs);
            choose(member.operators).changeLimit(limit++);
        }
    }

    private long getPhaseStartMs(Member member) {
        return startMs - PROVIDER_PERIOD_MS * Topology.getDirectoryIndex(member.network.asn()) / members.size();
    }

    private boolean changeProviders(Member member, Operator operator) throws InterruptedException {
        long periodIndex = (Math.min(getTimeMs(), endMs) - getPhaseStartMs(member)) / PROVIDER_PERIOD_MS;
        return operator.changePolicy(member.nextMarker.getAndAdd(2), member.network.getProviders(periodIndex % 2 == 0));
    }

    /** Each host makes one more change, with no contention. Then each host and each replica is read. */
    private void recordFinalState() throws Exception {
        sleepUntil(endMs + 1);
        Tasks tasks = new Tasks();
        for (Member member : members) {
            tasks.startTask(() -> {
                for (Operator operator : member.operators) {
                    retryUntilTrue(() -> changeProviders(member, operator));
                }
                for (Operator operator : member.operators) {
                    retryUntilTrue(operator::readPolicy);
                }
                LogReader reader = logReaders.get(member.network.asn() % logReaders.size());
                retryUntilTrue(() -> reader.readCommitment(member.network.asn()));
            });
        }
        tasks.awaitAll();
    }

    private Router chooseRouter(Member member) {
        List<Router> serving = member.routers.stream().filter(Router::isServing).toList();
        return choose(serving.isEmpty() ? member.routers : serving);
    }

    private <T> T choose(List<T> candidates) {
        return candidates.get(random.nextInt(candidates.size()));
    }
}
