package org.hopproof.prover;

import io.netty.util.concurrent.FastThreadLocal;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.hopproof.core.commitment.PeerClaims;
import org.hopproof.core.commitment.PeerClaims.Release;
import org.hopproof.core.proof.Proofs;
import org.hopproof.core.sealed.LookupToken;
import org.hopproof.log.client.LogMirror;
import org.hopproof.prover.budget.Admission;
import org.hopproof.prover.budget.Admission.Grant;
import org.hopproof.prover.budget.Budget;
import org.hopproof.transport.AnswerWriter;
import org.hopproof.transport.Question;
import org.hopproof.transport.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * The answer path, which runs on all event loops at once. A question with a link token, or about a provider, is answered
 * from a stored entry with no lock. Every other entry is recomputed in the {@link OpeningQueue}, also
 * if it is stored, so that the reply's latency does not distinguish a neighbor from any other network.
 */
final class Responder {
    private static final int CACHE_LINE_LENGTH = 64;

    /** How long a question about an unknown epoch waits for the log and the tree, before the querier is sent to another host. */
    private static final long SYNC_TIMEOUT_MILLIS = 40;

    /** The same with {@link Question#awaitsSync}. A watched route also gets an answer that misses its deadline. */
    private static final long LAST_SYNC_TIMEOUT_MILLIS = 500;

    private static final class ThreadState {
        final QuestionCounters.Shard counters;
        final Admission admission = new Admission();
        final OpeningQueue queue = new OpeningQueue();
        final PeerClaims claims = new PeerClaims();
        final byte[] fields = new byte[PeerClaims.FIELDS_LENGTH];

        @SuppressWarnings("unused") // Written so that the compiler keeps the loads.
        long prefetchSink;

        ThreadState(QuestionCounters.Shard counters) {
            this.counters = counters;
        }
    }

    private final FastThreadLocal<ThreadState> threadStates = new FastThreadLocal<>() {
        @Override
        protected ThreadState initialValue() {
            return new ThreadState(questionCounters.createShard());
        }
    };

    private final LogMirror mirror;
    private final QuestionCounters questionCounters;
    private CompletableFuture<?> sync = CompletableFuture.completedFuture(null);
    private volatile long nextSyncNanos = System.nanoTime();

    Responder(LogMirror mirror, QuestionCounters questionCounters) {
        this.questionCounters = questionCounters;
        this.mirror = mirror;
    }

    /**
     * Answers the first {@code provers.length} questions, and refuses those whose prover is null. A host of many networks
     * misses the cache at every step, so each pass takes one step for all questions.
     */
    void answerQuestions(@Nullable Prover[] provers, Question[] questions, AnswerWriter writer) {
        ThreadState state = threadStates.get();
        int count = provers.length;
        @Nullable CommittedPolicy[] commitments = new CommittedPolicy[count];
        Grant[] grants = new Grant[count];
        state.prefetchSink = prefetchProvers(provers, questions, commitments);
        for (int index = 0; index < count; index++) {
            Prover prover = provers[index];
            if (prover == null) {
                writer.writeRefusal(questions[index].id, Refusal.UNAVAILABLE);
                continue;
            }
            state.counters.countQuestion(prover.getGroupIndex());
            commitments[index] = admitQuestion(state, prover, questions[index], writer, true);
            grants[index] = state.admission.getGrant();
        }
        byte[] @Nullable [] entries = new byte[count][];
        for (int index = 0; index < count; index++) {
            CommittedPolicy committed = commitments[index];
            entries[index] = committed == null ? null : committed.findEntry(questions[index].subject);
        }
        state.prefetchSink += prefetchEntries(entries);
        for (int index = 0; index < count; index++) {
            CommittedPolicy committed = commitments[index];
            if (committed != null) {
                completeQuestion(state, committed, questions[index], entries[index], grants[index], writer);
            }
        }
    }

