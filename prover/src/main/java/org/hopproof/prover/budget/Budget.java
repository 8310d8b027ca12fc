package org.hopproof.prover.budget;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.UnaryOperator;
import org.hopproof.core.BadInputException;
import org.hopproof.core.commitment.PeerClaims.Release;
import org.hopproof.core.policy.Policy;
import org.hopproof.net.Fingerprint;
import org.hopproof.prover.budget.LedgerEntry.EntryType;
import org.hopproof.transport.Question;
import org.hopproof.transport.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * One network's privacy budget on one of its hosts, shared by all queriers. Thread-safe; no method blocks on I/O, and
 * each future completes once its change is durable.
 *
 * <p>Whether a question is refused depends on its querier, its tokens and what is spent, and never on the subject:
 * refusals cost nothing, so a sweep over all ASNs would find any subject that is exempt. Whether it is charged can be observed, but three quarters of the non-neighbors are as free
 * as a neighbor, so a free question raises the odds of a link by at most 4/3 at each of its ends.
 */
public final class Budget {
    public static final Duration DEFAULT_OVERLAP = Duration.ofDays(7);
    public static final Duration MAX_OVERLAP = Duration.ofDays(365);

    private static final int MAX_BLOCKED_COUNT = 100_000;

    private final int asn;
    private final BudgetGroup group;
    private final Limiter limiter;
    private final BudgetSettings configuredSettings;
    private final LongAdder refusedCount = new LongAdder();

    /** The stored state, with the blocks that are not yet migrated. */
    private volatile BudgetState state;

    private volatile BudgetSettings settings;

    /** The time of the last reset that was requested at this host since it started. */
    private volatile long requestedResetMillis;

    private CompletableFuture<?> blockMigration = CompletableFuture.completedFuture(null);

