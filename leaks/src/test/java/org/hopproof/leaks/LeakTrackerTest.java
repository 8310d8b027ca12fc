package org.hopproof.leaks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.HopType;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.formats.text.PrefixText;
import org.hopproof.leaks.ClientMonitor.Visibility;
import org.hopproof.net.Clock;
import org.hopproof.net.Database;
import org.hopproof.net.Json;
import org.hopproof.verifier.WatchedTable;
import org.hopproof.verifier.WatchedTable.RouteReport;
import org.hopproof.verifier.cache.HeapBudget;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
@Execution(ExecutionMode.CONCURRENT)
class LeakTrackerTest {
    private static final int VERIFIER = 9;
    private static final LeakQuery ALL = new LeakQuery(0, 0, 0, null, null, null, 1000);

    @TempDir
    private Path directory;

    private final AtomicLong nowSeconds = new AtomicLong(1_000_000);
    private final List<JsonNode> requests = new CopyOnWriteArrayList<>();
    private final AtomicInteger remainingFailureCount = new AtomicInteger();
    private final List<Long> requestNanos = new CopyOnWriteArrayList<>();
    private volatile int failureStatus = 500;
    private volatile String retryAfter = "";
    private volatile CompletableFuture<Void> receiverAvailability = CompletableFuture.completedFuture(null);
    private final Set<Long> requestedRouteIds = ConcurrentHashMap.newKeySet();
    private final HeapBudget heap = new HeapBudget(1L << 40);
    private final AtomicInteger monitorCallCount = new AtomicInteger();
    private volatile Visibility visibility = Visibility.INTERRUPTED;
    private volatile boolean hasUnansweredRoute;
    private HttpServer receiver;
    private LeakTracker tracker;
    private WatchedTable.Listener listener;

    @BeforeEach
    void startReceiver() throws IOException {
        receiver = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        receiver.createContext("/hook", exchange -> {
            receiverAvailability.join();
            requests.add(Json.MAPPER.readTree(exchange.getRequestBody()));
            requestNanos.add(System.nanoTime());
            exchange.getResponseHeaders().set("Retry-After", retryAfter);
            exchange.sendResponseHeaders(remainingFailureCount.getAndDecrement() > 0 ? failureStatus : 204, -1);
            exchange.close();
        });
        receiver.start();
    }

    @AfterEach
    void stopAll() {
        receiverAvailability.complete(null);
        tracker.close();
        receiver.stop(0);
    }

    private void startTracker(boolean hasWebhook, long maxBytes) {
        Clock clock = new Clock() {
            @Override
            public long getMonotonicNanos() {
                return TimeUnit.SECONDS.toNanos(nowSeconds.get());
            }

            @Override
            public long getWallMillis() {
                return TimeUnit.SECONDS.toMillis(nowSeconds.get());
            }
        };
        String url = hasWebhook ? "http://127.0.0.1:" + receiver.getAddress().getPort() + "/hook" : null;
        LeakTracker.Limits limits = new LeakTracker.Limits(maxBytes, heap, Duration.ofMillis(2));
        tracker = new LeakTracker(
                new LeakSettings(url, 60, null, null),
                List.of(VERIFIER),
                directory,
                clock,
                limits,
                (asn, sessionId, routeIds) -> LongStream.of(routeIds).forEach(requestedRouteIds::add),
                () -> new ClientMonitor() {
                    @Override
                    public Visibility getVisibility(int asn, String clientKey) {
                        monitorCallCount.incrementAndGet();
                        return visibility;
                    }

                    @Override
                    public boolean mayHaveUnansweredRoute(Incident.Link link, String clientKey) {
                        return hasUnansweredRoute;
                    }
                });
        listener = tracker.createListener(VERIFIER);
    }

    /** AS1 is a provider of {@code leaker}, which passes its route to another provider, {@code neighbor}. */
    private static RouteReport createLeak(long sessionId, long routeId, String prefix, int leaker, int neighbor) {
        Update route = Update.of(Role.PROVIDER, neighbor, leaker, 1);
        PrefixText.parse(prefix, route);
        Result result = new Result();
        result.reset(3);
        result.asns = new int[] {1, leaker, neighbor, VERIFIER};
        result.setHop(0, HopType.DOWN, Answer.NOT_PROVIDER, 1, Answer.PROVIDER, 1);
        result.setHop(1, HopType.UP, Answer.PROVIDER, 1, Answer.NOT_PROVIDER, 1);
        result.setHop(2, HopType.DOWN, Answer.NONE, 0, Answer.PROVIDER, 1);
        result.verdict = Verdict.INVALID;
        result.rampCheck = Verdict.INVALID;
        result.reason = Reason.ROUTE_LEAK;
        result.leakProven = true;
        return new RouteReport(sessionId, "router", routeId, route, result);
    }

