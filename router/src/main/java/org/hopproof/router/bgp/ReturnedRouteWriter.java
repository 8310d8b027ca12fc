package org.hopproof.router.bgp;

import java.util.BitSet;
import org.hopproof.core.path.Update;
import org.hopproof.formats.bgp.Family;
import org.hopproof.formats.text.PrefixText;
import org.hopproof.router.bgp.Alternatives.Alternative;
import org.hopproof.router.session.PagedIntArray;
import org.hopproof.router.session.RouteVerdict;
import org.hopproof.router.session.RouterConnection;

/**
 * The routes that a router holds from the node, by the index of their {@link CandidateRoutes candidates}. It writes a route or
 * a withdrawal only if that changes them. The methods that write require {@link #loadPrefix}. Runs on the connection's event
 * loop only.
 */
final class ReturnedRouteWriter {
    private static final int NOT_RETURNED = 0;

    /** Added to the state of a returned route that has since been replaced or withdrawn. */
    private static final int OUTDATED = Integer.MIN_VALUE;

    /** Distinguishes the path identifier of a second rejection. Routers count theirs up from 0. */
    private static final int SECOND_REJECTION_BIT = Integer.MIN_VALUE;

    final Update prefix = new Update();
    final FibSuppressionDetector fibSuppression = new FibSuppressionDetector();
    private final CandidateRoutes routes;
    private final RouterConnection connection;

    /** The code that the router holds, below the rank of an external alternative, the path hash of an internal one, or 1 for a hold. */
    private final PagedIntArray states;

    /** The routes for which the router holds a rejection with {@link NextHops#findSecondRejectionNextHop}. */
    private final BitSet secondRejectionIndices = new BitSet(0);

    ReturnedRouteWriter(CandidateRoutes routes, RouterConnection connection) {
        this.routes = routes;
        this.connection = connection;
        states = new PagedIntArray(connection::addMemoryUsage);
    }

    Family loadPrefix(int index) {
        routes.prefixes.readPrefix(index, prefix);
        return Family.ofIpVersion(prefix.ipVersion);
    }

    boolean isReturned(int index) {
        return states.get(index) != NOT_RETURNED;
    }

    /** Returns the value of the verdict community that the router holds, or 0. */
    byte getReturnedCode(int index) {
        return (byte) states.get(index);
    }

    boolean isRejectionReturned(int index) {
        return RouteVerdict.isRejected(getReturnedCode(index));
    }

    /** Returns whether the router holds an internal alternative with the path of {@code pathHash}. */
    boolean hasInternalAlternative(int index, int pathHash) {
        return (states.get(index) & ~OUTDATED) == encodeInternalState(pathHash);
    }

    private static int encodeInternalState(int pathHash) {
        return (pathHash & ~OUTDATED & ~0xFF) | RouterCommunities.INTERNAL_ALTERNATIVE;
    }

    /** Has a returned route written again, even if its code stays. */
    void markOutdated(int index) {
        states.set(index, states.get(index) | OUTDATED);
    }

    /** Follows the end of the session that held the route. */
    void forgetRoute(int index) {
        states.set(index, NOT_RETURNED);
        secondRejectionIndices.clear(index);
    }

    /** A route that stays in use despite a rejecting verdict is returned as undecided. */
    void sendVerdict(int index, boolean isEnforced, VerdictSender target) {
        if (routes.store.isPending(index)) {
            return;
        }
        int code = routes.getVerdictCode(index);
        if (code == RouteVerdict.NOT_EVALUATED) {
            code = routes.router.isReportOnly() ? RouteVerdict.UNKNOWN : CandidateRoutes.NO_VERDICT;
        }
        if (code == CandidateRoutes.NO_VERDICT || routes.isRelayedRejection(index)) {
            sendWithdrawal(index, target);
        } else if (isEnforced && routes.isRejected(index)) {
            sendRejection(index, target);
        } else {
            sendReceivedRoute(index, RouteVerdict.isRejected(code) ? RouteVerdict.UNKNOWN : code, target);
        }
    }

