package org.hopproof.transport;

import static org.hopproof.core.crypto.Sha256.INT;
import static org.hopproof.core.crypto.Sha256.LONG;
import static org.hopproof.relay.link.Timing.NEAR_MILLIS;
import static org.hopproof.relay.link.Timing.PROBE_INTERVAL_MILLIS;
import static org.hopproof.relay.link.Timing.REPLY_TIMEOUT_MILLIS;
import static org.hopproof.relay.link.Timing.RETRY_MILLIS;
import static org.hopproof.relay.link.Timing.SILENCE_TIMEOUT_MILLIS;
import static org.hopproof.relay.link.Timing.TIMER_MILLIS;

import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.hopproof.core.verdict.Reason;
import org.hopproof.log.directory.Directory;
import org.hopproof.relay.link.Frames;
import org.hopproof.transport.AlternateRouteSearch.Route;
import org.hopproof.transport.Peer.Health;
import org.jspecify.annotations.Nullable;

/*
 * The questions of one pass to one host travel as one message. Nothing below is reliable, so each host has a
 * retransmission timer, which restarts whenever its oldest question is answered: a host that is merely behind causes no
 * repeats. When the timer expires, a message bounces or a link closes, the questions concerned go out again on a route
 * that shares no relay with the first. If the host is silent they go to the prover's standby as well, and the first
 * reply wins. An AlternateRouteSearch then also probes the remaining routes. If the replies are only late, a RouteComparison
 * probes all of them.
 */
/** The {@link QuestionSender} of one event loop. Confined to it. */
final class RelayedSender implements QuestionSender {

    /** The most unanswered questions of an event loop to one host. */
    static final int WINDOW_SIZE = 8_192;

    private static final Refusal[] REFUSALS = Refusal.values();

    final ReplyDelays delays = new ReplyDelays();

    private final EndpointLoop loop;
    private final QuestionWriter writer;
    private final PeerTable peers;
    private final PendingQuestions pending = new PendingQuestions();
    private final Int2ObjectOpenHashMap<Destination> destinations = new Int2ObjectOpenHashMap<>(4, 0.5f);
    private final List<Destination> unflushed = new ArrayList<>();
    private final List<Destination> active = new ArrayList<>();
    private @Nullable AnswerListener listener;
    private boolean isBatchEndDue;

    /** The slot, among the prover's hosts, of the last result of {@link #chooseDestination}. */
    private int chosenSlot;

    RelayedSender(EndpointLoop loop, PeerTable peers) {
        this.loop = loop;
        this.peers = peers;
        writer = new QuestionWriter(loop, pending);
    }

    void setListener(AnswerListener newListener) {
        listener = newListener;
    }

    @Override
    public Reason sendQuestion(Directory directory, int proverIndex, Question question, int tag) {
        Destination destination = loop.links.hasReadyLink() ? chooseDestination(directory, proverIndex, 0) : null;
        if (destination == null) {
            return Reason.UNREACHABLE;
        }
        if (delays.isAtLateLimit(destination, loop.getPassMillis())) {
            destination = chooseDestinationWithinLimit(directory, proverIndex, 0);
        }
        if (destination == null || destination.attempts.getSize() >= WINDOW_SIZE) {
            return Reason.OVERLOADED;
        }
        beginAttempt(destination, pending.addQuestion(question, tag, proverIndex));
        return Reason.NONE;
    }

    /** Like {@link #chooseDestination}, without the late hosts that are at their limit. */
    private @Nullable Destination chooseDestinationWithinLimit(Directory directory, int proverIndex, int askedSlots) {
        Destination destination = chooseDestination(directory, proverIndex, askedSlots);
        return destination != null && delays.isAtLateLimit(destination, loop.getPassMillis())
                ? chooseDestinationWithinLimit(directory, proverIndex, askedSlots | 1 << chosenSlot)
                : destination;
    }

    @Override
    public int getRoundTripMillis(Directory directory, int proverIndex) {
        Destination destination = chooseDestination(directory, proverIndex, 0);
        return destination == null ? 0 : destination.peer.getRoundTripMillis();
    }