    private static String formatPrefix(int index) {
        return "10.%d.%d.0/24".formatted(index >> 8, index & 255);
    }

    private List<IncidentReport> listIncidents() {
        return tracker.listIncidents(VERIFIER, ALL, false).join().incidents();
    }

    private void awaitRouteCount(long expectedCount) throws Exception {
        waitUntil(() -> tracker.getCounts(VERIFIER).routeCount(), count -> count == expectedCount);
    }

    private void awaitEvents(String... expectedEvents) throws Exception {
        waitUntil(requests::size, count -> count >= expectedEvents.length);
        assertThat(requests)
                .map(body -> body.path("event").asText() + " " + body.at("/incident/id"))
                .containsExactly(expectedEvents);
    }

    private List<String> listPrefixes(int leaker, int neighbor, String prefix) {
        Prefix filter =
                prefix == null ? null : Prefix.of(createLeak(0, 0, prefix, 2, 3).route());
        List<String> prefixes = new ArrayList<>();
        String cursor = null;
        do {
            JsonNode page = Json.MAPPER.valueToTree(
                    tracker.listRoutes(VERIFIER, new LeakQuery(0, leaker, neighbor, filter, null, cursor, 7))
                            .join());
            prefixes.addAll(page.findValuesAsText("prefix"));
            cursor = page.path("next_cursor").textValue();
        } while (cursor != null);
        return prefixes;
    }

    private static List<String> selectPrefixes(Map<?, RouteReport> leaks, Predicate<Update> filter) {
        return leaks.values().stream()
                .map(RouteReport::route)
                .filter(filter)
                .map(PrefixText::format)
                .toList();
    }

    @Test
    void pagesAndFiltersMatchAModelAfterRandomChanges() {
        startTracker(false, Long.MAX_VALUE);
        Random random = new Random(15);
        Map<List<Integer>, RouteReport> expected = new HashMap<>();
        for (int step = 0; step < 5000; step++) {
            List<Integer> key = List.of(random.nextInt(3), random.nextInt(200));
            if (random.nextInt(3) > 0) {
                String prefix = random.nextInt(9) == 0
                        ? "2001:db8::/" + (32 + random.nextInt(97))
                        : formatPrefix(random.nextInt(600));
                expected.put(
                        key,
                        createLeak(key.get(0), key.get(1), prefix, 20 + random.nextInt(3), 30 + random.nextInt(2)));
                listener.onLeakStart(expected.get(key));
            } else if (expected.remove(key) != null) {
                listener.onLeakEnd(key.get(0), key.get(1));
            }
        }
        assertThat(listPrefixes(0, 0, null))
                .containsExactlyInAnyOrderElementsOf(selectPrefixes(expected, route -> true));
        assertThat(listPrefixes(21, 30, null))
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(
                        selectPrefixes(expected, route -> route.path[1] == 21 && route.path[0] == 30));
        assertThat(listPrefixes(0, 0, "10.1.0.0/16"))
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(selectPrefixes(
                        expected, route -> PrefixText.format(route).startsWith("10.1.")));
        assertThat(listPrefixes(0, 0, "2001:db8::/80"))
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(selectPrefixes(expected, route -> route.prefixLength >= 80));
        assertThat(listIncidents()).hasSize(6).allSatisfy(incident -> {
            List<String> prefixes = selectPrefixes(
                    expected, route -> route.path[1] == incident.leaker() && route.path[0] == incident.receiver());
            assertThat(incident.routeCount()).isEqualTo(prefixes.size());
            assertThat(incident.prefixCount())
                    .isEqualTo(prefixes.stream().distinct().count());
        });
    }

    @Test
    void listsALargeIncidentInOrderAndEndsOnlyTheClosedSessionsRoutes() throws Exception {
        startTracker(false, Long.MAX_VALUE);
        int routeCount = 20_000;
        for (int id = 0; id < routeCount; id++) {
            int index = id * 7919 % routeCount;
            listener.onLeakStart(createLeak(index % 50 == 0 ? 2 : 1, id, formatPrefix(index), 20, 30));
        }
        awaitRouteCount(routeCount);
        assertThat(listPrefixes(0, 0, "10.8.0.0/13"))
                .isEqualTo(IntStream.range(8 << 8, 16 << 8)
                        .mapToObj(LeakTrackerTest::formatPrefix)
                        .toList());
        listener.onSessionEnd(1);
        awaitRouteCount(routeCount / 50);
        assertThat(listPrefixes(0, 0, null))
                .isEqualTo(IntStream.range(0, routeCount / 50)
                        .mapToObj(index -> formatPrefix(50 * index))
                        .toList());
        assertThat(listIncidents().get(0).prefixCount()).isEqualTo(routeCount / 50);
    }

