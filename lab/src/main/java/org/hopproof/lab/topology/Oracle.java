package org.hopproof.lab.topology;

import java.util.Arrays;
import java.util.function.IntFunction;
import org.hopproof.core.Labels;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.policy.Relation;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.HopType;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * Ground truth for verdicts. It computes no ramps and shares only value types with the verifier: it reads the
 * plaintext policies and matches a path against the regular expression {@code up* peer? down*} ({@code up*} for a
 * route that does not come from a provider).
 *
 * <p>A path is Valid if the answers establish a match, and Invalid if nothing matches even when every missing answer
 * is read as "provider" and any one hop as a peering. Anything else, and any path with an unproven hop, is Unknown.
 *
 * A leak is proven if nothing matches under that reading, whether or not every hop is proven.
 *
 * <p>Thread-safe if the policy source is.
 */
public final class Oracle {
    /** States of the nondeterministic automaton, as bits. */
    private static final int ASCENDING = 1;

    private static final int DESCENDING = 2;

    /** What each end of a hop answers about the other. Hop {@code i} leaves the AS at {@code i} from the origin. */
    @FunctionalInterface
    private interface HopAnswers {
        Answer getAnswer(int hop, boolean isSender);
    }

    private final IntFunction<@Nullable Policy> policies;
    private final boolean confirmsPeerings;

    /** {@code policies} maps an ASN to its current committed policy, or to null if it has none. */
    public Oracle(IntFunction<@Nullable Policy> policies) {
        this(policies, true);
    }

    private Oracle(IntFunction<@Nullable Policy> policies, boolean confirmsPeerings) {
        this.policies = policies;
        this.confirmsPeerings = confirmsPeerings;
    }

    public Oracle(Topology topology) {
        this(asn -> {
            int index = topology.findIndex(asn);
            return index >= 0 && topology.isMember(index) ? topology.getPolicy(index) : null;
        });
    }

    /** Returns an oracle in which {@code policy} replaces that of its network. */
    public Oracle withPolicy(Policy policy) {
        return new Oracle(asn -> asn == policy.asn() ? policy : policies.apply(asn), confirmsPeerings);
    }

    /** Returns an oracle for verifiers that have never seen a link token, to which no peering is proven. */
    public Oracle withoutLinkTokens() {
        return new Oracle(policies, false);
    }

    /** Returns the verdict that {@code verifier} must reach when every committed network answers. */
    public Verdict getExpectedVerdict(int verifier, Update update) {
        int[] path = reversePath(update);
        if (isMalformed(verifier, update, path)) {
            return Verdict.REFUSED;
        }
        return evaluatePath(update.role, policies.apply(verifier), path, (hop, isSender) -> {
            Policy policy = policies.apply(path[isSender ? hop : hop + 1]);
            Answer answer = policy == null ? Answer.NONE : getTrueAnswer(policy, path[isSender ? hop + 1 : hop]);
            return answer == Answer.PEER && !confirmsPeerings ? Answer.NOT_PROVIDER : answer;
        });
    }

    /** Returns whether {@code verifier} must report {@code leakProven} when every committed network answers. */
    public boolean isLeakExpected(int verifier, Update update) {
        int[] path = reversePath(update);
        if (isMalformed(verifier, update, path)) {
            return false;
        }
        int states = ASCENDING;
        for (int hop = 0; hop < path.length - 1; hop++) {
            states = advanceStates(
                    states, mayListProvider(path[hop], path[hop + 1]), true, mayListProvider(path[hop + 1], path[hop]));
        }
        return !isAccepted(states, mayDescend(update.role, policies.apply(verifier), path[path.length - 1]));
    }

    private boolean mayListProvider(int asn, int subject) {
        Policy policy = policies.apply(asn);
        return policy == null || getTrueAnswer(policy, subject) == Answer.PROVIDER;
    }

