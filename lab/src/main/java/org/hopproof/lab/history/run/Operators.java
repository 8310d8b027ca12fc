package org.hopproof.lab.history.run;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import org.hopproof.core.path.Asn;
import org.hopproof.core.policy.Policy;
import org.hopproof.formats.text.PolicyChange;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.http.api.ApiClient;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.history.Event;
import org.hopproof.lab.history.HistoryWriter;

/**
 * The networks' operators. They change policies and reset budgets, and record each
 * attempt. A change is repeated on the network's hosts in turn until it is acknowledged, and a network has one change at a time. Thread-safe.
 */
final class Operators implements AutoCloseable {
    /** Short, so that a fault leaves attempts with an unknown outcome. */
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(3);

    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(3);
    private static final int RETRY_DELAY_MILLIS = 250;

    @FunctionalInterface
    private interface Attempt {
        void runOnHost(ClientProfile profile) throws IOException;
    }

    private final Lab lab;
    private final HistoryWriter history;
    private final Tasks tasks = new Tasks("operator");

    /** The policy that each operator intends. Its holder is also the lock for that network's changes. */
    private final Map<Integer, AtomicReference<Policy>> intendedPolicies;

    private final Map<Integer, Policy> reducedPolicies = new ConcurrentHashMap<>();

    Operators(Lab lab, HistoryWriter history) {
        this.lab = lab;
        this.history = history;
        intendedPolicies = lab.getTopology().getMemberPolicies().stream()
                .collect(Collectors.toMap(Policy::asn, AtomicReference::new));
    }

    /**
     * Makes each of {@code policies} alternate with a copy that lacks a provider and a peer. Every second one changes
     * so rarely that a watched route which misses the change stays wrong for over 30 s.
     */
    void startChanges(List<Policy> policies, SplittableRandom random) {
        for (int index = 0; index < policies.size(); index++) {
            Policy initial = policies.get(index);
            SplittableRandom ownRandom = random.split();
            reducedPolicies.put(initial.asn(), FaultBench.removeNeighbors(initial, ownRandom));
            boolean isFrequent = index % 2 == 0;
            tasks.startTask(() -> {
                int delayMillis = ownRandom.nextInt(isFrequent ? 3_000 : 50_000);
                while (tasks.sleepUnlessStopped(delayMillis)) {
                    togglePolicy(initial);
                    delayMillis = isFrequent ? ownRandom.nextInt(500, 3_000) : ownRandom.nextInt(35_000, 50_000);
                }
            });
        }
    }

    /** Starts one extra change of a network that was given to {@link #startChanges}, without waiting for it. */
    void startChange(Policy initial) {
        tasks.startTask(() -> togglePolicy(initial));
    }

    /** Like {@link #startChange}, but returns once the change is acknowledged. */
    void togglePolicy(Policy initial) throws IOException, InterruptedException {
        AtomicReference<Policy> intended = getIntended(initial.asn());
        synchronized (intended) {
            intended.set(getOtherPolicy(initial, Objects.requireNonNull(intended.get())));
            commitIntended(initial.asn());
        }
    }

    /** Returns the other of the two policies of a network that was given to {@link #startChanges}. */
    Policy getOtherPolicy(Policy initial, Policy current) {
        return initial.equals(current) ? Objects.requireNonNull(reducedPolicies.get(initial.asn())) : initial;
    }

    private AtomicReference<Policy> getIntended(int asn) {
        return Objects.requireNonNull(intendedPolicies.get(asn));
    }

    private void commitIntended(int asn) throws IOException, InterruptedException {
        AtomicReference<Policy> intended = getIntended(asn);
        synchronized (intended) {
            Policy policy = Objects.requireNonNull(intended.get());
            retryAttempt("a change", asn, profile -> {
                ApiClient client = new ApiClient(profile, ATTEMPT_TIMEOUT);
                int sentMillis = history.getNowMillis();
                int epoch = 0;
                try {
                    epoch = client.changePolicy(PolicyChange.replaceAll(policy));
                } finally {
                    history.writeEvent(Event.Commit.of(policy, sentMillis, history.getNowMillis(), epoch));
                }
            });
        }
    }

    private void retryAttempt(String subject, int asn, Attempt attempt) throws IOException, InterruptedException {
        List<ClientProfile> profiles = lab.getHost(asn).createOperatorProfiles(asn);
        long startNanos = System.nanoTime();
        for (int attemptCount = 0; ; attemptCount++) {
            try {
                attempt.runOnHost(profiles.get(attemptCount % profiles.size()));
                return;
            } catch (IOException e) {
                if (System.nanoTime() - startNanos > RETRY_TIMEOUT.toNanos()) {
                    throw new IOException(
                            subject + " of " + Asn.format(asn) + " was not acknowledged in " + RETRY_TIMEOUT.toSeconds()
                                    + " s: " + e.getMessage(),
                            e);
                }
                Thread.sleep(RETRY_DELAY_MILLIS);
            }
        }
    }

    void resetBudget(int asn) throws IOException, InterruptedException {
        int sentMillis = history.getNowMillis();
        retryAttempt(
                "a budget reset", asn, profile -> new ApiClient(profile).post("budget/reset", null, JsonNode.class));
        history.writeEvent(new Event.BudgetReset(Asn.toLong(asn), sentMillis, history.getNowMillis()));
    }

    /** Returns when every change that was begun is acknowledged. */
    void stopChanges() throws IOException, InterruptedException {
        tasks.stopTasks();
    }

    @Override
    public void close() {
        tasks.close();
    }
}