    @Override
    public int getQueueDelayMillis() {
        return pending.getIncompleteCount() == 0 ? 0 : delays.getAdmissionMillis();
    }

    /**
     * Returns the healthiest, then a ready one, then the fastest to reply, of the prover's hosts outside the mask {@code askedSlots}.
     * It probes those that are worse than usual, so that the questions can return.
     */
    private @Nullable Destination chooseDestination(Directory directory, int proverIndex, int askedSlots) {
        Destination best = null;
        int bestRank = Integer.MAX_VALUE;
        for (int slot = 0; slot < Directory.SLOT_COUNT && bestRank > 0; slot++) {
            int hostIndex = directory.getHostIndex(proverIndex, slot);
            Destination candidate =
                    hostIndex < 0 || (askedSlots & 1 << slot) != 0 ? null : findDestination(directory, hostIndex);
            if (candidate != null) {
                Health health = candidate.peer.getHealth();
                boolean isWarmingUp = candidate.peer.isWarmingUp();
                int delayMillis = candidate.peakDelay.getMillis(loop.getPassMillis());
                int rank = health.ordinal() << 17
                        | (isWarmingUp ? 1 << 16 : 0)
                        | (candidate.peer.getRoundTripMillis() + delayMillis) / NEAR_MILLIS;
                if (health != Health.HEALTHY || isWarmingUp || delayMillis > 0) {
                    probeIfDue(candidate);
                }
                if (health != Health.DOWN && rank < bestRank) {
                    best = candidate;
                    bestRank = rank;
                    chosenSlot = slot;
                }
            }
        }
        return best;
    }

    private @Nullable Destination findDestination(Directory directory, int hostIndex) {
        Destination destination = destinations.get(hostIndex);
        if (destination != null && destination.directoryHeight == directory.getHeight()) {
            return destination;
        }
        Peer peer = peers.findPeer(hostIndex);
        if (peer == null) {
            return null;
        }
        destination = getDestination(peer);
        destination.directoryHeight = directory.getHeight();
        return destination;
    }

    /** A peer under new keys has lost the questions that were sent under the old ones. */
    Destination getDestination(Peer peer) {
        Destination destination = destinations.get(peer.hostIndex);
        if (destination == null) {
            int probeMillis = loop.readMillis() - PROBE_INTERVAL_MILLIS;
            destination = new Destination(peer, peer.ownIndex + loop.slot, probeMillis);
            destinations.put(peer.hostIndex, destination);
        } else if (destination.peer != peer) {
            destination.peer = peer;
            destination.recordReply();
            destination.restartTimer();
            repeatAttempts(destination, id -> true, false);
        }
        return destination;
    }

    private void beginAttempt(Destination destination, int handle) {
        pending.beginAttempt(handle, chosenSlot);
        delays.countAttempt(destination, loop.getPassMillis());
        if (destination.attempts.getSize() == 0) {
            destination.restartTimer();
        }
        queueFlush(destination);
        destination.attempts.addAttempt(handle, loop.getPassMillis());
        if (!destination.isActive) {
            destination.isActive = true;
            active.add(destination);
            loop.scheduleTimer();
        }
    }

    private void queueFlush(Destination destination) {
        if (!destination.isQueuedForFlush) {
            destination.isQueuedForFlush = true;
            unflushed.add(destination);
            loop.scheduleFlush();
        }
    }

    void endBatch() {
        if (isBatchEndDue && listener != null) {
            isBatchEndDue = false;
            listener.onAnswerBatchEnd();
        }
    }

    /** Sends the questions of this pass. Those that have no route wait for the timer. */
    void flushQuestions() {
        for (int index = 0; index < unflushed.size(); index++) {
            Destination destination = unflushed.get(index);
            destination.isQueuedForFlush = false;
            Session session = destination.peer.findOutbound();
            RelayLinks.RelayLink link = destination.chooseRoute(loop.links, loop.getPassMillis());
            if (session == null) {
                deriveSession(destination);
            } else if (link != null) {
                writer.flushDestination(destination, session, link);
            }
        }
        unflushed.clear();
    }

