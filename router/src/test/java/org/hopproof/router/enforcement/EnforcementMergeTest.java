package org.hopproof.router.enforcement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.hopproof.core.path.Update;
import org.hopproof.log.client.LogView;
import org.hopproof.net.Clock;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.WallClock;
import org.hopproof.prover.replication.SharedSettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The rules that follow from settings of several origins. */
class EnforcementMergeTest {
    private static final int ASN = 64500;
    private static final String ROUTER = "192.0.2.1";

    private final AtomicLong wallMillis = new AtomicLong(1_800_000_000_000L);
    private final Clock clock = new WallClock(wallMillis::incrementAndGet);

    @TempDir
    private Path directory;

    @Test
    void theModeOfAllRoutersOverridesAnEarlierOneFromAnotherHost(@TempDir Path otherDirectory) throws IOException {
        try (Enforcement local = openEnforcement(directory);
                Enforcement other = openEnforcement(otherDirectory)) {
            other.setRouterMode(ASN, ROUTER, Mode.ENFORCE);
            wallMillis.addAndGet(5000);
            local.setMode(ASN, Mode.REPORT_ONLY);
            local.getSettings().restoreBackup(other.getSettings().encodeBackup(Set.of(ASN)), Set.of(ASN), false);
            assertThat(local.readRules(ASN).getRouterModes()).isEmpty();

            local.setRouterMode(ASN, ROUTER, Mode.ENFORCE);
            assertThat(local.readRules(ASN).getRouterModes()).isEqualTo(Map.of(ROUTER, Mode.ENFORCE));
        }
    }

    @Test
    void aRouterModeFromVersion03AppliesWhateverItsTime() throws IOException {
        try (Enforcement enforcement = openEnforcement(directory)) {
            String document = """
                    {"version": 1, "networks": {"%d": {"enforcement/router-mode/%s":
                        {"changed_millis": %d, "value": "report_only"}}}}""".formatted(ASN, ROUTER, wallMillis.get());
            enforcement.setMode(ASN, Mode.ENFORCE);
            enforcement.getSettings().restoreBackup(document.getBytes(StandardCharsets.UTF_8), Set.of(ASN), false);
            assertThat(enforcement.readRules(ASN).getRouterModes()).isEqualTo(Map.of(ROUTER, Mode.REPORT_ONLY));
        }
    }

    @Test
    void aBackupWithoutSettingsOnlyReportsUntilTheOperatorSetsAMode() throws IOException {
        new SharedSettings(directory, clock).restoreBackup(null, Set.of(ASN), true);
        try (Enforcement enforcement = openEnforcement(directory)) {
            enforcement.setMaxUnroutedPrefixes(ASN, 100);
            assertThat(enforcement.readRules(ASN).getMode()).isEqualTo(Mode.REPORT_ONLY);

            enforcement.setRouterMode(ASN, ROUTER, Mode.ENFORCE);
            assertThat(enforcement.readRules(ASN).getMode()).isEqualTo(Mode.REPORT_ONLY);
            assertThat(enforcement.readRules(ASN).getRouterModes()).isEqualTo(Map.of(ROUTER, Mode.ENFORCE));
            enforcement.setMode(ASN, Mode.ENFORCE);
        }
        try (Enforcement restarted = openEnforcement(directory)) {
            assertThat(restarted.readRules(ASN).getMode()).isEqualTo(Mode.ENFORCE);
        }
    }

    @Test
    void routersFallBackToReportingWhenTheLeaseExpires() throws IOException {
        try (Enforcement enforcement = openEnforcement(directory)) {
            RecordingRouter router = new RecordingRouter();
            enforcement.addRouter(ASN, router);
            // An offset into the future keeps the system's monotonic clock from ending the lease.
            long syncNanos = System.nanoTime() + 3_600_000_000_000L;
            enforcement.getSettings().renewLease(ASN, new LogView(null, syncNanos, wallMillis.get()));
            enforcement.getSettings().requireGeneration(ASN, Fingerprint.fromBytes(new byte[32]), 1);
            assertThat(router.mode).isEqualTo(Mode.ENFORCE);

            wallMillis.addAndGet(LogView.USABLE_MILLIS);
            waitUntil(() -> router.mode == Mode.REPORT_ONLY);
        }
    }

    private static final class RecordingRouter implements EnforcedRouter {
        private volatile Mode mode;

        @Override
        public CompletableFuture<Void> applyRules(EnforcementRules rules) {
            mode = rules.getMode();
            return CompletableFuture.completedFuture(null);
        }

        @Override
        public CompletableFuture<Map<Integer, RejectedRoute>> findRejectedRoutes(String session, List<Update> leaks) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<Boolean> hasExemptRoute(EnforcementRules exemptions) {
            throw new UnsupportedOperationException();
        }

        @Override
        public List<RouterEnforcement> listStatuses() {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<List<RejectedRoute>> listRejectedRoutes(int firstIndex, int limit) {
            throw new UnsupportedOperationException();
        }
    }

    private Enforcement openEnforcement(Path dataDirectory) throws IOException {
        return new Enforcement(new SharedSettings(dataDirectory, clock), clock);
    }
}
