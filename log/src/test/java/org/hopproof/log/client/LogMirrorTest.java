package org.hopproof.log.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.net.Polling.waitUntil;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.hopproof.log.directory.Block;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.Outcome;
import org.hopproof.net.Clock;
import org.junit.jupiter.api.Test;

class LogMirrorTest {
    private static final class ManualClock implements Clock {
        volatile long monotonicMillis;
        volatile long wallMillis;

        @Override
        public long getMonotonicNanos() {
            return monotonicMillis * 1_000_000;
        }

        @Override
        public long getWallMillis() {
            return wallMillis;
        }
    }

    private final ManualClock clock = new ManualClock();
    private final AtomicInteger pollCount = new AtomicInteger();
    private final CompletableFuture<Directory> silentPoll = new CompletableFuture<>();
    private volatile boolean isPollSilent;
    private final InMemoryLog log = new InMemoryLog();
    private volatile Supplier<CompletableFuture<Directory>> responder = log::sync;

    private final LogClient client = new LogClient() {
        @Override
        public Federation getFederation() {
            return log.getFederation();
        }

        @Override
        public CompletableFuture<List<Outcome>> append(List<Command> commands) {
            return log.append(commands);
        }

        @Override
        public CompletableFuture<List<Block>> readBlocks(long height) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<Directory> sync(Directory known) {
            return responder.get();
        }

        @Override
        public CompletableFuture<Directory> poll(Directory known) {
            pollCount.incrementAndGet();
            return isPollSilent ? silentPoll : responder.get();
        }

        @Override
        public void close() {}
    };

    @Test
    void viewIsNotUsableBeforeTheFirstSync() {
        log.setAvailable(false);
        try (LogMirror mirror = LogMirror.start(client, clock)) {
            assertThatThrownBy(mirror.syncNow()::join).hasMessageContaining("unavailable");
            assertThat(mirror.getView().isUsable(clock)).isFalse();

            log.setAvailable(true);
            assertThat(mirror.whenSynced().join().isUsable(clock)).isTrue();
        }
    }

    @Test
    void viewExpiresAfter25SecondsOnEitherClock() {
        LogView view = new LogView(log.getDirectory(), 0, 0);
        clock.monotonicMillis = 24_999;
        clock.wallMillis = 24_999;
        assertThat(view.isUsable(clock)).isTrue();

        clock.monotonicMillis = 25_000;
        clock.wallMillis = -3_600_000;
        assertThat(view.isUsable(clock)).isFalse();

        clock.monotonicMillis = 0;
        clock.wallMillis = 25_000;
        assertThat(view.isUsable(clock)).isFalse();
    }

    @Test
    void ageCountsFromTheSendTimeOfTheSync() {
        responder = () -> {
            clock.monotonicMillis = 26_000;
            responder = CompletableFuture::new;
            return log.sync();
        };
        try (LogMirror mirror = LogMirror.start(client, clock)) {
            assertThat(mirror.whenSynced().join().isUsable(clock)).isFalse();
        }
    }

    @Test
    void rollbackAndForkAreRejected() {
        log.listAsns(1);
        Directory older = log.getDirectory();
        log.listAsns(2);
        InMemoryLog forked = new InMemoryLog();
        forked.listAsns(1);
        forked.listAsns(3);
        try (LogMirror mirror = LogMirror.start(client, clock)) {
            mirror.syncNow().join();
            for (Directory offered : List.of(older, forked.getDirectory())) {
                responder = () -> CompletableFuture.completedFuture(offered);
                assertThatThrownBy(mirror.syncNow()::join).hasCauseInstanceOf(ForkException.class);
            }

            clock.wallMillis = 25_000;
            assertThatThrownBy(mirror.syncNow()::join).hasCauseInstanceOf(ForkException.class);
            assertThat(mirror.whenForked()).isCompleted();
            assertThat(mirror.getView().directory()).isSameAs(log.getDirectory());
            assertThat(mirror.getView().isUsable(clock)).isFalse();
        }
    }

    @Test
    void failingListenerDoesNotStopTheMirror() {
        try (LogMirror mirror = LogMirror.start(client, clock)) {
            mirror.addListener(view -> {
                throw new IllegalStateException("planted");
            });
            mirror.syncNow().join();
            log.listAsns(1);

            assertThat(mirror.syncNow().join().directory().getSize()).isEqualTo(1);
        }
    }

    @Test
    void requestedSyncsDoNotReplaceThePeriodicOnes() {
        try (LogMirror mirror = LogMirror.start(client, clock)) {
            AtomicBoolean isDone = new AtomicBoolean();
            CompletableFuture<Void> requester = CompletableFuture.runAsync(
                    () -> {
                        while (!isDone.get()) {
                            mirror.syncNow().join();
                        }
                    },
                    task -> new Thread(task).start());
            waitUntil(() -> pollCount.get() >= 3);
            isDone.set(true);
            requester.join();
        }
    }

    @Test
    void requestedSyncOvertakesASilentPollWhoseLateResultIsIgnored() {
        try (LogMirror mirror = LogMirror.start(client, clock)) {
            Directory older = mirror.whenSynced().join().directory();
            isPollSilent = true;
            waitUntil(() -> silentPoll.getNumberOfDependents() > 0);
            log.listAsns(1);
            assertThat(mirror.syncNow())
                    .succeedsWithin(Duration.ofMinutes(1))
                    .matches(view -> view.directory().getSize() == 1);

            int count = pollCount.get();
            isPollSilent = false;
            silentPoll.complete(older);
            waitUntil(() -> pollCount.get() > count + 1);
            assertThat(mirror.getView().directory().getSize()).isEqualTo(1);
            assertThat(mirror.whenForked()).isNotDone();
        }
    }

    @Test
    void intervalGrowsWithTheHostCount() {
        assertThat(List.of(0, 400, 1000, 10_000, 40_000))
                .map(LogMirror::getIntervalMillis)
                .containsExactly(200L, 200L, 500L, 5000L, 5000L);
    }
}