    /**
     * Loads what admission reads. Of a subject it reads only the public directory, because the time would otherwise tell
     * a neighbor from any other network, also to a querier that is then refused.
     */
    private static long prefetchProvers(
            @Nullable Prover[] provers, Question[] questions, @Nullable CommittedPolicy[] commitments) {
        long sum = 0;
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
                sum += committed.policy().asn() + budget.prefetchState();
            }
        }
        for (int index = 0; index < provers.length; index++) {
            CommittedPolicy committed = commitments[index];
            Budget budget = budgets[index];
            if (committed != null && budget != null) {
                sum += committed.prefetchTables() + budget.prefetchTokenKey();
            }
        }
        // A probe may be mispredicted, which would discard the loads after it.
        for (int index = 0; index < provers.length; index++) {
            CommittedPolicy committed = commitments[index];
            sum += committed == null ? 0 : committed.findIndex(questions[index].subject);
        }
        return sum;
    }

    private static long prefetchEntries(byte[] @Nullable [] entries) {
        long sum = 0;
        for (byte[] entry : entries) {
            sum += entry == null ? 0 : entry.length;
        }
        for (byte[] entry : entries) {
            for (int offset = CACHE_LINE_LENGTH; entry != null && offset < entry.length; offset += CACHE_LINE_LENGTH) {
                sum += entry[offset];
            }
        }
        return sum;
    }

    /** Returns the commitment whose stored entry may answer, or null if the question was refused or queued. */
    private @Nullable CommittedPolicy admitQuestion(
            ThreadState state, Prover prover, Question question, AnswerWriter writer, boolean canWaitForLog) {
        CommittedPolicy committed = prover.findAnswering(question);
        if (committed == null || !committed.canAnswer(question.subject, question.subjectEpoch)) {
            boolean isBehind = committed == null && prover.mayLackEpoch(question.proverEpoch);
            CompletableFuture<?> synced = isBehind && canWaitForLog && !state.queue.isFull(question.querier)
                    ? syncLog(prover, question)
                    : null;
            if (synced == null || (!question.awaitsSync && prover.hasOtherWriter(question.proverEpoch))) {
                writer.writeRefusal(question.id, isBehind ? Refusal.BEHIND : Refusal.UNAVAILABLE);
            } else {
                Question copy = question.copy();
                state.queue.submitTask(
                        writer.getEventLoop(), copy.querier, synced, () -> retryQuestion(state, prover, copy, writer));
            }
            return null;
        }
        Admission admission = state.admission;
        boolean isQueueFull = state.queue.isFull(question.querier);
        prover.getBudget().admit(question, committed.policy(), isQueueFull, admission);
        if (admission.refusal != null) {
            writer.writeRefusal(question.id, admission.refusal);
        } else if (admission.checkpoint == null
                && (admission.release == Release.SEED || committed.isProvider(question.subject))) {
            return committed;
        } else if (isQueueFull) {
            writer.writeRefusal(question.id, Refusal.OVERLOADED);
        } else {
            enqueueQuestion(state, prover, committed, question.copy(), writer);
        }
        return null;
    }

    /**
     * All questions share one sync at a time. None starts for one interval after one that did not bring the cited
     * epoch, so that invented epochs at most double the host's syncs.
     */
    private synchronized CompletableFuture<?> syncLog(Prover prover, Question question) {
        int epoch = question.proverEpoch;
        if (sync.isDone() && System.nanoTime() - nextSyncNanos >= 0) {
            sync = prover.syncNow().whenComplete((view, failure) -> {
                if (prover.mayLackEpoch(epoch)) {
                    int hostCount = mirror.getView().directory().getHostCount();
                    nextSyncNanos =
                            System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(LogMirror.getIntervalMillis(hostCount));
                }
            });
        }
        long timeoutMillis = question.awaitsSync ? LAST_SYNC_TIMEOUT_MILLIS : SYNC_TIMEOUT_MILLIS;
        return sync.thenCompose(synced -> prover.trees.whenBuilt())
                .completeOnTimeout(null, timeoutMillis, TimeUnit.MILLISECONDS);
    }

    private void retryQuestion(ThreadState state, Prover prover, Question question, AnswerWriter writer) {
        CommittedPolicy admitted = admitQuestion(state, prover, question, writer, false);
        if (admitted != null) {
            byte[] entry = admitted.findEntry(question.subject);
            completeQuestion(state, admitted, question, entry, state.admission.getGrant(), writer);
        }
    }

    /** A valid token may name a former neighbor, which has no stored {@code entry}. */
    private static void completeQuestion(
            ThreadState state,
            CommittedPolicy committed,
            Question question,
            byte @Nullable [] entry,
            Grant grant,
            AnswerWriter writer) {
        if (entry != null) {
            writeAnswer(state, question, entry, grant, writer);
        } else if (state.queue.isFull(question.querier)) {
            writer.writeRefusal(question.id, Refusal.OVERLOADED);
        } else {
            Question copy = question.copy();
            state.queue.submitTask(
                    writer.getEventLoop(),
                    copy.querier,
                    null,
                    () -> writeAnswer(state, copy, committed.computeEntry(copy.subject), grant, writer));
        }
    }

    private void enqueueQuestion(
            ThreadState state, Prover prover, CommittedPolicy committed, Question question, AnswerWriter writer) {
        CompletableFuture<?> checkpoint = state.admission.checkpoint;
        boolean isPostponed = state.admission.isPostponed;
        Grant grant = state.admission.getGrant();
        state.queue.submitTask(writer.getEventLoop(), question.querier, checkpoint, () -> {
            if (checkpoint != null && checkpoint.isCompletedExceptionally()) {
                writer.writeRefusal(question.id, Refusal.UNAVAILABLE);
            } else if (isPostponed) {
                retryQuestion(state, prover, question, writer);
            } else {
                writeAnswer(state, question, committed.computeEntry(question.subject), grant, writer);
            }
        });
    }

    private static void writeAnswer(
            ThreadState state, Question question, byte[] entry, Grant grant, AnswerWriter writer) {
        byte[] fields = state.fields;
        if (Proofs.isProvider(entry, CommittedPolicy.OPENING_OFFSET)) {
            Arrays.fill(fields, (byte) 0);
            if (grant.allowsLookupToken()) {
                System.arraycopy(entry, 0, fields, PeerClaims.LOOKUP_TOKEN_OFFSET, LookupToken.ENCODED_LENGTH);
            }
        } else {
            state.claims.writePeerFields(
                    entry,
                    0,
                    question.querier,
                    question.prover,
                    question.proverEpoch,
                    question.subject,
                    question.subjectEpoch,
                    grant.release(),
                    fields);
        }
        writer.writeAnswer(
                question.id,
                grant.answerToken(),
                fields,
                entry,
                CommittedPolicy.OPENING_OFFSET,
                entry.length - CommittedPolicy.OPENING_OFFSET);
    }
}
