package org.hopproof.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.hopproof.http.api.FilterEndpoint.Report;
import org.hopproof.net.Clock;
import org.junit.jupiter.api.Test;

class FilterWatcherTest implements Clock {
    /** By host; null if it does not respond. */
    private final Report[] reports = new Report[2];

    private final List<String> loads = new ArrayList<>();
    private final List<String> assumedFilters = new ArrayList<>();
    private final List<String> warnings = new ArrayList<>();
    private long nowNanos;
    private boolean isLoaderBroken;
    private final FilterWatcher watcher = new FilterWatcher(
            List.of(version -> readReport(0), version -> readReport(1)),
            this::loadFilter,
            "empty",
            Duration.ofSeconds(20),
            this,
            warnings::add);

    @Override
    public long getMonotonicNanos() {
        return nowNanos;
    }

    @Override
    public long getWallMillis() {
        return 0;
    }

    private Report readReport(int hostIndex) throws IOException {
        if (reports[hostIndex] == null) {
            throw new IOException("connection refused");
        }
        return reports[hostIndex];
    }

    private void loadFilter(String loaded, String configuration) throws IOException {
        assumedFilters.add(loaded);
        loads.add(configuration);
        if (isLoaderBroken) {
            throw new IOException("status 1");
        }
    }

    private static Report createReport(String configuration, boolean isFresh) {
        return new Report(configuration + isFresh, isFresh, 1, 0, null, configuration);
    }

    private void runSteps(int secondCount) {
        for (int count = 0; count < secondCount; count++) {
            nowNanos += TimeUnit.SECONDS.toNanos(1);
            watcher.runStep(0);
            watcher.runStep(1);
        }
    }

    @Test
    void emptiesTheFilterAfterTheHoldTimeAndLoadsItAgain() {
        reports[0] = createReport("first", true);
        runSteps(3);
        reports[0] = null;
        runSteps(19);
        assertThat(loads).containsExactly("first");
        runSteps(1);
        assertThat(loads).containsExactly("first", "empty");
        reports[0] = createReport("first", true);
        runSteps(2);
        assertThat(loads).containsExactly("first", "empty", "first");
        assertThat(warnings).singleElement().asString().contains("20 s", "connection refused");
    }

    @Test
    void aFreshHostOutranksOneThatHoldsItsFilter() {
        reports[0] = createReport("held", false);
        runSteps(30);
        reports[1] = createReport("standby", true);
        runSteps(1);
        reports[0] = createReport("first", true);
        reports[1] = createReport("standby", false);
        runSteps(1);
        assertThat(loads).containsExactly("held", "standby", "first");
    }

    @Test
    void aRestartedHostDoesNotReplaceTheFactsOfTheStandby() {
        Arrays.fill(reports, new Report("both", true, 2, 0, "10:00", "both leaks"));
        runSteps(1);
        reports[0] = null;
        runSteps(1);
        for (Report restarted : List.of(
                new Report("none", true, 0, 0, null, "empty"),
                new Report("none", true, 0, 0, "10:05", "empty"),
                new Report("one", true, 1, 0, "10:05", "one leak"),
                new Report("partial", true, 2, 0, "10:05", "both leaks, without the kept routes"))) {
            reports[0] = restarted;
            runSteps(2);
        }
        assertThat(loads).containsOnly("both leaks");
    }

    @Test
    void theFirstLoadWaitsForEveryHost() {
        reports[0] = new Report("none", true, 0, 0, "10:05", "empty");
        reports[1] = new Report("one", true, 1, 0, "10:00", "one leak");
        runSteps(2);
        assertThat(loads).containsExactly("one leak");
    }

    @Test
    void aHostThatLosesTheRoutersSessionYieldsToTheOther() {
        reports[0] = new Report("one", true, 1, 0, "10:00", "prefixes");
        reports[1] = new Report("one", true, 1, 0, "10:01", "prefixes");
        runSteps(1);
        reports[0] = new Report("lost", true, 1, 0, null, "no prefixes");
        runSteps(1);
        reports[1] = new Report("more", true, 1, 0, "10:01", "more prefixes");
        runSteps(1);
        assertThat(loads).containsExactly("prefixes", "more prefixes");
        assertThat(assumedFilters).containsExactly(null, "prefixes");
    }

    @Test
    void aFailedLoadIsFollowedByAnotherEvenIfTheFilterChangesBack() {
        reports[0] = createReport("first", true);
        runSteps(1);
        reports[0] = createReport("second", true);
        isLoaderBroken = true;
        assertThat(watcher.runStep(0)).isFalse();
        assertThat(watcher.runStep(0)).isFalse();
        reports[0] = createReport("first", true);
        isLoaderBroken = false;
        runSteps(2);
        assertThat(loads).containsExactly("first", "second", "second", "first");
    }

    @Test
    void aRouterThatConnectsAgainGetsTheWholeFilterOnce() {
        for (String connectedSince : new String[] {"10:00", null, "10:05", "10:05"}) {
            reports[0] = new Report("version", true, 1, 0, connectedSince, "first");
            runSteps(2);
        }
        reports[0] = createReport("second", true);
        runSteps(1);
        assertThat(loads).containsExactly("first", "first", "second");
        assertThat(assumedFilters).containsExactly(null, null, "first");
    }

    @Test
    void stoppingEmptiesTheFilterForGood() {
        reports[0] = createReport("first", true);
        runSteps(1);
        watcher.stop();
        runSteps(1);
        assertThat(loads).containsExactly("first", "empty");
    }
}
