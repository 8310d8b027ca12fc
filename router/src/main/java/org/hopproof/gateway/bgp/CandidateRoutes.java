package org.hopproof.gateway.bgp;

import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import java.util.Arrays;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Result;
import org.hopproof.gateway.bgp.message.UpdateParser;
import org.hopproof.gateway.format.PrefixText;
import org.hopproof.gateway.router.RouteTable;
import org.hopproof.gateway.router.RouterConnection;
import org.hopproof.gateway.router.WatchedRoutes;
import org.hopproof.node.verifier.VerdictListener;
import org.hopproof.node.verifier.Verifier;
import org.jspecify.annotations.Nullable;

/**
 * The routes that one router has sent, and what it has been told about each. A changed route is queued by its index at
 * most once and is encoded only when the socket can take it, so a slow router costs no memory and gets the latest state.
 *
 * <p>Runs on the verifier's event loop only.
 */
final class CandidateRoutes implements VerdictListener {
    private static final byte NO_VERDICT = 0;
    private static final int INITIAL_CAPACITY = 16;

    private final int asn;
    private final RouterConnection connection;
    private final ReturnedAttributes.Encoder encoder;
    private final WatchedRoutes routes;
    private final RouteTable table;
    private final IntArrayFIFOQueue sendQueue = new IntArrayFIFOQueue();
    private final Update prefix = new Update();
    private @Nullable VerdictSender sender;
    private boolean isSending;

    /** Null for a withdrawn route, which keeps its index while it is queued. */
    private @Nullable ReturnedAttributes[] attributes = new ReturnedAttributes[INITIAL_CAPACITY];

    private byte[] verdictCodes = new byte[INITIAL_CAPACITY];
    private boolean[] isQueued = new boolean[INITIAL_CAPACITY];
    private boolean[] isReturned = new boolean[INITIAL_CAPACITY];

    CandidateRoutes(int asn, int routerId, Verifier verifier, RouterConnection connection) {
        this.asn = asn;
        this.connection = connection;
        encoder = new ReturnedAttributes.Encoder(asn, routerId);
        routes = new WatchedRoutes(verifier, connection, this);
        table = routes.getTable();
    }

    /** Applies a parsed UPDATE. Malformed, internal and reflected routes replace a route as a withdrawal does. */
    void applyUpdate(UpdateParser parser) {
        Update route = parser.getRoute();
        while (parser.nextWithdrawal()) {
            withdrawRoute(route, parser.getPathId());
        }
        boolean isCandidate = parser.getAttributeError() == null
                && route.pathLength > 0
                && !encoder.isReflected(parser.getAttributes());
        route.role = RouterCommunities.findRole(route, asn);
        ReturnedAttributes shared = null;
        boolean isSharedMultiprotocol = false;
        while (parser.nextAnnouncement()) {
            if (!isCandidate) {
                withdrawRoute(route, parser.getPathId());
                continue;
            }
            if (shared == null || isSharedMultiprotocol != parser.isMultiprotocol()) {
                shared = encoder.encodeAttributes(parser);
                isSharedMultiprotocol = parser.isMultiprotocol();
            }
            announceRoute(route, parser.getPathId(), shared);
        }
    }

    private void announceRoute(Update route, int pathId, ReturnedAttributes newAttributes) {
        int index = routes.addRoute(route, pathId);
        if (index == attributes.length) {
            attributes = Arrays.copyOf(attributes, 2 * index);
            verdictCodes = Arrays.copyOf(verdictCodes, 2 * index);
            isQueued = Arrays.copyOf(isQueued, 2 * index);
            isReturned = Arrays.copyOf(isReturned, 2 * index);
        }
        if (!newAttributes.equals(attributes[index])) {
            attributes[index] = newAttributes;
            verdictCodes[index] = NO_VERDICT;
            routes.watchRoute(index, route);
        }
    }

    private void withdrawRoute(Update route, int pathId) {
        int index = table.find(route, pathId);
        if (index == RouteTable.ABSENT || attributes[index] == null) {
            return;
        }
        attributes[index] = null;
        routes.unwatchRoute(index);
        if (isReturned[index] || isQueued[index]) {
            enqueueRoute(index);
        } else {
            routes.removeRoute(index);
        }
    }

    @Override
    public void onVerdict(long routeId, Result result) {
        int index = (int) routeId;
        byte verdictCode = RouterCommunities.encodeVerdict(result);
        if (verdictCodes[index] != verdictCode) {
            verdictCodes[index] = verdictCode;
            enqueueRoute(index);
        }
    }

    @Override
    public void onFlush() {
        sendQueuedRoutes();
    }

    private void enqueueRoute(int index) {
        if (sender != null && !isQueued[index]) {
            isQueued[index] = true;
            sendQueue.enqueue(index);
        }
    }

    /** Switches to a session that holds no routes yet, or to none. */
    void setSender(@Nullable VerdictSender newSender) {
        Arrays.fill(isReturned, false);
        while (!sendQueue.isEmpty()) {
            int index = sendQueue.dequeueInt();
            isQueued[index] = false;
            if (attributes[index] == null) {
                routes.removeRoute(index);
            }
        }
        sender = newSender;
        resendRoutes();
    }

    void resendRoutes() {
        for (int index = 0; index < table.getIndexLimit(); index++) {
            if (attributes[index] != null) {
                enqueueRoute(index);
            }
        }
        sendQueuedRoutes();
    }

    /** Sends until the socket is full. A flush can report new writability and so call this method again. */
    void sendQueuedRoutes() {
        if (isSending) {
            return;
        }
        isSending = true;
        while (sender != null && sender.isWritable() && !sendQueue.isEmpty()) {
            VerdictSender target = sender;
            while (target.isWritable() && !sendQueue.isEmpty()) {
                sendRoute(sendQueue.dequeueInt(), target);
            }
            target.flush();
        }
        isSending = false;
    }

    private void sendRoute(int index, VerdictSender target) {
        isQueued[index] = false;
        ReturnedAttributes received = attributes[index];
        if (received != null && verdictCodes[index] == NO_VERDICT) {
            return;
        }
        table.readPrefix(index, prefix);
        ReturnedAttributes returned = received == null ? null : adaptAttributes(received, verdictCodes[index], target);
        if (returned != null) {
            target.writeAnnouncement(prefix, table.getPathId(index), returned, verdictCodes[index]);
        } else if (isReturned[index]) {
            target.writeWithdrawal(prefix, table.getPathId(index));
        }
        isReturned[index] = returned != null;
        if (received == null) {
            routes.removeRoute(index);
        }
    }

    /** Returns null if the session cannot carry the route. Padding a leaked route must not suppress its verdict. */
    private @Nullable ReturnedAttributes adaptAttributes(
            ReturnedAttributes received, byte verdictCode, VerdictSender target) {
        if (!target.acceptsRoute(prefix, received)) {
            connection.logWarning("cannot return " + PrefixText.format(prefix)
                    + ": the router did not negotiate ADD-PATH receive for its family, or its kind of next hop");
            return null;
        }
        if (target.hasRoomFor(received)) {
            return received;
        }
        if (RouterCommunities.isRejected(verdictCode)) {
            return encoder.encodeMinimalAttributes(received.nextHop());
        }
        connection.logWarning("cannot return " + PrefixText.format(prefix) + ": " + received.getLength()
                + " bytes of attributes exceed the message length limit; enable extended messages");
        return null;
    }

    void close() {
        sender = null;
        routes.close();
    }
}
