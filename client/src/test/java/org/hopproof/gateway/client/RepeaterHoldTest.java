package org.hopproof.gateway.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Relation;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.HopType;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.core.verdict.VerdictRules;
import org.hopproof.gateway.client.Repeater.HostState;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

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
    private final FailoverScheduler scheduler = new FailoverScheduler(task -> {});
    private final Repeater repeater = new Repeater(hosts, this, scheduler);
    private boolean isRejected;

    private static Result createUnknown(Reason reason, boolean isHeld) {
        Result result = new Result();
        result.verdict = Verdict.UNKNOWN;
        result.reason = reason;
        result.leakHeld = isHeld;
        return result;
    }

    /** The path leaks if its origin denies that it sent the route up, and nothing is proven without that answer. */
    private static Result createResult(Answer originAnswer, Reason missingCause) {
        Result result = new Result();
        result.reset(3);
        result.setHop(0, VerdictRules.getHopType(originAnswer, Answer.NONE), originAnswer, 1, Answer.NONE, 0);
        result.setHop(1, HopType.UNPROVEN, Answer.NONE, 0, Answer.NOT_PROVIDER, 1);
        result.setHop(2, HopType.DOWN, Answer.NONE, 0, Answer.PROVIDER, 1);
        VerdictRules.decidePath(result, 2, Relation.PROVIDER, Role.PROVIDER, missingCause);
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
        answerRequests(0, createResult(Answer.NOT_PROVIDER, Reason.NO_COMMITMENT));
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
        answerRequests(1, createResult(Answer.NONE, reason));

        assertThat(isRejected).isTrue();
        assertThat(hosts.get(0).isWatching).isTrue();
    }

    @ParameterizedTest
    @EnumSource(names = {"STALE_LOG", "TIMEOUT", "UNREACHABLE"})
    void moveWithAResultWithoutHopsKeepsTheHold(Reason reason) {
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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refutationByTheOtherHostEndsTheHoldAlthoughAnAnswerIsMissing(boolean isRepeated) {
        if (isRepeated) {
            announceRoute();
            answerRequests(0, createUnknown(Reason.STALE_LOG, true));
        } else {
            repeater.startScan();
            scheduler.advanceTick();
        }
        assertThat(hosts.get(1).pendingTags).isNotEmpty();

        answerRequests(1, createResult(Answer.PROVIDER, Reason.UNREACHABLE));

        assertThat(isRejected).isFalse();
        assertThat(hosts.get(0).isWatching).isFalse();
        assertThat(hosts.get(1).isWatching).isTrue();
    }

    static LongStream listSeeds() {
        return LongStream.range(0, 100);
    }

    /** Only the first host has the origin's answer. Both stay connected. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void leakStaysRejectedUntilAnswersRefuteIt(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        for (int step = 0; step < 200; step++) {
            switch (random.nextInt(6)) {
                case 0 -> announceRoute();
                case 1 -> advanceTicks(random.nextInt(30));
                case 2 -> {
                    hosts.get(random.nextInt(2)).state = random.nextBoolean() ? HostState.OPEN : HostState.SERVING;
                    repeater.startScan();
                }
                case 3 -> answerRequests(0, drawResultOfFirstHost(random));
                default -> answerRequests(1, drawResultOfStandby(random));
            }
            assertThat(isRejected).isTrue();
            assertThat(hosts.get(0).isWatching).isTrue();
        }
        answerRequests(0, createUnknown(Reason.STALE_LOG, true));
        answerRequests(1, createUnknown(Reason.STALE_LOG, false));
        hosts.get(0).state = HostState.OPEN;
        hosts.get(1).state = HostState.SERVING;
        repeater.startScan();
        advanceTicks(1);

        answerRequests(1, createResult(Answer.PROVIDER, Reason.NO_COMMITMENT));

        assertThat(isRejected).isFalse();
        assertThat(hosts.get(0).isWatching).isFalse();
    }

    private static Result drawResultOfFirstHost(SplittableRandom random) {
        return switch (random.nextInt(5)) {
            case 0 -> Result.refuse(Reason.TIMEOUT, "no result");
            case 1 -> Result.refuse(Reason.OVERLOADED, null);
            case 2 -> createUnknown(Reason.STALE_LOG, true);
            default -> createResult(Answer.NOT_PROVIDER, drawCause(random));
        };
    }

    private static Result drawResultOfStandby(SplittableRandom random) {
        return switch (random.nextInt(6)) {
            case 0 -> Result.refuse(Reason.TIMEOUT, "no result");
            case 1 -> Result.refuse(Reason.OVERLOADED, null);
            case 2 -> createUnknown(Reason.STALE_LOG, false);
            default -> createResult(Answer.NONE, drawCause(random));
        };
    }

    private static Reason drawCause(SplittableRandom random) {
        List<Reason> causes = List.of(
                Reason.NO_COMMITMENT, Reason.BUDGET_EXCEEDED, Reason.BAD_PROOF, Reason.TIMEOUT, Reason.UNREACHABLE);
        return causes.get(random.nextInt(causes.size()));
    }

    private void advanceTicks(int count) {
        for (int tick = 0; tick < count; tick++) {
            scheduler.advanceTick();
        }
    }

    @Test
    void firstProofOutweighsAStandbyThatLacksItsAnswer() {
        repeater.withdraw(ROUTE_ID);
        isRejected = false;
        hosts.get(0).state = HostState.SERVING;
        announceRoute();

        answerRequests(0, createResult(Answer.NOT_PROVIDER, Reason.UNREACHABLE));
        assertThat(hosts.get(1).pendingTags).isNotEmpty();
        answerRequests(1, createResult(Answer.NONE, Reason.NO_COMMITMENT));

        assertThat(isRejected).isTrue();
    }

    @Test
    void timeoutOfAnotherPathIsNotHeld() {
        byte[] bytes = UpdateCodec.encodeUpdate(Update.of(Role.PROVIDER, LEAKER + 1), false);
        repeater.sendEncoded(true, 1, ROUTE_ID, bytes, 0, bytes.length);

        for (int host : List.of(0, 1, 0)) {
            answerRequests(host, Result.refuse(Reason.TIMEOUT, "no result"));
        }

        assertThat(isRejected).isFalse();
    }

    @Override
    public void onResult(long tag, Result result) {
        boolean isSuperseded = result.verdict == Verdict.REFUSED && result.reason == Reason.NONE;
        if (!isSuperseded) {
            onVerdictChange(ROUTE_ID, result);
        }
    }

    @Override
    public void onVerdictChange(long routeId, Result result) {
        isRejected = result.leakProven || result.leakHeld;
    }

    @Override
    public void readRoute(long routeId, Update update) {
        update.role = Role.PROVIDER;
        update.addAsn(LEAKER);
    }
}
