package org.hopproof.lab.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.junit.jupiter.api.Test;

class MissTimelineTest {
    private static final Result VALID = createValid();
    private static final Result TIMED_OUT = Result.refuse(Reason.TIMEOUT, null);

    private static Result createValid() {
        Result result = new Result();
        result.verdict = Verdict.VALID;
        result.reason = Reason.NONE;
        return result;
    }

    @Test
    void routeThatWasReplacedBeforeItsVerdictIsNotCalledLate() {
        MissTimeline timeline = new MissTimeline();

        timeline.recordResult(0, true, Result.refuse(Reason.NONE, "the route was replaced"));

        assertThat(timeline.countMissesByTime()).containsEntry(0, Map.of("replaced", 1L));
    }

    @Test
    void countsOnlyTheMissesThatLostHalfOfTheirDeadlineToTheLoadGenerator() {
        MissTimeline stalled = new MissTimeline();
        stalled.recordStall(1_000_000_000, 1_120_000_000);
        stalled.recordStall(2_000_000_000, 2_090_000_000);
        for (long millis : new long[] {500, 900, 1_010, 1_200, 2_010}) {
            stalled.recordResult(millis * 1_000_000, true, VALID);
            stalled.recordResult(millis * 1_000_000, false, VALID);
        }
        MissTimeline merged = new MissTimeline();
        merged.addTimeline(stalled);

        assertThat(merged.countMissesInStalls()).isEqualTo(2);
    }

    @Test
    void outageSpansConsecutiveIntervalsOfMissesAndIgnoresRareOnes() {
        MissTimeline total = new MissTimeline();
        MissTimeline other = new MissTimeline();
        for (int millis = 0; millis < 30_000; millis++) {
            boolean isSent = millis < 20_200 || millis >= 20_300;
            boolean isMiss = millis % 50 == 0 || (millis >= 20_000 && millis < 20_650);
            if (isSent) {
                (millis % 2 == 0 ? total : other)
                        .recordResult(millis * 1_000_000L, isMiss, millis % 50 == 0 ? VALID : TIMED_OUT);
            }
        }
        total.addTimeline(other);
        assertThat(total.computeLongestOutageMillis()).isEqualTo(650);
        assertThat(total.countMissesByTime())
                .containsEntry(3_000, Map.of("late", 2L))
                .containsEntry(20_600, Map.of("late", 2L, "timeout", 49L))
                .doesNotContainKey(20_200);
    }
}
