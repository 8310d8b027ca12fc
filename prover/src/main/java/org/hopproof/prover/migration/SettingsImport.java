package org.hopproof.prover.migration;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.log.directory.Directory;
import org.hopproof.net.Fingerprint;
import org.hopproof.prover.state.proto.EnforcementSettings;
import org.hopproof.prover.state.proto.ImportProgress;
import org.hopproof.prover.state.proto.NetworkState;

/**
 * Brings a network's enforcement settings into its record: those of the importing host first, and then the later entries of
 * each standby. While an entry may be missing the network only reports, because its operator may have exempted any route.
 */
final class SettingsImport {
    private SettingsImport() {}

    /**
     * @param formerHosts the hosts that the directory binds
     * @param awaitedHosts those of them that have yet to enroll
     */
    static NetworkState importSettings(
            NetworkState state,
            OldSettings source,
            List<Fingerprint> formerHosts,
            List<Fingerprint> awaitedHosts,
            Directory directory,
            Consumer<String> warnings) {
        int asn = state.getAsn();
        EnforcementSettings settings =
                source.applyEntries(asn, EnforcementSettings.getDefaultInstance(), (key, entry) -> true);
        List<Fingerprint> missedHosts = formerHosts.stream()
                .filter(host -> source.lacksChangeOf(host, asn, directory))
                .toList();
        ImportProgress.Builder progress = ImportProgress.newBuilder();
        if (source.isLost(asn) || !missedHosts.isEmpty()) {
            boolean canRecover = !source.isLost(asn) && awaitedHosts.containsAll(missedHosts);
            warnings.accept("the enforcement settings may lack a change, so the routers only report until "
                    + (canRecover ? "the other hosts have been upgraded, or " : "")
                    + "'hopproof enforcement mode' is run");
            if (canRecover) {
                progress.setWithheldModes(selectModes(settings));
            }
            settings = withholdModes(settings);
        }
        awaitedHosts.forEach(host -> progress.addAwaitedHosts(hashText(host.hex())));
        return finishStep(state, settings, source, progress);
    }

    /** Applies the entries of {@code host} that are later than the imported ones, unless an operator has changed any since. */
    static NetworkState enrollSettings(
            NetworkState state, OldSettings source, Fingerprint host, Consumer<String> warnings) {
        ImportProgress earlier = state.getImportProgress();
        ImportProgress.Builder progress = earlier.toBuilder().clearAwaitedHosts();
        earlier.getAwaitedHostsList().stream()
                .filter(awaited -> awaited != hashText(host.hex()))
                .forEach(progress::addAwaitedHosts);
        EnforcementSettings base = state.getEnforcement();
        if (earlier.hasWithheldModes()) {
            base = withholdModes(base).toBuilder()
                    .setMode(earlier.getWithheldModes().getMode())
                    .putAllRouterModes(earlier.getWithheldModes().getRouterModesMap())
                    .build();
        }
        EnforcementSettings merged =
                source.mergeEntries(state.getAsn(), base, key -> earlier.getEntryMillisOrDefault(hashText(key), 0));
        if (earlier.getHasLaterChange()) {
            if (!merged.equals(base)) {
                warnings.accept(
                        "this host had later enforcement settings than the imported ones. They are dropped, because"
                                + " the settings have changed since; check them with 'hopproof enforcement show'");
            }
            return setProgress(state, progress);
        }
        if (earlier.hasWithheldModes() && progress.getAwaitedHostsCount() > 0) {
            progress.setWithheldModes(selectModes(merged));
            merged = withholdModes(merged);
        }
        return finishStep(state, merged, source, progress);
    }

    private static NetworkState finishStep(
            NetworkState state, EnforcementSettings settings, OldSettings source, ImportProgress.Builder progress) {
        source.getEntries(state.getAsn())
                .forEach((key, entry) -> progress.putEntryMillis(
                        hashText(key),
                        Math.max(entry.changedMillis(), progress.getEntryMillisOrDefault(hashText(key), 0))));
        return setProgress(state.toBuilder().setEnforcement(settings).build(), progress);
    }

    private static NetworkState setProgress(NetworkState state, ImportProgress.Builder progress) {
        NetworkState.Builder updated = state.toBuilder();
        return (progress.getAwaitedHostsCount() == 0
                        ? updated.clearImportProgress()
                        : updated.setImportProgress(progress))
                .build();
    }

    private static EnforcementSettings selectModes(EnforcementSettings settings) {
        return settings.toBuilder().clearExemptions().clearMaxUnroutedPrefixes().build();
    }

    private static EnforcementSettings withholdModes(EnforcementSettings settings) {
        return settings.toBuilder()
                .setMode(EnforcementSettings.Mode.REPORT_ONLY)
                .clearRouterModes()
                .build();
    }

    private static long hashText(String text) {
        return ByteBuffer.wrap(Sha256.hash(text.getBytes(UTF_8))).getLong();
    }
}
