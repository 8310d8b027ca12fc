package org.hopproof.lab.history;

import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.hopproof.core.Labels;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Verdict;
import org.jspecify.annotations.Nullable;

/** One distinct update of a history, with what the checker keeps of its latest result. Not thread-safe. */
final class Route {
    private static final int[] NO_COMMUNITIES = {};

    final int verifier;
    final Update update = new Update();

    boolean hasResult;
    Verdict verdict = Verdict.REFUSED;
    Reason reason = Reason.NONE;
    boolean isLeakProven;

    /** What is wrong with the latest result whenever it is received, or null. */
    @Nullable
    String error;

    Promise errorPromise = Promise.P1;

    /** The cited network whose epoch was superseded first, and when that was acknowledged. */
    int supersededAsn;

    int supersededMillis;

    /** One bit for each host that runs the verifier or a network on the path; 0 until it is computed. */
    long hostMask;

    /** Whether the path has a decided verdict under every policy of the run; null until it is computed. */
    @Nullable
    Boolean isDecidable;

    /** Whether the path is a provable leak under every policy of the run; null until it is computed. */
    @Nullable
    Boolean isAlwaysLeak;

    Route(int verifier) {
        this.verifier = verifier;
    }

    /** Frees the unused parts of {@link #update}, since a history has millions of routes. */
    void compactUpdate() {
        update.path = Arrays.copyOf(update.path, update.pathLength);
        update.communities = NO_COMMUNITIES;
        update.communityCount = 0;
    }

    /** Returns the verifier and the distinct ASNs of the path. */
    IntStream getNetworks() {
        return IntStream.concat(IntStream.of(verifier), IntStream.of(update.path))
                .distinct();
    }

    String describeResult() {
        return "verifier " + Asn.format(verifier) + ", role " + Labels.format(update.role) + ", path "
                + IntStream.of(update.path).mapToObj(Integer::toUnsignedString).collect(Collectors.joining(" "))
                + ", " + Labels.format(verdict) + (reason == Reason.NONE ? "" : " (" + Labels.format(reason) + ")")
                + (isLeakProven && verdict != Verdict.INVALID ? " with leak_proven" : "");
    }
}