    /** A key agreement takes as long as a hundred questions, and a full table can need thousands at once. */
    private void deriveSession(Destination destination) {
        if (destination.isDeriving) {
            return;
        }
        destination.isDeriving = true;
        Peer peer = destination.peer;
        loop.transport.executeInBackground(() -> {
            boolean isKeyUsable = peer.deriveOutbound() != null;
            loop.execute(() -> {
                destination.isDeriving = false;
                if (isKeyUsable || destination.peer != peer) {
                    destination.restartTimer();
                    queueFlush(destination);
                } else {
                    peer.degradeHealth(Health.DOWN);
                    failAllAttempts(destination);
                }
            });
        });
    }

    /** Sends an empty message, on another route than the last that failed, unless questions or a probe are under way. */
    void probePeer(Peer peer) {
        probeIfDue(getDestination(peer));
    }

    private void probeIfDue(Destination destination) {
        if (destination.attempts.getSize() > 0) {
            return;
        }
        int nowMillis = loop.readMillis();
        if (Integer.compareUnsigned(nowMillis - destination.probeMillis, PROBE_INTERVAL_MILLIS) < 0) {
            return;
        }
        destination.probeMillis = nowMillis;
        if (destination.peer.getHealth().compareTo(Health.SUSPECT) >= 0) {
            destination.avoidRoute(destination.localRelay, destination.remoteRelay, nowMillis);
        }
        destination.isProbeDue = true;
        queueFlush(destination);
    }

    /** Handles the opened reply message of {@code peer} in the codec's buffer, and returns the number of replies. */
    int receiveReplies(Peer peer, ByteBuf header, int length, int nowMillis) {
        byte[] content = loop.buffers.codec.plaintext;
        int replyLength = length < Messages.REPLY_HEADER_LENGTH ? 0 : Messages.readShort(content, 0);
        if (replyLength < Messages.OPENING) {
            return 0;
        }
        Destination destination = getDestination(peer);
        peer.recordReply(content[Messages.IS_WARMING_UP] != 0);
        destination.recordReply();
        boolean isEmpty = length < Messages.REPLY_HEADER_LENGTH + replyLength;
        if (isEmpty || destination.alternateRouteSearch != null) {
            destination.recordReplyRoute(
                    new Route(header.getInt(Frames.TARGET_RELAY), header.getInt(Frames.SOURCE_RELAY)),
                    isEmpty,
                    nowMillis);
        }
        if (Messages.hasTime(length - Messages.REPLY_HEADER_LENGTH, replyLength)) {
            int peerMillis = Messages.readTime(content, length);
            int ownMillis = loop.readExpiryClock();
            if (isEmpty && peer.clock.isFirstEstimateWrong(peerMillis, ownMillis)) {
                repeatAttempts(destination, id -> true, false);
            }
            peer.clock.recordTime(peerMillis, ownMillis);
        }
        int echoedTime = (int) INT.get(content, Messages.ECHOED_TIME);
        if (echoedTime != Messages.NO_TIME
                && header.getInt(Frames.TARGET_RELAY) == destination.localRelay
                && header.getInt(Frames.SOURCE_RELAY) == destination.remoteRelay) {
            destination.peakDelay.addSample(loop.readExpiryClock() - echoedTime - peer.getRoundTripMillis(), nowMillis);
        }
        // A reply that its repetition on another route has overtaken speaks against its own route.
        if (isEmpty
                || destination.attempts.findHandle((int) INT.get(content, Messages.REPLY_HEADER_LENGTH))
                        != AttemptRing.ABSENT) {
            destination.confirmRoute(header.getInt(Frames.TARGET_RELAY), header.getInt(Frames.SOURCE_RELAY));
            destination.recordAccess(
                    header.getInt(Frames.SOURCE_RELAY), content[Messages.ACCESS_MILLIS] & 0xFF, nowMillis);
        }
        int count = 0;
        int delayMillis = 0;
        for (int offset = Messages.REPLY_HEADER_LENGTH; offset + replyLength <= length; offset += replyLength) {
            int id = (int) INT.get(content, offset);
            int handle = destination.attempts.findHandle(id);
            if (handle != AttemptRing.ABSENT) {
                if (count++ == 0) {
                    delayMillis = recordDelay(destination, id, nowMillis);
                }
                receiveReply(destination, id, handle, content, offset, replyLength);
            }
        }
        if (delayMillis >= LateReplyDetector.LATE_DELAY_MILLIS && delays.isOutlier(delayMillis)) {
            writer.compareRoutes(destination, false, nowMillis);
        }
        return count;
    }

