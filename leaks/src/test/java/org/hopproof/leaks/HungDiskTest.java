package org.hopproof.leaks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.leaks.TrackerFixture.ALL;
import static org.hopproof.leaks.TrackerFixture.VERIFIER;
import static org.hopproof.net.Polling.waitUntil;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.hopproof.net.Database;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A write that hangs or fails delays only its writer, and shows in the status. Another connection's lock makes it hang. */
@Timeout(300)
class HungDiskTest {
    @TempDir
    private Path directory;

    private final AtomicLong nowSeconds = new AtomicLong(1_000_000);
    private TrackerFixture fixture;
    private LeakTracker tracker;
    private Database database;

    @BeforeEach
    void startTracker() throws IOException {
        fixture = new TrackerFixture(directory, nowSeconds, 1L << 40);
        tracker = fixture.tracker;
        database = new Database(directory.resolve(IncidentStore.FILE_NAME));
    }

    @AfterEach
    void stopTracker() throws IOException {
        database.close();
        tracker.close();
    }

    private void startIncident(int id) throws Exception {
        fixture.listener.onLeakStart(TrackerFixture.createLeak(1, id, 100 + id, 3));
        waitUntil(() -> tracker.getCounts(VERIFIER).routeCount(), count -> count == id);
    }

    private List<Long> readSavedIds() throws IOException {
        return database.queryRows("SELECT id FROM incidents ORDER BY id", row -> row.getLong(1));
    }

    @Test
    void filtersListingsAndEventsContinueWhileAWriteHangs() throws Exception {
        AtomicInteger notificationCount = new AtomicInteger();
        tracker.getEvents().addSubscriber(notificationCount::incrementAndGet);
        database.executeStatement("BEGIN IMMEDIATE");

        startIncident(1);
        CompletableFuture<IncidentPage> page = tracker.listIncidents(VERIFIER, ALL, false);
        startIncident(2);

        assertThat(tracker.copyLeaks(VERIFIER).join().groups()).hasSize(2);
        assertThat(page).isNotDone();
        nowSeconds.addAndGet(5);
        assertThat(page.join().incidents()).isNotEmpty();
        assertThat(tracker.getStatus().historyError()).contains("incidents.db has taken over 5 s");
        waitUntil(notificationCount::get, count -> count > 0);
        startIncident(3);
        assertThat(tracker.listIncidents(VERIFIER, ALL, false).join().incidents())
                .hasSize(3);

        database.executeStatement("ROLLBACK");

        waitUntil(this::readSavedIds, List.of(1L, 2L, 3L)::equals);
        waitUntil(() -> tracker.getStatus().historyError() == null, isCleared -> isCleared);
    }

    @Test
    void failedWriteIsReportedAndRepeated() throws Exception {
        database.executeStatement(
                "CREATE TRIGGER fault BEFORE INSERT ON incidents BEGIN SELECT RAISE(FAIL, 'planted'); END");
        startIncident(1);
        assertThat(tracker.listIncidents(VERIFIER, ALL, false).join().incidents())
                .hasSize(1);
        assertThat(Objects.toString(tracker.getStatus().historyError())).contains("planted");

        database.executeStatement("DROP TRIGGER fault");

        waitUntil(this::readSavedIds, List.of(1L)::equals);
        waitUntil(() -> tracker.getStatus().historyError() == null, isCleared -> isCleared);
    }

    @Test
    void closeGivesUpAWriteThatHangs() throws Exception {
        database.executeStatement("BEGIN IMMEDIATE");
        startIncident(1);
        nowSeconds.addAndGet(30);

        tracker.close();

        assertThat(tracker.getStatus().historyError()).contains("has taken over");
        // The abandoned write must end before the directory is deleted.
        database.executeStatement("ROLLBACK");
        waitUntil(this::readSavedIds, List.of(1L)::equals);
    }
}
