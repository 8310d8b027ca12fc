package org.hopproof.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;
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
        return new Report(configuration + isFresh, isFresh, 1, 0, null, 0, configuration);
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
        Arrays.fill(reports, new Report("both", true, 2, 0, "10:00", 0, "both leaks"));
        runSteps(1);
        reports[0] = null;
        runSteps(1);
        for (Report restarted : List.of(
                new Report("none", true, 0, 0, null, 0, "empty"),
                new Report("none", true, 0, 0, "10:05", 0, "empty"),
                new Report("one", true, 1, 0, "10:05", 0, "one leak"),
                new Report("partial", true, 2, 0, "10:05", 0, "both leaks, without the kept routes"))) {
            reports[0] = restarted;
            runSteps(2);
        }
        assertThat(loads).containsOnly("both leaks");
    }

    @Test
    void theFirstLoadWaitsForEveryHost() {
        reports[0] = new Report("none", true, 0, 0, "10:05", 0, "empty");
        reports[1] = new Report("one", true, 1, 0, "10:00", 0, "one leak");
        runSteps(2);
        assertThat(loads).containsExactly("one leak");
    }

    @Test
    void aHostThatLosesTheRoutersSessionYieldsToTheOther() {
        reports[0] = new Report("one", true, 1, 0, "10:00", 0, "prefixes");
        reports[1] = new Report("one", true, 1, 0, "10:01", 0, "prefixes");
        runSteps(1);
        reports[0] = new Report("lost", true, 1, 0, null, 0, "no prefixes");
        runSteps(1);
        reports[1] = new Report("more", true, 1, 0, "10:01", 0, "more prefixes");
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
            reports[0] = new Report("version", true, 1, 0, connectedSince, 0, "first");
            runSteps(2);
        }
        reports[0] = createReport("second", true);
        runSteps(1);
        assertThat(loads).containsExactly("first", "first", "second");
        assertThat(assumedFilters).containsExactly(null, null, "first");
    }

    /** Reports the mismatches for each second, and returns the seconds at which the watcher has loaded the filter. */
    private List<Integer> listLoadTimes(int secondCount, IntUnaryOperator mismatchCountBySecond) {
        List<Integer> loadTimes = new ArrayList<>();
        for (int second = 0; second < secondCount; second++) {
            int loadCount = loads.size();
            reports[0] = new Report("version", true, 1, 0, "10:00", mismatchCountBySecond.applyAsInt(second), "first");
            runSteps(1);
            if (loads.size() > loadCount) {
                loadTimes.add(second);
            }
        }
        return loadTimes;
    }

    @Test
    void aMismatchThatNoReloadRepairsGetsEverFewer() {
        assertThat(listLoadTimes(3600, second -> 5)).containsExactly(0, 10, 30, 70, 150, 310, 630, 1270, 2170, 3070);
        assertThat(assumedFilters).as("each is the whole filter").containsOnlyNulls();
        assertThat(warnings).hasSize(9).allMatch(warning -> warning.startsWith("5 routes of the router differ"));
    }

    @Test
    void aFluctuatingMismatchBacksOffToo() {
        assertThat(listLoadTimes(3600, second -> 20 + second / 25 % 2)).hasSizeLessThan(15);
    }

    @Test
    void aFurtherMismatchEndsTheBackoff() {
        assertThat(listLoadTimes(1001, second -> second < 1000 ? 5 : 6)).endsWith(630, 1000);
    }

    @Test
    void aGrowingMismatchBacksOffToo() {
        assertThat(listLoadTimes(3600, second -> 1 + second / 5)).hasSizeLessThan(20);
    }

    @Test
    void aDoubledMismatchEndsTheBackoffOfAGrowingOne() {
        assertThat(listLoadTimes(1001, second -> second < 1000 ? 1000 + second : 5000))
                .endsWith(630, 1000);
    }

    @Test
    void aRouterThatIsStillApplyingTheFilterGetsNoReload() {
        assertThat(listLoadTimes(100, second -> Math.max(0, 60_000 - 1000 * second)))
                .containsExactly(0);
    }

    @Test
    void withdrawalsDoNotPostponeAReload() {
        assertThat(listLoadTimes(15, second -> 60_000 - second)).containsExactly(0, 10);
    }

    @Test
    void anEmptyFilterThatNoHostConfirmsIsLoadedAgain() {
        reports[0] = createReport("first", true);
        runSteps(1);
        reports[0] = null;
        runSteps(55);
        assertThat(loads).containsExactly("first", "empty", "empty", "empty");
    }

    /** The router ignores loads without an error, returns to earlier filters, and applies only the changes that it is sent. */
    @Test
    void theRouterHasTheFilterSoonAfterItsLastFault() {
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            String[] routerFilter = {"empty"};
            boolean[] isFaulty = {true};
            String[] expectedFilter = {"filter 0"};
            FilterWatcher faultyWatcher = new FilterWatcher(
                    List.of(version -> new Report(
                            expectedFilter[0],
                            true,
                            1,
                            0,
                            "10:00",
                            routerFilter[0].equals(expectedFilter[0]) ? 0 : 1,
                            expectedFilter[0])),
                    (loaded, configuration) -> {
                        if ((loaded == null || loaded.equals(routerFilter[0]))
                                && !(isFaulty[0] && random.nextInt(3) == 0)) {
                            routerFilter[0] = configuration;
                        }
                    },
                    "empty",
                    Duration.ofSeconds(20),
                    this,
                    warning -> {});
            for (int second = 0; second < 200; second++) {
                isFaulty[0] = second < 60;
                if (random.nextInt(4) == 0) {
                    expectedFilter[0] = "filter " + second;
                }
                if (isFaulty[0] && random.nextInt(20) == 0) {
                    routerFilter[0] = "saved";
                }
                nowNanos += TimeUnit.SECONDS.toNanos(1);
                faultyWatcher.runStep(0);
            }
            assertThat(routerFilter[0]).as("seed %d", seed).isEqualTo(expectedFilter[0]);
        }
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
