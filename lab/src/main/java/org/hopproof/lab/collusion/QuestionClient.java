package org.hopproof.lab.collusion;

import io.netty.channel.EventLoop;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.hopproof.core.Labels;
import org.hopproof.core.proof.LeafAddress;
import org.hopproof.core.verdict.Reason;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.MemberEndpoint;
import org.hopproof.log.directory.Directory;
import org.hopproof.transport.AnswerListener;
import org.hopproof.transport.Question;
import org.hopproof.transport.QuestionSender;

/**
 * Sends hop questions to a lab through its relays, as members that run no node. One
 * thread at a time may call it.
 */
final class QuestionClient implements AutoCloseable {
    static final int DEFAULT_WINDOW = 1_024;

    private static final long RETRY_DELAY_MILLIS = 20;
    private static final long TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(5);

    /** {@code bytes} holds the peer fields and the opening, and is empty if the budget refused the question. */
    record Reply(Question question, byte[] bytes) {
        boolean isAnswered() {
            return bytes.length > 0;
        }
    }

    private final MemberEndpoint endpoint;
    private final EventLoop eventLoop;
    private final QuestionSender sender;
    private volatile Directory directory;
    private volatile Batch batch = new Batch(List.of(), 1);

    /** Admits {@code queriers}, which must be listed and not be members. */
    QuestionClient(Lab lab, int[] queriers) throws IOException {
        endpoint = MemberEndpoint.admit(lab, queriers);
        eventLoop = endpoint.getEventLoop();
        directory = endpoint.getMirror().getView().directory();
        AnswerListener listener = new AnswerListener() {
            @Override
            public void onAnswer(int tag, long answerToken, byte[] bytes, int offset, int openingLength) {
                batch.addReply(tag, Arrays.copyOfRange(bytes, offset, offset + PEER_FIELDS_LENGTH + openingLength));
            }

            @Override
            public void onFailure(int tag, Reason reason) {
                batch.addFailure(tag, reason);
            }
        };
        sender = endpoint.createSender(listener);
    }

    Directory syncDirectory() {
        directory = endpoint.getMirror().syncNow().join().directory();
        return directory;
    }

    /** Returns the leaf that a question for the current epoch is about. */
    LeafAddress locateLeaf(Question question) {
        Directory known = directory;
        return known.locateLeaf(known.findIndex(question.prover), known.findIndex(question.subject), new LeafAddress());
    }

    /** Returns a question without tokens for the current epochs. */
    Question createQuestion(int querier, int prover, int subject) {
        Question question = new Question();
        question.querier = querier;
        question.prover = prover;
        question.subject = subject;
        question.proverEpoch = directory.getEpoch(directory.findIndex(prover));
        question.subjectEpoch = directory.getEpoch(directory.findIndex(subject));
        return question;
    }

    /**
     * Sends the questions in order, at most {@code window} at a time, and returns their replies in the same order. A
     * question that fails for any reason but the budget is sent again.
     */
    List<Reply> sendQuestions(List<Question> questions, int window) {
        Batch started = new Batch(questions, window);
        batch = started;
        eventLoop.execute(started::fillWindow);
        return started.result.join();
    }

    @Override
    public void close() {
        endpoint.close();
    }

    /** The state of one call, confined to the event loop. */
    private final class Batch {
        final CompletableFuture<List<Reply>> result = new CompletableFuture<>();
        final IntArrayFIFOQueue unsent = new IntArrayFIFOQueue();
        final long deadlineNanos = System.nanoTime() + TIMEOUT_NANOS;
        final List<Question> questions;
        final int window;
        final Reply[] replies;
        int outstandingCount;
        boolean isSendScheduled;

        Batch(List<Question> questions, int window) {
            this.questions = questions;
            this.window = window;
            replies = new Reply[questions.size()];
            IntStream.range(0, questions.size()).forEach(unsent::enqueue);
        }

        void fillWindow() {
            isSendScheduled = false;
            while (!unsent.isEmpty() && outstandingCount < window) {
                int tag = unsent.firstInt();
                Question question = questions.get(tag);
                Reason reason = sender.sendQuestion(directory, directory.findIndex(question.prover), question, tag);
                if (reason != Reason.NONE) {
                    scheduleRetry(reason);
                    return;
                }
                unsent.dequeueInt();
                outstandingCount++;
            }
            if (outstandingCount == 0) {
                result.complete(Arrays.asList(replies));
            }
        }

        void addReply(int tag, byte[] bytes) {
            replies[tag] = new Reply(questions.get(tag), bytes);
            outstandingCount--;
            scheduleSend(0);
        }

        void addFailure(int tag, Reason reason) {
            if (reason == Reason.BUDGET_EXCEEDED) {
                addReply(tag, new byte[0]);
                return;
            }
            outstandingCount--;
            unsent.enqueue(tag);
            scheduleRetry(reason);
        }

        void scheduleRetry(Reason reason) {
            if (System.nanoTime() - deadlineNanos > 0) {
                result.completeExceptionally(
                        new IOException("questions to the lab keep failing: " + Labels.format(reason)));
            } else {
                scheduleSend(RETRY_DELAY_MILLIS);
            }
        }

        void scheduleSend(long delayMillis) {
            if (!isSendScheduled) {
                isSendScheduled = true;
                eventLoop.schedule(this::fillWindow, delayMillis, TimeUnit.MILLISECONDS);
            }
        }
    }
}
