package org.hopproof.lab.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.hopproof.lab.cluster.Lab;

/** Says which routes the faults of a history exempt from progress, and when. Not thread-safe. */
public final class FaultTimeline {
    /** After a process is ready, everything must be decided again within this time. */
    public static final int RECOVERY_MILLIS = 5_000;

    /** One bit of a long stands for each host. */
    public static final int MAX_HOST_COUNT = Long.SIZE - 1;

    /** Verdicts must go on for this long without a log: the 25 s rule, less the age of the last sync. */
    private static final int LOG_OUTAGE_TOLERANCE_MILLIS = 20_000;

    /** With standbys, the routers of a failed host must have verdicts again within this time. */
    private static final int FAILOVER_MILLIS = 1_000;

    private static final long ALL_HOSTS = -1;
    private static final long COMPUTED_FLAG = Long.MIN_VALUE;

    private enum Scope {
        /** Every route that needs one of the hosts. */
        NETWORKS,
        /** The routes of the verifiers on those hosts. */
        VERIFIERS,
        /** Only the results that routers hold from those verifiers. */
        WATCHED_ROUTES
    }

    /** The routes in {@code scope} of {@code hostMask} are exempt from {@code startMillis} until {@code endMillis}. */
    private record Exemption(FaultKind kind, Scope scope, long hostMask, int startMillis, int endMillis) {}

    /** A time span whose misses are counted together. */
    record Span(String name, int startMillis) {}

    private final Placement placement;
    private final List<Exemption> exemptions = new ArrayList<>();
    private final List<Span> spans = new ArrayList<>(List.of(new Span("before the first fault", 0)));

    FaultTimeline(History history, Placement placement) {
        this.placement = placement;
        List<Event.Fault> faults = new ArrayList<>(history.getEvents(Event.Fault.class));
        faults.sort(Comparator.comparingInt(Event.Fault::startMillis));
        for (Event.Fault fault : faults) {
            long hostMask = placement.getHostMask(fault.process());
            boolean isOutage = fault.process().equals(Lab.ANY_PROCESS);
            if (hostMask == 0 && !isOutage && !fault.kind().isRelayFault()) {
                continue;
            }
            int endMillis = findReadyMillis(fault, faults) + RECOVERY_MILLIS;
            if (isOutage) {
                if (fault.readyMillis() - fault.startMillis() > LOG_OUTAGE_TOLERANCE_MILLIS) {
                    exemptions.add(new Exemption(
                            fault.kind(),
                            Scope.NETWORKS,
                            ALL_HOSTS,
                            fault.startMillis() + LOG_OUTAGE_TOLERANCE_MILLIS,
                            endMillis));
                }
            } else if (placement.hasStandbys() && fault.kind().causesFailover()) {
                int startMillis = fault.startMillis();
                exemptions.add(new Exemption(
                        fault.kind(), Scope.VERIFIERS, hostMask, startMillis, startMillis + FAILOVER_MILLIS));
                exemptions.add(new Exemption(fault.kind(), Scope.WATCHED_ROUTES, hostMask, startMillis, endMillis));
            } else if (hostMask != 0 && fault.kind() != FaultKind.FLOOD) {
                Scope scope = placement.hasStandbys() && fault.kind().affectsOnlyOwnRouters()
                        ? Scope.VERIFIERS
                        : Scope.NETWORKS;
                exemptions.add(new Exemption(fault.kind(), scope, hostMask, fault.startMillis(), endMillis));
            }
            addSpans(fault.kind() + " of " + (isOutage ? "the log" : fault.process()), fault.startMillis(), endMillis);
        }
    }

    /** A host needs a sync to recover, so it waits for the replica faults that are in force when it is ready. */
    private int findReadyMillis(Event.Fault fault, List<Event.Fault> faults) {
        return faults.stream()
                .filter(other ->
                        placement.getHostMask(other.process()) == 0 && other.startMillis() <= fault.readyMillis())
                .mapToInt(Event.Fault::readyMillis)
                .reduce(fault.readyMillis(), Math::max);
    }

    /** Overlapping faults share one span, which the span after their recovery follows. */
    private void addSpans(String name, int startMillis, int endMillis) {
        Span last = spans.get(spans.size() - 1);
        if (startMillis < last.startMillis()) {
            spans.set(spans.size() - 1, new Span(last.name(), Math.max(last.startMillis(), endMillis)));
        } else {
            spans.add(new Span("during " + name, startMillis));
            spans.add(new Span("after " + name, endMillis));
        }
    }

    /** Returns spans that cover the history, in order. */
    List<Span> getSpans() {
        return spans;
    }

    /** Returns whether a host that {@code route} needs was failed or recovering at any time between the two. */
    boolean isExempt(Route route, int fromMillis, int toMillis) {
        return hasExemption(route, false, fromMillis, toMillis);
    }

    /** Like {@link #isExempt}, for a watched route: it stays on the host where it was announced. */
    boolean isWatchExempt(Route route, int fromMillis, int toMillis) {
        return hasExemption(route, true, fromMillis, toMillis);
    }

    private boolean hasExemption(Route route, boolean isWatched, int fromMillis, int toMillis) {
        if (route.hostMask == 0) {
            route.hostMask = route.getNetworks()
                    .mapToLong(placement::getNetworkMask)
                    .reduce(COMPUTED_FLAG, (first, second) -> first | second);
        }
        for (Exemption exemption : exemptions) {
            if (matches(exemption, route.hostMask, fromMillis, toMillis)
                    && (isWatched || exemption.scope != Scope.WATCHED_ROUTES)
                    && (exemption.scope == Scope.NETWORKS
                            || (exemption.hostMask & placement.getNetworkMask(route.verifier)) != 0)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the host of {@code verifier} may have been unable to push a change at {@code timeMillis}. */
    boolean isPaused(int verifier, int timeMillis) {
        return exemptions.stream()
                .anyMatch(exemption -> (exemption.kind == FaultKind.PAUSE || exemption.kind == FaultKind.LONG_PAUSE)
                        && matches(exemption, placement.getNetworkMask(verifier), timeMillis, timeMillis));
    }

    private static boolean matches(Exemption exemption, long hostMask, int fromMillis, int toMillis) {
        return toMillis >= exemption.startMillis
                && fromMillis < exemption.endMillis
                && (exemption.hostMask & hostMask) != 0;
    }
}
