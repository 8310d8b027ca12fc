package org.hopproof.node.verifier;

import io.netty.channel.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Evidence;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.log.directory.Directory;
import org.hopproof.node.prover.CommittedPolicy;
import org.jspecify.annotations.Nullable;

/** The state that one network's sessions share, and that no other network sees. */
final class NetworkVerifier implements Verifier {
    final int asn;

    final LeakRegistry leaks = new LeakRegistry(this);
    final LinkCache cache;
    int questionsInFlight;
    private final IntFunction<@Nullable CommittedPolicy> commitmentsByEpoch;
    private final List<LeakListener> leakListeners = new CopyOnWriteArrayList<>();
    private final Supplier<VerifierShard> shardSource;
    private @Nullable VerifierShard shard;
    private int directoryIndex = -1;
    private @Nullable CommittedPolicy checkedCommitment;

    NetworkVerifier(
            int asn,
            Supplier<VerifierShard> shardSource,
            LinkCache cache,
            IntFunction<@Nullable CommittedPolicy> commitmentsByEpoch) {
        this.asn = asn;
        this.shardSource = shardSource;
        this.cache = cache;
        this.commitmentsByEpoch = commitmentsByEpoch;
    }

    @Override
    public EventLoop getEventLoop() {
        return getShard().eventLoop;
    }

    @Override
    public VerifierSession openSession(VerdictListener listener) {
        return new Session(this, "", listener);
    }

    @Override
    public VerifierClient createClient(String name) {
        return (eventLoop, listener) -> new Session(this, name, listener);
    }

    @Override
    public void addLeakListener(LeakListener listener) {
        leakListeners.add(listener);
    }

    @Override
    public void removeLeakListener(LeakListener listener) {
        leakListeners.remove(listener);
    }

    @Override
    public CompletableFuture<Preview> previewPolicy(Policy proposed, int maxChangeCount) {
        return CompletableFuture.supplyAsync(
                        () -> new PolicyPreview(this, proposed, maxChangeCount).start(), getShard().eventLoop)
                .thenCompose(preview -> preview);
    }

    /** Returns the shard, which is chosen at the first call. Thread-safe. */
    synchronized VerifierShard getShard() {
        if (shard == null) {
            shard = shardSource.get();
        }
        return shard;
    }

    int getEpoch(Directory directory) {
        if (directoryIndex < 0) {
            directoryIndex = directory.findIndex(asn);
        }
        return directoryIndex < 0 ? 0 : directory.getEpoch(directoryIndex);
    }

    /** Returns this network's current policy, or null when the node cannot open the root in {@code directory}. */
    @Nullable
    Policy findPolicy(Directory directory) {
        CommittedPolicy committed = findCommitted(directory);
        return committed == null ? null : committed.policy();
    }

    /** A saved tree may have lost its epoch to another commit, so its root is compared once before it is used. */
    @SuppressWarnings("ReferenceEquality")
    private @Nullable CommittedPolicy findCommitted(Directory directory) {
        int epoch = getEpoch(directory);
        CommittedPolicy committed = epoch == 0 ? null : commitmentsByEpoch.apply(epoch);
        if (committed != checkedCommitment) {
            checkedCommitment =
                    committed != null && committed.hasRoot(directory.getRoot(directoryIndex)) ? committed : null;
        }
        return checkedCommitment;
    }

    /** Adds the proof of this network's own answer about {@code neighbor}. */
    void addOwnProof(EvidenceCollector evidence, Directory directory, int neighbor) {
        int epoch = getEpoch(directory);
        int index = directory.findIndex(neighbor);
        CommittedPolicy committed = findCommitted(directory);
        if (committed != null && index >= 0 && index < directory.getLeafCount(directoryIndex)) {
            evidence.addProof(
                    new Evidence(asn, epoch, neighbor, committed.createOpening(index), committed.findPeerKey(index)));
        } else {
            evidence.addProof(new Evidence(asn, epoch, neighbor, new byte[0], null));
        }
    }

    boolean isLeakObserved(Result result) {
        return result.verdict == Verdict.INVALID && !leakListeners.isEmpty();
    }

    /** Reports the path of {@code request} with the prefix in its {@code route}. */
    void reportLeak(PathRequest request, Result result) {
        request.path.storeUpdate(request.route);
        for (LeakListener listener : leakListeners) {
            listener.onLeak(request.route, result);
        }
    }
}
