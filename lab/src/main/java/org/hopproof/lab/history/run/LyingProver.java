package org.hopproof.lab.history.run;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.hopproof.core.proof.TieredTree;
import org.hopproof.core.proof.TreeSpec;
import org.hopproof.lab.cluster.CachedRecords;
import org.hopproof.lab.cluster.HostSpec;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.MemberEndpoint;
import org.hopproof.log.directory.Directory;
import org.hopproof.prover.state.States;
import org.hopproof.prover.state.proto.NetworkState;
import org.hopproof.transport.AnswerListener;
import org.hopproof.transport.AnswerWriter;
import org.hopproof.transport.Question;
import org.hopproof.transport.Refusal;

/**
 * Replaces a stopped host of the lab, with its key and tree seeds, and gives the opposite of each
 * committed answer. A verifier that accepted one would cite something false. All state is confined to one event loop.
 */
final class LyingProver implements AutoCloseable {
    private enum Lie {
        /** The true opening with the other provider byte. */
        FLIPPED_BYTE,
        /** A true opening of another subject, whose answer is the opposite. */
        OTHER_SUBJECT,
        /** A consistent opening of a tree with the same seed that was never committed. */
        OTHER_TREE
    }

    private record EpochKey(int asn, int epoch) {}

    private final Supplier<Directory> directories;
    private final Set<Integer> silentAsns;
    private final SplittableRandom random;
    private final Map<EpochKey, NetworkState> commitments = new HashMap<>();
    private final Map<EpochKey, TieredTree> trueTrees = new HashMap<>();
    private final Map<EpochKey, TieredTree> invertedTrees = new HashMap<>();
    private final MemberEndpoint endpoint;

    /** {@code silentAsns} refuse every question: the budget check would count a lie of theirs as an answer. */
    LyingProver(
            Lab lab, HostSpec host, Supplier<Directory> directories, Set<Integer> silentAsns, SplittableRandom random)
            throws IOException {
        this.directories = directories;
        this.silentAsns = silentAsns;
        this.random = random;
        CachedRecords records = new CachedRecords(lab, host.name());
        for (int asn : lab.getTopology().getAsns()) {
            NetworkState row = records.findRecord(asn);
            if (row != null) {
                commitments.put(new EpochKey(asn, row.getCommitment().getEpoch()), row);
            }
        }
        endpoint = MemberEndpoint.replace(lab, host, this::answerFalsely);
    }

    private void answerFalsely(Question question, AnswerWriter writer) {
        EpochKey key = new EpochKey(question.prover, question.proverEpoch);
        NetworkState row = commitments.get(key);
        if (row == null || silentAsns.contains(question.prover)) {
            writer.writeRefusal(question.id, Refusal.UNAVAILABLE);
            return;
        }
        byte[] opening = forgeOpening(key, row, directories.get().findIndex(question.subject));
        writer.writeAnswer(question.id, 0, new byte[AnswerListener.PEER_FIELDS_LENGTH], opening, 0, opening.length);
    }

    private byte[] forgeOpening(EpochKey key, NetworkState row, int subjectIndex) {
        Directory directory = directories.get();
        TieredTree tree = trueTrees.computeIfAbsent(
                key,
                unused -> buildTree(
                        row,
                        findIndices(States.getPolicy(row).providers()),
                        findIndices(States.getPolicy(row).peers())));
        int[] providers = tree.getSpec().providerIndices();
        boolean isProvider = Arrays.binarySearch(providers, subjectIndex) >= 0;
        Lie lie = Lie.values()[random.nextInt(Lie.values().length)];
        if (lie == Lie.OTHER_SUBJECT && providers.length > 0) {
            return tree.createProof(isProvider ? directory.findIndex(key.asn) : providers[0], directory::getAsn);
        }
        if (lie == Lie.OTHER_TREE) {
            return invertedTrees
                    .computeIfAbsent(key, unused -> buildInvertedTree(row, providers))
                    .createProof(subjectIndex, directory::getAsn);
        }
        byte[] opening = tree.createProof(subjectIndex, directory::getAsn);
        opening[0] ^= 1;
        return opening;
    }

    private TieredTree buildInvertedTree(NetworkState row, int[] providers) {
        int[] others = IntStream.range(0, row.getCommitment().getLeafCount())
                .filter(index -> Arrays.binarySearch(providers, index) < 0)
                .toArray();
        return buildTree(row, others, new int[0]);
    }

    private int[] findIndices(int[] asns) {
        return IntStream.of(asns).map(directories.get()::findIndex).sorted().toArray();
    }

    private TieredTree buildTree(NetworkState row, int[] providerIndices, int[] peerIndices) {
        Directory directory = directories.get();
        int index = directory.findIndex(States.getPolicy(row).asn());
        TreeSpec spec = new TreeSpec(
                States.getPolicy(row).asn(),
                index,
                row.getCommitment().getEpoch(),
                directory.getCurrentShape(),
                row.getCommitment().getLeafCount(),
                row.getCommitment().getSeed().toByteArray(),
                IntStream.of(providerIndices)
                        .filter(provider -> provider != index)
                        .toArray(),
                peerIndices,
                row.getCommitment().getHasProviderClaim());
        return TieredTree.build(spec, directory::getAsn, TieredTree.LARGE_SUBTREE_HEIGHT);
    }

    @Override
    public void close() {
        endpoint.close();
    }
}
