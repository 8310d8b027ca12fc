package org.hopproof.gateway.client;

import java.util.Arrays;
import org.hopproof.core.path.NormalizedPath;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.VerdictRules;

/** What a {@link Repeater} keeps of a proven or held leak, to recognize its repetition and its refutation. Immutable. */
final class KnownLeak {
    /** Stands for the ends of a leak whose proof the client has not seen. */
    private static final int ALL_ENDS = -1;

    private final Update route;
    private final int leakEnds;

    private KnownLeak(Update route, int leakEnds) {
        this.route = route;
        this.leakEnds = leakEnds;
    }

    /** {@code result} has a proven or held leak. */
    static KnownLeak create(Update update, Result result) {
        Update route = Update.of(update.role, Arrays.copyOf(update.path, update.pathLength));
        route.copyPrefix(update);
        return new KnownLeak(route, result.leakProven ? VerdictRules.findLeakEnds(result) : ALL_ENDS);
    }

    /** Returns this leak after {@code result}, which proves or holds it. A hold cites no answer. */
    KnownLeak applyResult(Result result) {
        return result.leakProven ? new KnownLeak(route, VerdictRules.findLeakEnds(result)) : this;
    }

    boolean isRefutedBy(Result result) {
        return VerdictRules.refutesLeak(result, route.role, leakEnds);
    }

    /** Returns whether {@code update} has this leak's prefix, role and path, prepends aside, as the node's hold requires. */
    boolean isRepeatedBy(Update update) {
        NormalizedPath path = new NormalizedPath();
        NormalizedPath otherPath = new NormalizedPath();
        return route.ipVersion == update.ipVersion
                && route.prefixLength == update.prefixLength
                && route.prefixHigh == update.prefixHigh
                && route.prefixLow == update.prefixLow
                && route.role == update.role
                && path.loadUpdate(route) == null
                && otherPath.loadUpdate(update) == null
                && Arrays.equals(path.asns, 0, path.length, otherPath.asns, 0, otherPath.length);
    }
}
