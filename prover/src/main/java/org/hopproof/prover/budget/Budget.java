package org.hopproof.prover.budget;

import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.hopproof.core.commitment.PeerClaims.Release;
import org.hopproof.core.policy.Policy;
import org.hopproof.net.Clock;
import org.hopproof.net.Fingerprint;
import org.hopproof.prover.state.Change;
import org.hopproof.prover.state.States;
import org.hopproof.prover.state.proto.NetworkState;
import org.hopproof.transport.Question;
import org.hopproof.transport.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * One network's privacy budget on one of its hosts, shared by all queriers. Thread-safe; no method blocks.
 *
 * <p>Whether a question is refused depends on its querier, its tokens and what is spent, and never on the subject:
 * refusals cost nothing, so a sweep over all ASNs would find any subject that is exempt. Whether it is charged can be observed, but three quarters of the non-neighbors are as free
 * as a neighbor, so a free question raises the odds of a link by at most 4/3 at each of its ends.
 */
public final class Budget {
    public static final Duration DEFAULT_OVERLAP = Duration.ofDays(7);

    private static final BudgetState NO_STATE = BudgetState.fromRecord(NetworkState.getDefaultInstance());

    private final int asn;
    private final Clock clock;
    private final SharedLimiter limiter;
    private final LongAdder refusedCount = new LongAdder();

    private volatile @Nullable NetworkState record;
    private volatile BudgetState state = NO_STATE;
    private volatile BudgetSettings settings = BudgetSettings.DEFAULT;

    /** The wall time of the last {@link #applyRecord}, which is precise enough for the day of an answer token. */
    private volatile long coarseWallMillis;

    /** See {@link SharedLimiter} for {@code writer} and {@code timeoutExecutor}. */
    public Budget(
            int asn,
            Fingerprint host,
            Function<Change, CompletableFuture<?>> writer,
            Executor timeoutExecutor,
            Clock clock) {
        this.asn = asn;
        this.clock = clock;
        limiter = new SharedLimiter(host, writer, timeoutExecutor);
    }

    /** Adopts a committed record, and the ledger's present time. One thread may call it at a time. */
    @SuppressWarnings("ReferenceEquality") // An unchanged record is the same object.
    public void applyRecord(NetworkState newRecord, long ledgerMillis) {
        coarseWallMillis = clock.getWallMillis();
        limiter.applyRecord(newRecord, ledgerMillis);
        if (newRecord != record) {
            settings = States.getLimits(newRecord);
            state = BudgetState.fromRecord(newRecord);
            record = newRecord;
        }
    }

    /** Returns whether {@link #applyRecord} was called. No other method may be called before. */
    public boolean hasRecord() {
        return record != null;
    }

    /**
     * Decides a question into {@code admission}. It takes no lock unless the question lacks a token or a {@code
     * disclosure_limit} is set.
     *
     * @param policy the policy of the commitment that will answer
     * @param isOverloaded whether to refuse, before any charge, a question without a link token
     */
    public void admit(Question question, Policy policy, boolean isOverloaded, Admission admission) {
        admission.clear();
        decideQuestion(question, policy, isOverloaded, admission);
        if (admission.refusal != null) {
            refusedCount.increment();
        }
    }

    /** Loads what {@link #admit} reads for every question, and returns a value that depends on it. */
    public long prefetchState() {
        return state.overlapEndMillis;
    }

    /** Like {@link #prefetchState}, for the arrays that the state refers to. */
    public int prefetchTokenKey() {
        BudgetState current = state;
        return current.blockedQueriers.length + current.tokenKey[KeyedHash.KEY_LENGTH - 1];
    }

    public boolean isBlocked(int querier) {
        return Arrays.binarySearch(state.blockedQueriers, querier) >= 0;
    }

