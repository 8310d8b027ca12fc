package org.hopproof.lab.bench;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.policy.Relation;
import org.hopproof.core.verdict.Reason;
import org.hopproof.formats.text.PolicyChange;
import org.hopproof.formats.text.PolicyList;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.http.api.ApiClient;
import org.hopproof.lab.bench.interfaces.Latencies;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.cluster.MemberEndpoint;
import org.hopproof.lab.topology.Topology;
import org.hopproof.log.directory.Directory;
import org.hopproof.transport.AnswerListener;
import org.hopproof.transport.Question;
import org.hopproof.transport.QuestionSender;

/**
 * Times policy changes through the HTTP API, each on a new TLS connection, and the first live question about a new epoch.
 * No change is forced, so an epoch waits for a relay to have its bundle. Every change adds one neighbor, so concurrent ones commute. Not thread-safe.
 */
public final class ChangeBench {
    private static final int QUERIER = (int) 4_200_000_000L;
    private static final int WARM_UP_COUNT = 200;
    private static final int SINGLE_COUNT = 50;
    /** Relays limit the rate of each network's bundles, so the hub commits few epochs. */
    private static final int HUB_EPOCH_COUNT = 6;

    private static final int PAUSE_MILLIS = 50;

    /** @param failedCount the changes that were not acknowledged, or the questions that got no answer */
    public record Row(String name, Latencies latency, int failedCount) {}

    /** @param lostCount the acknowledged changes that a later read lacks */
    public record Report(
            int networkCount,
            long seed,
            int hubNeighborCount,
            int standbyCount,
            double startSeconds,
            List<Row> rows,
            int lostCount) {}

    private record Addition(int asn, PolicyList list, int neighbor) {}

    private final Topology topology;
    private final long seed;
    private final SplittableRandom random;
    private final Policy hub;
    private final List<Policy> stubs;
    private final Set<List<Integer>> addedLinks = new HashSet<>();
    private final Queue<Addition> acknowledged = new ConcurrentLinkedQueue<>();

    public ChangeBench(Topology generated, long seed) {
        List<Policy> policies = generated.getMemberPolicies();
        topology = new Topology(policies, List.of(new Policy(QUERIER, new int[0], new int[0], new int[0])));
        this.seed = seed;
        random = new SplittableRandom(seed);
        hub = Collections.max(policies, Comparator.comparingInt(policy -> policy.getNeighbors().length));
        stubs = policies.stream()
                .filter(policy -> policy.customers().length == 0 && policy.providers().length > 0)
                .toList();
    }

    /** Each phase with a rate offers {@code changesPerSecond} for {@code seconds}, whatever the responses. */
    public Report runInNewLab(LabOptions options, int changesPerSecond, int seconds)
            throws IOException, InterruptedException {
        if (topology.getSize() < hub.getNeighbors().length + 2L * changesPerSecond * seconds + 2 * WARM_UP_COUNT) {
            throw new BadInputException("the topology has too few networks for that many changes of one hub");
        }
        long startNanos = System.nanoTime();
        try (Lab lab = Lab.createTemporary(topology, options)) {
            double startSeconds = (System.nanoTime() - startNanos) / 1e9;
            Supplier<Addition> stubProvider = () -> planAddition(drawStub(), PolicyList.PROVIDERS);
            Supplier<Addition> hubCustomer = () -> planAddition(hub, PolicyList.CUSTOMERS);

            int count = changesPerSecond * seconds;
            options.progress.accept("Changing policies");
            List<Row> rows = new ArrayList<>();
            rows.add(offerChanges(lab, "warm-up, stubs' providers", stubProvider, WARM_UP_COUNT, 50)
                    .join());
            rows.add(repeatChange(
                    lab, "a stub's customer", () -> planAddition(drawStub(), PolicyList.CUSTOMERS), SINGLE_COUNT));
            rows.add(repeatChange(lab, "a stub's provider", stubProvider, SINGLE_COUNT));
            rows.add(repeatChange(lab, "the hub's customer", hubCustomer, SINGLE_COUNT));
            rows.add(repeatChange(lab, "the hub's peer", () -> planAddition(hub, PolicyList.PEERS), HUB_EPOCH_COUNT));
            String rate = changesPerSecond + "/s, ";
            rows.add(offerChanges(lab, rate + "stubs' providers", stubProvider, count, changesPerSecond)
                    .join());

            CompletableFuture<Row> beside =
                    offerChanges(lab, rate + "stubs beside that", stubProvider, count, changesPerSecond);
            rows.add(offerChanges(lab, rate + "the hub's customers", hubCustomer, count, changesPerSecond)
                    .join());
            rows.add(beside.join());
            if (options.standbyCount > 0) {
                try (Querier querier = new Querier(lab)) {
                    rows.addAll(querier.askAfterChanges("stub", this::drawStub, SINGLE_COUNT));
                    rows.addAll(querier.askAfterChanges("hub", () -> hub, HUB_EPOCH_COUNT));
                }
            }
            return new Report(
                    topology.getMemberCount(),
                    seed,
                    hub.getNeighbors().length,
                    options.standbyCount,
                    startSeconds,
                    rows,
                    countLost(lab));
        }
    }

    private Policy drawStub() {
        return stubs.get(random.nextInt(stubs.size()));
    }

    private Addition planAddition(Policy policy, PolicyList list) {
        while (true) {
            int neighbor = topology.getAsn(random.nextInt(topology.getSize()));
            if (neighbor != policy.asn()
                    && policy.getRelation(neighbor) == Relation.NONE
                    && addedLinks.add(List.of(policy.asn(), neighbor))) {
                return new Addition(policy.asn(), list, neighbor);
            }
        }
    }

