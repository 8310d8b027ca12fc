package org.hopproof.router.enforcement;

import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.util.ArrayList;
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
import org.hopproof.core.BadInputException;
import org.hopproof.core.Labels;
import org.hopproof.formats.text.JsonValues;
import org.hopproof.net.Clock;
import org.hopproof.net.Json;
import org.hopproof.net.TaskGuard;
import org.hopproof.prover.replication.SharedSettings;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link EnforcementRules} of a host's networks in its {@link SharedSettings}, and applies them to the BGP
 * routers when they change here or on another host, and when an exemption or the settings' lease expires. Thread-safe. The settings call it
 * under their lock, so it never changes them under its own.
 */
public final class Enforcement implements AutoCloseable {
    public static final int MAX_EXEMPTION_COUNT = 10_000;
    public static final int MAX_ROUTER_MODE_COUNT = 1000;

    private static final String MODE_KEY = "enforcement/mode";
    private static final String ROUTER_MODE_KEY_PREFIX = "enforcement/router-mode/";

    /**
     * Written with each router's mode, whose time is then comparable with that of {@link #MODE_KEY}. Version 0.3.0 writes
     * none, and may date a router's mode before a mode that it has already applied.
     */
    private static final String ORDER_MARKER_KEY_PREFIX = "enforcement/router-mode-ordered/";

    private static final String LIMIT_KEY = "enforcement/max-unrouted-prefixes";
    private static final String EXEMPTION_KEY_PREFIX = "enforcement/exemption/";
    private static final SharedSettings.Entry UNSET = new SharedSettings.Entry(0, null);

    /** Polled, because an expiry is a time of the wall clock, which can be stepped. */
    private static final int EXPIRY_POLL_MILLIS = 250;

    private record AppliedRules(long firstExpiryMillis, boolean isLost, CompletableFuture<Void> completion) {}