    /**
     * Checks a result against the policies of the epochs that it cites, whether or not they are current. Each citation
     * must be true in its epoch, a network must be cited in one epoch only, and a decided verdict and {@code leakProven}
     * must follow from the citations. Public ASPA records are taken as cited, and only for networks without a commitment.
     *
     * @return a description of the first error, or null
     */
    public @Nullable String findError(int verifier, Update update, Result result, PolicyHistory history) {
        if (result.verdict == Verdict.UNKNOWN && (result.reason == Reason.NONE || result.reason == Reason.ROUTE_LEAK)) {
            return "the verdict is unknown with the reason " + Labels.format(result.reason);
        }
        String citationError = findCitationError(result, history);
        if (citationError != null || !(result.verdict.isDecided() || result.leakProven)) {
            return citationError;
        }
        int[] path = reversePath(update);
        if (isMalformed(verifier, update, path)) {
            return "a malformed path got a decided verdict or leak_proven";
        }
        boolean hasVerifierHop = result.hopCount == path.length && result.asns[path.length] == verifier;
        boolean hasPathHops = (hasVerifierHop || result.hopCount == path.length - 1)
                && (result.hopCount == 0 || Arrays.equals(path, 0, path.length, result.asns, 0, path.length));
        if (!hasPathHops) {
            return "the hops of the result are not those of the path";
        }
        if (hasVerifierHop == (update.role == Role.OBSERVER)) {
            return hasVerifierHop
                    ? "an observed path has a hop to the verifier"
                    : "the result has no hop to the verifier";
        }
        // Without a citation, the verifier's commitment has no leaf for the neighbor and cannot list it.
        Policy verifierPolicy = null;
        if (hasVerifierHop && result.getReceiverAnswer(path.length - 1) != Answer.NONE) {
            verifierPolicy = history.findPolicy(verifier, result.getReceiverEpoch(path.length - 1));
        } else if (hasVerifierHop && result.verdict.isDecided()) {
            return "the result does not cite the verifier's own commitment";
        }
        Verdict supported = evaluatePath(
                update.role,
                verifierPolicy,
                path,
                (hop, isSender) -> isSender ? result.getSenderAnswer(hop) : result.getReceiverAnswer(hop));
        if (result.verdict.isDecided() && supported != result.verdict) {
            return "the verdict is " + Labels.format(result.verdict) + ", but its citations support "
                    + Labels.format(supported);
        }
        return findLeakError(result, path, mayDescend(update.role, verifierPolicy, path[path.length - 1]));
    }

    private @Nullable String findLeakError(Result result, int[] path, boolean mayDescend) {
        if (!result.leakProven) {
            return result.verdict == Verdict.INVALID ? "the verdict is invalid, but leak_proven is false" : null;
        }
        if (result.reason == Reason.STALE_LOG) {
            return "leak_proven is true under stale_log";
        }
        int states = ASCENDING;
        for (int hop = 0; hop < path.length - 1; hop++) {
            states = advanceStates(
                    states,
                    mayBeProvider(path[hop], result.getSenderAnswer(hop), result.getSenderAspaAnswer(hop)),
                    true,
                    mayBeProvider(path[hop + 1], result.getReceiverAnswer(hop), result.getReceiverAspaAnswer(hop)));
        }
        return isAccepted(states, mayDescend)
                ? "leak_proven is true, but the citations allow a valley-free path"
                : null;
    }

    private boolean mayBeProvider(int asn, Answer committedAnswer, Answer aspaAnswer) {
        Answer answer = committedAnswer == Answer.NONE && policies.apply(asn) == null ? aspaAnswer : committedAnswer;
        return answer == Answer.NONE || answer == Answer.PROVIDER;
    }

    /** Returns the first error of {@link #findError} that is in the citations themselves, or null. */
    public static @Nullable String findCitationError(Result result, PolicyHistory history) {
        // Citation c is made by the AS at (c + 1) / 2: even citations by a hop's sender, odd ones by its receiver.
        for (int citation = 0; citation < 2 * result.hopCount; citation++) {
            Answer cited = getCitedAnswer(result, citation);
            if (cited == Answer.NONE) {
                continue;
            }
            int asn = result.asns[(citation + 1) / 2];
            int subject = result.asns[citation / 2 + 1 - citation % 2];
            int epoch = result.epochs[citation];
            Policy policy = history.findPolicy(asn, epoch);
            if (policy == null) {
                return Asn.format(asn) + " is cited in epoch " + epoch + ", which it never committed";
            }
            Answer truth = getTrueAnswer(policy, subject);
            if (cited != truth && !(cited == Answer.NOT_PROVIDER && truth == Answer.PEER)) {
                return Asn.format(asn) + " is cited with " + Labels.format(cited) + " about " + Asn.format(subject)
                        + ", but epoch " + epoch + " holds " + Labels.format(truth);
            }
            for (int earlier = 0; earlier < citation; earlier++) {
                if (result.asns[(earlier + 1) / 2] == asn
                        && result.epochs[earlier] != epoch
                        && getCitedAnswer(result, earlier) != Answer.NONE) {
                    return Asn.format(asn) + " is cited in epochs " + result.epochs[earlier] + " and " + epoch;
                }
            }
        }
        return null;
    }

    /** Fills {@code result} with the hops of {@code update} and the true answers of their members, as of epoch 1. Hop types are arbitrary. */
    public void citeTrueAnswers(int verifier, Update update, Result result) {
        int[] path = reversePath(update);
        result.reset(Math.max(0, path.length - (update.role == Role.OBSERVER ? 1 : 0)));
        Arrays.setAll(result.asns, index -> index < path.length ? path[index] : verifier);
        for (int hop = 0; hop < result.hopCount; hop++) {
            Policy sender = policies.apply(result.asns[hop]);
            Policy receiver = policies.apply(result.asns[hop + 1]);
            result.setHop(
                    hop,
                    HopType.UP,
                    sender == null ? Answer.NONE : getTrueAnswer(sender, result.asns[hop + 1]),
                    1,
                    receiver == null ? Answer.NONE : getTrueAnswer(receiver, result.asns[hop]),
                    1);
        }
    }

