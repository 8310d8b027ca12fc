package org.hopproof.log.head;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import javax.crypto.SecretKey;
import org.hopproof.log.client.ForkException;
import org.hopproof.log.client.LogMirror;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.HostRoute;
import org.hopproof.log.proto.HeadProto;
import org.hopproof.log.wire.Messages;
import org.hopproof.log.wire.SyncRequest;
import org.hopproof.net.Clock;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.net.TimeoutMargin;
import org.hopproof.net.rpc.RpcException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/*
 * A sync runs in rounds, until one succeeds or TIMEOUT_MILLIS have passed. A round tries, in this order:
 *
 *   1. the host's shared relays that have not failed lately, each with a RelayAttempt;
 *   2. the replicas directly, if that is due;
 *   3. the other relays.
 *
 * The first round ends early if the usual relay reports an outage. That is mostly an election, and all hosts would otherwise
 * connect to their second relay.
 *
 * Direct reads are due at once if a relay is at fault. If all relays report that the replicas are unavailable, every host
 * probably hears the same, and their handshakes would delay the log's return. The first direct read then waits for a random
 * part of a window that grows with the federation. A host without a directory always waits, since it would fetch a whole snapshot
 * from a replica, and in a general start all relays are slow. Each failed direct read doubles the wait for the next, up to that window.
 *
 * A busy replica may refuse a direct read with many blocks, which then counts as failed.
 *
 * A sync that somebody waits for also reads directly once it has taken HEDGE_MILLIS, and the first result counts. That time and the
 * timeouts at relays have a TimeoutMargin, so that a host stays with a relay that is only busy.
 *
 * A sync may instead begin directly: to fetch registers, after a write, or for lack of a route. A busy replica then names relays, and
 * the rounds run as for a host without a directory. If the result needs registers or a member's grant, a direct read from the new head follows.
 */
/** A host's syncs through its relays. It has no thread or socket; all calls and all of its futures use the one thread of its {@link Ports}. */
public final class RelayedReader {
    /** What the reader needs of its process. */
    public interface Ports {
        /** The future may never complete. */
        CompletableFuture<byte[]> callRelay(HostRecord relay, RelayMethod method, byte[] payload);

        /** Drops the calls that are pending at {@code relay}. */
        void disconnectRelay(HostRecord relay);

        /** Asks a replica directly for the result of {@link HostRelays#find}. */
        CompletableFuture<HostRelays> fetchRelays();

        /** Without {@code isRetried}, it asks each replica at most once. It may fail with a {@link RedirectException}. */
        CompletableFuture<SyncResult> syncDirectly(Directory known, SyncRequest request, boolean isRetried);

        List<HostRecord> getReplicas();

        /** Follows each successful read through a relay. */
        void recordDirectory(Directory directory, boolean areVotersPublished);

        /** Returns an action that cancels the task. */
        Runnable scheduleTask(long delayMillis, Runnable task);
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(RelayedReader.class);
    private static final long TIMEOUT_MILLIS = 6000;
    private static final long HEDGE_MILLIS = 1000;
    private static final long MAX_RELAY_BACKOFF_MILLIS = 30_000;

    /** All hosts together then open about 500 connections a second to each replica, which take one of its cores. */
    private static final long DIRECT_WINDOW_MILLIS_PER_HOST = 2;

    /** 1,000 hosts take about a minute to fetch a snapshot of 100,000 networks from one relay. */
    private static final long MIN_SNAPSHOT_TIMEOUT_MILLIS = 120_000;

    /** An outage this short is usually an election. */
    private static final long ELECTION_MILLIS = 5000;

    /** Members that keep all of a replica's slots occupied can delay a new host only this long. */
    private static final long MAX_JOIN_WAIT_MILLIS = 15 * 60_000;

    private static final long NO_OUTAGE = Long.MIN_VALUE;

    final Ports ports;
    final DirectoryBuilder builder;
    final RandomGenerator random;
    final Map<Fingerprint, SecretKey> keysByReplica = new HashMap<>();

    /** The height of the last head from a relay. Blocks are requested from it, so that a relay cannot see a direct sync. */
    long relayedHeight;

    /** It doubles when it expires, so a relay can hold up a download only for a limited time, and a slow link still gets through. */
    long snapshotTimeoutMillis = MIN_SNAPSHOT_TIMEOUT_MILLIS;

    private final Identity identity;
    private final Fingerprint self;
    private final Clock clock;
    private final Map<HostRecord, Backoff> relayBackoffs = new HashMap<>();
    private final Backoff directBackoff = new Backoff();