    /** Returns the time from {@code dueNanos} to the acknowledgement, or -1 after a failure. */
    private long sendChange(ClientProfile profile, Addition addition, long dueNanos) {
        try {
            new ApiClient(profile).sendPolicyChange(new PolicyChange().add(addition.list, addition.neighbor), false);
        } catch (IOException e) {
            return -1;
        }
        acknowledged.add(addition);
        return System.nanoTime() - dueNanos;
    }

    private Row repeatChange(Lab lab, String name, Supplier<Addition> additions, int count)
            throws InterruptedException {
        long[] latencyNanos = new long[count];
        for (int index = 0; index < count; index++) {
            Addition addition = additions.get();
            latencyNanos[index] = sendChange(lab.getProfile(addition.asn), addition, System.nanoTime());
            Thread.sleep(PAUSE_MILLIS);
        }
        return createRow(name, latencyNanos);
    }

    /** Plans the changes at once, and sends each on a thread of its own when it is due. */
    private CompletableFuture<Row> offerChanges(
            Lab lab, String name, Supplier<Addition> additions, int count, int rate) {
        List<CompletableFuture<Long>> results = new ArrayList<>();
        long startNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(PAUSE_MILLIS);
        for (int index = 0; index < count; index++) {
            Addition addition = additions.get();
            long dueNanos = startNanos + TimeUnit.SECONDS.toNanos(index) / rate;
            results.add(CompletableFuture.supplyAsync(
                    () -> sendChange(lab.getProfile(addition.asn), addition, dueNanos),
                    CompletableFuture.delayedExecutor(
                            dueNanos - System.nanoTime(), TimeUnit.NANOSECONDS, task -> new Thread(task).start())));
        }
        return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
                .thenApply(done -> createRow(
                        name,
                        results.stream().mapToLong(CompletableFuture::join).toArray()));
    }

    private static Row createRow(String name, long[] latencyNanos) {
        long[] successes =
                LongStream.of(latencyNanos).filter(nanos -> nanos >= 0).toArray();
        return new Row(name, Latencies.summarize(successes), latencyNanos.length - successes.length);
    }

    /** Reads each changed policy at the network's last host. */
    private int countLost(Lab lab) throws IOException {
        Map<Integer, Policy> policies = new HashMap<>();
        int lostCount = 0;
        for (Addition addition : acknowledged) {
            if (!policies.containsKey(addition.asn)) {
                policies.put(addition.asn, new ApiClient(getLastProfile(lab, addition.asn)).getPolicy());
            }
            int[] asns = addition.list.getAsns(Objects.requireNonNull(policies.get(addition.asn)));
            lostCount += IntStream.of(asns).anyMatch(asn -> asn == addition.neighbor) ? 0 : 1;
        }
        return lostCount;
    }

    private static ClientProfile getLastProfile(Lab lab, int asn) {
        List<ClientProfile> profiles = lab.getHost(asn).createOperatorProfiles(asn);
        return profiles.get(profiles.size() - 1);
    }

    /** A member that sees each new epoch as early as any can, and asks one question at a time. */
    private final class Querier implements AnswerListener, AutoCloseable {
        private final Lab lab;
        private final MemberEndpoint endpoint;
        private final QuestionSender sender;
        private final BlockingQueue<Reason> outcomes = new LinkedBlockingQueue<>();

        Querier(Lab lab) throws IOException {
            this.lab = lab;
            endpoint = MemberEndpoint.admit(lab, new int[] {QUERIER});
            sender = endpoint.createSender(this);
        }

        /** A standby makes each change, so the first host, which queriers prefer, learns of it from the log. */
        List<Row> askAfterChanges(String kind, Supplier<Policy> networks, int count) throws InterruptedException {
            long[] firstNanos = new long[count];
            long[] laterNanos = new long[count];
            for (int index = 0; index < count; index++) {
                Policy policy = networks.get();
                long changeNanos = sendChange(
                        getLastProfile(lab, policy.asn()), planAddition(policy, PolicyList.PEERS), System.nanoTime());
                firstNanos[index] = changeNanos < 0 ? -1 : askQuestion(policy);
                Thread.sleep(5 * PAUSE_MILLIS);
                laterNanos[index] = askQuestion(policy);
            }
            return List.of(
                    createRow("question, " + kind + "'s new epoch", firstNanos),
                    createRow("question, 250 ms later", laterNanos));
        }

        private long askQuestion(Policy policy) throws InterruptedException {
            Directory directory = endpoint.getMirror().syncNow().join().directory();
            int index = directory.findIndex(policy.asn());
            Question question = new Question();
            question.querier = QUERIER;
            question.prover = policy.asn();
            question.proverEpoch = directory.getEpoch(index);
            question.rootPrefix = Question.getRootPrefix(directory.getRoot(index));
            question.subject = policy.getNeighbors()[0];
            question.setLinkToken(lab.getLinkToken(policy.asn(), question.subject));
            long startNanos = System.nanoTime();
            endpoint.getEventLoop().execute(() -> {
                Reason failure = sender.sendQuestion(directory, index, question, 0);
                if (failure != Reason.NONE) {
                    outcomes.add(failure);
                }
            });
            return outcomes.take() == Reason.NONE ? System.nanoTime() - startNanos : -1;
        }

        @Override
        public void onAnswer(int tag, long answerToken, byte[] bytes, int offset, int openingLength) {
            outcomes.add(Reason.NONE);
        }

        @Override
        public void onFailure(int tag, Reason reason) {
            outcomes.add(reason);
        }

        @Override
        public void close() {
            endpoint.close();
        }
    }
}
