package org.hopproof.prover.budget;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.hopproof.core.commitment.PeerClaims.Release;
import org.hopproof.core.policy.Policy;
import org.hopproof.net.Clock;
import org.hopproof.net.Polling;
import org.hopproof.transport.Question;
import org.hopproof.transport.Refusal;

/** One network's budget on a real ledger, with clocks that the test steps and a log that holds one checkpoint. */
final class BudgetFixture implements AutoCloseable, Clock {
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

    final Path directory;
    final AtomicLong monotonicNanos = new AtomicLong();
    final AtomicLong wallMillis = new AtomicLong(1_800_000_000_000L);
    final AtomicLong loggedCheckpoint = new AtomicLong();
    volatile boolean isLogAvailable = true;
    volatile byte[] savedState = INITIAL_STATE.encode();
    BudgetGroup group;
    Budget budget;
    private final AtomicInteger nextNonNeighbor = new AtomicInteger(100_000);
    private BudgetSettings settings = BudgetSettings.DEFAULT;

    BudgetFixture(Path directory) {
        this.directory = directory;
    }

    void start(BudgetSettings newSettings) throws IOException {
        settings = newSettings;
        open(false);
    }

    void restart() throws IOException {
        close();
        open(true);
    }

    private void open(boolean hasCommitment) throws IOException {
        BudgetSpec spec = new BudgetSpec(NETWORK, settings, BudgetState.decode(savedState), hasCommitment);
        group = BudgetGroup.open(directory, this, List.of(spec), loggedCheckpoint.get(), this::updateState);
        budget = group.getBudget(NETWORK);
        budget.setPolicy(POLICY);
        group.startCheckpoints(checkpoint -> isLogAvailable
                ? CompletableFuture.completedFuture(loggedCheckpoint.accumulateAndGet(checkpoint, Math::max))
                : CompletableFuture.failedFuture(new IOException("the log is unavailable")));
    }

    private CompletableFuture<?> updateState(int asn, UnaryOperator<BudgetState> update) {
        savedState = update.apply(BudgetState.decode(savedState)).encode();
        budget.setState(BudgetState.decode(savedState));
        return CompletableFuture.completedFuture(null);
    }

    void advanceTime(Duration duration) {
        monotonicNanos.addAndGet(duration.toNanos());
        wallMillis.addAndGet(duration.toMillis());
        group.getLedger().commit().join();
        group.refreshLimits();
    }

    long getLinkToken(int neighbor) {
        return BudgetState.decode(savedState).createLinkTokens(NETWORK, new int[] {neighbor})[0];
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

    /** Waits for a checkpoint that the admission names. One that a slow disk made overdue is not a failure here. */
    Reply sendQuestion(Question question, boolean isOverloaded) {
        Admission admission = new Admission();
        do {
            budget.admit(question, POLICY, isOverloaded, admission);
            if (admission.refusal != null) {
                return new Reply(admission.refusal, 0, null, false);
            }
            try {
                if (admission.checkpoint != null) {
                    admission.checkpoint.join();
                }
            } catch (CompletionException e) {
                if (!isLogAvailable) {
                    return new Reply(Refusal.UNAVAILABLE, 0, null, true);
                }
                Polling.waitUntil(() -> getStatus() != BudgetReport.Status.CHECKPOINT_OVERDUE);
            }
        } while (admission.isPostponed);
        return new Reply(null, admission.answerToken, admission.release, admission.checkpoint != null);
    }

    @Override
    public long getMonotonicNanos() {
        return monotonicNanos.get();
    }

    @Override
    public long getWallMillis() {
        return wallMillis.get();
    }

    @Override
    public void close() throws IOException {
        if (group != null) {
            group.close();
        }
    }
}