    private void decideQuestion(Question question, Policy policy, boolean isOverloaded, Admission admission) {
        BudgetState state = this.state;
        BudgetSettings settings = this.settings;
        if (Arrays.binarySearch(state.blockedQueriers, question.querier) >= 0) {
            admission.refusal = Refusal.BUDGET_EXCEEDED;
            return;
        }
        // The network's own leaf names no neighbor.
        if (question.subject == asn) {
            admission.release = Release.NONE;
            admission.answerToken = 0;
            return;
        }
        Tokens tokens = admission.tokens;
        long nowMillis = coarseWallMillis;
        byte[] linkTokenKey = findLinkTokenKey(tokens, state, question);
        boolean hasLinkToken = linkTokenKey != null;
        byte[] tokenKey = hasLinkToken ? linkTokenKey : findAnswerTokenKey(tokens, state, question, nowMillis);
        boolean usesAnswerToken = !hasLinkToken && tokenKey != null;
        boolean provesLink = hasLinkToken || (usesAnswerToken && Tokens.inheritsLinkToken(question.answerToken));
        if (!provesLink) {
            if (settings.guessLimit() == 0 || (question.requiresToken && !usesAnswerToken)) {
                admission.refusal = Refusal.BUDGET_EXCEEDED;
            } else if (isOverloaded) {
                admission.refusal = Refusal.OVERLOADED;
            } else if (!usesAnswerToken) {
                long subjectHash = state.hashSubject(admission.hash, question.subject);
                limiter.chargeQuestion(question.querier, question.subject, subjectHash, admission);
            }
        }
        if (settings.disclosureLimit() != null && admission.isAdmitted()) {
            boolean isDisclosure =
                    isListed(policy.providers(), question) || (provesLink && isListed(policy.peers(), question));
            limiter.countDisclosure(question.subject, isDisclosure, admission);
        }
        if (admission.isAdmitted()) {
            admission.hasPreviousKey = tokenKey != null && tokenKey != state.tokenKey;
            admission.release = provesLink ? Release.SEED : settings.openPeerings() ? Release.SHARE : Release.NONE;
            // Renewing a token for neighbors alone would identify them, and renewing it for all would extend a guess
            // forever. So only a provider's token renews itself; that answer identifies the subject anyway.
            // A new token ends with the key of the token that earned it.
            admission.answerToken = usesAnswerToken && !isListed(policy.providers(), question)
                    ? question.answerToken
                    : tokens.createAnswerToken(
                            tokenKey == null ? state.tokenKey : tokenKey, question, provesLink, nowMillis);
        }
    }

    private static boolean isListed(int[] sortedAsns, Question question) {
        return Arrays.binarySearch(sortedAsns, question.subject) >= 0;
    }

    /** Returns the key under which {@code question} has a valid link token. */
    private byte @Nullable [] findLinkTokenKey(Tokens tokens, BudgetState state, Question question) {
        if (question.linkTokens[0] == 0) {
            return null;
        }
        if (tokens.hasLinkToken(state.tokenKey, question)) {
            return state.tokenKey;
        }
        return isInOverlap(state) && tokens.hasLinkToken(state.previousTokenKey, question)
                ? state.previousTokenKey
                : null;
    }

    private byte @Nullable [] findAnswerTokenKey(Tokens tokens, BudgetState state, Question question, long nowMillis) {
        if (question.answerToken == 0) {
            return null;
        }
        if (tokens.hasAnswerToken(state.tokenKey, question, nowMillis)) {
            return state.tokenKey;
        }
        return isInOverlap(state) && tokens.hasAnswerToken(state.previousTokenKey, question, nowMillis)
                ? state.previousTokenKey
                : null;
    }

    /** The key that a rotation has replaced, which callers must not modify, and the wall time until which it works. */
    public record Overlap(byte[] previousTokenKey, long endMillis) {}

    private boolean isInOverlap(BudgetState state) {
        return state.overlapEndMillis != 0 && clock.getWallMillis() < state.overlapEndMillis;
    }

    public BudgetState getState() {
        return state;
    }

    public BudgetReport createReport() {
        return limiter.createReport(refusedCount.sum());
    }

    /** Returns the current link token for {@code neighbor}, or 0 if the policy does not list it. */
    public long findLinkToken(int neighbor) {
        return Arrays.binarySearch(limiter.getNeighbors(), neighbor) < 0
                ? 0
                : state.createLinkTokens(asn, new int[] {neighbor})[0];
    }

    /** Returns whether {@code token} is the link token for {@code neighbor} under the current key, or in an overlap the previous one. */
    public boolean isValidLinkToken(int neighbor, long token) {
        BudgetState state = this.state;
        Tokens tokens = new Tokens();
        return token == tokens.createLinkToken(state.tokenKey, asn, neighbor)
                || (isInOverlap(state) && token == tokens.createLinkToken(state.previousTokenKey, asn, neighbor));
    }

    /** Returns the second half of the token of {@link #findLinkToken}, or 0 if the policy does not list {@code neighbor}. */
    public long findSecondHalf(int neighbor) {
        return findLinkToken(neighbor) == 0 ? 0 : state.createSecondHalves(asn, new int[] {neighbor})[0];
    }

    /** Returns the current link token of each of {@code neighbors}. */
    public LinkTokenList exportLinkTokens(int[] neighbors, boolean includesSecondHalves) {
        BudgetState state = this.state;
        return LinkTokenList.of(
                asn,
                neighbors,
                state.createLinkTokens(asn, neighbors),
                includesSecondHalves ? state.createSecondHalves(asn, neighbors) : null,
                isInOverlap(state) ? state.overlapEndMillis : 0);
    }

    public BudgetReport.Status getStatus() {
        return limiter.getStatus();
    }

    SharedLimiter getLimiter() {
        return limiter;
    }
}