    private final SharedSettings settings;
    private final Clock clock;
    private final Map<Integer, List<EnforcedRouter>> routersByAsn = new ConcurrentHashMap<>();
    private final Map<Integer, AppliedRules> appliedRules = new ConcurrentHashMap<>();
    private final ScheduledExecutorService timer =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("exemption-expiry", true));

    public Enforcement(SharedSettings settings, Clock clock) {
        this.settings = settings;
        this.clock = clock;
        settings.addListener(this::applyRules);
        timer.scheduleWithFixedDelay(
                TaskGuard.guardTask(this::applyExpiries),
                EXPIRY_POLL_MILLIS,
                EXPIRY_POLL_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    public SharedSettings getSettings() {
        return settings;
    }

    public void addRouter(int asn, EnforcedRouter router) {
        routersByAsn.computeIfAbsent(asn, key -> new CopyOnWriteArrayList<>()).add(router);
        applyRules(asn);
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

    /** A network whose settings are lost only reports, because its operator may have exempted any route. */
    public EnforcementRules readRules(int asn) {
        return readRules(asn, settings.isLost(asn));
    }

    /** @param isLost the result of {@link SharedSettings#isLost}, for a caller that also needs it */
    public EnforcementRules readRules(int asn, boolean isLost) {
        Map<String, SharedSettings.Entry> entries = settings.getEntries(asn);
        SharedSettings.Entry modeEntry = entries.getOrDefault(MODE_KEY, UNSET);
        Map<String, Mode> routerModes = new HashMap<>();
        List<Exemption> exemptions = new ArrayList<>();
        entries.forEach((key, entry) -> {
            String value = entry.value();
            if (value == null) {
                return;
            }
            if (key.startsWith(EXEMPTION_KEY_PREFIX)) {
                exemptions.add(parseExemption(value));
            } else if (key.startsWith(ROUTER_MODE_KEY_PREFIX) && !isLost) {
                String router = key.substring(ROUTER_MODE_KEY_PREFIX.length());
                SharedSettings.Entry marker = entries.getOrDefault(ORDER_MARKER_KEY_PREFIX + router, UNSET);
                // The host that set the mode of all routers may not have known of an earlier entry.
                if (entry.changedMillis() >= modeEntry.changedMillis()
                        || entry.changedMillis() != marker.changedMillis()) {
                    routerModes.put(router, Labels.parse(Mode.class, key, value));
                }
            }
        });
        exemptions.removeIf(this::isExpired);
        String mode = Objects.requireNonNullElse(modeEntry.value(), Mode.ENFORCE.getLabel());
        String limit = entries.getOrDefault(LIMIT_KEY, UNSET).value();
        return new EnforcementRules(
                isLost ? Mode.REPORT_ONLY : Labels.parse(Mode.class, MODE_KEY, mode),
                routerModes,
                limit == null ? EnforcementRules.DEFAULT_MAX_UNROUTED_PREFIXES : Integer.parseInt(limit),
                exemptions);
    }

    private static Exemption parseExemption(String json) {
        try {
            return Json.MAPPER.readValue(json, Exemption.class);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private boolean isExpired(Exemption exemption) {
        return exemption.computeExpiryMillis() <= clock.getWallMillis();
    }

    private synchronized void applyRules(int asn) {
        boolean isLost = settings.isLost(asn);
        EnforcementRules rules = readRules(asn, isLost);
        long firstExpiryMillis = rules.getExemptions().stream()
                .mapToLong(Exemption::computeExpiryMillis)
                .min()
                .orElse(Long.MAX_VALUE);
        CompletableFuture<Void> completion = CompletableFuture.allOf(
                getRouters(asn).stream().map(router -> router.applyRules(rules)).toArray(CompletableFuture<?>[]::new));
        appliedRules.put(asn, new AppliedRules(firstExpiryMillis, isLost, completion));
    }

    private void applyExpiries() {
        appliedRules.forEach((asn, applied) -> {
            if (applied.firstExpiryMillis() <= clock.getWallMillis() || applied.isLost() != settings.isLost(asn)) {
                applyRules(asn);
            }
        });
    }

    /** Completes once the network's routers on this host follow the last change. */
    public CompletableFuture<Void> whenApplied(int asn) {
        AppliedRules applied = appliedRules.get(asn);
        return applied == null ? CompletableFuture.completedFuture(null) : applied.completion();
    }

    /** Sets the mode of every router of the network, those that have a mode of their own included. */
    public void setMode(int asn, Mode mode) throws IOException {
        settings.confirmValues(asn, Set.of(MODE_KEY), values -> putMode(values, mode));
    }

    private static void putMode(Map<String, String> values, Mode mode) {
        values.keySet()
                .removeIf(key -> key.startsWith(ROUTER_MODE_KEY_PREFIX) || key.startsWith(ORDER_MARKER_KEY_PREFIX));
        values.put(MODE_KEY, mode.getLabel());
    }

    /** The router need not be configured on this host, so that its mode can be set before its first session. */
    public void setRouterMode(int asn, String router, Mode mode) throws IOException {
        InetAddress address = NetUtil.createInetAddressFromIpAddressString(router.strip());
        if (address == null) {
            throw new BadInputException("router '" + JsonValues.abbreviate(router) + "' is not an IP address");
        }
        String key = ROUTER_MODE_KEY_PREFIX + NetUtil.toAddressString(address);
        String markerKey = ORDER_MARKER_KEY_PREFIX + NetUtil.toAddressString(address);
        settings.confirmValues(asn, Set.of(key, markerKey), values -> {
            if (settings.isLost(asn)) {
                // The other routers keep the mode that is in effect.
                putMode(values, Mode.REPORT_ONLY);
            }
            values.put(key, mode.getLabel());
            values.put(markerKey, "");
            checkCount(values, ROUTER_MODE_KEY_PREFIX, MAX_ROUTER_MODE_COUNT, "routers with a mode of their own");
        });
    }

    /** Null restores the default. */
    public void setMaxUnroutedPrefixes(int asn, @Nullable Integer prefixCount) throws IOException {
        if (prefixCount != null && prefixCount < 0) {
            throw new BadInputException("max_unrouted_prefixes " + prefixCount + " is negative");
        }
        settings.changeValues(
                asn,
                Set.of(LIMIT_KEY),
                values -> values.compute(LIMIT_KEY, (key, old) -> prefixCount == null ? null : prefixCount.toString()));
    }

    /** Replaces an exemption with the same conditions, and deletes those that have expired. */
    public Exemption addExemption(int asn, Exemption.Request request) throws IOException {
        Exemption exemption = Exemption.create(request, clock.getWallMillis());
        String json = Json.MAPPER.writeValueAsString(exemption);
        String key = EXEMPTION_KEY_PREFIX + exemption.id();
        settings.changeValues(asn, Set.of(key), values -> {
            values.entrySet()
                    .removeIf(entry -> entry.getKey().startsWith(EXEMPTION_KEY_PREFIX)
                            && isExpired(parseExemption(entry.getValue())));
            values.put(key, json);
            checkCount(values, EXEMPTION_KEY_PREFIX, MAX_EXEMPTION_COUNT, "exemptions");
        });
        return exemption;
    }

    public void removeExemption(int asn, String id) throws IOException {
        settings.changeValues(asn, Set.of(), values -> {
            if (values.remove(EXEMPTION_KEY_PREFIX + id) == null) {
                throw new BadInputException("no exemption has the id '" + JsonValues.abbreviate(id) + "'");
            }
        });
    }

    private static void checkCount(Map<String, String> values, String keyPrefix, int maxCount, String noun) {
        if (values.keySet().stream().filter(key -> key.startsWith(keyPrefix)).count() > maxCount) {
            throw new BadInputException("a network may have at most " + maxCount + " " + noun);
        }
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }
}
