package org.hopproof.lab.bench.federation;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.hopproof.core.policy.Policy;
import org.hopproof.lab.bench.federation.Figures.Maximum;
import org.hopproof.lab.bench.federation.Figures.Sample;
import org.hopproof.lab.bench.federation.Figures.Sum;
import org.hopproof.lab.cluster.HostSpec;
import org.hopproof.log.client.LogView;
import org.hopproof.log.client.RemoteLogClient;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.head.DirectoryBuilder;
import org.hopproof.net.Clock;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Identity;
import org.hopproof.net.Transport;
import org.hopproof.prover.HostFiles;
import org.hopproof.prover.ProverGroup;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.state.AccessFile;
import org.hopproof.prover.state.PolicyChanges;
import org.hopproof.prover.state.States;
import org.hopproof.prover.state.WriterKey;
import org.hopproof.prover.state.proto.Writer;
import org.hopproof.transport.Endpoint;
import org.hopproof.transport.HostTransport;
import org.hopproof.transport.RelaySettings;
import org.jspecify.annotations.Nullable;

/**
 * One run of the host of one network: the product's log client, mirror, prover and transport, with its own keys, files and
 * connections. It has no verifier and no listener. It shares event loops and decoded directories with its process's other hosts.
 * Thread-safe.
 */
final class LightHost {
    /**
     * What the hosts of a process share.
     *
     * @param firstSightNanos by height, when the first of these hosts showed it
     */
    record Context(
            Federation federation,
            FederationSecrets secrets,
            DirectoryBuilder builder,
            NavigableMap<Long, Long> firstSightNanos,
            Figures figures) {}

    /** What outlasts a restart. Each transport has one event loop. */
    record Installation(int asn, Identity identity, HostFiles files, Transport logTransport, Transport linkTransport) {
        /** Writes the files of a network that has not yet contacted the log. */
        static Installation create(
                Path directory, Policy policy, HostSpec spec, Transport logTransport, Transport linkTransport)
                throws IOException {
            Identity identity = Identity.generate();
            HostFiles files = HostFiles.of(directory);
            Writer.Builder writer = new WriterKey(identity)
                    .toWriter(Writer.Role.HOST).toBuilder()
                            .setConfiguredLimits(States.toLimits(BudgetSettings.DEFAULT));
            DurableFiles.createSecretDirectory(directory);
            AccessFile.createForHost(List.of(AccessFile.Network.ofNew(PolicyChanges.replacePolicy(
                            spec.createEmptyRecord(policy.asn()).toBuilder()
                                    .addWriters(writer)
                                    .build(),
                            policy,
                            System.currentTimeMillis()))))
                    .save(files.getAccessFile());
            return new Installation(policy.asn(), identity, files, logTransport, linkTransport);
        }
    }

    final Installation installation;
    private final Context context;
    private final long startNanos;
    private final RemoteLogClient client;
    private final ProverGroup provers;
    private final HostTransport transport;
    private final CompletableFuture<Void> settled;

    /** The last view, once the host has been ready. */
    private @Nullable LogView measuredView;

    private boolean isStale;

    /** Starts the host from {@code saved}, as if that were in its mirror's file. Its times count from {@code startNanos}. */
    LightHost(Context context, Installation installation, @Nullable Directory saved, long startNanos)
            throws IOException {
        this.context = context;
        this.installation = installation;
        this.startNanos = startNanos;
        int asn = installation.asn;
        client = RemoteLogClient.createOnTransport(
                context.federation,
                installation.identity,
                asn,
                context.secrets.getSpec(asn).deriveKeys(asn),
                installation.logTransport,
                context.builder);
        provers = ProverGroup.start(
                installation.files, installation.identity, BudgetSettings.DEFAULT, client, Clock.SYSTEM, () -> saved);
        transport = new HostTransport(
                installation.linkTransport,
                installation.identity,
                provers.getMirror(),
                RelaySettings.LOOPBACK,
                provers::findSigner);
        getEndpoint().setHandler(provers);
        provers.startPublishing(getEndpoint().getBundlePublisher());
        provers.getMirror().addListener(this::recordSync);
        provers.getMirror().whenSynced().thenRun(() -> recordTime(Sample.FIRST_SYNC));
        provers.whenReady().thenRun(() -> recordTime(Sample.COMMITTED));
        settled = provers.whenReady()
                .thenCompose(ready -> transport.whenSettled())
                .thenRun(() -> getEndpoint().setWarmingUp(false));
    }

    Endpoint getEndpoint() {
        return transport.getEndpoint();
    }

    EventLoop getEventLoop() {
        return installation.linkTransport.getNextEventLoop();
    }

    Directory getDirectory() {
        return provers.getMirror().getView().directory();
    }

    private void recordTime(Sample sample) {
        context.figures.addSample(sample, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    }

    /** Returns whether the host has had all that a verdict needs: its commitment, a relay and a usable view. */
    synchronized boolean checkReady() {
        LogView view = provers.getMirror().getView();
        if (measuredView == null
                && settled.isDone()
                && provers.isServingAny()
                && getEndpoint().isConnected()
                && view.isUsable(Clock.SYSTEM)) {
            measuredView = view;
            recordTime(Sample.READY);
        }
        return measuredView != null;
    }

    private synchronized void recordSync(LogView view) {
        long height = view.directory().getHeight();
        if (context.firstSightNanos.ceilingKey(height) == null) {
            context.firstSightNanos.putIfAbsent(height, System.nanoTime());
        }
        if (measuredView != null) {
            recordAge(measuredView);
            measuredView = view;
        }
    }

    private void recordAge(LogView view) {
        long nowNanos = System.nanoTime();
        long ageMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - view.syncSendMonotonicNanos());
        isStale |= ageMillis >= LogView.USABLE_MILLIS;
        context.figures.raiseMaximum(Maximum.SYNC_AGE_MILLIS, ageMillis);
        Map.Entry<Long, Long> missing =
                context.firstSightNanos.higherEntry(view.directory().getHeight());
        if (missing != null) {
            context.figures.raiseMaximum(
                    Maximum.PROPAGATION_MILLIS, TimeUnit.NANOSECONDS.toMillis(nowNanos - missing.getValue()));
        }
    }

    /** Adds what this host has seen since the last call, and the age of its present view. */
    synchronized void flushFigures() {
        if (measuredView != null) {
            recordAge(measuredView);
        }
        context.figures.addCount(Sum.STALE_HOSTS, isStale ? 1 : 0);
        context.figures.addCount(Sum.UNREADY_HOSTS, checkReady() ? 0 : 1);
        isStale = false;
    }

    /** Commits an epoch with the same policy. That costs what any change does, and leaves the oracle's verdicts as they are. */
    CompletableFuture<?> submitChange(long dueNanos) {
        return provers.getProvers()
                .get(0)
                .submitChange(PolicyChanges.requestEpoch())
                .handle((receipt, failure) -> {
                    if (failure == null) {
                        context.figures.addSample(
                                Sample.CHANGE, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - dueNanos));
                    } else {
                        context.figures.addCount(Sum.FAILED_CHANGES, 1);
                        context.figures.addWarning(
                                WarningReader.normalizeText("a change failed: " + failure.getMessage()), 1);
                    }
                    return receipt;
                });
    }

    /** Stops without draining the links, as in a crash. */
    void stop() throws IOException {
        transport.close();
        provers.close();
        client.close();
    }
}
