package org.hopproof.prover.replication;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.hopproof.net.Binary;
import org.hopproof.net.rpc.RpcClient;
import org.hopproof.net.rpc.RpcException;
import org.hopproof.prover.budget.BudgetGroup;
import org.hopproof.prover.replication.Messages.Request;
import org.hopproof.prover.replication.Messages.Response;
import org.hopproof.prover.replication.Partner.Health;
import org.hopproof.prover.store.StoredNetwork;
import org.hopproof.prover.store.StoredNetwork.Format;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The calls to one partner, one at a time. Confined to the replicator's thread. */
final class PartnerLink implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(PartnerLink.class);
    private static final long HEARTBEAT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
    private static final int MAX_BATCH_SIZE = 1024;
    private static final long NOT_SENT = -1;

    final SettingsLink settings;
    private final Partner partner;
    private final RpcClient client;
    private final Replicator.Local local;
    private final Executor thread;
    private final Runnable idleListener;
    private long sentLedgerVersion = NOT_SENT;
    private long nextHeartbeatNanos = System.nanoTime();
    private boolean needsLedgers = true;
    private boolean isCalling;

    /** {@link BudgetGroup#getSnapshotDiscardCount} before the last request that the partner answered with its ledger. */
    private long answeredDiscardCount;

    PartnerLink(Partner partner, RpcClient client, Replicator.Local local, Executor thread, Runnable idleListener) {
        this.partner = partner;
        this.client = client;
        this.local = local;
        this.thread = thread;
        this.idleListener = idleListener;
        settings = new SettingsLink(partner, client, thread);
    }

    /** A partner that has restarted may have an old disk, so it gets everything again. */
    void observeProcess(long processId) {
        Long partnerProcessId = partner.getProcessId();
        if (partnerProcessId != null && partnerProcessId != processId) {
            partner.sharedAsns.forEach(partner::markChanged);
            sentLedgerVersion = NOT_SENT;
            settings.handleRestart();
        }
        if (partnerProcessId == null || partnerProcessId != processId) {
            nextHeartbeatNanos = System.nanoTime();
            partner.setFormat(Messages.isLegacyProcess(processId) ? Format.RELEASE_0_2 : null);
        }
        partner.setProcessId(processId);
    }

    CompletableFuture<Boolean> forwardChange(CustomerChange change) {
        return client.call(HostMethod.CHANGE_CUSTOMERS, Binary.encode(change::writeTo), ByteBuf::readBoolean);
    }

    CompletableFuture<?> requestHandover(int asn, int fence) {
        return client.call(
                HostMethod.REQUEST_HANDOVER,
                Binary.encode(new Messages.HandoverRequest(asn, fence)::writeTo),
                response -> true);
    }

    /** Fails if the partner does not share {@code asn}. Version 0.2.0 ignores the request and sends all networks. */
    CompletableFuture<StoredNetwork> fetchCopy(int asn) {
        return fetchCopy(client, asn);
    }

    static CompletableFuture<StoredNetwork> fetchCopy(RpcClient client, int asn) {
        return client.call(HostMethod.READ_NETWORKS, encodeReadRequest(asn), Messages::readNetworks)
                .thenApply(copies -> copies.stream()
                        .filter(copy -> copy.asn() == asn)
                        .findFirst()
                        .orElseThrow());
    }

    CompletableFuture<List<StoredNetwork>> fetchCopies() {
        return client.call(HostMethod.READ_NETWORKS, new byte[] {Messages.NETWORKS_VERSION}, Messages::readNetworks);
    }

    private static byte[] encodeReadRequest(int asn) {
        return Binary.encode(
                output -> output.writeByte(Messages.NETWORKS_VERSION).writeInt(asn));
    }

    /** Reads AS0, which no host runs. The empty response has the newest format that both hosts read. */
    private CompletableFuture<?> negotiateFormat(long processId) {
        if (partner.findFormat() != null) {
            return CompletableFuture.completedFuture(null);
        }
        return client.call(HostMethod.READ_NETWORKS, encodeReadRequest(0), input -> {
                    Format format = Messages.readFormat(input);
                    input.skipBytes(input.readableBytes());
                    return format;
                })
                .thenAcceptAsync(
                        format -> {
                            if (Objects.equals(partner.getProcessId(), processId)) {
                                partner.setFormat(format);
                            }
                        },
                        thread);
    }

    /** Calls the partner if it lacks something or a heartbeat is due. Until a call succeeds, only heartbeats are sent. */
    void callIfDue(long processId, LongSupplier height, BudgetGroup budgets) {
        if (isCalling) {
            return;
        }
        Format format = partner.findFormat();
        Map<Integer, Long> changes =
                partner.isUp() && format != null ? partner.selectChanges(MAX_BATCH_SIZE) : Map.of();
        long ledgerVersion = budgets.getLedgerVersion();
        // The partner's copy of this host's ledger is replaced only after this host has read it.
        boolean sendsLedger = partner.isUp() && !needsLedgers && ledgerVersion != sentLedgerVersion;
        if (changes.isEmpty() && !sendsLedger && System.nanoTime() - nextHeartbeatNanos < 0) {
            return;
        }
        List<StoredNetwork> networks = changes.keySet().stream()
                .map(asn ->
                        local.getNetwork(asn).selectForHost(partner.getHost().fingerprint()))
                .filter(Objects::nonNull)
                .toList();
        // Read after the networks, so that it is at least the height at which they were made.
        long currentHeight = height.getAsLong();
        long discardCount = budgets.getSnapshotDiscardCount();
        Request request = new Request(
                processId,
                currentHeight,
                needsLedgers || discardCount != answeredDiscardCount,
                sendsLedger ? budgets.exportLedger(partner.sharedAsns::contains) : null,
                networks);
        isCalling = true;
        // Every version reads a heartbeat, whose response names the version of the partner.
        Format requestFormat = networks.isEmpty() || format == null ? Format.RELEASE_0_2 : format;
        client.call(
                        HostMethod.REPLICATE,
                        Binary.encode(output -> request.writeTo(output, requestFormat)),
                        Response::readFrom)
                .thenComposeAsync(
                        response -> {
                            partner.confirmChanges(changes);
                            sentLedgerVersion = sendsLedger ? ledgerVersion : sentLedgerVersion;
                            observeProcess(response.processId());
                            return CompletableFuture.allOf(
                                    restoreLedger(response, budgets, discardCount),
                                    negotiateFormat(response.processId()));
                        },
                        thread)
                .whenCompleteAsync((unused, failure) -> finishCall(failure, !changes.isEmpty()), thread);
    }

    /** A host that has never checkpointed starts with its partners' spent fraction, so a new standby refills nothing. */
    private CompletableFuture<?> restoreLedger(Response response, BudgetGroup budgets, long discardCount) {
        byte[] own = response.requesterLedger();
        byte[] partners = response.responderLedger();
        if (partners == null) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<?> restored = CompletableFuture.completedFuture(null);
        if (own != null && needsLedgers) {
            restored = budgets.restoreLedger(own);
        }
        if (!local.hasLoggedLedger()) {
            restored = restored.thenCompose(
                    unused -> budgets.inheritLedger(partner.getHost().fingerprint(), partners));
        }
        return restored.thenCompose(unused -> budgets.mergeFreeSubjects(partners))
                .thenRunAsync(
                        () -> {
                            needsLedgers = false;
                            answeredDiscardCount = discardCount;
                        },
                        thread);
    }

    private void finishCall(@Nullable Throwable failure, boolean hasChanges) {
        isCalling = false;
        nextHeartbeatNanos = System.nanoTime() + HEARTBEAT_INTERVAL_NANOS;
        Health previous = partner.getHealth();
        partner.setHealth(failure == null ? Health.UP : Health.DOWN);
        if (failure != null && previous != Health.DOWN) {
            LOGGER.warn(
                    "changes are not replicated to the host at {}: {}",
                    partner.getHost().address(),
                    RpcException.from(failure).getMessage());
        } else if (failure == null && previous == Health.DOWN) {
            LOGGER.info(
                    "replication to the host at {} resumed", partner.getHost().address());
        }
        if (hasChanges || previous != partner.getHealth()) {
            local.handleProgress();
        }
        idleListener.run();
    }

    @Override
    public void close() {
        client.close();
    }
}
