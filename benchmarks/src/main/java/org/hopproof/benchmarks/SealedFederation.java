package org.hopproof.benchmarks;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.hopproof.core.commitment.OwnCommitment;
import org.hopproof.core.crypto.LaneSelector;
import org.hopproof.core.crypto.SecretHash;
import org.hopproof.core.crypto.VectorSupport;
import org.hopproof.core.path.LinkTokens;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.proof.TieredTree;
import org.hopproof.core.proof.TreeSpec;
import org.hopproof.core.sealed.AnswerSealer;
import org.hopproof.core.sealed.TokenKind;
import org.hopproof.lab.cluster.LinkToken;
import org.hopproof.lab.topology.ShapeSample;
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
        VectorSupport.warmUp();
        List<NetworkKeys> keys = mapNetworks(index -> NetworkKeys.generate());
        log.listAsns(topology.getAsns());
        log.appendAll(List.of(Commands.setShape(
                        log.getDirectory(), log.getFederationKey(), ShapeSample.rankProviders(topology))))
                .join();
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
        TreeSpec spec = new TreeSpec(
                policy.asn(),
                directory.findIndex(policy.asn()),
                EPOCH,
                directory.getCurrentShape(),
                directory.getSize(),
                ByteBuffer.allocate(TreeSpec.SEED_LENGTH).putInt(policy.asn()).array(),
                IntStream.of(policy.providers())
                        .map(directory::findIndex)
                        .sorted()
                        .toArray(),
                IntStream.of(policy.peers()).map(directory::findIndex).sorted().toArray(),
                false);
        TieredTree tree = TieredTree.build(spec, directory::getAsn, TieredTree.LARGE_SUBTREE_HEIGHT);
        List<AnswerSealer.Request> requests = IntStream.of(policy.getNeighbors())
                .mapToObj(neighbor -> {
                    LinkToken token = findLinkToken(policy.asn(), neighbor);
                    return new AnswerSealer.Request(
                            directory.findIndex(neighbor), TokenKind.LINK, token.firstHalf(), token.secondHalf());
                })
                .toList();
        new AnswerSealer(LaneSelector.Mode.AUTOMATIC)
                .sealAnswers(tree, directory::getAsn, requests)
                .forEach(entry -> sealedAnswers.put(ByteBuffer.wrap(entry.id()).getLong(), entry.ciphertext()));
        return Commands.commit(directory, policy.asn(), keys, EPOCH, directory.getSize(), tree.getRoot());
    }
}
