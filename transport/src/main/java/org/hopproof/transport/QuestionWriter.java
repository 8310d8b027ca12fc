package org.hopproof.transport;

import static org.hopproof.core.crypto.Sha256.INT;

import io.netty.buffer.ByteBuf;
import org.hopproof.relay.link.Frames;
import org.hopproof.transport.AlternateRouteSearch.Route;

/** Writes one event loop's messages to other hosts: its unsent questions, and the probes that compare routes. Confined to it. */
final class QuestionWriter {
    private static final int MAX_MESSAGE_LENGTH = 128 * Messages.QUESTION_LENGTH;

    private final EndpointLoop loop;
    private final PendingQuestions pending;

    /** Allows one comparison between two timers, since a stall of this loop makes the replies of all hosts late. */
    private boolean hasStartedComparison;

    QuestionWriter(EndpointLoop loop, PendingQuestions pending) {
        this.loop = loop;
        this.pending = pending;
    }

    /** Follows each expiry of the event loop's timer. */
    void allowComparison() {
        hasStartedComparison = false;
    }

    /** Sends what is due to {@code destination}, whose chosen route starts with {@code link}. */
    void flushDestination(Destination destination, Session session, RelayLinks.RelayLink link) {
        sendUnsent(destination, session, link);
        int probedRelay = destination.pollRelayToProbe(loop.getPassMillis());
        if (probedRelay >= 0) {
            sendContent(destination, session, link, probedRelay, 0);
        }
        probeAlternateRoutes(destination, session);
        if (destination.isAlternateRouteCheckDue(loop.getPassMillis())) {
            compareRoutes(destination, true, loop.getPassMillis());
        }
    }

    /** Sends an empty message on each route that has carried neither the overdue questions nor their repetition. */
    private void probeAlternateRoutes(Destination destination, Session session) {
        AlternateRouteSearch search = destination.alternateRouteSearch;
        if (search == null || !search.probedRoutes.isEmpty()) {
            return;
        }
        for (int position = 0; position < loop.links.getRelayCount(); position++) {
            RelayLinks.RelayLink link = loop.links.findReadyLink(position);
            for (int remoteRelay : destination.peer.route.relayIndexes()) {
                if (link != null
                        && !search.overdueRoute.hasRelays(link.relayIndex, remoteRelay)
                        && (link.relayIndex != destination.localRelay || remoteRelay != destination.remoteRelay)) {
                    Route route = new Route(link.relayIndex, remoteRelay);
                    search.probedRoutes.add(route);
                    destination.probes.addProbe(route, loop.getPassMillis());
                    sendContent(destination, session, link, remoteRelay, 0);
                }
            }
        }
    }

    /** Follows a late reply, or checks the alternate route. A host that has no further question gets no probes. */
    void compareRoutes(Destination destination, boolean isAlternateRouteCheck, int nowMillis) {
        Session session = destination.peer.findOutbound();
        if (session == null || hasStartedComparison || destination.attempts.getSize() == 0) {
            return;
        }
        RouteComparison comparison = destination.startComparison(loop.links, isAlternateRouteCheck, nowMillis);
        if (comparison == null) {
            return;
        }
        hasStartedComparison = true;
        int targetSlot = destination.targetSlot;
        for (Route route : comparison.probedRoutes) {
            RelayLinks.RelayLink link = loop.links.findLinkTo(route.localRelay());
            if (link != null) {
                // One event loop of the host answers all probes, so that a busy one delays them equally.
                destination.targetSlot = targetSlot;
                destination.probes.addProbe(route, nowMillis);
                sendContent(destination, session, link, route.remoteRelay(), 0);
            }
        }
    }

    private void sendUnsent(Destination destination, Session session, RelayLinks.RelayLink link) {
        AttemptRing attempts = destination.attempts;
        byte[] content = loop.buffers.questions;
        int length = 0;
        int oldestId = attempts.getOldestId();
        for (int id = destination.firstUnsentId - oldestId < 0 ? oldestId : destination.firstUnsentId;
                id != attempts.getNextId();
                id++) {
            int handle = attempts.findHandle(id);
            if (handle != AttemptRing.ABSENT && attempts.getLocalRelay(id) == AttemptRing.UNSENT) {
                attempts.setRelays(id, destination.localRelay, destination.remoteRelay);
                INT.set(content, length, id);
                pending.copyEncoding(handle, content, length + Integer.BYTES);
                length += Messages.QUESTION_LENGTH;
                if (length == MAX_MESSAGE_LENGTH) {
                    sendMessage(destination, session, link, length);
                    length = 0;
                }
            }
        }
        destination.firstUnsentId = attempts.getNextId();
        if (length > 0 || destination.isProbeDue) {
            sendMessage(destination, session, link, length);
        }
    }

    private void sendMessage(Destination destination, Session session, RelayLinks.RelayLink link, int length) {
        destination.isReplyDue = true;
        destination.isProbeDue = false;
        int contentLength = length == 0
                ? 0
                : destination.peer.clock.appendExpiry(loop.buffers.questions, length, loop.readExpiryClock());
        sendContent(destination, session, link, destination.remoteRelay, contentLength);
    }

    private void sendContent(
            Destination destination, Session session, RelayLinks.RelayLink link, int remoteRelay, int length) {
        byte[] content = loop.buffers.questions;
        int contentLength = Messages.appendTime(content, length, loop.readExpiryClock() | 1);
        ByteBuf frame =
                loop.buffers.codec.sealQuestions(session, destination.peer.keyHint, loop.slot, content, contentLength);
        Frames.setTarget(
                frame, Frames.QUESTIONS, loop.slot, destination.hostIndex, destination.targetSlot++, remoteRelay);
        link.sendFrame(loop.eventLoop, destination.hostIndex, frame);
    }
}
