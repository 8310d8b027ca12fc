package org.hopproof.router.bgp;

import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.hopproof.core.path.Update;
import org.hopproof.formats.bgp.ByteWriter;
import org.hopproof.formats.bgp.Family;
import org.hopproof.formats.text.PrefixText;
import org.hopproof.router.bgp.Alternatives.Alternative;
import org.hopproof.router.session.RouteVerdict;
import org.hopproof.router.session.RouterConnection;
import org.jspecify.annotations.Nullable;

/**
 * What a router has been told about its {@link CandidateRoutes}. It gets nothing for a prefix without a rejected route.
 * For any other prefix it gets a rejection, which outranks the routes as received, and the {@link Alternatives}, which
 * outrank the rejection. In strict mode it gets every route with its verdict instead.
 *
 * <p>A changed route is queued by its index at most once and is encoded only when the socket can take it, so a slow
 * router costs no memory and gets the latest state. Runs on the connection's event loop only.
 */
final class ReturnedRoutes {
    private static final int NOT_RETURNED = 0;

    /** The router holds a copy whose attributes have since been replaced. */
    private static final int OUTDATED = -1;

    private static final byte QUEUED = 1;

    /** The route's prefix has not been sent since the route changed. */
    private static final byte DIRTY = 2;

    /** The route is among the alternatives of the prefix that is being sent. */
    private static final byte SELECTED = 4;

    private final CandidateRoutes routes;
    private final RouterConnection connection;
    private final IntArrayFIFOQueue sendQueue = new IntArrayFIFOQueue();
    private final IntArrayList siblings = new IntArrayList();
    private final Update prefix = new Update();
    private @Nullable VerdictSender sender;
    private boolean isSending;
    private byte[] flags = {};

    /** The verdict code that the router holds, below the rank of an external alternative. */
    private int[] returnedStates = {};

    /** Sets of families: those whose first table is still arriving, is complete, and has been answered in full. */
    private int awaitedFamilies;

    private int completeFamilies;
    private int answeredFamilies;

    ReturnedRoutes(CandidateRoutes routes, int awaitedFamilies, RouterConnection connection) {
        this.routes = routes;
        this.awaitedFamilies = awaitedFamilies;
        this.connection = connection;
    }

    void setCapacity(int capacity) {
        flags = Arrays.copyOf(flags, capacity);
        returnedStates = Arrays.copyOf(returnedStates, capacity);
    }

    /** Handles an announcement or a withdrawal, and returns whether the route is queued. */
    boolean onRouteChange(int index) {
        if (returnedStates[index] != NOT_RETURNED) {
            returnedStates[index] = OUTDATED;
            enqueueRoute(index);
        } else if (sender != null && (sender.isStrict ? hasVerdict(index) : hasRejectedSibling(index))) {
            enqueueRoute(index);
        }
        return (flags[index] & QUEUED) != 0;
    }

    void onVerdict(int index, boolean wasRejected) {
        if (sender != null && (sender.isStrict || wasRejected || routes.isRejected(index))) {
            routes.prefetchRoute(index);
            enqueueRoute(index);
        }
    }

    /** A rejection that is sent before the prefix's other routes have arrived would leave it without a route. */
    void onEndOfRib(Family family) {
        completeFamilies |= family.getMask();
        if (family.isIn(awaitedFamilies)) {
            awaitedFamilies &= ~family.getMask();
            enqueueAllRoutes();
        }
    }

    /** Switches to a session that holds no routes yet, or to none. */
    void setSender(@Nullable VerdictSender newSender) {
        Arrays.fill(returnedStates, NOT_RETURNED);
        while (!sendQueue.isEmpty()) {
            releaseRoute(sendQueue.dequeueInt());
        }
        sender = newSender;
        answeredFamilies = 0;
        enqueueAllRoutes();
        sendQueuedRoutes();
    }

    void resendRoutes() {
        for (int index = 0; index < returnedStates.length; index++) {
            if (returnedStates[index] != NOT_RETURNED) {
                onRouteChange(index);
            }
        }
        sendQueuedRoutes();
    }

    void close() {
        sender = null;
    }

    private boolean hasVerdict(int index) {
        return routes.getAttributes(index) != null && !routes.store.isPending(index);
    }

    private boolean hasRejectedSibling(int firstIndex) {
        int index = firstIndex;
        while (!routes.isRejected(index)) {
            index = routes.prefixes.getNextIndex(index);
            if (index == firstIndex) {
                return false;
            }
        }
        return true;
    }

    private void enqueueAllRoutes() {
        for (int index = 0; sender != null && index < routes.getCapacity(); index++) {
            if (sender.isStrict ? hasVerdict(index) : routes.isRejected(index)) {
                enqueueRoute(index);
            }
        }
    }

    private void enqueueRoute(int index) {
        if ((flags[index] & QUEUED) == 0) {
            sendQueue.enqueue(index);
        }
        flags[index] = QUEUED | DIRTY;
    }

    private void releaseRoute(int index) {
        flags[index] = 0;
        if (routes.getAttributes(index) == null) {
            routes.store.removeRoute(index);
        }
    }

    /** Sends until the socket is full. A flush can report new writability and so call this method again. */
    void sendQueuedRoutes() {
        if (isSending) {
            return;
        }
        isSending = true;
        while (sender != null && sender.isWritable() && (!sendQueue.isEmpty() || isEndOfRibDue())) {
            VerdictSender target = sender;
            while (target.isWritable() && !sendQueue.isEmpty()) {
                int index = sendQueue.dequeueInt();
                if ((flags[index] & DIRTY) != 0) {
                    sendChanges(index, target);
                }
                releaseRoute(index);
            }
            if (sendQueue.isEmpty() && isEndOfRibDue()) {
                target.writeEndOfRib(completeFamilies & ~answeredFamilies);
                answeredFamilies = completeFamilies;
            }
            target.flush();
        }
        isSending = false;
    }