    /** The relay of the last successful read. It is tried first, so a relay that fails slowly delays only one sync. */
    private @Nullable HostRecord lastRelay;

    private record LastRead(HostRecord relay, int relayIndex, Fingerprint replica, int hostCount) {}

    /** Null unless the last attempt at a relay has succeeded. */
    private @Nullable LastRead lastRead;

    /** The result of the first snapshot, until the caller has a directory. A later step of its first sync may fail. */
    private @Nullable Directory firstDirectory;

    /** Null before the first sync through a relay. */
    private @Nullable TimeoutMargin margin;

    /** When a direct read is due in the present outage. */
    private long outageDueMillis = NO_OUTAGE;

    public RelayedReader(
            Identity identity, Ports ports, DirectoryBuilder builder, Clock clock, RandomGenerator random) {
        this.ports = ports;
        this.builder = builder;
        this.clock = clock;
        this.random = random;
        self = identity.getFingerprint();
        this.identity = identity;
    }

    /** Reads the log linearizably. {@code request} must have no queries. A host without a shared relay reads directly. */
    public CompletableFuture<SyncResult> sync(Directory known, SyncRequest request) {
        Directory fetched = firstDirectory;
        if (known.getHeight() > 0) {
            firstDirectory = null;
        } else if (fetched != null) {
            return syncFrom(fetched, request.withHeight(fetched.getHeight())).exceptionallyCompose(failure -> {
                if (!ForkException.isCauseOf(failure)) {
                    return CompletableFuture.failedFuture(failure);
                }
                firstDirectory = null;
                return syncFrom(known, request);
            });
        }
        return syncFrom(known, request);
    }

    private CompletableFuture<SyncResult> syncFrom(Directory known, SyncRequest request) {
        return (known.getHeight() == 0
                        ? fetchRelays(getNowMillis() + MAX_JOIN_WAIT_MILLIS)
                        : CompletableFuture.completedFuture(HostRelays.find(known, self)))
                .thenCompose(found -> found.relays().isEmpty()
                        ? syncDirectly(known, request, true)
                        : new Sync(known, request, found, known.getHeight() == 0).start());
    }

    /** Waits for as long as the replica says that too many hosts are joining, but does not ask again after {@code deadlineMillis}. */
    private CompletableFuture<HostRelays> fetchRelays(long deadlineMillis) {
        return ports.fetchRelays().thenCompose(found -> {
            long waitMillis = Math.min(found.waitMillis(), deadlineMillis - getNowMillis());
            if (waitMillis <= 0) {
                return CompletableFuture.completedFuture(found);
            }
            LOGGER.info("many hosts are joining the federation; this one asks again in {} ms", waitMillis);
            CompletableFuture<Void> due = new CompletableFuture<>();
            ports.scheduleTask(waitMillis, () -> due.complete(null));
            return due.thenCompose(unused -> fetchRelays(deadlineMillis));
        });
    }

    /** Reads at a replica, and gets the missing blocks from a relay if the replica asks for that. */
    public CompletableFuture<SyncResult> syncDirectly(Directory known, SyncRequest request, boolean isRetried) {
        return ports.syncDirectly(known, request.withRedirect(), isRetried).exceptionallyCompose(failure -> {
            Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
            return cause instanceof RedirectException redirect
                    ? new Sync(known, request, redirect.relays, true).start()
                    : CompletableFuture.failedFuture(failure);
        });
    }

    /**
     * Sends the append of a {@code route} of this host through the relay of the last read, if the route keeps that relay. The result
     * is the encoded outcomes. After a failure the caller appends directly.
     */
    public CompletableFuture<byte[]> appendRoute(HostRoute route, byte[] commands) {
        LastRead read = lastRead;
        if (read == null || !route.hasRelay(read.relayIndex)) {
            return CompletableFuture.failedFuture(
                    RpcException.createUnavailable("no relay of the route has carried a read"));
        }
        CompletableFuture<byte[]> outcomes = new CompletableFuture<>();
        // In a general restart the appends wait for the log's limit on all commands, and the hosts must not give up
        // together.
        Runnable cancelTimeout = ports.scheduleTask(
                RelayAttempt.CALL_TIMEOUT_MILLIS
                        + random.nextLong(1 + DIRECT_WINDOW_MILLIS_PER_HOST * read.hostCount / 2),
                () -> outcomes.completeExceptionally(RpcException.createUnavailable("no response to an append")));
        sendAppend(read, commands, outcomes);
        return outcomes.whenComplete((unused, failure) -> cancelTimeout.run());
    }

