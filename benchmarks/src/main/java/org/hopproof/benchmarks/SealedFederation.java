package org.hopproof.benchmarks;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.hopproof.core.commitment.CommitmentTree;
import org.hopproof.core.commitment.Leaves;
import org.hopproof.core.commitment.OwnCommitment;
import org.hopproof.core.crypto.SecretHash;
import org.hopproof.core.path.LinkTokens;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.sealed.SealedAnswerCipher;
import org.hopproof.lab.cluster.LinkToken;
import org.hopproof.lab.topology.Topology;
import org.hopproof.log.client.InMemoryLog;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.NetworkKeys;
import org.jspecify.annotations.Nullable;

/** The directory and the real sealed answers of a topology, without hosts, relays or sockets. Thread-safe. */
final class SealedFederation {
    private static final int EPOCH = 1;

    /** Gives no proofs, which only a request for evidence needs. */
    private record Commitment(Policy policy, int getLeafCount) implements OwnCommitment {
        @Override
        public int getEpoch() {
            return EPOCH;
        }

        @Override
        public boolean hasRoot(byte[] expectedRoot) {
            return true;
        }

        @Override
        public boolean excludesOutsideProviders() {
            return false;
        }

        @Override
        public byte[] createOpening(int subjectIndex) {
            throw new UnsupportedOperationException("the benchmark requests no evidence");
        }

        @Override
        public byte[] findPeerKey(int subjectIndex) {
            throw new UnsupportedOperationException("the benchmark requests no evidence");
        }
    }

    private final InMemoryLog log = new InMemoryLog();
    private final Topology topology;

    /** By the first 64 bits of the id. */
    private final Map<Long, byte[]> sealedAnswers = new ConcurrentHashMap<>();

    SealedFederation(Topology topology) {
        this.topology = topology;
        List<NetworkKeys> keys = mapNetworks(index -> NetworkKeys.generate());
        log.listAsns(topology.getAsns());
        log.admit(mapNetworks(index -> keys.get(index).createAdmission(topology.getAsn(index))));
        log.appendAll(mapNetworks(index -> sealNetwork(topology.getPolicy(index), keys.get(index))))
                .join();
    }

    static LinkToken findLinkToken(int asn, int neighbor) {
        long hash = SecretHash.hashLong((long) asn << 32 | Integer.toUnsignedLong(neighbor));
        return new LinkToken(hash & LinkTokens.TOKEN_MASK, SecretHash.hashLong(hash) & LinkTokens.TOKEN_MASK);
    }

    Directory getDirectory() {
        return log.getDirectory();
    }

    OwnCommitment createCommitment(int asn) {
        return new Commitment(topology.getPolicy(topology.findIndex(asn)), topology.getSize());
    }

    byte @Nullable [] findSealedAnswer(long idHigh) {
        return sealedAnswers.get(idHigh);
    }

    private <T> List<T> mapNetworks(IntFunction<T> mapper) {
        return IntStream.range(0, topology.getSize())
                .parallel()
                .mapToObj(mapper)
                .toList();
    }

    /** Seals an answer for each neighbor, and returns the commit. */
    private Command sealNetwork(Policy policy, NetworkKeys keys) {
        Directory directory = log.getDirectory();
        Leaves leaves = new Leaves(
                policy.asn(),
                EPOCH,
                directory.getSize(),
                ByteBuffer.allocate(Leaves.SEED_LENGTH).putInt(policy.asn()).array(),
                IntStream.of(policy.providers())
                        .map(directory::findIndex)
                        .sorted()
                        .toArray(),
                IntStream.of(policy.peers()).map(directory::findIndex).sorted().toArray());
        CommitmentTree tree = CommitmentTree.build(leaves, directory::getAsn);
        SealedAnswerCipher cipher = new SealedAnswerCipher();
        byte[] idAndKey = new byte[SealedAnswerCipher.ID_LENGTH + SealedAnswerCipher.KEY_LENGTH];
        for (int neighbor : policy.getNeighbors()) {
            LinkToken token = findLinkToken(policy.asn(), neighbor);
            byte[] peerKey = tree.findPeerKey(directory.findIndex(neighbor));
            byte[] answer = ByteBuffer.allocate(SealedAnswerCipher.getSealedLength(directory.getSize()))
                    .put(tree.createOpening(directory.findIndex(neighbor), directory::getAsn))
                    .put(peerKey == null ? new byte[0] : peerKey)
                    .array();
            cipher.deriveIdAndKey(
                    token.firstHalf(), token.secondHalf(), policy.asn(), neighbor, tree.getRoot(), idAndKey, 0);
            cipher.applyKeyStream(idAndKey, SealedAnswerCipher.ID_LENGTH, answer, 0, answer.length, answer, 0);
            sealedAnswers.put(ByteBuffer.wrap(idAndKey).getLong(), answer);
        }
        return Commands.commit(directory, policy.asn(), keys, EPOCH, directory.getSize(), tree.getRoot());
    }
}