    private void receiveReply(
            Destination destination, int id, int handle, byte[] content, int offset, int replyLength) {
        if (id == destination.attempts.getOldestId()) {
            destination.restartTimer();
        }
        int outcome = Messages.readShort(content, offset + Messages.OUTCOME);
        if (outcome == Refusal.BEHIND.ordinal()) {
            markBehind(destination, handle);
        }
        if (outcome < Messages.MIN_OPENING_LENGTH || Messages.OPENING + outcome > replyLength) {
            failAttempt(destination, id, getReason(outcome));
            return;
        }
        destination.attempts.removeAttempt(id);
        int tag = pending.isComplete(handle) ? -1 : pending.completeQuestion(handle);
        pending.endAttempt(handle);
        if (tag >= 0 && listener != null) {
            long answerToken = (long) LONG.get(content, offset + Messages.ANSWER_TOKEN);
            isBatchEndDue = true;
            loop.scheduleFlush();
            listener.onAnswer(tag, answerToken, content, offset + Messages.PEER_FIELDS, outcome);
        }
    }

    private void markBehind(Destination destination, int handle) {
        Directory directory = peers.getDirectory();
        for (int slot = 0; slot < Directory.SLOT_COUNT; slot++) {
            if (directory.getHostIndex(pending.getProverIndex(handle), slot) == destination.hostIndex) {
                pending.markBehind(handle, slot);
            }
        }
    }

    private static Reason getReason(int outcome) {
        if (outcome >= REFUSALS.length) {
            return Reason.BAD_PROOF;
        }
        return switch (REFUSALS[outcome]) {
            case UNAVAILABLE, UNAUTHORIZED, BEHIND -> Reason.UNREACHABLE;
            case BUDGET_EXCEEDED -> Reason.BUDGET_EXCEEDED;
            case OVERLOADED -> Reason.OVERLOADED;
        };
    }

    /** Returns the time that attempt {@code id} took beyond the round trip. */
    private int recordDelay(Destination destination, int id, int nowMillis) {
        Peer peer = destination.peer;
        int elapsedMillis = nowMillis - destination.attempts.getStartMillis(id);
        int roundTripMillis = peer.getRoundTripMillis();
        int delayMillis = elapsedMillis - roundTripMillis;
        // A host can reply ahead of the question, and the relay's other hosts share the estimate, so only a probe sets
        // it.
        if (elapsedMillis + NEAR_MILLIS < peer.getRelayRoundTrip().getMillis()) {
            peer.getRelayRoundTrip().requestSample();
        }
        delays.addDelaySample(destination, delayMillis, nowMillis);
        return delayMillis;
    }

    /** Ends an attempt. The question fails with it unless another of the prover's hosts can still answer. */
    private void failAttempt(Destination destination, int id, Reason reason) {
        int handle = destination.attempts.findHandle(id);
        destination.attempts.removeAttempt(id);
        if (reason == Reason.UNREACHABLE || reason == Reason.OVERLOADED) {
            retryAtOtherHost(handle);
        }
        boolean isFinal = !pending.isComplete(handle) && pending.getAttemptCount(handle) == 1;
        int tag = isFinal ? pending.completeQuestion(handle) : -1;
        pending.endAttempt(handle);
        if (isFinal && listener != null) {
            isBatchEndDue = true;
            loop.scheduleFlush();
            listener.onFailure(tag, reason);
        }
    }

