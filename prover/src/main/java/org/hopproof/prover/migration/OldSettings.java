package org.hopproof.prover.migration;

import java.io.IOException;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.hopproof.core.BadInputException;
import org.hopproof.core.Labels;
import org.hopproof.core.path.Asn;
import org.hopproof.log.directory.Directory;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.Json;
import org.hopproof.prover.state.proto.EnforcementSettings;
import org.hopproof.prover.state.proto.EnforcementSettings.Mode;
import org.hopproof.prover.state.proto.ExemptionRule;
import org.jspecify.annotations.Nullable;

/**
 * The file {@code settings.json}: for each network, text values by key, of which the later one wins. The log holds the
 * <b>generation</b> of each host, which is the second of its last change, and a <b>marker</b> says up to which generation
 * the entries include that host's changes.
 *
 * @param lostNetworks those whose entries are known to lack a change
 * @param requirements generations that the log has shown earlier
 */
record OldSettings(
        int version,
        Map<Long, Map<String, Entry>> networks,
        long generation,
        @Nullable Set<Long> lostNetworks,
        @Nullable List<Requirement> requirements) {
    static final String FILE_NAME = "settings.json";
    static final OldSettings NONE = new OldSettings(1, Map.of(), 0, null, null);

    private static final String KEY_PREFIX = "enforcement/";
    private static final String MODE_KEY = "enforcement/mode";
    private static final String ROUTER_MODE_PREFIX = "enforcement/router-mode/";
    private static final String ORDER_MARKER_PREFIX = "enforcement/router-mode-ordered/";
    private static final String LIMIT_KEY = "enforcement/max-unrouted-prefixes";
    private static final String EXEMPTION_PREFIX = "enforcement/exemption/";
    private static final String MARKER_PREFIX = "host-generation/";
    private static final long FIRST_GENERATION_MILLIS =
            Instant.parse("2025-01-01T00:00:00Z").toEpochMilli();

    /** A deleted key has no {@code value}. */
    record Entry(long changedMillis, @Nullable String value) {}

    record Requirement(long asn, Fingerprint host, long generation) {}

    private record Exemption(
            String id,
            @Nullable String prefix,
            @Nullable Integer maxLength,
            @Nullable Long origin,
            @Nullable Long neighbor,
            @Nullable Long leaker,
            String comment,
            @Nullable String expires) {
        ExemptionRule toRule() {
            ExemptionRule.Builder rule = ExemptionRule.newBuilder().setId(id).setComment(comment);
            Optional.ofNullable(prefix).ifPresent(rule::setPrefix);
            Optional.ofNullable(maxLength).ifPresent(rule::setMaxLength);
            Optional.ofNullable(origin).map(Asn::fromLong).ifPresent(rule::setOrigin);
            Optional.ofNullable(neighbor).map(Asn::fromLong).ifPresent(rule::setNeighbor);
            Optional.ofNullable(leaker).map(Asn::fromLong).ifPresent(rule::setLeaker);
            Optional.ofNullable(expires).ifPresent(rule::setExpires);
            return rule.build();
        }
    }

    OldSettings {
        if (version < 1 || version > 2) {
            throw new BadInputException("settings version " + version + " is not 1 or 2");
        }
        if (networks == null
                || networks.values().stream()
                        .anyMatch(entries ->
                                entries == null || entries.values().stream().anyMatch(Objects::isNull))) {
            throw new BadInputException("networks is missing or holds null");
        }
    }

    /** Returns settings that are known to lack those of {@code networks}. */
    static OldSettings createLost(List<OldNetwork> networks) {
        Set<Long> asns =
                networks.stream().map(network -> Asn.toLong(network.asn())).collect(Collectors.toSet());
        return new OldSettings(1, Map.of(), 0, asns, null);
    }

    /** Returns the network's entries without the markers. */
    Map<String, Entry> getEntries(int asn) {
        Map<String, Entry> entries = new TreeMap<>(networks.getOrDefault(Asn.toLong(asn), Map.of()));
        entries.keySet().removeIf(key -> !key.startsWith(KEY_PREFIX));
        return entries;
    }

    /** Returns whether the network's entries may lack a change that {@code host} has made. */
    boolean lacksChangeOf(Fingerprint host, int asn, Directory directory) {
        int hostIndex = directory.findHostIndex(host);
        long required = Objects.requireNonNullElse(requirements, List.<Requirement>of()).stream()
                .filter(requirement -> requirement.asn == Asn.toLong(asn) && requirement.host.equals(host))
                .mapToLong(Requirement::generation)
                .reduce(hostIndex < 0 ? 0 : directory.getLedgerSequence(hostIndex) >>> Integer.SIZE, Math::max);
        Entry marker = networks.getOrDefault(Asn.toLong(asn), Map.of()).get(MARKER_PREFIX + host);
        if (marker != null) {
            return toGeneration(marker) < required;
        }
        // A host that these entries have never heard from has logged only what it had copied of them.
        return required > 0
                && required
                        != getEntries(asn).values().stream()
                                .mapToLong(OldSettings::toGeneration)
                                .reduce(0, Math::max);
    }

    boolean isLost(int asn) {
        return lostNetworks != null && lostNetworks.contains(Asn.toLong(asn));
    }

    private static long toGeneration(Entry entry) {
        return (entry.changedMillis - FIRST_GENERATION_MILLIS) / 1000;
    }

    /**
     * Adds a network's later entries to {@code base}, which another host's entries have produced. The mode of all routers
     * ends the earlier modes of single routers, whichever host has set either.
     *
     * @param getBaseMillis the time of the other host's entry for a key, or 0
     */
    EnforcementSettings mergeEntries(int asn, EnforcementSettings base, ToLongFunction<String> getBaseMillis) {
        Map<String, Entry> entries = getEntries(asn);
        long baseModeMillis = getBaseMillis.applyAsLong(MODE_KEY);
        long modeMillis = entries.containsKey(MODE_KEY) ? entries.get(MODE_KEY).changedMillis : 0;
        EnforcementSettings.Builder merged = applyEntries(asn, base, (key, entry) -> {
                    long baseMillis = getBaseMillis.applyAsLong(key);
                    if (!key.startsWith(ROUTER_MODE_PREFIX)) {
                        return entry.changedMillis > baseMillis;
                    }
                    if (modeMillis > baseModeMillis) {
                        return entry.changedMillis >= baseMillis;
                    }
                    // An entry without an order marker follows only a mode that this host has seen.
                    long order = modeMillis == baseModeMillis ? getOrder(key, entry, entries) : entry.changedMillis;
                    return entry.changedMillis > baseMillis && order >= baseModeMillis;
                })
                .toBuilder();
        base.getRouterModesMap().forEach((router, mode) -> {
            long baseMillis = getBaseMillis.applyAsLong(ROUTER_MODE_PREFIX + router);
            Entry entry = entries.get(ROUTER_MODE_PREFIX + router);
            if (baseMillis >= modeMillis && (entry == null || entry.changedMillis < baseMillis)) {
                merged.putRouterModes(router, mode);
            }
        });
        return merged.build();
    }

    /** Applies the selected entries of a network to {@code base}, in the order in which they were made. */
    EnforcementSettings applyEntries(int asn, EnforcementSettings base, BiPredicate<String, Entry> isSelected) {
        Map<String, Entry> entries = getEntries(asn);
        EnforcementSettings.Builder settings = base.toBuilder();
        Map<String, ExemptionRule> exemptions = new TreeMap<>();
        base.getExemptionsList().forEach(rule -> exemptions.put(rule.getId(), rule));
        List<Map.Entry<String, Entry>> selected = entries.entrySet().stream()
                .filter(entry -> isSelected.test(entry.getKey(), entry.getValue()))
                .sorted(Comparator.comparingLong(entry -> getOrder(entry.getKey(), entry.getValue(), entries)))
                .toList();
        for (Map.Entry<String, Entry> entry : selected) {
            String key = entry.getKey();
            String value = entry.getValue().value;
            try {
                if (key.equals(MODE_KEY)) {
                    settings.setMode(value == null ? Mode.ENFORCE : parseMode(key, value))
                            .clearRouterModes();
                } else if (key.startsWith(ROUTER_MODE_PREFIX) && value == null) {
                    settings.removeRouterModes(key.substring(ROUTER_MODE_PREFIX.length()));
                } else if (key.startsWith(ROUTER_MODE_PREFIX) && value != null) {
                    settings.putRouterModes(key.substring(ROUTER_MODE_PREFIX.length()), parseMode(key, value));
                } else if (key.equals(LIMIT_KEY)) {
                    settings.clearMaxUnroutedPrefixes();
                    Optional.ofNullable(value).map(Integer::valueOf).ifPresent(settings::setMaxUnroutedPrefixes);
                } else if (key.startsWith(EXEMPTION_PREFIX) && value == null) {
                    exemptions.remove(key.substring(EXEMPTION_PREFIX.length()));
                } else if (key.startsWith(EXEMPTION_PREFIX)) {
                    ExemptionRule rule =
                            Json.MAPPER.readValue(value, Exemption.class).toRule();
                    exemptions.put(rule.getId(), rule);
                }
            } catch (IOException | NumberFormatException e) {
                throw new BadInputException(FILE_NAME + " has an invalid value of " + key, e);
            }
        }
        return settings.clearExemptions().addAllExemptions(exemptions.values()).build();
    }

    /** Version 0.3.0 wrote no order marker, and may have dated a router's mode before a mode that it had already applied. */
    private static long getOrder(String key, Entry entry, Map<String, Entry> entries) {
        if (!key.startsWith(ROUTER_MODE_PREFIX)) {
            return entry.changedMillis;
        }
        Entry marker = entries.get(ORDER_MARKER_PREFIX + key.substring(ROUTER_MODE_PREFIX.length()));
        return marker != null && marker.changedMillis == entry.changedMillis ? entry.changedMillis : Long.MAX_VALUE;
    }

    private static Mode parseMode(String key, String label) {
        return Labels.parse(Mode.class, key, label);
    }
}
