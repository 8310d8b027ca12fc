package org.hopproof.node.budget;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.policy.Relation;
import org.hopproof.node.budget.LedgerEntry.EntryType;
import org.hopproof.node.transport.AnswerWriter;
import org.hopproof.node.transport.Question;
import org.hopproof.node.transport.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * One network's privacy budget, shared by all queriers. Thread-safe; no method blocks on I/O, and each future
 * completes once its change is durable.
 *
 * <p>Whether a question is refused depends on its querier, its tokens, the public subjects and what is spent, and
 * never on the subject's relation. A {@code not_provider} answer to a question without a token waits for the ledger's
 * next commit whether or not it was charged, so its latency does not tell a neighbor from any other network.
 */
public final class Budget {
    public static final Duration DEFAULT_OVERLAP = Duration.ofDays(7);
    public static final Duration MAX_OVERLAP = Duration.ofDays(365);

    private final int asn;
    private final BudgetGroup group;
    private final Ledger ledger;
    private final Limiter limiter;
    private final BudgetSettings configuredSettings;
    private final LongAdder refusedCount = new LongAdder();

    Budget(BudgetSpec spec, Account account, BudgetGroup group, Ledger ledger) {
        this.group = group;
        this.ledger = ledger;
        asn = spec.asn();
        configuredSettings = spec.settings();
        limiter = new Limiter(account, ledger, selectSettings(spec.state()), spec.state());
    }

    private BudgetSettings selectSettings(BudgetState state) {
        return state.settingsOverride == null ? configuredSettings : state.settingsOverride;
    }

    /**
     * Decides a question, on the event loop of {@code writer}. Unless the question is a guess or a {@code
     * disclosure_limit} is set, this takes no lock.
     *
     * @param relations gives a subject's relation in the commitment that will answer. It is not called when a guess
     *     limit refuses the question, because unlimited refusals would let a querier measure the lookup's duration
     * @return where to write the answer before the next call, or null if a refusal was written
     */
    public @Nullable Admission admit(Question question, IntFunction<Relation> relations, AnswerWriter writer) {
        if (limiter.isBlocked(question.querier)) {
            return refuse(question, writer, Refusal.BUDGET_EXCEEDED);
        }
        Admission admission = group.getAdmission();
        Tokens tokens = admission.tokens;
        BudgetSettings settings = limiter.getSettings();
        BudgetState state = limiter.getState();
        long nowMillis = ledger.getTimeMillis();
        boolean hasLinkToken = hasLinkToken(tokens, state, question);
        boolean usesAnswerToken = !hasLinkToken && hasAnswerToken(tokens, state, question, nowMillis);
        if (question.requiresToken && !hasLinkToken && !usesAnswerToken) {
            return refuse(question, writer, Refusal.BUDGET_EXCEEDED);
        }
        boolean isExempt = hasLinkToken
                || usesAnswerToken
                || (settings.guessLimit() > 0 && settings.publicThreshold() > 0 && limiter.isPublic(question.subject));
        admission.hasLinkToken = hasLinkToken || (usesAnswerToken && Tokens.inheritsLinkToken(question.answerToken));
        boolean isCapped = settings.disclosureLimit() != null;
        if (!isExempt || isCapped) {
            Refusal refusal = chargeQuestion(question, relations, isExempt, settings, admission);
            if (refusal != null) {
                return refuse(question, writer, refusal);
            }
        }
        // Renewing a token for neighbors alone would identify them, and renewing it for all would extend a guess
        // forever. So only a provider's token renews itself; that answer identifies the subject anyway.
        boolean isProvider = relations.apply(question.subject) == Relation.PROVIDER;
        long answerToken = usesAnswerToken && !isProvider
                ? question.answerToken
                : tokens.createAnswerToken(state.tokenKey, question, admission.hasLinkToken, nowMillis);
        return admission.prepare(writer, question.id, answerToken, isCapped || (!isExempt && !isProvider));
    }

    private @Nullable Refusal chargeQuestion(
            Question question,
            IntFunction<Relation> relations,
            boolean isExempt,
            BudgetSettings settings,
            Admission admission) {
        if (!isExempt && !limiter.isOpen(question.querier)) {
            return Refusal.BUDGET_EXCEEDED;
        }
        if (!ledger.isWritable()) {
            return Refusal.UNAVAILABLE;
        }
        if (admission.isFull()) {
            return Refusal.OVERLOADED;
        }
        admission.markArrival();
        Integer disclosureLimit = settings.disclosureLimit();
        boolean isAdmitted = disclosureLimit == null
                ? limiter.chargeQuestion(question.querier, question.subject, admission.hash)
                : limiter.chargeCappedQuestion(
                        question.querier,
                        question.subject,
                        isExempt,
                        isCommitted(relations.apply(question.subject)),
                        disclosureLimit,
                        admission.hash);
        return isAdmitted ? null : Refusal.BUDGET_EXCEEDED;
    }