    /** Asks a host that was not asked yet. If none is left, one that lacked the epoch is asked again, once, to wait for its sync. */
    private void retryAtOtherHost(int handle) {
        if (pending.isComplete(handle)) {
            return;
        }
        Directory directory = peers.getDirectory();
        int proverIndex = pending.getProverIndex(handle);
        Destination other = chooseDestinationWithinLimit(directory, proverIndex, pending.getAskedSlots(handle));
        int behindSlots = pending.getBehindSlots(handle);
        if (other == null && behindSlots != 0 && pending.markAwaitsSync(handle)) {
            other = chooseDestinationWithinLimit(directory, proverIndex, ~behindSlots);
        }
        if (other != null) {
            beginAttempt(other, handle);
        }
    }

    /** Sends the selected attempts again, at the end of this pass. */
    private void repeatAttempts(Destination destination, IntPredicate selector, boolean asksOtherHost) {
        AttemptRing attempts = destination.attempts;
        destination.firstUnsentId = attempts.getOldestId();
        for (int id = attempts.getOldestId(), endId = attempts.getNextId(); id != endId; id++) {
            int handle = attempts.findHandle(id);
            if (handle != AttemptRing.ABSENT && !pending.isComplete(handle) && selector.test(id)) {
                attempts.setRelays(id, AttemptRing.UNSENT, AttemptRing.UNSENT);
                queueFlush(destination);
                if (asksOtherHost) {
                    retryAtOtherHost(handle);
                }
            }
        }
    }

    /** The listener may ask again, and those questions stay. */
    private void failAllAttempts(Destination destination) {
        destination.resetSilence();
        AttemptRing attempts = destination.attempts;
        for (int id = attempts.getOldestId(), endId = attempts.getNextId(); id != endId; id++) {
            if (attempts.findHandle(id) != AttemptRing.ABSENT) {
                failAttempt(destination, id, Reason.UNREACHABLE);
            }
        }
    }

    /** A bounce is not authenticated, so it counts only from the host's own relays, which could drop the message anyway. */
    void receiveBounce(int hostIndex, int localRelay, int remoteRelay, boolean isHostAbsent, int nowMillis) {
        Destination destination = destinations.get(hostIndex);
        if (destination == null || !destination.peer.route.hasRelay(remoteRelay)) {
            return;
        }
        AttemptRing attempts = destination.attempts;
        destination.avoidRoute(isHostAbsent ? -1 : localRelay, remoteRelay, nowMillis);
        if (destination.recordBounce(loop.links, localRelay, remoteRelay, isHostAbsent)) {
            destination.peer.degradeHealth(Health.DOWN);
            failAllAttempts(destination);
        } else {
            repeatAttempts(
                    destination,
                    id -> attempts.getLocalRelay(id) == localRelay && attempts.getRemoteRelay(id) == remoteRelay,
                    isHostAbsent);
        }
    }

    void handleLinkClose(int relayIndex) {
        for (int index = 0; index < active.size(); index++) {
            Destination destination = active.get(index);
            if (loop.links.hasReadyLink()) {
                repeatAttempts(destination, id -> destination.attempts.getLocalRelay(id) == relayIndex, false);
            } else {
                failAllAttempts(destination);
            }
        }
    }

    /** Returns whether questions are still outstanding. */
    boolean checkTimeouts(int elapsedMillis, int nowMillis) {
        writer.allowComparison();
        for (int index = 0; index < active.size(); index++) {
            checkTimeouts(active.get(index), elapsedMillis, nowMillis);
        }
        active.removeIf(destination -> {
            destination.isActive = destination.attempts.getSize() > 0;
            return !destination.isActive;
        });
        delays.updateCounts(active, nowMillis);
        return !active.isEmpty();
    }

