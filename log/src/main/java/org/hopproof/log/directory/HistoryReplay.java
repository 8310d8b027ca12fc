package org.hopproof.log.directory;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.hopproof.core.BadInputException;
import org.hopproof.net.Fingerprint;
import org.jspecify.annotations.Nullable;

/** Replays the log from its first block to compute the {@link NetworkHistory} of some networks. Not thread-safe. */
public final class HistoryReplay {
    /** The state of the admissions that are connected by a signing key or by a rotation of it. */
    private static final class KeyChain {
        final Set<Long> sequences = new HashSet<>();
        long revokedSequence;

        @Nullable
        Fingerprint revokedCommitter;
    }

    private record NetworkKey(int asn, ByteBuffer signingKey) {}

    /** A takeover by a standby and one back. */
    private static final int ROUND_TRIP_LENGTH = 2;

    private final ChainHead target;
    private final Set<Integer> asns;
    private final DirectoryEditor editor;
    private final Map<NetworkKey, KeyChain> chains = new HashMap<>();
    private final Map<Integer, Integer> exclusionFences = new HashMap<>();
    private final Map<Integer, Integer> takeoverFences = new HashMap<>();

    /** The replay ends at the head of {@code targetDirectory}. */
    public HistoryReplay(Directory targetDirectory, Set<Integer> asns) {
        target = targetDirectory.getHead();
        this.asns = asns;
        editor = new DirectoryEditor(Directory.createEmpty(targetDirectory.getFederation()));
    }

    public long getNextHeight() {
        return editor.getHead().height() + 1;
    }

    public boolean isComplete() {
        return editor.getHead().equals(target);
    }

    /**
     * Applies {@code blocks}, which begin at {@link #getNextHeight}, and ignores those after the target. Raises {@link
     * BadInputException} if they are not the target's chain; the replay is then unusable.
     */
    public void applyBlocks(List<Block> blocks) {
        for (Block block : blocks) {
            if (getNextHeight() <= target.height()) {
                applyBlock(block);
            }
        }
        if (getNextHeight() > target.height() && !isComplete()) {
            throw new BadInputException(
                    "the history ends at " + editor.getHead() + ", but the directory is at " + target);
        }
    }

    private void applyBlock(Block block) {
        Map<Integer, Integer> takeoverCounts = new HashMap<>();
        Map<Integer, Integer> formerCommitterIndices = new HashMap<>();
        editor.applyBlock(block.toDelta(), (position, operation, key) -> {
            recordOperation(operation);
            if (operation instanceof HostOperation.TakeOver takeover && asns.contains(takeover.asn())) {
                takeoverCounts.merge(takeover.asn(), 1, Integer::sum);
                formerCommitterIndices.putIfAbsent(
                        takeover.asn(),
                        editor.getNetwork(takeover.asn()).slots().getCommitterIndex());
            }
        });
        formerCommitterIndices.forEach((asn, hostIndex) -> {
            if (hostIndex != editor.getNetwork(asn).slots().getCommitterIndex()) {
                takeoverFences.put(asn, editor.getNetwork(asn).slots().fence());
            }
        });
        takeoverCounts.forEach((asn, count) -> {
            if (count > ROUND_TRIP_LENGTH) {
                exclusionFences.put(asn, editor.getNetwork(asn).slots().fence());
            }
        });
    }

    private void recordOperation(Operation operation) {
        if (operation instanceof Operation.Revoke revoke && asns.contains(revoke.asn())) {
            NetworkRecord network = editor.getNetwork(revoke.asn());
            KeyChain chain = getChain(revoke.asn());
            if (network.securitySequence() != 0) {
                chain.revokedSequence = network.securitySequence();
            }
            int hostIndex = network.slots().getCommitterIndex();
            if (hostIndex >= 0) {
                chain.revokedCommitter = editor.hosts.getRow(hostIndex).fingerprint();
            }
        } else if (operation instanceof Operation.RotateKeys rotation && asns.contains(rotation.getSignerAsn())) {
            Admission keys = rotation.change().keys();
            chains.put(new NetworkKey(keys.asn(), ByteBuffer.wrap(keys.signingKey())), getChain(keys.asn()));
        } else if (operation instanceof Operation.RaiseSecuritySequence raise && asns.contains(raise.asn())) {
            getChain(raise.asn()).sequences.add(raise.next());
        }
    }

    private KeyChain getChain(int asn) {
        return chains.computeIfAbsent(
                new NetworkKey(asn, ByteBuffer.wrap(editor.getNetwork(asn).signingKey())), key -> new KeyChain());
    }

    /** Returns the history of each network that is a member after the applied blocks, by ASN. */
    public Map<Integer, NetworkHistory> collectHistories() {
        Map<Integer, NetworkHistory> histories = new HashMap<>();
        for (int asn : asns) {
            NetworkRecord network = editor.getNetwork(asn);
            if (network.isMember()) {
                KeyChain chain = getChain(asn);
                histories.put(
                        asn,
                        new NetworkHistory(
                                network.admissionRevision(),
                                chain.revokedSequence,
                                chain.revokedCommitter,
                                Set.copyOf(chain.sequences),
                                network.slots().fence(),
                                exclusionFences.getOrDefault(asn, 0),
                                takeoverFences.getOrDefault(asn, 0)));
            }
        }
        return histories;
    }
}