    private static Answer getCitedAnswer(Result result, int citation) {
        return citation % 2 == 0 ? result.getSenderAnswer(citation / 2) : result.getReceiverAnswer(citation / 2);
    }

    private static Answer getTrueAnswer(Policy policy, int subject) {
        if (Arrays.binarySearch(policy.providers(), subject) >= 0) {
            return Answer.PROVIDER;
        }
        return Arrays.binarySearch(policy.peers(), subject) >= 0 ? Answer.PEER : Answer.NOT_PROVIDER;
    }

    /** Returns the path origin first and without prepends. */
    private static int[] reversePath(Update update) {
        int[] path = new int[update.pathLength];
        int length = 0;
        for (int position = update.pathLength - 1; position >= 0; position--) {
            if (length == 0 || path[length - 1] != update.path[position]) {
                path[length++] = update.path[position];
            }
        }
        return length == path.length ? path : Arrays.copyOf(path, length);
    }

    private static boolean isMalformed(int verifier, Update update, int[] path) {
        if (path.length == 0 || update.hasAsSet || update.pathLength > Update.MAX_PATH_LENGTH) {
            return true;
        }
        for (int asn : path) {
            if (asn == 0) {
                return true;
            }
        }
        if (update.path[0] == verifier && update.role != Role.OBSERVER) {
            return true;
        }
        return update.neighborAsn != 0 && update.neighborAsn != update.path[0] && update.role != Role.ROUTE_SERVER;
    }

    private static Verdict evaluatePath(Role role, @Nullable Policy verifierPolicy, int[] path, HopAnswers answers) {
        int hopCount = path.length - 1;
        if (role == Role.OBSERVER) {
            return matchHops(hopCount, answers, true);
        }
        if (verifierPolicy == null) {
            return Verdict.UNKNOWN;
        }
        int neighbor = path[hopCount];
        boolean isFromProvider = getTrueAnswer(verifierPolicy, neighbor) == Answer.PROVIDER;
        Verdict verdict = matchHops(hopCount, answers, isFromProvider);
        boolean isAmbiguous = role == Role.UNSPECIFIED
                ? !isListed(verifierPolicy, neighbor)
                : isFromProvider != (role == Role.PROVIDER);
        return isAmbiguous && verdict != matchHops(hopCount, answers, !isFromProvider) ? Verdict.UNKNOWN : verdict;
    }

    /** Returns whether the stated role, or without one the verifier's commitment, allows the downstream procedure. */
    private static boolean mayDescend(Role role, @Nullable Policy verifierPolicy, int neighbor) {
        if (role != Role.UNSPECIFIED) {
            return role == Role.OBSERVER || role == Role.PROVIDER;
        }
        return verifierPolicy == null
                || !isListed(verifierPolicy, neighbor)
                || getTrueAnswer(verifierPolicy, neighbor) == Answer.PROVIDER;
    }

    private static boolean isListed(Policy policy, int neighbor) {
        return policy.getRelation(neighbor) != Relation.NONE;
    }

    private static boolean isAccepted(int states, boolean mayDescend) {
        return (states & (mayDescend ? ASCENDING | DESCENDING : ASCENDING)) != 0;
    }

    private static Verdict matchHops(int hopCount, HopAnswers answers, boolean mayDescend) {
        int certainStates = ASCENDING;
        int possibleStates = ASCENDING;
        for (int hop = 0; hop < hopCount; hop++) {
            Answer sender = answers.getAnswer(hop, true);
            Answer receiver = answers.getAnswer(hop, false);
            boolean isUp = sender == Answer.PROVIDER;
            boolean isDown = receiver == Answer.PROVIDER;
            if (!isUp && !isDown && (sender == Answer.NONE || receiver == Answer.NONE)) {
                return Verdict.UNKNOWN;
            }
            certainStates =
                    advanceStates(certainStates, isUp, sender == Answer.PEER && receiver == Answer.PEER, isDown);
            possibleStates = advanceStates(
                    possibleStates, isUp || sender == Answer.NONE, true, isDown || receiver == Answer.NONE);
        }
        if (isAccepted(certainStates, mayDescend)) {
            return Verdict.VALID;
        }
        return isAccepted(possibleStates, mayDescend) ? Verdict.UNKNOWN : Verdict.INVALID;
    }

    private static int advanceStates(int states, boolean isUp, boolean isPeering, boolean isDown) {
        boolean wasAscending = (states & ASCENDING) != 0;
        boolean isDescending = (wasAscending && isPeering) || (states != 0 && isDown);
        return (wasAscending && isUp ? ASCENDING : 0) | (isDescending ? DESCENDING : 0);
    }
}