    /** An election fails all appends that wait at the relays. They are repeated there, or all hosts would connect to the replicas. */
    private void sendAppend(LastRead read, byte[] commands, CompletableFuture<byte[]> outcomes) {
        SealedAppend append =
                SealedAppend.seal(self, Objects.requireNonNull(keysByReplica.get(read.replica)), commands);
        byte[] request = HeadProto.RelayedRead.newBuilder()
                .setReplica(Messages.wrapBytes(read.replica.toBytes()))
                .setSealedRequest(Messages.wrapBytes(append.getSealedRequest()))
                .build()
                .toByteArray();
        ports.callRelay(read.relay, RelayMethod.APPEND, request)
                .thenApply(append::openReply)
                .whenComplete((reply, failure) -> {
                    if (failure == null) {
                        outcomes.complete(reply);
                    } else if (RelayAttempt.isAboutReplica(RpcException.from(failure))) {
                        long intervalMillis = LogMirror.getIntervalMillis(read.hostCount);
                        ports.scheduleTask(random.nextLong(intervalMillis / 2, intervalMillis), () -> {
                            if (!outcomes.isDone()) {
                                sendAppend(
                                        lastRead != null && lastRead.relay.equals(read.relay) ? lastRead : read,
                                        commands,
                                        outcomes);
                            }
                        });
                    } else {
                        outcomes.completeExceptionally(failure);
                    }
                });
    }

    ReadKeys createOwnKeys() {
        return new ReadKeys(identity);
    }