    /** {@code rank} orders the external alternatives of a prefix, from 1 on. */
    void sendAlternative(Alternative alternative, int rank, VerdictSender target) {
        int index = alternative.index();
        int state = alternative.isReflected()
                ? encodeInternalState(routes.getPathHash(index))
                : rank << Byte.SIZE | RouterCommunities.EXTERNAL_ALTERNATIVE;
        if (states.get(index) != state) {
            ReceivedAttributes copy = routes.encoder.encodeAlternative(
                    routes.getAttributes(index), alternative.nextHop(), alternative.isReflected() ? 0 : rank);
            if (target.writeAnnouncement(prefix, routes.prefixes.getPathId(index), (byte) state, copy)) {
                recordRoute(index, state, target);
            } else {
                withdrawOversizedRoute(index, copy, target);
            }
        }
    }

    private void sendReceivedRoute(int index, int code, VerdictSender target) {
        if (states.get(index) != code) {
            int pathId = routes.prefixes.getPathId(index);
            if (target.writeAnnouncement(
                    prefix, pathId, code, routes.attributeTable, routes.getAttributeHandle(index))) {
                recordRoute(index, code, target);
            } else {
                withdrawOversizedRoute(index, routes.getAttributes(index), target);
            }
        }
    }

    private void recordRoute(int index, int state, VerdictSender target) {
        states.set(index, state);
        withdrawSecondRejection(index, target);
    }

    private void withdrawOversizedRoute(int index, ReceivedAttributes attributes, VerdictSender target) {
        logUnreturnedRoute(attributes.getLength()
                + " bytes of attributes exceed the message length limit; enable extended messages");
        sendWithdrawal(index, target);
    }

    void sendRejection(int index, VerdictSender target) {
        if (states.get(index) != encodeRejectionState(index)) {
            writeRejection(index, Family.ofIpVersion(prefix.ipVersion), 0, target);
        }
    }

    private int encodeRejectionState(int index) {
        return (routes.isHeld(index) ? 1 << Byte.SIZE : 0) | routes.getVerdictCode(index);
    }

    /** A rejection is short enough for any message. */
    void writeRejection(int index, Family family, int localPreference, VerdictSender target) {
        int code = routes.getVerdictCode(index);
        byte[] received = routes.getAttributes(index).copyNextHop();
        ReceivedAttributes rejection =
                encodeRejection(index, target.nextHops.getRejectionNextHop(family, received), localPreference);
        target.writeAnnouncement(prefix, routes.prefixes.getPathId(index), code, rejection);
        states.set(index, encodeRejectionState(index));
        byte[] secondNextHop = target.mayBeFrr ? target.nextHops.findSecondRejectionNextHop(family, received) : null;
        if (secondNextHop == null) {
            withdrawSecondRejection(index, target);
        } else {
            rejection = encodeRejection(index, secondNextHop, localPreference);
            target.writeAnnouncement(prefix, getSecondPathId(index), code, rejection);
            secondRejectionIndices.set(index);
        }
    }

    private ReceivedAttributes encodeRejection(int index, byte[] nextHop, int localPreference) {
        return routes.encoder.encodeRejection(
                routes.getAttributes(index), nextHop, routes.getPathHash(index), localPreference, routes.isHeld(index));
    }

    private int getSecondPathId(int index) {
        return routes.prefixes.getPathId(index) ^ SECOND_REJECTION_BIT;
    }

    private void withdrawSecondRejection(int index, VerdictSender target) {
        if (secondRejectionIndices.get(index)) {
            secondRejectionIndices.clear(index);
            target.writeWithdrawal(prefix, getSecondPathId(index));
        }
    }

    void sendWithdrawal(int index, VerdictSender target) {
        if (states.get(index) != NOT_RETURNED) {
            states.set(index, NOT_RETURNED);
            fibSuppression.removeRoute(index);
            target.writeWithdrawal(prefix, routes.prefixes.getPathId(index));
            withdrawSecondRejection(index, target);
        }
    }

    void logUnreturnedRoute(String cause) {
        connection.logWarning("cannot return a route for " + PrefixText.format(prefix) + ": " + cause);
    }
}
