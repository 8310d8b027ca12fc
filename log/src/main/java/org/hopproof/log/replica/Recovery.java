package org.hopproof.log.replica;

import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.hopproof.log.directory.Binary;
import org.hopproof.log.directory.HostRecord;
import org.hopproof.log.storage.RaftImage;
import org.hopproof.log.wire.Method;
import org.hopproof.log.wire.RpcException;
import org.hopproof.net.Fingerprint;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Probes the other replicas after a start until the {@link RecoveryRule} names a log, and fetches that log. */
final class Recovery {
    private static final Logger LOGGER = LoggerFactory.getLogger(Recovery.class);
    private static final long POLL_INTERVAL_MILLIS = 50;
    private static final int POLLS_PER_REPORT = 100;

    private final Fingerprint self;
    private final Consensus consensus;
    private final PeerConnections peers;
    private final RecoveryRule rule;
    private final byte[] incarnation = Binary.encode(output -> output.writeLong(new SecureRandom().nextLong()));
    private final Map<Fingerprint, HostRecord> knownReplicas = new ConcurrentHashMap<>();
    private final Map<Fingerprint, CompletableFuture<?>> probesInFlight = new HashMap<>();
    private final Map<Fingerprint, Probe> probes = new ConcurrentHashMap<>();
    private volatile String waitCause = "probing the other replicas";

    Recovery(
            Fingerprint self,
            List<HostRecord> listedReplicas,
            Consensus consensus,
            PeerConnections peers,
            RecoveryRule rule) {
        this.self = self;
        this.consensus = consensus;
        this.peers = peers;
        this.rule = rule;
        addReplicas(listedReplicas);
    }

    private void addReplicas(List<HostRecord> replicas) {
        replicas.forEach(replica -> knownReplicas.putIfAbsent(replica.fingerprint(), replica));
    }

    /** Returns the replicas named by the federation file and by any probed log. Thread-safe. */
    List<HostRecord> getKnownReplicas() {
        return List.copyOf(knownReplicas.values());
    }

    /** Thread-safe. */
    String getWaitCause() {
        return waitCause;
    }

    /** Blocks until it has the state to start from, or returns null once {@code stopped} is done. */
    @Nullable
    RaftImage recoverImage(CompletableFuture<?> stopped) throws InterruptedException, ExecutionException {
        probes.put(self, consensus.readProbe().get());
        for (int poll = 1; !stopped.isDone(); poll++) {
            probes.values().forEach(probe -> addReplicas(probe.voters()));
            Map<Fingerprint, Probe> answers = Map.copyOf(probes);
            RecoveryRule.Decision decision = rule.decideRecovery(self, answers);
            if (decision instanceof RecoveryRule.Adopt adopt) {
                RaftImage image = fetchImage(adopt.source(), Objects.requireNonNull(answers.get(adopt.source())));
                if (image != null) {
                    LOGGER.info(
                            "recovered up to index {} in term {}",
                            image.getLastEntry().getIndex(),
                            adopt.term());
                    return image.withTerm(adopt.term());
                }
            } else if (decision instanceof RecoveryRule.Wait wait) {
                waitCause = wait.cause();
            }
            knownReplicas.values().forEach(this::sendProbe);
            if (poll % POLLS_PER_REPORT == 0) {
                LOGGER.warn("still recovering: {}", waitCause);
            }
            TimeUnit.MILLISECONDS.sleep(POLL_INTERVAL_MILLIS);
        }
        return null;
    }

    private void sendProbe(HostRecord replica) {
        Fingerprint key = replica.fingerprint();
        CompletableFuture<?> inFlight = probesInFlight.get(key);
        if (!key.equals(self) && (inFlight == null || inFlight.isDone())) {
            probesInFlight.put(
                    key,
                    peers.getConnection(replica)
                            .call(Method.PROBE, incarnation, Probe::readFrom)
                            .handle((probe, failure) -> probe == null ? probes.remove(key) : probes.put(key, probe)));
        }
    }

    /** Returns the source's state, or null if it is unreachable or has left the state on which the rule decided. */
    private @Nullable RaftImage fetchImage(Fingerprint source, Probe decided) throws InterruptedException {
        try {
            RaftImage image = source.equals(self)
                    ? consensus.readImage().get()
                    : peers.getConnection(Objects.requireNonNull(knownReplicas.get(source)))
                            .call(Method.READ_IMAGE, new byte[0], RaftImage::readFrom)
                            .get();
            return decided.isSatisfiedBy(Probe.of(decided.condition(), image)) ? image : null;
        } catch (ExecutionException e) {
            waitCause = "cannot fetch the log: " + RpcException.from(e).getMessage();
            return null;
        }
    }
}
