package org.hopproof.router.enforcement;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.hopproof.core.path.Update;
import org.hopproof.formats.text.PrefixText;
import org.jspecify.annotations.Nullable;

/** What one network's BGP sessions do with the routes that their verdicts reject. Immutable. */
public final class EnforcementRules {
    /** For each neighbor, about 2% of a full table: room for the prefixes that only the leaker of a full table has. */
    public static final int DEFAULT_MAX_UNROUTED_PREFIXES = 25_000;

    public static final EnforcementRules DEFAULT =
            new EnforcementRules(Mode.ENFORCE, Map.of(), DEFAULT_MAX_UNROUTED_PREFIXES, List.of());

    private final Mode mode;
    private final Map<String, Mode> routerModes;
    private final int maxUnroutedPrefixes;
    private final List<Exemption> exemptions;
    private final boolean isSuspended;

    /** An exemption is in the first map if it has a prefix, and otherwise in the second under one of its ASNs. */
    private final Map<PrefixKey, List<Exemption>> exemptionsByPrefix = new HashMap<>();

    private final Map<Integer, List<Exemption>> exemptionsByAsn = new HashMap<>();
    private final BitSet prefixLengths = new BitSet();

    /** {@code routerModes} overrides {@code mode} by router address. {@code exemptions} must not have expired. */
    public EnforcementRules(
            Mode mode, Map<String, Mode> routerModes, int maxUnroutedPrefixes, List<Exemption> exemptions) {
        this(mode, routerModes, maxUnroutedPrefixes, exemptions, false);
    }

    /** @param isSuspended whether the rules may lack a change, so that only a strict session enforces them */
    public EnforcementRules(
            Mode mode,
            Map<String, Mode> routerModes,
            int maxUnroutedPrefixes,
            List<Exemption> exemptions,
            boolean isSuspended) {
        this.isSuspended = isSuspended;
        this.mode = mode;
        this.routerModes = Map.copyOf(routerModes);
        this.maxUnroutedPrefixes = maxUnroutedPrefixes;
        this.exemptions = List.copyOf(exemptions);
        Update route = new Update();
        for (Exemption exemption : exemptions) {
            if (exemption.prefix() != null) {
                PrefixText.parse(exemption.prefix(), route);
                prefixLengths.set(route.prefixLength);
                exemptionsByPrefix
                        .computeIfAbsent(PrefixKey.create(route, route.prefixLength), key -> new ArrayList<>())
                        .add(exemption);
            } else {
                Long asn = exemption.origin() != null ? exemption.origin() : exemption.leaker();
                exemptionsByAsn
                        .computeIfAbsent(
                                Objects.requireNonNull(asn != null ? asn : exemption.neighbor())
                                        .intValue(),
                                key -> new ArrayList<>())
                        .add(exemption);
            }
        }
    }

    public Mode getMode() {
        return isSuspended ? Mode.REPORT_ONLY : mode;
    }

    public Mode getRouterMode(String address) {
        return isSuspended ? Mode.REPORT_ONLY : getStrictMode(address);
    }

    /** Returns the mode of a router that must not fail open. */
    public Mode getStrictMode(String address) {
        return routerModes.getOrDefault(address, mode);
    }

    public Map<String, Mode> getRouterModes() {
        return isSuspended ? Map.of() : routerModes;
    }

    public int getMaxUnroutedPrefixes() {
        return maxUnroutedPrefixes;
    }

    public List<Exemption> getExemptions() {
        return exemptions;
    }

    public boolean hasExemptions() {
        return !exemptions.isEmpty();
    }

    /** Returns an exemption that covers {@code route}, or null. {@code leaker} is 0 unless the route has exactly one. */
    public @Nullable Exemption findExemption(Update route, int leaker) {
        for (int length = prefixLengths.previousSetBit(route.prefixLength);
                length >= 0;
                length = prefixLengths.previousSetBit(length - 1)) {
            for (Exemption exemption : exemptionsByPrefix.getOrDefault(PrefixKey.create(route, length), List.of())) {
                if (route.prefixLength <= Objects.requireNonNullElse(exemption.maxLength(), length)
                        && exemption.matchesAsns(route, leaker)) {
                    return exemption;
                }
            }
        }
        for (int asn : new int[] {Exemption.getOrigin(route), leaker, Exemption.getNeighbor(route)}) {
            for (Exemption exemption : exemptionsByAsn.getOrDefault(asn, List.of())) {
                if (exemption.matchesAsns(route, leaker)) {
                    return exemption;
                }
            }
        }
        return null;
    }
}