    private void checkTimeouts(Destination destination, int elapsedMillis, int nowMillis) {
        AttemptRing attempts = destination.attempts;
        while (attempts.getSize() > 0
                && (pending.isComplete(attempts.findHandle(attempts.getOldestId()))
                        || nowMillis - attempts.getStartMillis(attempts.getOldestId()) > REPLY_TIMEOUT_MILLIS)) {
            failAttempt(destination, attempts.getOldestId(), Reason.TIMEOUT);
        }
        if (attempts.getSize() == 0) {
            destination.alternateRouteSearch = null;
            destination.comparison = null;
            return;
        }
        if (destination.advanceSearch(elapsedMillis, nowMillis)) {
            destination.restartTimer();
            repeatAttempts(destination, id -> true, false);
            return;
        }
        destination.waitMillis += elapsedMillis;
        destination.silenceMillis += destination.isReplyDue ? elapsedMillis : 0;
        int roundTripMillis = destination.peer.getRoundTripMillis();
        int expectedMillis = roundTripMillis
                + roundTripMillis / 4
                + Math.max(loop.links.getBatchingMillis(), 2 * delays.getExpectedMillis(destination, nowMillis));
        int retryMillis = RETRY_MILLIS + expectedMillis;
        if (destination.silenceMillis > SILENCE_TIMEOUT_MILLIS + 2 * expectedMillis) {
            destination.peer.degradeHealth(Health.DOWN);
            failAllAttempts(destination);
        } else if (destination.waitMillis > retryMillis << Math.max(0, destination.retryCount - 1)
                || (destination.silenceMillis > retryMillis && !destination.hasRetriedSilence)) {
            destination.waitMillis = 0;
            destination.isRouteChecked = false;
            destination.retryCount++;
            boolean isSilent = destination.silenceMillis > retryMillis - RETRY_MILLIS / 2;
            rerouteOverdue(
                    destination, isSilent, nowMillis - (isSilent ? 0 : retryMillis - 2 * TIMER_MILLIS), nowMillis);
        } else if (!destination.isRouteChecked && destination.waitMillis > Math.max(expectedMillis, RETRY_MILLIS / 2)) {
            checkRoute(destination, nowMillis);
        }
    }

    /**
     * Probes the relays of an overdue attempt ahead of the retry, so that a working one is cleared by then. Otherwise, of the
     * routes (A, B) and (C, A) each would be retried on the other, and a failed A would block both.
     */
    private void checkRoute(Destination destination, int nowMillis) {
        destination.isRouteChecked = true;
        AttemptRing attempts = destination.attempts;
        int oldestId = attempts.getOldestId();
        if (attempts.getLocalRelay(oldestId) != AttemptRing.UNSENT) {
            loop.links.suspectRoute(attempts.getLocalRelay(oldestId), attempts.getRemoteRelay(oldestId), nowMillis);
        }
    }

    /** A host that still replies has lost a message or waits for its ledger. Its standby would charge a second time. */
    private void rerouteOverdue(Destination destination, boolean isSilent, int latestStartMillis, int nowMillis) {
        AttemptRing attempts = destination.attempts;
        int localRelay = attempts.getLocalRelay(attempts.getOldestId());
        int remoteRelay = attempts.getRemoteRelay(attempts.getOldestId());
        if (localRelay != AttemptRing.UNSENT) {
            destination.avoidRoute(localRelay, remoteRelay, nowMillis);
            // The reply of a slow route may still come first and end the avoidance, so the routes are measured.
            for (int relayIndex : destination.peer.route.relayIndexes()) {
                loop.links.compareRoutes(relayIndex, nowMillis);
            }
            if (isSilent && destination.alternateRouteSearch == null) {
                destination.alternateRouteSearch = new AlternateRouteSearch(new Route(localRelay, remoteRelay));
            }
        }
        if (isSilent) {
            destination.hasRetriedSilence = true;
            destination.peer.degradeHealth(Health.SUSPECT);
        }
        repeatAttempts(
                destination,
                id -> attempts.getStartMillis(id) - latestStartMillis <= 0
                        || loop.links.isSuspect(attempts.getLocalRelay(id))
                        || loop.links.isSuspect(attempts.getRemoteRelay(id)),
                isSilent);
    }
}
