package org.hopproof.prover.state;

import java.time.Instant;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.hopproof.core.BadInputException;
import org.hopproof.prover.state.proto.EnforcementSettings;
import org.hopproof.prover.state.proto.EnforcementSettings.Mode;
import org.hopproof.prover.state.proto.ExemptionRule;
import org.hopproof.prover.state.proto.NetworkState;
import org.jspecify.annotations.Nullable;

/** The changes of a network's enforcement settings. The caller has validated addresses and exemptions. */
public final class EnforcementChanges {
    public static final int MAX_EXEMPTION_COUNT = 10_000;
    public static final int MAX_ROUTER_MODE_COUNT = 1000;

    /** So many expired exemptions stay in the record, since the writer's clock may be ahead. */
    static final int MAX_EXPIRED_COUNT = 500;

    private EnforcementChanges() {}

    /** Sets the mode of every router, those that have a mode of their own included. */
    public static Change setMode(Mode mode) {
        return editSettings((settings, context) -> settings.setMode(mode).clearRouterModes());
    }

    public static Change setRouterMode(String router, Mode mode) {
        return editSettings((settings, context) -> checkCount(
                settings.putRouterModes(router, mode).getRouterModesCount(),
                MAX_ROUTER_MODE_COUNT,
                "routers with a mode of their own"));
    }

    /** Null restores the default. */
    public static Change setMaxUnroutedPrefixes(@Nullable Integer prefixCount) {
        if (prefixCount == null) {
            return editSettings((settings, context) -> settings.clearMaxUnroutedPrefixes());
        }
        if (prefixCount < 0) {
            throw new BadInputException("max_unrouted_prefixes " + prefixCount + " is negative");
        }
        return editSettings((settings, context) -> settings.setMaxUnroutedPrefixes(prefixCount));
    }

    /** Replaces an exemption with the same id, and deletes those that have expired if there are too many. */
    public static Change addExemption(ExemptionRule exemption) {
        return editSettings((settings, context) -> {
            removeExemptions(settings, other -> other.getId().equals(exemption.getId()));
            Predicate<ExemptionRule> isExpired = other -> isExpired(other, context.wallMillis());
            if (settings.getExemptionsCount() >= MAX_EXEMPTION_COUNT
                    || settings.getExemptionsList().stream().filter(isExpired).count() >= MAX_EXPIRED_COUNT) {
                removeExemptions(settings, isExpired);
            }
            checkCount(settings.addExemptions(exemption).getExemptionsCount(), MAX_EXEMPTION_COUNT, "exemptions");
        });
    }

    public static Change removeExemption(String id) {
        return editSettings((settings, context) -> {
            if (!removeExemptions(settings, exemption -> exemption.getId().equals(id))) {
                throw new BadInputException("no exemption has the id '" + id + "'");
            }
        });
    }

    private static boolean isExpired(ExemptionRule exemption, long wallMillis) {
        return exemption.hasExpires() && Instant.parse(exemption.getExpires()).toEpochMilli() <= wallMillis;
    }

    /** Returns whether any was removed. */
    private static boolean removeExemptions(EnforcementSettings.Builder settings, Predicate<ExemptionRule> isRemoved) {
        int previousCount = settings.getExemptionsCount();
        List<ExemptionRule> kept =
                settings.getExemptionsList().stream().filter(isRemoved.negate()).toList();
        return settings.clearExemptions().addAllExemptions(kept).getExemptionsCount() < previousCount;
    }

    private static void checkCount(int count, int maxCount, String noun) {
        if (count > maxCount) {
            throw new BadInputException("a network may have at most " + maxCount + " " + noun);
        }
    }

    private static Change editSettings(BiConsumer<EnforcementSettings.Builder, Change.Context> editor) {
        return Change.of((state, context) -> {
            EnforcementSettings.Builder settings = state.getEnforcement().toBuilder();
            editor.accept(settings, context);
            NetworkState.Builder updated = state.toBuilder().setEnforcement(settings);
            if (state.hasImportProgress()) {
                updated.setImportProgress(state.getImportProgress().toBuilder().setHasLaterChange(true));
            }
            return updated.build();
        });
    }
}
