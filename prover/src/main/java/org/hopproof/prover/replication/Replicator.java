package org.hopproof.prover.replication;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.hopproof.core.path.Asn;
import org.hopproof.log.client.LogMirror;
import org.hopproof.net.Address;
import org.hopproof.net.Binary;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.net.TaskGuard;
import org.hopproof.net.Transport;
import org.hopproof.net.rpc.RpcClient;
import org.hopproof.net.rpc.RpcException;
import org.hopproof.net.rpc.RpcServer;
import org.hopproof.prover.budget.BudgetGroup;
import org.hopproof.prover.replication.Messages.Request;
import org.hopproof.prover.replication.Messages.Response;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.StoredNetwork;
import org.hopproof.prover.store.StoredNetwork.Format;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies networks and the budget ledger between the hosts that share them, over pinned TLS. It opens no socket until a
 * network has a standby. Thread-safe; its state is confined to its own thread.
 *
 * <p>Each host pushes the whole state of a network whenever it changes, and of all networks when either end restarts.
 * The receiver merges with the log as the arbiter, so a lost, repeated or old message does no harm, and no host leads.
 */
public final class Replicator implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Replicator.class);
    private static final long POLL_INTERVAL_MILLIS = 50;

    /**
     * How a host reaches its partners.
     *
     * @param listenAddress where it accepts them; null for its own address in the networks' host lists
     * @param rejoinFile where to keep the {@link RejoinFile}; not in the data directory, whose loss it must survive.
     *     The {@link AdmissionFile} is beside it
     */
    public record Settings(
            Identity identity,
            Transport.Interceptor interceptor,
            @Nullable Address listenAddress,
            Path rejoinFile,
            SharedSettings sharedSettings) {}

    /** The networks of this host. All methods are thread-safe and do not block. */
    public interface Local {
        StoredNetwork getNetwork(int asn);

        int getNetworkCount();

        /** Returns whether the secrets of any network, and so its host list, are behind the log. */
        boolean isOutdated();

        /** Returns null before the first log sync. */
        @Nullable
        BudgetGroup findBudgets();

        /** Returns whether the log held a ledger checkpoint of this host when it started. */
        boolean hasLoggedLedger();

        /** Completes once all that {@code copies} add is on disk and in effect. */
        CompletableFuture<Void> mergeCopies(Fingerprint sender, List<StoredNetwork> copies);

        /** Completes with true once {@code change} is on disk, or with false if it conflicts with another change. */
        CompletableFuture<Boolean> applyChange(CustomerChange change);

        /** Completes once the earlier changes of {@code asn} are resolved. Later ones then wait for a takeover from {@code fence}. */
        CompletableFuture<?> grantHandover(int asn, int fence);

        /** Called when a partner has confirmed a change, failed or recovered. */
        void handleProgress();
    }

    private final Settings settings;
    private final PartnerTable table;
    private final Local local;
    private final NodeStore store;
    private final LogMirror mirror;
    private final AdmissionFile admissionFile;
    private final long processId = Messages.generateProcessId();
    private final Map<Partner, PartnerLink> links = new HashMap<>();
    private final AtomicBoolean isPollQueued = new AtomicBoolean();
    private final ScheduledThreadPoolExecutor thread = new ScheduledThreadPoolExecutor(
            1, new DefaultThreadFactory("replicator", true), new ThreadPoolExecutor.DiscardPolicy());

    /** Names the partners of a store that is older than its first standby. */
    private volatile @Nullable RejoinFile rejoin;

    private @Nullable Transport transport;
    private @Nullable Channel listener;
    private @Nullable Address listenAddress;
    private String lastFailure = "";

    public Replicator(Settings settings, PartnerTable table, Local local, NodeStore store, LogMirror mirror)
            throws IOException {
        this.settings = settings;
        this.table = table;
        this.local = local;
        this.store = store;
        this.mirror = mirror;
        admissionFile = new AdmissionFile(settings.rejoinFile().resolveSibling(AdmissionFile.FILE_NAME));
        rejoin = Files.exists(settings.rejoinFile()) ? RejoinFile.load(settings.rejoinFile()) : null;
        table.setChangeListener(this::queuePoll);
        settings.sharedSettings().addListener(asn -> queuePoll());
        thread.scheduleWithFixedDelay(
                TaskGuard.guardTask(this::pollPartners), 0, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void queuePoll() {
        if (!isPollQueued.getAndSet(true)) {
            thread.execute(this::pollPartners);
        }
    }

    private void pollPartners() {
        isPollQueued.set(false);
        BudgetGroup budgets = local.findBudgets();
        if (budgets == null) {
            return;
        }
        try {
            List<Partner> partners = table.getPartners();
            links.entrySet().removeIf(link -> {
                boolean isRemoved = !partners.contains(link.getKey());
                if (isRemoved) {
                    link.getValue().close();
                }
                return isRemoved;
            });
            partners.forEach(partner -> getLink(partner).callIfDue(processId, this::getHeight, budgets));
            for (Partner partner : partners) {
                getLink(partner).settings.callIfDue(settings.sharedSettings());
            }
            runIndependently(
                    () -> updateRejoinFile(partners),
                    this::updateListener,
                    () -> admissionFile.updateKeys(
                            mirror.getView().directory(), table.getLocalAsns(), local::getNetwork),
                    settings.sharedSettings()::saveIfUnsaved);
            lastFailure = "";
        } catch (IOException | RuntimeException e) {
            if (!lastFailure.equals(e.toString())) {
                lastFailure = e.toString();
                LOGGER.warn("replication failed: {}; retrying", e.getMessage());
            }
        }
    }

    @FunctionalInterface
    private interface Update {
        void run() throws IOException;
    }

    /** Runs all {@code updates}, which use different disks and sockets, and then raises the first failure. */
    private static void runIndependently(Update... updates) throws IOException {
        Exception firstFailure = null;
        for (Update update : updates) {
            try {
                update.run();
            } catch (IOException | RuntimeException e) {
                firstFailure = firstFailure == null ? e : firstFailure;
            }
        }
        if (firstFailure != null) {
            throw new IOException(firstFailure.getMessage(), firstFailure);
        }
    }

    private long getHeight() {
        return mirror.getView().directory().getHeight();
    }

    private PartnerLink getLink(Partner partner) {
        PartnerLink link = links.computeIfAbsent(
                partner,
                key -> new PartnerLink(
                        key,
                        new RpcClient(getTransport(), settings.identity(), key.getHost(), null),
                        local,
                        thread,
                        this::queuePoll));
        partner.setLink(link);
        return link;
    }

    private Transport getTransport() {
        if (transport == null) {
            transport = new Transport("replication", 1, settings.interceptor());
        }
        return transport;
    }

    /** A store that is behind the log never replaces the file, which may know of more partners. */
    private void updateRejoinFile(List<Partner> partners) throws IOException {
        HostRecord host = table.findLocalHost();
        List<HostRecord> hosts = partners.stream().map(Partner::getHost).toList();
        RejoinFile saved = rejoin;
        boolean isSame = saved == null
                ? host == null
                : saved.host().equals(host)
                        && saved.partners().equals(hosts)
                        && saved.networkCount() == table.countSharedNetworks();
        if (isSame || local.isOutdated()) {
            return;
        }
        if (host == null) {
            Files.deleteIfExists(settings.rejoinFile());
            rejoin = null;
        } else {
            RejoinFile current = RejoinFile.create(settings.identity(), host, hosts, table.countSharedNetworks());
            current.save(settings.rejoinFile());
            rejoin = current;
        }
    }

    private void updateListener() throws IOException {
        RejoinFile saved = rejoin;
        HostRecord host = table.findLocalHost();
        host = host == null && saved != null ? saved.host() : host;
        Address address = host == null ? null : Objects.requireNonNullElse(settings.listenAddress(), host.address());
        if (Objects.equals(address, listenAddress)) {
            return;
        }
        if (listener != null) {
            listener.close();
            listener = null;
            listenAddress = null;
        }
        if (address != null) {
            listener = RpcServer.listen(
                    getTransport(),
                    getTransport().getNextEventLoop(),
                    address,
                    settings.identity(),
                    HostMethod.class,
                    Session::new);
            listenAddress = address;
        }
    }

    /** The requests of one connection. Its access is checked for each, since a partner may be removed. */
    private final class Session implements RpcServer.Session<HostMethod> {
        private final Fingerprint client;

        Session(Fingerprint client) {
            this.client = client;
        }

        @Override
        public RpcServer.Access getAccess() {
            RejoinFile saved = rejoin;
            // An outdated store does not list a host that was added since, and only that host may have the current
            // copy.
            return table.findPartner(client) != null
                            || (saved != null && saved.hasPartner(client))
                            || table.isBoundToLocalNetwork(
                                    client, mirror.getView().directory())
                    ? RpcServer.Access.REPLICA
                    : RpcServer.Access.NONE;
        }

        @Override
        public CompletableFuture<ByteBuf> handleRequest(HostMethod method, byte[] payload) throws RpcException {
            if (getAccess() == RpcServer.Access.NONE) {
                throw new RpcException(RpcException.Code.DENIED, "host " + client + " is not a host of its networks");
            }
            CompletableFuture<byte[]> response = switch (method) {
                case REPLICATE ->
                    CompletableFuture.supplyAsync(() -> Binary.decode(payload, Request::readFrom), thread)
                            .thenCompose(request -> mergeRequest(client, request));
                case READ_NETWORKS ->
                    CompletableFuture.completedFuture(client)
                            .thenComposeAsync(sender -> encodeSharedNetworks(sender, payload), thread);
                case CHANGE_CUSTOMERS -> applyChange(client, Binary.decode(payload, CustomerChange::readFrom));
                case REQUEST_HANDOVER ->
                    grantHandover(client, Binary.decode(payload, Messages.HandoverRequest::readFrom));
                case MERGE_SETTINGS -> CompletableFuture.supplyAsync(() -> mergeSettings(client, payload), thread);
                default -> throw new RpcException(RpcException.Code.MALFORMED, method + " is not a method of a host");
            };
            return response.thenApply(Unpooled::wrappedBuffer);
        }

        @Override
        public void closeSession() {}
    }

    private byte[] mergeSettings(Fingerprint client, byte[] message) {
        Partner partner = table.findPartner(client);
        try {
            return settings.sharedSettings()
                    .handleMessage(message, client, partner == null ? Set.of() : partner.sharedAsns);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private CompletableFuture<byte[]> applyChange(Fingerprint client, CustomerChange change) throws RpcException {
        checkSharesNetwork(client, change.asn());
        return local.applyChange(change).thenApply(isSaved -> Binary.encode(output -> output.writeBoolean(isSaved)));
    }

    private CompletableFuture<byte[]> grantHandover(Fingerprint client, Messages.HandoverRequest request)
            throws RpcException {
        checkSharesNetwork(client, request.asn());
        return local.grantHandover(request.asn(), request.fence()).thenApply(unused -> new byte[0]);
    }

    private void checkSharesNetwork(Fingerprint client, int asn) throws RpcException {
        Partner partner = table.findPartner(client);
        if (partner == null || !partner.sharedAsns.contains(asn)) {
            throw new RpcException(RpcException.Code.DENIED, "host " + client + " is not a host of " + Asn.format(asn));
        }
    }

    /**
     * Refuses a host of version 0.2.0 a network that seals, because its first commit would turn sealing off.
     *
     * @param request empty from version 0.2.0; otherwise a format version, and an ASN if only that network is requested
     */
    private CompletableFuture<byte[]> encodeSharedNetworks(Fingerprint client, byte[] request) {
        Format format = Messages.selectFormat(request);
        Integer selectedAsn = request.length > 1
                ? Binary.decode(request, input -> input.skipBytes(1).readInt())
                : null;
        Partner partner = table.findPartner(client);
        List<StoredNetwork> networks = partner == null
                ? List.of()
                : partner.sharedAsns.stream()
                        .filter(asn -> selectedAsn == null || selectedAsn.equals(asn))
                        .map(asn -> local.getNetwork(asn).selectForHost(client))
                        .filter(Objects::nonNull)
                        .toList();
        for (StoredNetwork network : networks) {
            if (format == Format.RELEASE_0_2 && network.isSealingEnabled()) {
                return CompletableFuture.failedFuture(new RpcException(
                        RpcException.Code.DENIED,
                        Asn.format(network.asn()) + " has sealing enabled, which version 0.2.0 would drop; upgrade this"
                                + " host, or run 'hopproof sealing disable' on a running host"));
            }
        }
        return CompletableFuture.completedFuture(
                Binary.encode(output -> Messages.writeNetworks(networks, output, format)));
    }

    private CompletableFuture<byte[]> mergeRequest(Fingerprint client, Request request) {
        CompletableFuture<?> merged = CompletableFuture.completedFuture(null);
        if (!request.networks().isEmpty()) {
            merged = getHeight() < request.height() ? mirror.syncNow() : merged;
            merged = merged.thenCompose(unused -> local.mergeCopies(client, request.networks()));
        }
        return merged.thenComposeAsync(unused -> exchangeLedgers(client, request), thread)
                .thenApply(response -> Binary.encode(response::writeTo));
    }

    private CompletableFuture<Response> exchangeLedgers(Fingerprint client, Request request) {
        BudgetGroup budgets = local.findBudgets();
        Partner partner = table.findPartner(client);
        if (budgets == null) {
            return CompletableFuture.failedFuture(RpcException.createUnavailable("the host is stopping"));
        }
        if (partner == null) {
            return CompletableFuture.completedFuture(new Response(processId, null, null));
        }
        getLink(partner).observeProcess(request.processId());
        try {
            Response response = request.needsLedgers()
                    ? new Response(
                            processId,
                            store.loadLedgerCopy(client).orElse(null),
                            budgets.exportLedger(partner.sharedAsns::contains))
                    : new Response(processId, null, null);
            byte[] ledger = request.ledger();
            if (ledger == null) {
                return CompletableFuture.completedFuture(response);
            }
            store.saveLedgerCopy(client, budgets.convertToLocalClock(ledger));
            budgets.observePartnerLedger(client, ledger);
            // A new host that waited for a failed one starts from the ledger that follows its removal.
            CompletableFuture<?> inherited = local.hasLoggedLedger()
                    ? CompletableFuture.completedFuture(null)
                    : budgets.inheritLedger(client, ledger);
            return inherited
                    .thenCompose(unused -> budgets.mergeFreeSubjects(ledger))
                    .thenApply(unused -> response);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        CompletableFuture.runAsync(
                        () -> {
                            thread.shutdownNow();
                            Thread.interrupted();
                            if (transport != null) {
                                transport.close();
                            }
                        },
                        thread)
                .join();
    }
}
