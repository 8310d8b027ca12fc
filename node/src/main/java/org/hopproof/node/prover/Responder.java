package org.hopproof.node.prover;

import io.netty.util.concurrent.FastThreadLocal;
import java.util.concurrent.CompletableFuture;
import org.hopproof.core.commitment.OpeningVerifier;
import org.hopproof.core.commitment.PeerClaims;
import org.hopproof.core.commitment.PeerClaims.Release;
import org.hopproof.node.budget.Admission;
import org.hopproof.node.budget.Budget;
import org.hopproof.node.transport.AnswerWriter;
import org.hopproof.node.transport.Question;
import org.hopproof.node.transport.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * The answer path, which runs on all event loops at once. A question with a link token, or about a provider, is answered
 * from a stored entry with no lock and no allocation. Every other entry is recomputed in the {@link OpeningQueue}, also
 * if it is stored, so that the reply's latency does not tell a neighbor from any other network.
 */
final class Responder {
    private static final byte[] PROVIDER_FIELDS = new byte[PeerClaims.FIELDS_LENGTH];

    private static final class ThreadState {
        final Admission admission = new Admission();
        final OpeningQueue queue = new OpeningQueue();
        final PeerClaims claims = new PeerClaims();
        final byte[] fields = new byte[PeerClaims.FIELDS_LENGTH];
    }

    private final FastThreadLocal<ThreadState> threadStates = new FastThreadLocal<>() {
        @Override
        protected ThreadState initialValue() {
            return new ThreadState();
        }
    };

    void answerQuestion(Prover prover, Question question, AnswerWriter writer) {
        CommittedPolicy committed = prover.findCommitted(question.proverEpoch);
        if (committed == null || !committed.canAnswer(question.subject, question.subjectEpoch)) {
            writer.writeRefusal(question.id, Refusal.UNAVAILABLE);
            return;
        }
        ThreadState state = threadStates.get();
        Admission admission = state.admission;
        boolean isQueueFull = state.queue.isFull(question.querier);
        prover.getBudget().admit(question, committed.policy(), isQueueFull, admission);
        if (admission.refusal != null) {
            writer.writeRefusal(question.id, admission.refusal);
            return;
        }
        boolean mayUseStoredEntry = admission.checkpoint == null
                && (admission.release == Release.SEED || committed.isProvider(question.subject));
        byte[] entry = mayUseStoredEntry ? committed.findEntry(question.subject) : null;
        if (entry != null) {
            writeAnswer(state, question, entry, admission.release, admission.answerToken, writer);
        } else if (isQueueFull) {
            writer.writeRefusal(question.id, Refusal.OVERLOADED);
        } else {
            enqueueQuestion(state, prover, committed, question.copy(), writer);
        }
    }

    /**
     * Loads what a question with a token reads. Each pass takes one step of the chain of references for all questions.
     * Nothing here depends on a subject, because the time would tell a neighbor from any other network.
     */
    static long prefetchAnswers(@Nullable Prover[] provers) {
        long sum = 0;
        @Nullable CommittedPolicy[] commitments = new CommittedPolicy[provers.length];
        @Nullable Budget[] budgets = new Budget[provers.length];
        for (int index = 0; index < provers.length; index++) {
            Prover prover = provers[index];
            if (prover != null) {
                commitments[index] = prover.findCurrent();
                budgets[index] = prover.findBudget();
            }
        }
        for (int index = 0; index < provers.length; index++) {
            CommittedPolicy committed = commitments[index];
            Budget budget = budgets[index];
            if (committed != null && budget != null) {
                sum += committed.prefetchTables() + budget.prefetchState();
            }
        }
        for (CommittedPolicy committed : commitments) {
            sum += committed == null ? 0 : committed.prefetchEntries();
        }
        return sum;
    }

    private void enqueueQuestion(
            ThreadState state, Prover prover, CommittedPolicy committed, Question question, AnswerWriter writer) {
        CompletableFuture<?> checkpoint = state.admission.checkpoint;
        boolean isPostponed = state.admission.isPostponed;
        Release release = state.admission.release;
        long answerToken = state.admission.answerToken;
        state.queue.submitTask(writer.getEventLoop(), question.querier, checkpoint, () -> {
            if (checkpoint != null && checkpoint.isCompletedExceptionally()) {
                writer.writeRefusal(question.id, Refusal.UNAVAILABLE);
            } else if (isPostponed) {
                answerQuestion(prover, question, writer);
            } else {
                writeAnswer(state, question, committed.computeEntry(question.subject), release, answerToken, writer);
            }
        });
    }

    private static void writeAnswer(
            ThreadState state,
            Question question,
            byte[] entry,
            Release release,
            long answerToken,
            AnswerWriter writer) {
        byte[] fields = PROVIDER_FIELDS;
        if (!OpeningVerifier.isProvider(entry, CommittedPolicy.OPENING_OFFSET)) {
            fields = state.fields;
            state.claims.writePeerFields(
                    entry,
                    0,
                    question.querier,
                    question.prover,
                    question.proverEpoch,
                    question.subject,
                    question.subjectEpoch,
                    release,
                    fields);
        }
        writer.writeAnswer(
                question.id,
                answerToken,
                fields,
                entry,
                CommittedPolicy.OPENING_OFFSET,
                entry.length - CommittedPolicy.OPENING_OFFSET);
    }
}
