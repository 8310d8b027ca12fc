package org.hopproof.prover.replication;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.hopproof.net.HostRecord;
import org.hopproof.net.rpc.RpcException;
import org.hopproof.prover.store.StoredNetwork;
import org.hopproof.prover.store.StoredNetwork.Format;
import org.jspecify.annotations.Nullable;

/** Another host of some of this host's networks, and which of them it has yet to confirm. Thread-safe. */
public final class Partner {
    /** How long a change waits for a host whose last call failed, in case it has just returned. */
    private static final long DOWN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** How long a change waits for a host that is working. A silent one counts as down after 1.5 s. */
    private static final long BUSY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    enum Health {
        UNKNOWN,
        UP,
        DOWN
    }

    final Set<Integer> sharedAsns = ConcurrentHashMap.newKeySet();

    /** The revision of each network's {@link SharedSettings} that the host has saved. */
    final Map<Integer, Long> settingsRevisions = new ConcurrentHashMap<>();

    private final HostRecord host;
    private final Runnable changeListener;
    private final AtomicLong changeCount = new AtomicLong();

    /** The number of the latest unconfirmed change of each network. */
    private final Map<Integer, Long> unconfirmed = new ConcurrentHashMap<>();

    private volatile Health health = Health.UNKNOWN;
    private volatile @Nullable Long processId;
    private volatile @Nullable Format format;
    private volatile @Nullable PartnerLink link;

    Partner(HostRecord host, Runnable changeListener) {
        this.host = host;
        this.changeListener = changeListener;
    }

    public HostRecord getHost() {
        return host;
    }

    /** Returns whether the last call succeeded. */
    public boolean isUp() {
        return health == Health.UP;
    }

    /** Returns whether the last call failed. */
    public boolean isDown() {
        return health == Health.DOWN;
    }

    /** Returns whether a change that began {@code elapsedNanos} ago should still wait for this host. */
    public boolean isAwaited(long elapsedNanos) {
        return elapsedNanos < getTimeoutNanos();
    }

    private long getTimeoutNanos() {
        return isDown() ? DOWN_TIMEOUT_NANOS : BUSY_TIMEOUT_NANOS;
    }

    /** Returns whether the host has saved the network as it was at the last {@link #markChanged}. */
    public boolean hasCopy(int asn) {
        return !unconfirmed.containsKey(asn);
    }

    /** Has the network copied to the host. Call it after the change is visible to the replicator. */
    public void markChanged(int asn) {
        unconfirmed.put(asn, changeCount.incrementAndGet());
        changeListener.run();
    }

    void removeNetwork(int asn) {
        sharedAsns.remove(asn);
        settingsRevisions.remove(asn);
        unconfirmed.remove(asn);
    }

    /** Returns some unconfirmed networks with their change numbers, for {@link #confirmChanges}. */
    Map<Integer, Long> selectChanges(int maxCount) {
        return unconfirmed.entrySet().stream()
                .limit(maxCount)
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    /** A network that has changed again since {@link #selectChanges} stays unconfirmed. */
    void confirmChanges(Map<Integer, Long> changes) {
        changes.forEach(unconfirmed::remove);
    }

    Health getHealth() {
        return health;
    }

    void setHealth(Health newHealth) {
        health = newHealth;
    }

    /** Returns whether the host runs version 0.3.0 or later, or {@code fallback} if it has not been heard since this one started. */
    public boolean isUpgraded(boolean fallback) {
        Long known = processId;
        return known == null ? fallback : !Messages.isLegacyProcess(known);
    }

    /** Returns whether the host ran version 0.4.0 or later when it was last heard. */
    public boolean hasCurrentFormat() {
        return format == Format.RELEASE_0_4;
    }

    /** Returns whether the host ran version 0.3.0 or earlier when it was last heard. */
    public boolean hasOlderFormat() {
        Format known = format;
        return known != null && known != Format.RELEASE_0_4;
    }

    /** Returns the newest format that the host's present process reads, or null if it has not said. */
    @Nullable
    Format findFormat() {
        return format;
    }

    void setFormat(@Nullable Format newFormat) {
        format = newFormat;
    }

    /** Completes with whether the host has saved {@code change}, and fails if it cannot be asked. */
    public CompletableFuture<Boolean> forwardChange(CustomerChange change) {
        return callLink(open -> open.forwardChange(change));
    }

    /** Completes once the host has finished its earlier changes of {@code asn}. Needs {@link #hasCurrentFormat}. */
    public CompletableFuture<?> requestHandover(int asn, int fence) {
        return callLink(open -> open.requestHandover(asn, fence));
    }

    /**
     * Completes with the host's copy of {@code asn}, and fails once a change would stop waiting for the host. A failed
     * call is repeated once, because the host may have closed the connection while this process was paused.
     */
    public CompletableFuture<StoredNetwork> fetchCopy(int asn) {
        return callWithRetry(open -> open.fetchCopy(asn));
    }

    /** Like {@link #fetchCopy}, for all shared networks. */
    public CompletableFuture<List<StoredNetwork>> fetchCopies() {
        return callWithRetry(PartnerLink::fetchCopies);
    }

    /** Like {@link #fetchCopy}, and completes once the host's settings are merged into {@code settings}. */
    public CompletableFuture<Void> fetchSettings(SharedSettings settings) {
        return callWithRetry(open -> open.settings.fetchSettings(settings));
    }

    private <T> CompletableFuture<T> callWithRetry(Function<PartnerLink, CompletableFuture<T>> call) {
        return callLink(call)
                .exceptionallyCompose(failure -> callLink(call).orTimeout(DOWN_TIMEOUT_NANOS, TimeUnit.NANOSECONDS))
                .orTimeout(getTimeoutNanos(), TimeUnit.NANOSECONDS);
    }

    private <T> CompletableFuture<T> callLink(Function<PartnerLink, CompletableFuture<T>> call) {
        PartnerLink open = link;
        return open == null
                ? CompletableFuture.failedFuture(RpcException.createUnavailable("the host has no connection yet"))
                : call.apply(open);
    }

    @Nullable
    Long getProcessId() {
        return processId;
    }

    void setProcessId(long newProcessId) {
        processId = newProcessId;
    }

    void setLink(PartnerLink newLink) {
        link = newLink;
    }
}
