package org.hopproof.router.enforcement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;

import com.fasterxml.jackson.databind.node.LongNode;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.hopproof.core.path.Update;
import org.hopproof.log.client.LogView;
import org.hopproof.net.Clock;
import org.hopproof.net.WallClock;
import org.hopproof.prover.state.Change;
import org.hopproof.prover.state.EnforcementChanges;
import org.hopproof.prover.state.StateStatus;
import org.hopproof.prover.state.StateView;
import org.hopproof.prover.state.proto.NetworkState;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The rules that follow from a network's record. */
class EnforcementTest {
    private static final int ASN = 64500;
    private static final String ROUTER = "192.0.2.1";

    private final AtomicLong wallMillis = new AtomicLong(1_800_000_000_000L);
    private final Clock clock = new WallClock(wallMillis::get);
    private final LogView synced = new LogView(null, clock.getMonotonicNanos(), wallMillis.get());
    private volatile StateView view = createView(StateStatus.READY, NetworkState.getDefaultInstance());
    private final Enforcement enforcement = new Enforcement(asn -> view, clock);
    private final RecordingRouter router = new RecordingRouter();

    @BeforeEach
    void addRouter() {
        enforcement.addRouter(ASN, router);
    }

    @AfterEach
    void closeEnforcement() {
        enforcement.close();
    }

    private StateView createView(StateStatus status, NetworkState state) {
        return new StateView(status, synced, state, null, 0, "");
    }

    private void applyChange(Change change) {
        Change.Context context = new Change.Context(null, wallMillis.get(), new Random(1));
        view = createView(StateStatus.READY, change.update().apply(view.cached(), context));
    }

    @Test
    void theModeOfAllRoutersOverridesAnEarlierOneOfOneRouter() {
        applyChange(Enforcement.createModeChange(Mode.ENFORCE, ROUTER));
        applyChange(Enforcement.createModeChange(Mode.REPORT_ONLY, null));
        assertThat(enforcement.readRules(ASN).getRouterModes()).isEmpty();
        waitUntil(() -> router.rules.getMode() == Mode.REPORT_ONLY);

        applyChange(Enforcement.createModeChange(Mode.ENFORCE, " " + ROUTER));
        assertThat(enforcement.readRules(ASN).getRouterModes()).isEqualTo(Map.of(ROUTER, Mode.ENFORCE));
    }

    @ParameterizedTest
    @EnumSource(names = {"CONFLICT", "REMOVED", "UNREADABLE", "ACCESS_DENIED"})
    void routersOnlyReportWhileTheRecordMayLackAChange(StateStatus status) {
        applyChange(Enforcement.createModeChange(Mode.ENFORCE, ROUTER));
        view = createView(status, view.cached());
        waitUntil(() -> router.rules.getMode() == Mode.REPORT_ONLY);
        assertThat(router.rules.getRouterModes()).isEmpty();
        assertThat(router.rules.getStrictMode(ROUTER)).isEqualTo(Mode.ENFORCE);

        view = createView(StateStatus.READY, view.cached());
        waitUntil(() -> router.rules.getMode() == Mode.ENFORCE);
    }

    @Test
    void routersOnlyReportBeforeTheFirstSyncAndKeepEnforcingWithAStaleLog() {
        wallMillis.addAndGet(2 * LogView.USABLE_MILLIS);
        assertThat(enforcement.readRules(ASN).getMode()).isEqualTo(Mode.ENFORCE);

        view = new StateView(StateStatus.STARTING, LogView.createUnsynced(null), view.cached(), null, 0, "");
        assertThat(enforcement.readRules(ASN).getMode()).isEqualTo(Mode.REPORT_ONLY);
    }

    @Test
    void anExemptionReachesTheRoutersWholeAndEndsAtItsExpiry() {
        Exemption exemption = Exemption.create(
                new Exemption.Request(
                        "2001:db8::/32",
                        48,
                        LongNode.valueOf(4_200_000_000L),
                        LongNode.valueOf(64501),
                        LongNode.valueOf(64502),
                        "a reason",
                        "1h"),
                wallMillis.get());
        applyChange(EnforcementChanges.addExemption(exemption.toRule()));
        enforcement.updateRouters(ASN).join();
        assertThat(router.rules.getExemptions()).containsExactly(exemption);

        wallMillis.addAndGet(3_600_000);
        waitUntil(() -> router.rules.getExemptions().isEmpty());

        wallMillis.addAndGet(-1_000);
        waitUntil(() -> router.rules.getExemptions().contains(exemption));
    }

    private static final class RecordingRouter implements EnforcedRouter {
        private volatile EnforcementRules rules;

        @Override
        public CompletableFuture<Void> applyRules(EnforcementRules newRules) {
            rules = newRules;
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
}