    private static boolean isCommitted(Relation relation) {
        return relation == Relation.PROVIDER || relation == Relation.PEER;
    }

    private boolean hasLinkToken(Tokens tokens, BudgetState state, Question question) {
        return question.linkTokens[0] != 0
                && (tokens.hasLinkToken(state.tokenKey, question)
                        || (isInOverlap(state) && tokens.hasLinkToken(state.previousTokenKey, question)));
    }

    private boolean hasAnswerToken(Tokens tokens, BudgetState state, Question question, long nowMillis) {
        return question.answerToken != 0
                && (tokens.hasAnswerToken(state.tokenKey, question, nowMillis)
                        || (isInOverlap(state) && tokens.hasAnswerToken(state.previousTokenKey, question, nowMillis)));
    }

    private boolean isInOverlap(BudgetState state) {
        return state.overlapEndMillis != 0 && group.getWallMillis() < state.overlapEndMillis;
    }

    private @Nullable Admission refuse(Question question, AnswerWriter writer, Refusal refusal) {
        refusedCount.increment();
        writer.writeRefusal(question.id, refusal);
        return null;
    }

    /** Sets the neighbors. One that {@code policy} no longer lists costs no budget for another window. */
    public void setPolicy(Policy policy) {
        limiter.setNeighbors(policy.getNeighbors());
    }

    public BudgetReport createReport() {
        return limiter.createReport(refusedCount.sum());
    }

    /** Returns the current link token for {@code neighbor}, or 0 if the policy does not list it. */
    public long findLinkToken(int neighbor) {
        return IntStream.of(limiter.getNeighbors()).anyMatch(asn -> asn == neighbor)
                ? limiter.getState().createLinkTokens(asn, new int[] {neighbor})[0]
                : 0;
    }

    /** Returns the current link token of each neighbor. */
    public LinkTokenList exportLinkTokens() {
        BudgetState state = limiter.getState();
        int[] neighbors = limiter.getNeighbors();
        return LinkTokenList.of(
                asn,
                neighbors,
                state.createLinkTokens(asn, neighbors),
                isInOverlap(state) ? state.overlapEndMillis : 0);
    }

    /** Refills the limits and forgets guesses, disclosures and public subjects. Blocks and tokens stay. */
    public CompletableFuture<?> reset() {
        limiter.reset();
        return ledger.commit(System.nanoTime());
    }

    /** Refuses every question of {@code querier}, with or without a token, or ends that. */
    public CompletableFuture<?> setBlocked(int querier, boolean isBlocked) {
        if (querier == 0) {
            throw new BadInputException("querier AS0 is not a network");
        }
        limiter.recordEntry(isBlocked ? EntryType.BLOCK : EntryType.UNBLOCK, 0, querier, 0);
        return ledger.commit(System.nanoTime());
    }

    /** Overrides the configured settings; null returns to them. */
    public CompletableFuture<?> setSettings(@Nullable BudgetSettings settings) {
        return updateState(state -> state.withSettings(settings));
    }

    /** Draws a new token key. Tokens under the key it replaces work for {@code overlap}; older ones end now. */
    public CompletableFuture<?> rotateTokenKey(Duration overlap) {
        if (overlap.isNegative() || overlap.compareTo(MAX_OVERLAP) > 0) {
            throw new BadInputException("overlap of " + overlap.toSeconds() + " s is outside the range 0 to "
                    + MAX_OVERLAP.toDays() + " days");
        }
        return updateState(
                state -> state.rotateTokenKey(overlap.isZero() ? 0 : group.getWallMillis() + overlap.toMillis()));
    }

    private CompletableFuture<?> updateState(UnaryOperator<BudgetState> update) {
        return group.runMaintenance(() -> {
            BudgetState state = update.apply(limiter.getState());
            try {
                group.saveState(asn, state);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            limiter.configure(selectSettings(state), state);
        });
    }

    Limiter getLimiter() {
        return limiter;
    }
}