    long getNowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos());
    }

    /** Returns the margin of the timeouts at relays. */
    TimeoutMargin getMargin() {
        return Objects.requireNonNull(margin);
    }

    /** A small federation cannot keep its relays busy, and has no margin. With the largest, a host outlasts two hung relays within its lease. */
    private void limitMargin(int hostCount) {
        long maxMillis = LogMirror.getIntervalMillis(hostCount) - LogMirror.getIntervalMillis(0);
        if (margin == null) {
            margin = new TimeoutMargin(getNowMillis(), maxMillis);
        }
        margin.setMaxMillis(maxMillis);
    }

    private Backoff getBackoff(HostRecord relay) {
        return relayBackoffs.computeIfAbsent(relay, unused -> new Backoff());
    }

    private final class Sync {
        private final CompletableFuture<SyncResult> result = new CompletableFuture<>();
        private final long startMillis = getNowMillis();
        private final Directory known;
        private final SyncRequest request;
        private final List<HostRecord> relays;
        private final int hostCount;

        /** Whether a direct read would cost a replica more than it can give to all hosts. */
        private final boolean isCostly;

        private final Deque<Runnable> steps = new ArrayDeque<>();
        private int roundCount;
        private long roundStartMillis;
        private int outageReportCount;
        private String lastFailure = "";

        Sync(Directory known, SyncRequest request, HostRelays found, boolean isCostly) {
            this.isCostly = isCostly;
            hostCount = found.hostCount();
            this.known = known;
            this.request = request;
            relays = new ArrayList<>(found.relays());
            relays.sort(Comparator.comparing(relay -> !relay.equals(lastRelay)));
        }

        CompletableFuture<SyncResult> start() {
            relayBackoffs.keySet().retainAll(relays);
            limitMargin(hostCount);
            if (!request.isPeriodic() && !isCostly) {
                Runnable cancelHedge =
                        ports.scheduleTask(HEDGE_MILLIS + getMargin().getMillis(startMillis), this::hedgeDirectly);
                result.whenComplete((synced, failure) -> cancelHedge.run());
            }
            startRound();
            return result;
        }

        /** The rounds go on, and report any failure. */
        private void hedgeDirectly() {
            if (outageReportCount == 0) {
                ports.syncDirectly(known, request.withRedirect(), false).thenAccept(this::completeSync);
            }
        }

        private void startRound() {
            long nowMillis = getNowMillis();
            roundCount++;
            roundStartMillis = nowMillis;
            outageReportCount = 0;
            relays.stream()
                    .filter(relay -> getBackoff(relay).isDue(nowMillis))
                    .forEach(relay -> steps.add(() -> tryRelay(relay)));
            steps.add(this::tryDirectlyIfDue);
            relays.stream()
                    .filter(relay -> !getBackoff(relay).isDue(nowMillis))
                    .forEach(relay -> steps.add(() -> tryRelay(relay)));
            runNextStep();
        }

        private void runNextStep() {
            if (result.isDone()) {
                return;
            }
            if (!steps.isEmpty()) {
                steps.remove().run();
            } else if (getNowMillis() - startMillis >= TIMEOUT_MILLIS) {
                result.completeExceptionally(new IOException("the log is unavailable; " + lastFailure));
            } else {
                long dueMillis = roundStartMillis + LogMirror.getIntervalMillis(hostCount) / 2;
                ports.scheduleTask(Math.max(0, dueMillis - getNowMillis()), this::startRound);
            }
        }

        private void tryRelay(HostRecord relay) {
            new RelayAttempt(RelayedReader.this, relay, known, request, outcome -> handleOutcome(relay, outcome))
                    .start();
        }

        private void handleOutcome(HostRecord relay, RelayAttempt.Outcome outcome) {
            lastRead = outcome instanceof RelayAttempt.Success read
                    ? new LastRead(
                            relay,
                            read.result().directory().findRelayIndex(relay.fingerprint()),
                            read.replica(),
                            hostCount)
                    : null;
            if (outcome instanceof RelayAttempt.Success success) {
                recordSuccess(relay, success.result().directory());
                if (request.queries().isEmpty()) {
                    completeSync(success.result());
                } else {
                    finishDirectly(success.result().directory());
                }
            } else if (outcome instanceof RelayAttempt.Fork fork) {
                result.completeExceptionally(new ForkException(known.getHead(), fork.ancestor()));
            } else if (outcome instanceof RelayAttempt.Denial denial) {
                // A member's grant may still admit this host.
                recordSuccess(relay, denial.directory());
                finishDirectly(denial.directory());
            } else if (outcome instanceof RelayAttempt.Failure failure) {
                lastFailure = "relay " + relay.address() + ": " + failure.message();
                if (failure.isOutage()) {
                    outageReportCount++;
                    if (roundCount == 1
                            && relay.equals(lastRelay)
                            && getNowMillis() - startMillis < RelayAttempt.CALL_TIMEOUT_MILLIS) {
                        steps.clear();
                    }
                } else {
                    blameRelay(relay);
                }
                runNextStep();
            }
        }

        private void recordSuccess(HostRecord relay, Directory reached) {
            firstDirectory = known.getHeight() == 0 ? reached : firstDirectory;
            getBackoff(relay).recordSuccess();
            lastRelay = relay;
            outageDueMillis = NO_OUTAGE;
        }

        private void finishDirectly(Directory reached) {
            ports.syncDirectly(reached, request.withHeight(reached.getHeight()), true)
                    .whenComplete((synced, failure) -> {
                        if (failure == null) {
                            completeSync(synced);
                        } else {
                            result.completeExceptionally(failure);
                        }
                    });
        }

        private void blameRelay(HostRecord relay) {
            if (!getBackoff(relay).hasFailed()) {
                LOGGER.warn("a read of the log failed at {}", lastFailure);
            }
            getBackoff(relay).recordFailure(getNowMillis(), MAX_RELAY_BACKOFF_MILLIS, random);
            ports.disconnectRelay(relay);
        }

        private void completeSync(SyncResult synced) {
            directBackoff.recordSuccess();
            result.complete(synced);
        }

        private long getDirectWindowMillis() {
            return 1 + DIRECT_WINDOW_MILLIS_PER_HOST * hostCount;
        }

        private void tryDirectlyIfDue() {
            long nowMillis = getNowMillis();
            boolean isOutage = isCostly || outageReportCount == relays.size();
            if (isOutage && outageDueMillis == NO_OUTAGE) {
                long windowMillis = getDirectWindowMillis();
                long delayMillis = random.nextLong(windowMillis);
                outageDueMillis = nowMillis
                        + (isCostly
                                ? (windowMillis + delayMillis) / 4
                                : Math.min(windowMillis, ELECTION_MILLIS) + delayMillis);
            }
            if (directBackoff.isDue(nowMillis) && (!isOutage || nowMillis >= outageDueMillis)) {
                ports.syncDirectly(known, request.withRedirect(), false).whenComplete(this::handleDirectResult);
            } else {
                runNextStep();
            }
        }

        private void handleDirectResult(@Nullable SyncResult synced, @Nullable Throwable failure) {
            if (failure == null) {
                completeSync(Objects.requireNonNull(synced));
                return;
            }
            RpcException classified = RpcException.from(failure);
            if (ForkException.isCauseOf(failure)
                    || classified.getCode() == RpcException.Code.DENIED
                    || classified.getCode() == RpcException.Code.MALFORMED) {
                result.completeExceptionally(failure);
                return;
            }
            long nowMillis = getNowMillis();
            directBackoff.recordFailure(nowMillis, getDirectWindowMillis(), random);
            outageDueMillis = NO_OUTAGE;
            runNextStep();
        }
    }
}