    private boolean isEndOfRibDue() {
        return answeredFamilies != completeFamilies && !connection.hasPendingVerdicts();
    }

    private void sendChanges(int index, VerdictSender target) {
        routes.prefixes.readPrefix(index, prefix);
        Family family = Family.ofIpVersion(prefix.ipVersion);
        if (!target.acceptsFamily(family)) {
            logUnreturnedRoute("the router did not negotiate ADD-PATH receive for its family");
        } else if (target.isStrict) {
            sendVerdict(index, target);
        } else if (!family.isIn(awaitedFamilies)) {
            sendPrefix(index, target);
        }
    }

    private void sendVerdict(int index, VerdictSender target) {
        ReceivedAttributes received = routes.getAttributes(index);
        if (routes.store.isPending(index)) {
            return;
        }
        if (received == null || routes.getVerdictCode(index) == CandidateRoutes.NO_VERDICT) {
            sendWithdrawal(index, target);
        } else if (routes.isRejected(index)) {
            sendRejection(index, received, target);
        } else {
            sendCopy(index, received.nextHop, routes.getVerdictCode(index), 0, target);
        }
    }

    /** The order of the messages ensures that the router selects neither a leak nor, with an alternative, a rejection. */
    private void sendPrefix(int firstIndex, VerdictSender target) {
        siblings.clear();
        int nextIndex = firstIndex;
        do {
            siblings.add(nextIndex);
            flags[nextIndex] &= ~DIRTY;
            nextIndex = routes.prefixes.getNextIndex(nextIndex);
        } while (nextIndex != firstIndex);
        if (hasRejectedSibling(firstIndex)) {
            sendAlternatives(target);
        }
        for (int position = 0; position < siblings.size(); position++) {
            int index = siblings.getInt(position);
            ReceivedAttributes received = routes.getAttributes(index);
            if (received != null && routes.isRejected(index)) {
                sendRejection(index, received, target);
                flags[index] |= SELECTED;
            }
        }
        for (int position = 0; position < siblings.size(); position++) {
            int index = siblings.getInt(position);
            if ((flags[index] & SELECTED) == 0 && !isCopyState(returnedStates[index])) {
                sendWithdrawal(index, target);
            }
        }
        for (int position = 0; position < siblings.size(); position++) {
            int index = siblings.getInt(position);
            if ((flags[index] & SELECTED) == 0) {
                sendWithdrawal(index, target);
            }
            flags[index] &= ~SELECTED;
        }
    }

    private static boolean isCopyState(int state) {
        return state != OUTDATED && !RouteVerdict.isRejected(state);
    }

    private void sendAlternatives(VerdictSender target) {
        List<Alternative> alternatives = new ArrayList<>();
        for (int position = 0; position < siblings.size(); position++) {
            int index = siblings.getInt(position);
            ReceivedAttributes received = routes.getAttributes(index);
            if (received != null && !routes.isRejected(index)) {
                Alternative alternative = routes.encoder.createAlternative(index, received, target.nextHops);
                if (alternative != null) {
                    alternatives.add(alternative);
                } else {
                    logUnreturnedRoute("iBGP cannot carry its next hop; give the neighbor a next hop alias");
                }
            }
        }
        int rank = 0;
        for (Alternative alternative : Alternatives.selectRoutes(alternatives)) {
            int index = alternative.index();
            if (alternative.isInternal()) {
                sendCopy(index, alternative.nextHop(), RouterCommunities.INTERNAL_ALTERNATIVE, 0, target);
            } else {
                sendCopy(index, alternative.nextHop(), RouterCommunities.EXTERNAL_ALTERNATIVE, ++rank, target);
            }
            flags[index] |= SELECTED;
        }
    }

    private void sendCopy(int index, byte[] nextHop, int code, int rank, VerdictSender target) {
        int state = rank << Byte.SIZE | code;
        ReceivedAttributes received = routes.getAttributes(index);
        if (received == null || returnedStates[index] == state) {
            return;
        }
        ByteWriter attributes = routes.encoder.encodeCopy(received, code, rank);
        if (target.writeAnnouncement(prefix, routes.prefixes.getPathId(index), nextHop, attributes)) {
            returnedStates[index] = state;
        } else {
            logUnreturnedRoute(attributes.getLength()
                    + " bytes of attributes exceed the message length limit; enable extended messages");
            sendWithdrawal(index, target);
        }
    }

    private void sendRejection(int index, ReceivedAttributes received, VerdictSender target) {
        int code = routes.getVerdictCode(index);
        if (returnedStates[index] != code) {
            returnedStates[index] = code;
            target.writeAnnouncement(
                    prefix,
                    routes.prefixes.getPathId(index),
                    target.nextHops.getRejectionNextHop(Family.ofIpVersion(prefix.ipVersion), received.nextHop),
                    routes.encoder.encodeRejection(code));
        }
    }

    private void sendWithdrawal(int index, VerdictSender target) {
        if (returnedStates[index] != NOT_RETURNED) {
            returnedStates[index] = NOT_RETURNED;
            target.writeWithdrawal(prefix, routes.prefixes.getPathId(index));
        }
    }

    private void logUnreturnedRoute(String cause) {
        connection.logWarning("cannot return a route for " + PrefixText.format(prefix) + ": " + cause);
    }
}
