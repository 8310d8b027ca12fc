package org.hopproof.verifier.fetch;

import io.netty.channel.EventLoop;
import java.util.concurrent.TimeUnit;
import org.hopproof.core.verdict.Answer;
import org.hopproof.log.directory.Directory;
import org.hopproof.verifier.cache.AnswerCache;
import org.hopproof.verifier.cache.CacheLock;
import org.hopproof.verifier.cache.LinkEnd;

/**
 * After a restart, asks again those outdated ends that no lookup can replace, before a route has to wait for a distant prover.
 * It asks only with answer tokens, so it never spends a budget, and only while the event loop has few questions in flight.
 * Each pass over the cache retries the failures of the one before. Confined to one event loop.
 */
public final class LinkRefresher {
    private static final int MAX_OPEN_QUESTION_COUNT = 128;
    private static final int LINKS_PER_STEP = 1_024;
    private static final int STEP_MILLIS = 5;

    /** It doubles after each pass. */
    private static final int FIRST_PAUSE_MILLIS = 1_000;

    private static final int MAX_PASS_COUNT = 6;

    private final EventLoop eventLoop;
    private final LogReader log;
    private final QuestionDispatcher dispatcher;
    private final Querier querier;

    /** A cache that moves its links makes a pass miss some, or see them twice. */
    private int lastEnd = AnswerCache.NO_END;

    private int passCount;
    private boolean needsAnotherPass;

    public LinkRefresher(EventLoop eventLoop, LogReader log, QuestionDispatcher dispatcher, Querier querier) {
        this.eventLoop = eventLoop;
        this.log = log;
        this.dispatcher = dispatcher;
        this.querier = querier;
    }

    /** Thread-safe. */
    public void start() {
        scheduleStep(0);
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void scheduleStep(int delayMillis) {
        if (!eventLoop.isShuttingDown()) {
            eventLoop.schedule(this::runStep, delayMillis, TimeUnit.MILLISECONDS);
        }
    }

    private void runStep() {
        log.refresh();
        if (continuePass()) {
            scheduleStep(STEP_MILLIS);
        } else if (needsAnotherPass && ++passCount < MAX_PASS_COUNT) {
            needsAnotherPass = false;
            scheduleStep(FIRST_PAUSE_MILLIS << (passCount - 1));
        }
    }

    /** Returns false at the end of the pass. */
    private boolean continuePass() {
        AnswerCache cache = querier.getCache();
        try (CacheLock lock = new CacheLock()) {
            lock.lockCache(cache);
            for (int count = 0;
                    count < LINKS_PER_STEP && dispatcher.counters.openQuestionCount < MAX_OPEN_QUESTION_COUNT;
                    count++) {
                lastEnd = cache.findNextLink(lastEnd);
                if (lastEnd == AnswerCache.NO_END) {
                    return false;
                }
                refreshEnd(cache, lastEnd);
                refreshEnd(cache, lastEnd ^ 1);
            }
        }
        return true;
    }

    private void refreshEnd(AnswerCache cache, int end) {
        if (needsLiveAnswer(cache, end)) {
            needsAnotherPass = true;
            if (!cache.hasFlag(end, AnswerCache.ASKING | AnswerCache.LOOKING_UP)) {
                dispatcher.sendRefresh(querier, end);
            }
        }
    }

    private boolean needsLiveAnswer(AnswerCache cache, int end) {
        long word = cache.getWord(end);
        long otherWord = cache.getWord(end ^ 1);
        int answer = LinkEnd.getAnswerCode(word);
        boolean isOwnLeaf = cache.getAsn(end) == cache.getAsn(end ^ 1);
        Directory directory = log.getDirectory();
        if (answer == Answer.NONE.ordinal()
                || (!isOwnLeaf && cache.getAnswerToken(end) == 0)
                || (answer == Answer.PROVIDER.ordinal() && cache.getSealingHalf(end, 0) != 0)
                || Math.max(LinkEnd.getIndex(word), LinkEnd.getIndex(otherWord)) >= directory.getSize()
                || !directory.hasLeaf(LinkEnd.getIndex(word), LinkEnd.getIndex(otherWord))) {
            return false;
        }
        // Peer claims name both epochs, so the other end's new claim opens only with a new one of this end.
        return isOutdated(word)
                || (answer == Answer.PEER.ordinal()
                        && (isOutdated(otherWord) || hasUnpairedClaim(cache, end ^ 1))
                        && !hasUnpairedClaim(cache, end));
    }

    private boolean hasUnpairedClaim(AnswerCache cache, int end) {
        int epoch = log.getDirectory().getEpoch(LinkEnd.getIndex(cache.getWord(end)));
        int subjectEpoch = log.getDirectory().getEpoch(LinkEnd.getIndex(cache.getWord(end ^ 1)));
        return cache.getClaims().findClaim(cache.getAsn(end), epoch, cache.getAsn(end ^ 1), subjectEpoch) != null;
    }

    private boolean isOutdated(long word) {
        return LinkEnd.getCurrentAnswer(word, log.getDirectory()) == Answer.NONE;
    }
}