    Budget(BudgetSpec spec, Limiter limiter, BudgetGroup group) {
        this.group = group;
        this.limiter = limiter;
        asn = spec.asn();
        configuredSettings = spec.settings();
        settings = configuredSettings;
        state = spec.state();
        limiter.ignoreResetIfLost(state.resetMillis);
        setState(spec.state());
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
        long nowMillis = group.getCoarseWallMillis();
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
        Integer disclosureLimit = settings.disclosureLimit();
        if (disclosureLimit != null && admission.isAdmitted()) {
            boolean isDisclosure =
                    isListed(policy.providers(), question) || (provesLink && isListed(policy.peers(), question));
            limiter.countDisclosure(question.subject, isDisclosure, disclosureLimit, admission);
        }
        if (admission.isAdmitted()) {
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

    /** Returns null unless {@code tokenKey} is the current key, and its predecessor still works. */
    public @Nullable Overlap findOverlap(byte[] tokenKey) {
        BudgetState current = state;
        return Arrays.equals(tokenKey, current.tokenKey) && isInOverlap(current)
                ? new Overlap(current.previousTokenKey, current.overlapEndMillis)
                : null;
    }

    private boolean isInOverlap(BudgetState state) {
        return state.overlapEndMillis != 0 && group.getWallMillis() < state.overlapEndMillis;
    }

    /** Sets the neighbors. One that {@code policy} no longer lists stays free for good. */
    public void setPolicy(Policy policy) {
        if (limiter.setNeighbors(policy.getNeighbors())) {
            group.getLedger().commit();
        }
    }

    /** Makes {@code localHost} pay out its share among {@code hosts}, which are none if it has no standby. */
    public void assignShare(Fingerprint localHost, List<Fingerprint> previousHosts, List<Fingerprint> hosts) {
        List<Fingerprint> remainingHosts =
                previousHosts.stream().filter(hosts::contains).toList();
        int remainingSlot = remainingHosts.indexOf(localHost);
        if (remainingSlot >= 0 && remainingHosts.size() < previousHosts.size()) {
            // This host may have missed a removal, which a later addition hides from the count.
            long waitingHostCount = remainingHosts.stream()
                    .filter(host -> !host.equals(localHost) && !group.hasAccount(host, asn))
                    .count();
            if (limiter.discardSnapshots(remainingHosts)) {
                group.recordSnapshotDiscard();
            }
            setShare(remainingSlot, remainingHosts.size(), (int) waitingHostCount);
        }
        setShare(Math.max(0, hosts.indexOf(localHost)), Math.max(1, hosts.size()));
    }

    /** Makes this host pay out the share of slot {@code hostSlot} among {@code hostCount} hosts of the network. */
    public void setShare(int hostSlot, int hostCount) {
        setShare(hostSlot, hostCount, 0);
    }

    private void setShare(int hostSlot, int hostCount, int waitingHostCount) {
        if (hostSlot < 0 || hostSlot >= hostCount) {
            throw new IllegalArgumentException("hostSlot " + hostSlot + " is outside hostCount " + hostCount);
        }
        boolean isGain = limiter.isGain(hostCount);
        if (limiter.setShare(hostSlot, hostCount, waitingHostCount)) {
            group.getLedger().commit();
            if (isGain) {
                // A copy from before the removed host was added has the whole share unspent.
                group.requestCheckpoint();
            }
        }
    }

    /** Accounts for hosts that this host's files lack, so that their shares count as spent if they are removed. */
    public void reduceShare(int hostCount) {
        limiter.reduceShare(hostCount);
    }

    /** Adopts a state that is durable in the network's store. */
    public synchronized void setState(BudgetState newState) {
        settings = newState.settingsOverride == null ? configuredSettings : newState.settingsOverride;
        int[] unmigratedBlocks = limiter.getUnmigratedBlocks();
        state = unmigratedBlocks.length == 0 ? newState : newState.withBlocks(true, unmigratedBlocks);
        limiter.configure(settings, newState.resetMillis);
    }

    /**
     * Precedes {@link #setState} with a state from another host whose reset may be older than this process, and so older
     * than a loss of the ledger. No clock can tell, since the hosts' clocks may differ.
     */
    public void ignoreEarlierReset(BudgetState newState) {
        if (newState.resetMillis != requestedResetMillis) {
            limiter.ignoreResetIfLost(newState.resetMillis);
        }
    }

    /** Counts the budget as spent until a reset, for a network that another host has run since this ledger last did. */
    public void markLost() {
        limiter.markLost(state.resetMillis);
        group.getLedger().commit();
    }

    public boolean hasDisclosureLimit() {
        return settings.disclosureLimit() != null;
    }

    public BudgetSettings getConfiguredSettings() {
        return configuredSettings;
    }

    public BudgetState getState() {
        return state;
    }

    public BudgetReport createReport() {
        return limiter.createReport(state, refusedCount.sum());
    }

    /** Returns the current link token for {@code neighbor}, or 0 if the policy does not list it. */
    public long findLinkToken(int neighbor) {
        return Arrays.binarySearch(limiter.getNeighbors(), neighbor) < 0
                ? 0
                : state.createLinkTokens(asn, new int[] {neighbor})[0];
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

    /** Refills the limits on every host, and forgets disclosures. Free subjects and blocks stay. */
    public CompletableFuture<?> reset() {
        return updateState(stored -> {
                    BudgetState updated =
                            stored.withReset(Math.max(group.getWallMillis(), limiter.getMinResetMillis()));
                    requestedResetMillis = updated.resetMillis;
                    return updated;
                })
                .thenCompose(ignored -> group.getLedger().commit());
    }

    /** Refuses every question of {@code querier}, with or without a token, or ends that. */
    public CompletableFuture<?> setBlocked(int querier, boolean isBlocked) {
        if (querier == 0) {
            throw new BadInputException("querier AS0 is not a network");
        }
        if (isBlocked && state.blockedQueriers.length >= MAX_BLOCKED_COUNT) {
            throw new BadInputException("the limit of " + MAX_BLOCKED_COUNT + " blocked queriers is reached");
        }
        return migrateBlocks().thenCompose(ignored -> updateState(stored -> stored.withBlocks(isBlocked, querier)));
    }

    /** Moves the blocks of a version 1 ledger into the state, where every host of the network gets them. */
    synchronized CompletableFuture<?> migrateBlocks() {
        int[] queriers = limiter.getUnmigratedBlocks();
        if (queriers.length > 0 && blockMigration.isDone()) {
            blockMigration = updateState(stored -> stored.withBlocks(true, queriers))
                    .thenCompose(ignored -> {
                        Arrays.stream(queriers)
                                .forEach(querier -> limiter.recordEntry(EntryType.UNBLOCK, 0, querier, 0));
                        return group.getLedger().commit();
                    });
        }
        return queriers.length > 0 || !blockMigration.isDone()
                ? blockMigration
                : CompletableFuture.completedFuture(null);
    }

    /** Adopts a current snapshot if the account is lost, and then any reset that the snapshot has not seen. */
    synchronized void restoreAccount(List<LedgerEntry> snapshot) {
        limiter.restoreAccount(snapshot);
        setState(state);
    }

    synchronized void inheritAccount(Fingerprint partner, List<LedgerEntry> snapshot, boolean hasPaid) {
        limiter.inheritAccount(partner, snapshot, hasPaid);
        setState(state);
    }

    /** Overrides the configured settings; null returns to them. */
    public CompletableFuture<?> setSettings(@Nullable BudgetSettings settings) {
        return updateState(stored -> stored.withSettings(settings));
    }

    /** Draws a new token key. Tokens under the key it replaces work for {@code overlap}; older ones end now. */
    public CompletableFuture<?> rotateTokenKey(Duration overlap) {
        if (overlap.isNegative() || overlap.compareTo(MAX_OVERLAP) > 0) {
            throw new BadInputException("overlap of " + overlap.toSeconds() + " s is outside the range 0 to "
                    + MAX_OVERLAP.toDays() + " days");
        }
        return updateState(
                stored -> stored.rotateTokenKey(overlap.isZero() ? 0 : group.getWallMillis() + overlap.toMillis()));
    }

    private CompletableFuture<?> updateState(UnaryOperator<BudgetState> update) {
        return group.getStore().updateState(asn, update);
    }

    Limiter getLimiter() {
        return limiter;
    }
}