    @Test
    void notifiesOnceForAnIncidentThatFlapsAndOutlastsARestart() throws Exception {
        startTracker(true, Long.MAX_VALUE);
        for (int id = 0; id < 100; id++) {
            listener.onLeakStart(createLeak(1, id, formatPrefix(id), 20, 30));
        }
        awaitEvents("incident_started 1");
        assertThat(requests.get(0).toString())
                .contains("AS20 to AS30", "100 prefixes")
                .doesNotContain("citations", "provider", "neighbor_role");
        for (int id = 0; id < 100; id++) {
            listener.onLeakEnd(1, id);
        }
        awaitRouteCount(0);
        nowSeconds.addAndGet(59);
        listener.onLeakStart(createLeak(1, 0, formatPrefix(0), 20, 30));
        listener.onLeakStart(createLeak(1, 1, formatPrefix(1), 21, 30));
        awaitEvents("incident_started 1", "incident_started 2");
        listener.onLeakEnd(1, 1);
        awaitRouteCount(1);
        nowSeconds.addAndGet(60);
        awaitEvents("incident_started 1", "incident_started 2", "incident_ended 2");
        waitUntil(
                this::readEntries,
                entries -> entries.get(1).isClosed() && !entries.get(1).isEndNotificationDue());

        List<IncidentReport> before = listIncidents();
        tracker.close();
        startTracker(true, Long.MAX_VALUE);
        assertThat(Json.MAPPER.writeValueAsString(listIncidents().get(0)))
                .isEqualTo(Json.MAPPER.writeValueAsString(before.get(0)));
        nowSeconds.addAndGet(200);
        listener.onLeakStart(createLeak(2, 0, formatPrefix(0), 20, 30));
        assertThat(listIncidents().get(1))
                .extracting(IncidentReport::start, IncidentReport::end, IncidentReport::peakPrefixCount)
                .containsExactly(before.get(1).start(), null, 100);
        visibility = Visibility.VISIBLE;
        listener.onLeakEnd(2, 0);
        waitUntil(this::listStates, states -> !states.contains(IncidentState.UNKNOWN));
        awaitRouteCount(0);
        nowSeconds.addAndGet(60);
        awaitEvents("incident_started 1", "incident_started 2", "incident_ended 2", "incident_ended 1");
    }

    @Test
    void pagesOpenIncidentsFirstAndFindsEndedOnesByTheirExampleAfterARestart() {
        startTracker(false, Long.MAX_VALUE);
        IntStream.rangeClosed(1, 5)
                .forEach(id -> listener.onLeakStart(createLeak(1, id, formatPrefix(id), 20 + id, 30)));
        tracker.close();
        startTracker(false, Long.MAX_VALUE);
        IntStream.of(1, 3).forEach(id -> listener.onLeakStart(createLeak(1, id, formatPrefix(id), 20 + id, 30)));
        List<Long> ids = new ArrayList<>();
        String cursor = null;
        do {
            IncidentPage page = tracker.listIncidents(VERIFIER, new LeakQuery(0, 0, 0, null, null, cursor, 1), true)
                    .join();
            ids.add(page.incidents().get(0).id());
            cursor = page.nextCursor();
        } while (cursor != null);
        assertThat(ids).containsExactly(3L, 1L, 5L, 4L, 2L);
        LeakQuery query = new LeakQuery(0, 0, 0, Prefix.parse("10.0.2.0/23"), null, null, 10);
        assertThat(tracker.listIncidents(VERIFIER, query, true).join().incidents())
                .map(IncidentReport::id)
                .containsExactly(3L, 2L);
    }

    private List<IncidentState> listStates() {
        return listIncidents().stream().map(IncidentReport::state).toList();
    }

