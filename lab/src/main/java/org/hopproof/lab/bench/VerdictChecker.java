package org.hopproof.lab.bench;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.hopproof.core.Labels;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.lab.topology.Oracle;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.UpdatePlan;
import org.hopproof.lab.workload.ResultInspector;
import org.jspecify.annotations.Nullable;

/** Checks results against the {@link Oracle} and counts the wrong ones. Thread-safe. */
final class VerdictChecker {
    static final int MAX_EXAMPLE_COUNT = 10;

    /** Checking citations costs about as much as a verdict, so above this rate they are sampled. The hosts share the cores. */
    private static final int CITATION_CHECKS_PER_SECOND =
            Math.min(50_000, 2_000 * Runtime.getRuntime().availableProcessors());

    private final Topology topology;
    private final Oracle oracle;
    private final AtomicLong wrongCount = new AtomicLong();
    private final List<String> examples = new CopyOnWriteArrayList<>();

    VerdictChecker(Topology topology, boolean hasLinkTokens) {
        this.topology = topology;
        oracle = hasLinkTokens ? new Oracle(topology) : new Oracle(topology).withoutLinkTokens();
    }

    Oracle getOracle() {
        return oracle;
    }

    /** Returns inspectors that check every decided verdict and every proven leak of {@code traffic}, while no policy changes. */
    Supplier<ResultInspector> createInspectors(Traffic traffic) {
        UpdatePlan plan = traffic.plan();
        byte[] expected = plan.computeVerdicts(oracle);
        int citationStride = 1 + (int) (plan.getSize() / traffic.durationSeconds() / (CITATION_CHECKS_PER_SECOND + 1));
        return () -> {
            Update update = new Update();
            return (index, result, latencyNanos) -> {
                if (result.verdict.isDecided() && result.verdict.ordinal() != expected[index]) {
                    recordError(
                            plan,
                            index,
                            "got " + Labels.format(result.verdict) + ", expected "
                                    + Labels.format(Verdict.values()[expected[index]]));
                } else if (result.leakProven != (result.verdict == Verdict.INVALID) || index % citationStride == 0) {
                    checkCitations(plan, index, result, update);
                }
            };
        };
    }

    /** Runs the citation check on true answers for {@code plan}, so that it is compiled. Its findings are dropped. */
    void warmUp(UpdatePlan plan) {
        Update update = new Update();
        Result result = new Result();
        result.verdict = Verdict.VALID;
        for (int index = 0; index < plan.getSize(); index++) {
            plan.readUpdate(index, update);
            oracle.citeTrueAnswers(plan.getVerifier(index), update, result);
            findError(plan.getVerifier(index), update, result);
        }
    }

    private @Nullable String findError(int verifier, Update update, Result result) {
        return oracle.findError(verifier, update, result, this::findInitialPolicy);
    }

    private void checkCitations(UpdatePlan plan, int index, Result result, Update update) {
        plan.readUpdate(index, update);
        String error = findError(plan.getVerifier(index), update, result);
        if (error != null) {
            recordError(plan, index, error);
        }
    }

    /** Returns the topology's policy of a member, for any epoch that can exist. */
    @Nullable
    Policy findInitialPolicy(int asn, int epoch) {
        int index = topology.findIndex(asn);
        return epoch > 0 && index >= 0 && topology.isMember(index) ? topology.getPolicy(index) : null;
    }

    void recordError(UpdatePlan plan, int index, String error) {
        recordError(() -> {
            Update update = new Update();
            plan.readUpdate(index, update);
            String path = Arrays.stream(update.path, 0, update.pathLength)
                    .mapToObj(Integer::toUnsignedString)
                    .collect(Collectors.joining(" "));
            return "verifier " + Asn.format(plan.getVerifier(index)) + ", role " + Labels.format(update.role)
                    + ", path " + path + ": " + error;
        });
    }

    void recordError(Supplier<String> description) {
        if (wrongCount.incrementAndGet() <= MAX_EXAMPLE_COUNT) {
            examples.add(description.get());
        }
    }

    long getWrongCount() {
        return wrongCount.get();
    }

    List<String> getExamples() {
        return List.copyOf(examples);
    }
}
