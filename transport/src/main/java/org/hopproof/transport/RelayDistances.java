package org.hopproof.transport;

import static org.hopproof.relay.link.RelayReport.UNREACHABLE;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Objects;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.HostRoute;
import org.hopproof.log.directory.RelayRecord;
import org.hopproof.relay.link.RelayReport;
import org.hopproof.relay.link.RoundTripEstimator;
import org.hopproof.relay.link.Timing;
import org.hopproof.transport.RelayLinks.RelayLink;
import org.jspecify.annotations.Nullable;

/**
 * Derives the round trip to each relay, which is all that a first question to a host needs, from the reports of this
 * host's own relays. It probes a relay only while the traffic contradicts them. Confined to the first event loop.
 */
final class RelayDistances {
    /** Stands for the better of the host's relays in a key of {@link #appliedMillis}. */
    private static final int ANY_RELAY = -1;

    /** The relays that a tick checks in turn, unless a report has changed. */
    private static final int RELAYS_PER_TICK = 16;

    private final RelayLinks links;
    private final PeerTable peers;

    /** By local and remote relay, the reported round trip that its estimator got last. */
    private final Long2IntOpenHashMap appliedMillis = new Long2IntOpenHashMap();

    /** By position, the report that the last tick has seen. */
    private final @Nullable RelayReport[] reports = new RelayReport[HostRoute.MAX_RELAY_COUNT];

    private int firstDueRelay;

    RelayDistances(RelayLinks links, PeerTable peers) {
        this.links = links;
        this.peers = peers;
        appliedMillis.defaultReturnValue(UNREACHABLE);
    }

    /**
     * Returns whether each connected relay has reported.
     *
     * @param checkedRelay is probed if a route to it has been measured as worse than its report
     */
    boolean runTick(Directory directory, int checkedRelay, int nowMillis) {
        boolean isShared = links.hasSharedRelay();
        int relayCount = directory.getRelayCount();
        int dueCount = updateReports() ? relayCount : RELAYS_PER_TICK;
        for (int relayIndex = 0; relayIndex < relayCount; relayIndex++) {
            boolean isDue =
                    relayIndex == checkedRelay || Math.floorMod(relayIndex - firstDueRelay, relayCount) < dueCount;
            RelayRecord relay = isDue ? directory.findRelay(relayIndex) : null;
            if (relay != null && relay.isShared() == isShared) {
                updateRelay(relayIndex, relayIndex == checkedRelay, nowMillis);
            }
        }
        firstDueRelay = (firstDueRelay + RELAYS_PER_TICK) % Math.max(1, relayCount);
        for (int position = 0; position < links.getRelayCount(); position++) {
            RelayLink link = links.findReadyLink(position);
            if (link != null && getReportedMillis(link, link.relayIndex) == UNREACHABLE) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether a link has gained, lost or replaced its usable report since the last call. */
    private boolean updateReports() {
        boolean isChanged = false;
        for (int position = 0; position < reports.length; position++) {
            RelayLink link = links.findReadyLink(position);
            RelayReport report = link != null && link.hasRoundTrip() ? link.report : null;
            isChanged |= !Objects.equals(report, reports[position]);
            reports[position] = report;
        }
        return isChanged;
    }

    private void updateRelay(int relayIndex, boolean isCheckDue, int nowMillis) {
        int shortestMillis = UNREACHABLE;
        boolean isContradicted = false;
        for (int position = 0; position < links.getRelayCount(); position++) {
            RelayLink link = links.findReadyLink(position);
            if (link != null) {
                int millis = getReportedMillis(link, relayIndex);
                RoundTripEstimator route = peers.getRouteRoundTrip(link.relayIndex, relayIndex);
                isContradicted |= applyReport(link.relayIndex, relayIndex, millis, route);
                shortestMillis =
                        shortestMillis < 0 || (millis >= 0 && millis < shortestMillis) ? millis : shortestMillis;
            }
        }
        int preferredMillis = getReportedMillis(links.chooseProbeLink(relayIndex), relayIndex);
        RoundTripEstimator roundTrip = peers.getRelayRoundTrip(relayIndex);
        isContradicted |=
                applyReport(ANY_RELAY, relayIndex, preferredMillis >= 0 ? preferredMillis : shortestMillis, roundTrip);
        if (shortestMillis < 0) {
            peers.unlinkedRelays.add(relayIndex);
            return;
        }
        peers.unlinkedRelays.remove(relayIndex);
        if (roundTrip.isSampleDue() || !roundTrip.isCurrent() || (isContradicted && isCheckDue)) {
            links.probeRelay(relayIndex, nowMillis);
        }
    }

    private static int getReportedMillis(@Nullable RelayLink link, int relayIndex) {
        if (link == null || link.report == null || !link.hasRoundTrip()) {
            return UNREACHABLE;
        }
        int millis = link.report.getRoundTripMillis(relayIndex);
        return millis < 0 ? UNREACHABLE : link.getRoundTripMillis() + millis;
    }

    /** Passes a changed report to {@code estimator}. Returns whether probes have since found the route worse. */
    private boolean applyReport(int localRelay, int remoteRelay, int millis, RoundTripEstimator estimator) {
        long key = (long) localRelay << Integer.SIZE | remoteRelay;
        if (!RelayReport.isSimilar(millis, appliedMillis.get(key))) {
            appliedMillis.put(key, millis);
            if (millis < 0) {
                estimator.markUnreachable();
            } else {
                estimator.replaceSamples(millis);
            }
        }
        return millis >= 0 && (!estimator.isCurrent() || estimator.getMillis() > millis + Timing.NEAR_MILLIS);
    }
}
