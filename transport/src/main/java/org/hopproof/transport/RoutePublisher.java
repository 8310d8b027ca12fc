package org.hopproof.transport;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.hopproof.log.client.LogMirror;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.HostRoute;
import org.hopproof.log.directory.RelayRecord;
import org.hopproof.net.Address;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.net.Transport;
import org.hopproof.relay.Relay;
import org.hopproof.relay.link.QueueBudget;
import org.hopproof.relay.link.Timing;
import org.hopproof.relay.store.BundleSettings;
import org.hopproof.transport.HostTransport.Signer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Keeps this host's route in the directory: its message key and its relays. It also runs the host's own relay where one
 * is needed. Confined to the thread of its {@link HostTransport}.
 */
final class RoutePublisher implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RoutePublisher.class);

    /** Completes when another process with this host's key has replaced its route. */
    final CompletableFuture<Void> replacement = new CompletableFuture<>();

    private final Transport transport;
    private final Identity identity;
    private final Fingerprint fingerprint;
    private final LogMirror mirror;
    private final RelaySettings settings;
    private final PeerTable peers;
    private final @Nullable RelayFailover failover;
    private final QueueBudget budget;
    private final Function<Directory, Optional<Signer>> signerSource;
    private volatile @Nullable Relay ownRelay;
    private @Nullable Directory settledDirectory;
    private int @Nullable [] settledRelays;
    private boolean isKeyPublished;

    /** Whether the mirror may lack the last command. Another command from the same directory would then be rejected. */
    private boolean isSyncDue;

    /** The result of the last measurement. It is kept for a further attempt to publish the first route. */
    private int[] measuredRelays = new int[0];

    private long nextAttemptNanos = System.nanoTime();
    private String lastFailure = "";

    RoutePublisher(
            Transport transport,
            Identity identity,
            LogMirror mirror,
            RelaySettings settings,
            PeerTable peers,
            @Nullable RelayFailover failover,
            QueueBudget budget,
            Function<Directory, Optional<Signer>> signerSource) {
        this.transport = transport;
        this.identity = identity;
        this.mirror = mirror;
        this.settings = settings;
        this.peers = peers;
        this.failover = failover;
        this.budget = budget;
        this.signerSource = signerSource;
        fingerprint = identity.getFingerprint();
    }

    /** Returns true if it changed the directory. It blocks while the log works. */
    boolean runStep(Directory directory) throws InterruptedException {
        int[] confirmedRelays = failover == null ? null : failover.getConfirmedRelays();
        if (replacement.isDone()
                || (settledDirectory != null
                        && directory.sharesHosts(settledDirectory)
                        && Arrays.equals(confirmedRelays, settledRelays))
                || nextAttemptNanos - System.nanoTime() > 0) {
            return false;
        }
        if (isKeyPublished && peers.findOwnRoute(directory) == null) {
            LOGGER.warn(
                    "another process with the host key {} has replaced this one, which stops answering until it is restarted",
                    fingerprint);
            // A key that returned to the directory would make other hosts accept its old messages again.
            replacement.complete(null);
            return false;
        }
        Optional<Signer> signer = signerSource.apply(directory);
        try {
            Command command =
                    signer.isEmpty() || isSyncDue ? null : findNextCommand(directory, signer.get(), confirmedRelays);
            if (command != null) {
                isSyncDue = true;
                mirror.getClient().appendAll(List.of(command)).get();
            }
            boolean isChanged = isSyncDue;
            if (isSyncDue) {
                isKeyPublished |= peers.findOwnRoute(mirror.syncNow().get().directory()) != null;
                isSyncDue = false;
            } else if (signer.isPresent()) {
                settledDirectory = directory;
                settledRelays = confirmedRelays;
                isKeyPublished = true;
            }
            lastFailure = "";
            return isChanged;
        } catch (IOException | ExecutionException e) {
            long pauseMillis = ThreadLocalRandom.current()
                    .nextLong(Timing.TICK_MILLIS, LogMirror.getIntervalMillis(directory.getHostCount()) + 1);
            nextAttemptNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(pauseMillis);
            String message = String.valueOf(
                    (e instanceof ExecutionException && e.getCause() != null ? e.getCause() : e).getMessage());
            if (!message.equals(lastFailure)) {
                LOGGER.warn("cannot publish this host's route, and will try again: {}", message);
                lastFailure = message;
            }
            return false;
        }
    }

    /** Returns null when the directory is as it should be. */
    private @Nullable Command findNextCommand(Directory directory, Signer signer, int @Nullable [] confirmedRelays)
            throws IOException, InterruptedException {
        Map<Integer, RelayRecord> shared = RelayChooser.listShared(directory);
        int ownIndex = directory.findRelayIndex(fingerprint);
        RelayRecord listed = directory.findRelay(ownIndex);
        HostRoute published = directory.findHostRoute(directory.findHostIndex(fingerprint));
        boolean usesOwnRelay = shared.isEmpty() && settings.addresses().isEmpty();
        int[] relayIndexes;
        if (usesOwnRelay) {
            Address address = openOwnRelay();
            if (listed == null || !listed.address().equals(address)) {
                return Commands.addUnsharedRelay(
                        directory, signer.asn(), signer.keys(), new HostRecord(address, fingerprint));
            }
            relayIndexes = new int[] {ownIndex};
        } else {
            if (shared.containsKey(ownIndex)) {
                openOwnRelay();
            }
            int[] publishedRelays = published == null ? new int[0] : published.relayIndexes();
            relayIndexes = chooseShared(shared, Objects.requireNonNullElse(confirmedRelays, publishedRelays));
        }
        HostRoute expected = new HostRoute(peers.getOwnKeys().getPublicKey(), relayIndexes);
        if (!expected.equals(published)) {
            LOGGER.atLevel(usesOwnRelay ? Level.DEBUG : Level.INFO)
                    .log("using the relays {}", RelayChooser.listAddresses(directory, relayIndexes));
            return Commands.setHostRoute(directory, signer.asn(), signer.keys(), fingerprint, expected);
        }
        if (!usesOwnRelay && listed != null && !listed.isShared()) {
            return Commands.removeUnsharedRelay(directory, signer.asn(), signer.keys(), fingerprint);
        }
        if (listed == null) {
            close();
        }
        return null;
    }

    private int[] chooseShared(Map<Integer, RelayRecord> shared, int[] currentRelays)
            throws IOException, InterruptedException {
        if (settings.addresses().isEmpty()) {
            measuredRelays = RelayChooser.chooseNearest(
                    shared, currentRelays.length > 0 ? currentRelays : measuredRelays, transport);
            return measuredRelays;
        }
        int[] configured = RelayChooser.findConfigured(shared, settings.addresses());
        if (configured.length == 0) {
            throw new IOException("the directory lists none of the configured relays " + settings.addresses());
        }
        return configured;
    }

    private Address openOwnRelay() throws IOException {
        Relay relay = ownRelay;
        if (relay == null) {
            relay = new Relay(
                    transport,
                    settings.ownListen(),
                    identity,
                    peers::getDirectory,
                    budget,
                    BundleSettings.createEmbedded(settings.bundleDirectory(), transport.getNextEventLoop()));
            ownRelay = relay;
        }
        return settings.ownAddress() != null ? settings.ownAddress() : relay.getAddress();
    }

    /** Drains the host's own relay, if it runs one. Thread-safe. */
    void startDrain() {
        Relay relay = ownRelay;
        if (relay != null) {
            relay.startDrain();
        }
    }

    @Override
    public void close() {
        Relay relay = ownRelay;
        if (relay != null) {
            relay.close();
            ownRelay = null;
        }
    }
}
