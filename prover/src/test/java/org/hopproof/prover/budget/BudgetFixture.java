package org.hopproof.prover.budget;

import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.hopproof.core.commitment.PeerClaims.Release;
import org.hopproof.core.policy.Policy;
import org.hopproof.prover.state.Change;
import org.hopproof.prover.state.PolicyChanges;
import org.hopproof.prover.state.SteppedWriter;
import org.hopproof.prover.state.TestNetwork;
import org.hopproof.transport.Question;
import org.hopproof.transport.Refusal;

/** One network's budget on a real record, with clocks that the test steps. */
final class BudgetFixture {
    static final int NETWORK = 64500;
    static final int PROVIDER = 1;
    static final int PEER = 11;
    static final int CUSTOMER = 21;
    static final int QUERIER = 500;
    static final int CHARGE_LIMIT = 8;
    static final BudgetState INITIAL_STATE = BudgetState.derive(new byte[] {1});

    /** Non-neighbors that cost a charge. {@link #spendBudget} takes others. */
    static final int[] CHARGEABLE =
            IntStream.range(1000, 2000).filter(INITIAL_STATE::isChargeable).toArray();

    static final int FREE_NON_NEIGHBOR = IntStream.range(1000, 2000)
            .filter(asn -> !INITIAL_STATE.isChargeable(asn))
            .findFirst()
            .orElseThrow();

    /** A customer that only the policy makes free. */
    static final int CHARGEABLE_CUSTOMER = IntStream.range(30, 100)
            .filter(INITIAL_STATE::isChargeable)
            .findFirst()
            .orElseThrow();

    static final Policy POLICY =
            new Policy(NETWORK, new int[] {1, 2, 3}, new int[] {11, 12, 13}, new int[] {CUSTOMER, CHARGEABLE_CUSTOMER});

    record Reply(Refusal refusal, long answerToken, Release release, boolean awaitedCheckpoint) {
        boolean isAnswered() {
            return refusal == null;
        }
    }

    SteppedWriter host;
    Budget budget;

    private final AtomicInteger nextNonNeighbor = new AtomicInteger(100_000);

    /** The charges that the budget has submitted, and that {@link #writeCharges} has yet to record. */
    private final Queue<Runnable> submissions = new ConcurrentLinkedQueue<>();

    void start(BudgetSettings settings) {
        host = new TestNetwork(settings).host;
        host.applyChange(Change.of((state, context) -> state.toBuilder()
                        .setBudget(BudgetState.deriveConfig(new byte[] {1}))
                        .build())
                .andThen(PolicyChanges.setPolicy(POLICY, null)));
        restart();
    }

    /** Replaces the budget by one that knows only the record. */
    void restart() {
        budget = new Budget(NETWORK, host.key.getFingerprint(), this::submitCharge, timeout -> {}, host);
        host.listener = view -> budget.applyRecord(view.cached(), view.ledgerMillis());
        host.syncLog();
    }

    private CompletableFuture<?> submitCharge(Change change) {
        CompletableFuture<Change.Receipt> result = new CompletableFuture<>();
        submissions.add(() -> host.synchronizer.submitChange(change).thenAccept(result::complete));
        return result;
    }

    private synchronized void writeCharges() {
        for (Runnable submission = submissions.poll(); submission != null; submission = submissions.poll()) {
            submission.run();
        }
        host.runUntilIdle();
    }

    void applyChange(Change change) {
        host.applyChange(change);
    }

    void advanceTime(Duration duration) {
        host.advanceTime(duration.toMillis());
        host.runUntilIdle();
    }

    long getLinkToken(int neighbor) {
        return BudgetState.fromRecord(host.getState()).createLinkTokens(NETWORK, new int[] {neighbor})[0];
    }

    BudgetReport.Status getStatus() {
        return budget.createReport().parseStatus();
    }

    int getSpentChargeCount() {
        return budget.createReport().spentGuessCount() / BudgetSettings.GUESSES_PER_CHARGE;
    }

    /** Asks about new non-neighbors, each from a new querier, until one is refused. Returns the charged answers. */
    int spendBudget() {
        for (int chargeCount = 0; ; ) {
            int asn = nextNonNeighbor.getAndIncrement();
            if (!sendQuestion(asn, asn).isAnswered()) {
                return chargeCount;
            }
            chargeCount += INITIAL_STATE.isChargeable(asn) ? 1 : 0;
        }
    }

    Reply sendQuestion(int querier, int subject) {
        return sendQuestion(querier, subject, 0, 0);
    }

    Reply sendQuestionWithLinkToken(int querier, int subject) {
        return sendQuestion(querier, subject, getLinkToken(subject), 0);
    }

    Reply sendQuestion(int querier, int subject, long linkToken, long answerToken) {
        Question question = createQuestion(querier, subject);
        question.setLinkToken(linkToken);
        question.answerToken = answerToken;
        return sendQuestion(question, false);
    }

    static Question createQuestion(int querier, int subject) {
        Question question = new Question();
        question.prover = NETWORK;
        question.querier = querier;
        question.subject = subject;
        return question;
    }

    /** Records the charges that the admission waits for. */
    Reply sendQuestion(Question question, boolean isOverloaded) {
        Admission admission = new Admission();
        do {
            budget.admit(question, POLICY, isOverloaded, admission);
            if (admission.refusal != null) {
                return new Reply(admission.refusal, 0, null, false);
            }
            while (admission.checkpoint != null && !admission.checkpoint.isDone()) {
                writeCharges();
            }
        } while (admission.isPostponed);
        return new Reply(null, admission.answerToken, admission.release, admission.checkpoint != null);
    }
}
