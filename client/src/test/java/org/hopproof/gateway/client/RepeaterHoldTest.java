package org.hopproof.gateway.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.gateway.client.Repeater.HostState;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A log outage begins while the first of two hosts watches a proven leak. The router must keep rejecting it. */
class RepeaterHoldTest implements FailoverListener {
    private static final long ROUTE_ID = 7;
    private static final int LEAKER = 64500;

    private static final class ScriptedHost implements Repeater.Host {
        final List<Long> pendingTags = new ArrayList<>();
        HostState state = HostState.SERVING;
        boolean isWatching;

        @Override
        public HostState getState() {
            return state;
        }

        @Override
        public HostLoad getLoad() {
            return HostLoad.NORMAL;
        }

        @Override
        public void sendEncoded(boolean isAnnounce, long tag, long routeId, byte[] bytes, int start, int end) {
            pendingTags.add(tag);
            isWatching |= isAnnounce;
        }

        @Override
        public void withdraw(long routeId) {
            isWatching = false;
        }
    }

    private final List<ScriptedHost> hosts = List.of(new ScriptedHost(), new ScriptedHost());
    private final FailoverScheduler scheduler = new FailoverScheduler();
    private final Repeater repeater = new Repeater(hosts, this, scheduler);
    private boolean isRejected;

    private static Result createUnknown(Reason reason, boolean isHeld) {
        Result result = new Result();
        result.verdict = Verdict.UNKNOWN;
        result.reason = reason;
        result.leakHeld = isHeld;
        return result;
    }

    private void announceRoute() {
        byte[] bytes = UpdateCodec.encodeUpdate(Update.of(Role.PROVIDER, LEAKER), false);
        repeater.sendEncoded(true, 1, ROUTE_ID, bytes, 0, bytes.length);
    }

    private void answerRequests(int host, Result result) {
        List<Long> tags = List.copyOf(hosts.get(host).pendingTags);
        hosts.get(host).pendingTags.clear();
        tags.forEach(tag -> repeater.handleResult(host, tag, result));
    }

    @BeforeEach
    void holdLeakAtFirstHost() {
        announceRoute();
        Result leak = createUnknown(Reason.ROUTE_LEAK, false);
        leak.verdict = Verdict.INVALID;
        leak.leakProven = true;
        answerRequests(0, leak);
        hosts.get(0).state = HostState.OPEN;
        repeater.handleChange(0, ROUTE_ID, createUnknown(Reason.STALE_LOG, true));
        assertThat(isRejected).isTrue();
    }

    /** The hosts' last syncs were at different times, so the second one still serves for a moment. */
    @ParameterizedTest
    @EnumSource(names = {"STALE_LOG", "TIMEOUT", "UNREACHABLE"})
    void moveWithoutAFreshVerdictKeepsTheHold(Reason reason) {
        repeater.startScan();
        scheduler.advanceTick();
        hosts.get(1).state = HostState.OPEN;
        answerRequests(1, createUnknown(reason, false));

        assertThat(isRejected).isTrue();
        assertThat(hosts.get(0).isWatching).isTrue();
    }

    @Test
    void repeatedAnnouncementKeepsTheHoldOfAHostThatIsNotPreferred() {
        byte[] bytes = UpdateCodec.encodeUpdate(Update.of(Role.PROVIDER, LEAKER), false);
        repeater.sendEncoded(false, 2, 0, bytes, 0, bytes.length);
        hosts.get(1).pendingTags.clear();
        hosts.get(1).state = HostState.OPEN;

        announceRoute();
        answerRequests(0, createUnknown(Reason.STALE_LOG, hosts.get(0).isWatching));
        answerRequests(1, createUnknown(Reason.STALE_LOG, false));

        assertThat(isRejected).isTrue();
    }

    @Override
    public void onResult(long tag, Result result) {
        onVerdictChange(ROUTE_ID, result);
    }

    @Override
    public void onVerdictChange(long routeId, Result result) {
        isRejected = result.leakProven || result.leakHeld;
    }

    @Override
    public void readRoute(long routeId, Update update) {
        update.addAsn(LEAKER);
    }
}
