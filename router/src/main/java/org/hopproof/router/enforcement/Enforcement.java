package org.hopproof.router.enforcement;

import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.hopproof.core.BadInputException;
import org.hopproof.formats.text.JsonValues;
import org.hopproof.net.Clock;
import org.hopproof.net.TaskGuard;
import org.hopproof.prover.state.Change;
import org.hopproof.prover.state.EnforcementChanges;
import org.hopproof.prover.state.StateStatus;
import org.hopproof.prover.state.StateView;
import org.hopproof.prover.state.proto.EnforcementSettings;
import org.hopproof.prover.state.proto.NetworkState;
import org.jspecify.annotations.Nullable;

/**
 * Applies the enforcement settings in the records of a host's networks to their BGP routers, and creates the changes of
 * those settings. Thread-safe.
 */
public final class Enforcement implements AutoCloseable {
    /** An expiry is a time of the wall clock, which can be stepped, so it is polled. Other hosts' changes are too. */
    private static final int POLL_INTERVAL_MILLIS = 100;

    /** The states in which the host's record has every change that the log showed at the last sync. */
    private static final Set<StateStatus> KNOWN_STATES =
            EnumSet.of(StateStatus.READY, StateStatus.NO_POLICY, StateStatus.STARTING, StateStatus.COMMITMENT_LOST);

    /** @param isSuspended whether the host {@link #lacksSettings}, when its operator may have exempted any route */
    private record Settings(EnforcementSettings stored, boolean isSuspended) {}

    private record AppliedRules(
            Settings settings,
            EnforcementRules rules,
            long createdMillis,
            long firstExpiryMillis,
            CompletableFuture<Void> completion) {}

    private final IntFunction<StateView> views;
    private final Clock clock;
    private final Map<Integer, List<EnforcedRouter>> routersByAsn = new ConcurrentHashMap<>();
    private final Map<Integer, AppliedRules> appliedRules = new ConcurrentHashMap<>();
    private final ScheduledExecutorService timer =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("enforcement-rules", true));

    /** @param views gives the latest view of a network by its ASN */
    public Enforcement(IntFunction<StateView> views, Clock clock) {
        this.views = views;
        this.clock = clock;
        timer.scheduleWithFixedDelay(
                TaskGuard.guardTask(() -> routersByAsn.keySet().forEach(this::updateRouters)),
                POLL_INTERVAL_MILLIS,
                POLL_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    public synchronized void addRouter(int asn, EnforcedRouter router) {
        routersByAsn.computeIfAbsent(asn, key -> new CopyOnWriteArrayList<>()).add(router);
        // Only this one, since a router in a subnet is added when it connects, and new rules cost a pass over a table.
        updateRouters(asn);
        AppliedRules applied = Objects.requireNonNull(appliedRules.get(asn));
        CompletableFuture<Void> completion =
                CompletableFuture.allOf(applied.completion(), router.applyRules(applied.rules()));
        appliedRules.put(
                asn,
                new AppliedRules(
                        applied.settings(),
                        applied.rules(),
                        applied.createdMillis(),
                        applied.firstExpiryMillis(),
                        completion));
    }

    public synchronized void removeRouter(int asn, EnforcedRouter router) {
        routersByAsn.getOrDefault(asn, new ArrayList<>()).remove(router);
    }

    /** Returns the network's routers in the order of the configuration. */
    public List<EnforcedRouter> getRouters(int asn) {
        return routersByAsn.getOrDefault(asn, List.of());
    }

    /** Returns the routers of all networks. */
    public List<RouterEnforcement> getRouterStatuses() {
        return routersByAsn.values().stream()
                .flatMap(List::stream)
                .flatMap(router -> router.listStatuses().stream())
                .toList();
    }

    /** Returns whether the host has not yet seen the log's record, or cannot use it. A stale log does not count. */
    public static boolean lacksSettings(StateView view) {
        return view.cached() == null || !view.logView().isSynced() || !KNOWN_STATES.contains(view.status());
    }

    private static Settings selectSettings(StateView view) {
        return new Settings(
                Objects.requireNonNullElse(view.cached(), NetworkState.getDefaultInstance())
                        .getEnforcement(),
                lacksSettings(view));
    }

    public EnforcementRules readRules(int asn) {
        return readRules(views.apply(asn));
    }

    public EnforcementRules readRules(StateView view) {
        return createRules(selectSettings(view));
    }

    private EnforcementRules createRules(Settings selected) {
        EnforcementSettings settings = selected.stored();
        Map<String, Mode> routerModes = new HashMap<>();
        settings.getRouterModesMap().forEach((router, mode) -> routerModes.put(router, convertMode(mode)));
        return new EnforcementRules(
                convertMode(settings.getMode()),
                routerModes,
                settings.hasMaxUnroutedPrefixes()
                        ? settings.getMaxUnroutedPrefixes()
                        : EnforcementRules.DEFAULT_MAX_UNROUTED_PREFIXES,
                settings.getExemptionsList().stream()
                        .map(Exemption::fromRule)
                        .filter(exemption -> exemption.computeExpiryMillis() > clock.getWallMillis())
                        .toList(),
                selected.isSuspended());
    }

    /** A mode of a later version only reports. */
    private static Mode convertMode(EnforcementSettings.Mode mode) {
        return mode == EnforcementSettings.Mode.ENFORCE ? Mode.ENFORCE : Mode.REPORT_ONLY;
    }

    /** Completes once the network's routers on this host follow its latest record. */
    public synchronized CompletableFuture<Void> updateRouters(int asn) {
        Settings settings = selectSettings(views.apply(asn));
        AppliedRules applied = appliedRules.get(asn);
        long nowMillis = clock.getWallMillis();
        // Before the time of the rules, as after a corrected clock, an exemption that they lack may be in force again.
        if (applied != null
                && applied.settings().equals(settings)
                && applied.createdMillis() <= nowMillis
                && applied.firstExpiryMillis() > nowMillis) {
            return applied.completion();
        }
        EnforcementRules rules = createRules(settings);
        long firstExpiryMillis = rules.getExemptions().stream()
                .mapToLong(Exemption::computeExpiryMillis)
                .min()
                .orElse(Long.MAX_VALUE);
        CompletableFuture<Void> completion = CompletableFuture.allOf(
                getRouters(asn).stream().map(router -> router.applyRules(rules)).toArray(CompletableFuture<?>[]::new));
        appliedRules.put(asn, new AppliedRules(settings, rules, nowMillis, firstExpiryMillis, completion));
        return completion;
    }

    /**
     * @param router null for every router, those that have a mode of their own included. It need not be configured on this
     *     host, so that its mode can be set before its first session
     */
    public static Change createModeChange(Mode mode, @Nullable String router) {
        EnforcementSettings.Mode storedMode =
                mode == Mode.ENFORCE ? EnforcementSettings.Mode.ENFORCE : EnforcementSettings.Mode.REPORT_ONLY;
        if (router == null) {
            return EnforcementChanges.setMode(storedMode);
        }
        InetAddress address = NetUtil.createInetAddressFromIpAddressString(router.strip());
        if (address == null) {
            throw new BadInputException("router '" + JsonValues.abbreviate(router) + "' is not an IP address");
        }
        return EnforcementChanges.setRouterMode(NetUtil.toAddressString(address), storedMode);
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }
}