    /** Lets the tracker see {@code newVisibility} at the present time, and again after {@code seconds}. */
    private void keepVisibility(Visibility newVisibility, int seconds) throws Exception {
        listIncidents();
        visibility = newVisibility;
        int callCount = monitorCallCount.get();
        waitUntil(monitorCallCount::get, count -> count > callCount + 1);
        nowSeconds.addAndGet(seconds);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void incidentOfALostSessionEndsOnlyOnceItsRouterHasHadTimeToSendItsTable(boolean isRestart) throws Exception {
        startTracker(true, Long.MAX_VALUE);
        listener.onLeakStart(createLeak(1, 0, formatPrefix(0), 20, 30));
        awaitEvents("incident_started 1");
        if (isRestart) {
            waitUntil(this::readEntries, entries -> !entries.get(0).isStartNotificationDue());
            tracker.close();
            startTracker(true, Long.MAX_VALUE);
        } else {
            listener.onSessionEnd(1);
        }

        keepVisibility(Visibility.INTERRUPTED, 100_000);

        awaitEvents("incident_started 1", "incident_updated 1");
        assertThat(requests.get(1).path("text").asText()).contains("may continue");
        assertThat(listIncidents().get(0))
                .extracting(IncidentReport::state, IncidentReport::end)
                .containsExactly(IncidentState.UNKNOWN, null);
        assertThat(tracker.getCounts(VERIFIER)).isEqualTo(new LeakCounts(0, 0, 0, 1, 1));
        keepVisibility(Visibility.VISIBLE, 299);
        assertThat(listStates()).containsExactly(IncidentState.UNKNOWN);
        nowSeconds.incrementAndGet();
        awaitEvents("incident_started 1", "incident_updated 1", "incident_ended 1");
        assertThat(tracker.getCounts(VERIFIER)).isEqualTo(LeakCounts.NONE);
    }

    @Test
    void incidentOfAReturnedRouterStaysUnknownWhileARouteOverItsLinkLacksAnAnswer() throws Exception {
        hasUnansweredRoute = true;
        startTracker(false, Long.MAX_VALUE);
        listener.onLeakStart(createLeak(1, 0, formatPrefix(0), 20, 30));
        listener.onSessionEnd(1);

        keepVisibility(Visibility.VISIBLE, 100_000);
        keepVisibility(Visibility.VISIBLE, 0);

        assertThat(listStates()).containsExactly(IncidentState.UNKNOWN);
        hasUnansweredRoute = false;
        waitUntil(this::listStates, List.of(IncidentState.ENDED)::equals);
    }

    @Test
    void withdrawalOfAProvenLeakDoesNotEndTheIncidentOfAReturnedRouterWithAnUnansweredRoute() throws Exception {
        hasUnansweredRoute = true;
        startTracker(false, Long.MAX_VALUE);
        listener.onLeakStart(createLeak(1, 0, formatPrefix(0), 20, 30));
        listener.onSessionEnd(1);
        listener.onLeakStart(createLeak(2, 1, formatPrefix(1), 20, 30));
        listener.onLeakEnd(2, 1);

        keepVisibility(Visibility.VISIBLE, 0);

        assertThat(listStates()).containsExactly(IncidentState.UNKNOWN);
        hasUnansweredRoute = false;
        waitUntil(this::listStates, List.of(IncidentState.ENDED)::equals);
    }

    @Test
    void restartKeepsTheEndOfALostIncidentBeforeTheNextStartOnItsLink() throws Exception {
        CompletableFuture<Void> recovery = new CompletableFuture<>();
        receiverAvailability = recovery;
        startTracker(true, Long.MAX_VALUE);
        listener.onLeakStart(createLeak(1, 0, formatPrefix(0), 20, 30));
        listener.onSessionEnd(1);
        keepVisibility(Visibility.VISIBLE, 300);
        waitUntil(this::readEntries, entries -> entries.get(0).isClosed());
        nowSeconds.incrementAndGet();
        listener.onLeakStart(createLeak(2, 0, formatPrefix(0), 20, 30));
        awaitRouteCount(1);

        tracker.close();
        startTracker(true, Long.MAX_VALUE);
        recovery.complete(null);

        // The first notification is repeated after the restart.
        List<String> events = waitUntil(
                () -> requests.stream()
                        .map(body -> body.path("event").asText() + " " + body.at("/incident/id"))
                        .distinct()
                        .toList(),
                received -> received.containsAll(List.of("incident_ended 1", "incident_started 2")));
        assertThat(events).containsSubsequence("incident_started 1", "incident_ended 1", "incident_started 2");
    }

    @Test
    void incidentOfAClientThatNeverReturnsIsClosedAsUnknown() throws Exception {
        startTracker(true, Long.MAX_VALUE);
        listener.onLeakStart(createLeak(1, 0, formatPrefix(0), 20, 30));
        listener.onSessionEnd(1);

        keepVisibility(Visibility.DEPARTED, 3600);

        waitUntil(this::readEntries, entries -> entries.get(0).isClosed());
        listener.onLeakStart(createLeak(2, 0, formatPrefix(0), 20, 30));
        awaitEvents("incident_started 1", "incident_updated 1", "incident_started 2");
        assertThat(listStates()).containsExactly(IncidentState.LEAKING, IncidentState.UNKNOWN);
    }

    @Test
    void heldAndLapsedLeaksKeepTheirIncidentOpen() throws Exception {
        startTracker(true, Long.MAX_VALUE);
        listener.onLeakStart(createLeak(1, 0, formatPrefix(0), 20, 30));
        listener.onStaleMark(1, true);
        assertThat(readFirstRoute().toString())
                .contains("\"leak_proven\":false,\"leak_held\":true", "stale_log", "\"leaker\":20");
        listener.onLeakHold(1, 0);
        listener.onStaleMark(1, false);
        awaitEvents("incident_started 1", "incident_updated 1");
        assertThat(requests.get(1).at("/incident/leak_held").asBoolean()).isTrue();
        assertThat(readFirstRoute().path("leak_held").asBoolean()).isTrue();
        assertThat(tracker.getCounts(VERIFIER)).isEqualTo(new LeakCounts(1, 1, 0, 1, 0));

        listener.onLeakLapse(1, 0);
        assertThat(listStates()).containsExactly(IncidentState.UNKNOWN);
        listener.onLeakStart(createLeak(1, 0, formatPrefix(0), 20, 30));
        assertThat(readFirstRoute().toString()).contains("\"leak_proven\":true", "\"leak_held\":false");
        listener.onLeakLapse(1, 0);
        listener.onLapseEnd(1, 0);
        assertThat(listStates()).containsExactly(IncidentState.ENDED);
    }

    private JsonNode readFirstRoute() {
        JsonNode page =
                Json.MAPPER.valueToTree(tracker.listRoutes(VERIFIER, ALL).join());
        return page.at("/routes/0");
    }

    @Test
    void restoresAnOpenIncidentThatWasStoredWithoutItsStateAndItsClients() throws Exception {
        startTracker(false, Long.MAX_VALUE);
        listener.onLeakStart(createLeak(1, 0, formatPrefix(0), 20, 30));
        tracker.close();
        try (Database database = new Database(directory.resolve(IncidentStore.FILE_NAME))) {
            database.runTransaction(() -> database.executeStatement("UPDATE incidents SET entry = json_remove(entry,"
                    + " '$.clients', '$.notified_state', '$.report.state', '$.report.leak_held')"));
        }

        startTracker(false, Long.MAX_VALUE);

        assertThat(listStates()).containsExactly(IncidentState.UNKNOWN);
        keepVisibility(Visibility.VISIBLE, 300);
        waitUntil(this::listStates, List.of(IncidentState.ENDED)::equals);
    }

    @Test
    void exampleIsARouteThatNamesTheLeakerIfThereIsOne() {
        startTracker(false, Long.MAX_VALUE);
        RouteReport uncertain = createLeak(1, 0, formatPrefix(0), 20, 30);
        uncertain.result().setHop(0, HopType.UNLISTED, Answer.NOT_PROVIDER, 1, Answer.NOT_PROVIDER, 1);
        listener.onLeakStart(uncertain);
        assertThat(listIncidents().get(0).example().isLeakerCertain()).isFalse();

        listener.onLeakStart(createLeak(1, 1, formatPrefix(1), 20, 30));

        assertThat(listIncidents().get(0).example().isLeakerCertain()).isTrue();
        assertThat(listIncidents().get(0).example().route().path("prefix").asText())
                .isEqualTo(formatPrefix(1));
    }

    private List<IncidentStore.Entry> readEntries() throws IOException {
        try (IncidentStore store = new IncidentStore(directory)) {
            return store.loadEntries(entry -> entry);
        }
    }

    @Test
    void retriesAWebhookABoundedNumberOfTimes() throws Exception {
        startTracker(true, Long.MAX_VALUE);
        remainingFailureCount.set(Webhook.MAX_ATTEMPT_COUNT + 2);
        listener.onLeakStart(createLeak(1, 1, formatPrefix(1), 20, 30));
        waitUntil(() -> tracker.getStatus().failedNotificationCount(), count -> count == 1);
        assertThat(requests).hasSize(Webhook.MAX_ATTEMPT_COUNT);
        assertThat(tracker.getStatus().webhookError()).isEqualTo("HTTP status 500");

        listener.onLeakStart(createLeak(1, 2, formatPrefix(2), 21, 30));
        waitUntil(() -> tracker.getStatus().webhookError() == null, isCleared -> isCleared);
        assertThat(requests).hasSize(Webhook.MAX_ATTEMPT_COUNT + 3);
        assertThat(requests.stream().map(body -> body.path("key")).distinct()).hasSize(2);
    }

    @Test
    void savesEveryIncidentOfABurstAndTheRestWhenItCloses() throws Exception {
        startTracker(false, Long.MAX_VALUE);
        int burstSize = 600;
        for (int id = 0; id < 2 * burstSize; id++) {
            listener.onLeakStart(createLeak(1, id, formatPrefix(id), 1000 + id, 30));
            if (id == burstSize - 1) {
                waitUntil(this::readEntries, entries -> entries.size() == burstSize);
            }
        }
        tracker.close();
        assertThat(readEntries()).hasSize(2 * burstSize);
    }

    @Test
    void doesNotRetryARejectedNotification() throws Exception {
        startTracker(true, Long.MAX_VALUE);
        failureStatus = 400;
        remainingFailureCount.set(1);
        listener.onLeakStart(createLeak(1, 1, formatPrefix(1), 20, 30));
        listener.onLeakStart(createLeak(1, 2, formatPrefix(2), 21, 30));
        awaitEvents("incident_started 1", "incident_started 2");
        assertThat(tracker.getStatus().failedNotificationCount()).isEqualTo(1);
    }

    @Test
    void retriesAfterTheDelayThatTheReceiverRequests() throws Exception {
        startTracker(true, Long.MAX_VALUE);
        failureStatus = 429;
        retryAfter = "2";
        remainingFailureCount.set(1);
        listener.onLeakStart(createLeak(1, 1, formatPrefix(1), 20, 30));
        waitUntil(requestNanos::size, count -> count == 2);
        assertThat(requestNanos.get(1) - requestNanos.get(0)).isGreaterThanOrEqualTo(TimeUnit.SECONDS.toNanos(2));
        assertThat(List.of("Thu, 01 Jan 1970 00:01:00 GMT", "999999999", "-1", "soon"))
                .map(header -> Webhook.parseRetryAfter(header, 15_000))
                .containsExactly(45_000L, 3_600_000L, 0L, 0L);
    }

    @Test
    void namesBothCausesWhenTheOriginMayHaveOmittedItsProvider() throws Exception {
        startTracker(true, Long.MAX_VALUE);
        RouteReport leak = createLeak(1, 1, formatPrefix(1), 20, 30);
        leak.result().setHop(0, HopType.UNLISTED, Answer.NOT_PROVIDER, 1, Answer.NOT_PROVIDER, 1);
        listener.onLeakStart(leak);
        listener.onLeakStart(createLeak(1, 2, formatPrefix(2), 21, 30));
        awaitEvents("incident_started 1", "incident_started 2");
        IncidentReport.Example example = listIncidents().get(1).example();
        assertThat(example.explanation()).endsWith("either AS20 leaks, or the policy of AS1 omits its provider AS20");
        assertThat(example.possiblyIncompletePolicies()).containsExactly(1L);
        assertThat(listIncidents())
                .map(report -> report.example().isLeakerCertain())
                .containsExactly(true, false);
        assertThat(requests.get(0).path("text").asText()).endsWith("or the policy of AS1 is incomplete");
        assertThat(requests.get(1).toString()).doesNotContain("incomplete");
    }

    @Test
    void countsTheLeaksPastTheMemoryLimitAndRecovers() throws Exception {
        startTracker(false, 100_000);
        for (int id = 0; id < 2000; id++) {
            listener.onLeakStart(createLeak(1, id, formatPrefix(id), 20, 30));
        }
        awaitRouteCount(2000);
        long unindexedCount = tracker.getCounts(VERIFIER).unindexedRouteCount();
        assertThat(unindexedCount).isGreaterThan(1000);
        assertThat(listPrefixes(0, 0, null)).hasSize(2000 - (int) unindexedCount);
        for (int id = 0; id < 2000; id++) {
            listener.onLeakEnd(1, id);
        }
        awaitRouteCount(0);
        listener.onLeakStart(createLeak(1, 0, formatPrefix(0), 20, 30));
        assertThat(listPrefixes(0, 0, null)).hasSize(1);
    }

    /** Reports the leaks from {@code startId} to {@code endId}, and lets the tracker apply each. */
    private void reportLeaks(int startId, int endId, int leaker) {
        for (int id = startId; id < endId; id++) {
            listener.onLeakStart(createLeak(1, id, formatPrefix(id), leaker, 30));
            listIncidents();
        }
    }

    @Test
    void keepsListedLeaksThatAreReportedAgainAtTheMemoryLimit() throws Exception {
        startTracker(false, 100_000);
        reportLeaks(0, 1000, 20);
        List<String> listedPrefixes = listPrefixes(0, 0, null);
        assertThat(listedPrefixes).hasSizeBetween(700, 800);

        // Queued faster than they are applied, since the tracker's thread needs the lock of the queue.
        synchronized (tracker.changes) {
            IntStream.range(0, 1000).forEach(id -> listener.onLeakStart(createLeak(1, id, formatPrefix(id), 21, 30)));
        }

        assertThat(listPrefixes(0, 0, null)).isEqualTo(listedPrefixes);
        assertThat(tracker.getCounts(VERIFIER).routeCount()).isEqualTo(1000);
        int outdatedCount = listPrefixes(20, 0, null).size();
        assertThat(outdatedCount).isPositive();
        waitUntil(requestedRouteIds::size, count -> count == outdatedCount);
        List.copyOf(requestedRouteIds).forEach(id -> reportLeaks(id.intValue(), id.intValue() + 1, 21));
        assertThat(listPrefixes(21, 0, null)).isEqualTo(listedPrefixes);
    }

    @Test
    void requestsUnlistedLeaksWhenTheIndexIsStillMoreThanHalfFull() throws Exception {
        startTracker(false, 100_000);
        reportLeaks(0, 800, 20);
        assertThat(tracker.getCounts(VERIFIER).unindexedRouteCount()).isPositive();

        IntStream.range(0, 100).forEach(id -> listener.onLeakEnd(1, id));

        waitUntil(() -> requestedRouteIds.contains(799L), isRequested -> isRequested);
    }

    @Test
    void listsALeakOnlyOnceTheHostsOtherTablesLeaveMemory() throws Exception {
        AtomicLong otherBytes = new AtomicLong(heap.getFreeBytes());
        heap.addUsage(otherBytes::get);
        startTracker(false, Long.MAX_VALUE);

        listener.onLeakStart(createLeak(1, 7, formatPrefix(1), 20, 30));

        awaitRouteCount(1);
        assertThat(tracker.getCounts(VERIFIER).unindexedRouteCount()).isOne();
        otherBytes.set(0);
        waitUntil(() -> requestedRouteIds.contains(7L), isRequested -> isRequested);
    }

    @Test
    void boundsTheOpenAndTheStoredIncidents() throws Exception {
        startTracker(false, Long.MAX_VALUE);
        int linkCount = IncidentTable.MAX_UNCLOSED_COUNT + 50;
        for (int id = 0; id < linkCount; id++) {
            listener.onLeakStart(createLeak(1, id, formatPrefix(id), 100 + id, 30));
        }
        awaitRouteCount(linkCount);
        assertThat(listIncidents().get(0))
                .extracting(IncidentReport::leaker, IncidentReport::routeCount)
                .containsExactly(0L, 50);
        assertThat(listPrefixes(100 + linkCount - 1, 0, null)).containsExactly(formatPrefix(linkCount - 1));
        for (int id = 0; id < linkCount; id++) {
            listener.onLeakEnd(1, id);
        }
        awaitRouteCount(0);
        nowSeconds.addAndGet(60);
        waitUntil(
                this::readEntries,
                entries -> entries.size() == IncidentTable.MAX_CLOSED_COUNT
                        && entries.get(0).isClosed());
    }

    @Test
    void runsWithoutACorruptHistoryAndLeavesItUnchanged() throws Exception {
        Path file = Files.writeString(directory.resolve(IncidentStore.FILE_NAME), "corrupt ".repeat(200));
        startTracker(false, Long.MAX_VALUE);
        listener.onLeakStart(createLeak(1, 1, formatPrefix(1), 20, 30));
        assertThat(listIncidents()).hasSize(1);
        assertThat(tracker.getStatus().historyError()).contains(IncidentStore.FILE_NAME, "move the file away");
        tracker.close();
        assertThat(file).hasContent("corrupt ".repeat(200));
    }

    @Test
    void savesAnIncidentBeforeItIsListed() throws Exception {
        startTracker(false, Long.MAX_VALUE);
        for (int id = 0; id < 3000; id++) {
            listener.onLeakStart(createLeak(1, id, formatPrefix(id), 1000 + id, 30));
        }
        assertThat(listIncidents().get(0).id()).isEqualTo(3000);
        assertThat(readEntries()).hasSize(3000);
    }

    @ParameterizedTest
    @CsvSource({"1970-, 1970/", "10.0.2.0/24, 10.0.2.0.24", "\"id\":2, \"id\":0"})
    void runsWithoutAHistoryWhoseIncidentIsDamaged(String original, String damaged) throws Exception {
        startTracker(false, Long.MAX_VALUE);
        IntStream.of(1, 2).forEach(id -> listener.onLeakStart(createLeak(1, id, formatPrefix(id), 20 + id, 30)));
        tracker.close();
        try (Database database = new Database(directory.resolve(IncidentStore.FILE_NAME))) {
            database.executeStatement("UPDATE incidents SET entry = replace(entry, '%s', '%s') WHERE id = 2"
                    .formatted(original, damaged));
        }
        startTracker(false, Long.MAX_VALUE);
        assertThat(tracker.getStatus().historyError()).contains("move the file away");
        assertThat(listIncidents()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheOrderOfNotificationsThroughAnOutage(boolean isRestarted) throws Exception {
        CompletableFuture<Void> recovery = new CompletableFuture<>();
        receiverAvailability = recovery;
        startTracker(true, Long.MAX_VALUE);
        for (int id = 1; id <= 2; id++) {
            listener.onLeakStart(createLeak(1, id, formatPrefix(id), 20 + id, 30));
            awaitRouteCount(id);
            nowSeconds.incrementAndGet();
        }
        for (int id = 2; id >= 1; id--) {
            listener.onLeakEnd(1, id);
            awaitRouteCount(id - 1);
            nowSeconds.incrementAndGet();
        }
        nowSeconds.addAndGet(60);
        waitUntil(
                this::readEntries,
                entries ->
                        entries.stream().filter(IncidentStore.Entry::isClosed).count() == 2);
        if (isRestarted) {
            tracker.close();
            startTracker(true, Long.MAX_VALUE);
        }
        recovery.complete(null);
        // The first notification is repeated after a restart or a timeout.
        List<String> events = waitUntil(
                () -> requests.stream()
                        .map(body -> body.path("event").asText() + " " + body.at("/incident/id"))
                        .distinct()
                        .toList(),
                received -> received.size() == 4);
        assertThat(events)
                .containsExactly("incident_started 1", "incident_started 2", "incident_ended 2", "incident_ended 1");
    }

    @Test
    void pagesEachRouteOnceWhileRoutesMoveToAnotherIncident() {
        startTracker(false, Long.MAX_VALUE);
        List<String> prefixes = new ArrayList<>();
        String cursor = null;
        int leaker = 20;
        do {
            leaker++;
            for (int id = 0; id < 30; id++) {
                listener.onLeakStart(createLeak(1, id, formatPrefix(id), leaker, 100 + id % 3));
            }
            JsonNode page =
                    Json.MAPPER.valueToTree(tracker.listRoutes(VERIFIER, new LeakQuery(0, 0, 0, null, null, cursor, 7))
                            .join());
            prefixes.addAll(page.findValuesAsText("prefix"));
            cursor = page.path("next_cursor").textValue();
        } while (cursor != null);
        assertThat(prefixes)
                .isEqualTo(IntStream.range(0, 30)
                        .mapToObj(LeakTrackerTest::formatPrefix)
                        .toList());
    }

    @Test
    void listsALeakThatStartedAtTheMemoryLimitOnceMemoryIsFree() throws Exception {
        startTracker(false, 100_000);
        for (int id = 0; id < 2000; id++) {
            listener.onLeakStart(createLeak(1, id, formatPrefix(id), 20, 30));
            if (id % 100 == 0) {
                // The queue's share of the memory is then free, so that the index fills.
                listIncidents();
            }
        }
        RouteReport lateLeak = createLeak(2, 5000, formatPrefix(1), 21, 30);
        listener.onLeakStart(lateLeak);
        assertThat(listPrefixes(21, 0, null)).isEmpty();
        listener.onSessionEnd(1);
        waitUntil(() -> requestedRouteIds.contains(5000L), isRequested -> isRequested);
        listener.onLeakStart(lateLeak);
        assertThat(listPrefixes(21, 0, null)).containsExactly(formatPrefix(1));
        assertThat(tracker.getCounts(VERIFIER).unindexedRouteCount()).isZero();
    }
}
