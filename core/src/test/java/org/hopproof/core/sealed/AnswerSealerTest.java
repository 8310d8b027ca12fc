package org.hopproof.core.sealed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.core.proof.ExampleNetwork.getAsn;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.hopproof.core.crypto.LaneSelector.Mode;
import org.hopproof.core.proof.ExampleNetwork;
import org.hopproof.core.proof.LeafAddress;
import org.hopproof.core.proof.Proofs;
import org.hopproof.core.proof.ReferenceTree;
import org.hopproof.core.proof.TieredTree;
import org.hopproof.core.proof.TreeSpec;
import org.hopproof.core.sealed.AnswerSealer.Entry;
import org.hopproof.core.sealed.AnswerSealer.Request;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class AnswerSealerTest {
    private static final int LEAF_COUNT = 300;

    private final ExampleNetwork network = ExampleNetwork.generate(LEAF_COUNT, 140, 1);
    private final TreeSpec spec = network.spec();
    private final TieredTree tree = network.buildTree();

    private static List<Entry> sealAnswers(TieredTree tree, List<Request> requests) {
        return new AnswerSealer(Mode.SCALAR).sealAnswers(tree, ExampleNetwork::getAsn, requests);
    }

    /** Returns a request of each kind for each subject, all under the same token. */
    private static List<Request> createAllRequests() {
        return IntStream.range(0, 2 * LEAF_COUNT)
                .mapToObj(index -> new Request(index / 2, TokenKind.values()[index % 2], 1, 2))
                .toList();
    }

    private TieredTree buildTree(int epoch, int[] providers, int[] peers) {
        return TieredTree.build(
                new TreeSpec(
                        spec.network(),
                        spec.networkIndex(),
                        epoch,
                        spec.shape(),
                        LEAF_COUNT,
                        spec.seed(),
                        providers,
                        peers,
                        false),
                ExampleNetwork::getAsn,
                TieredTree.SMALL_SUBTREE_HEIGHT);
    }

    @ParameterizedTest
    @EnumSource(names = {"SCALAR", "VECTOR"})
    void entriesMatchTheReference(Mode mode) {
        ReferenceTree reference = network.buildReference();
        AnswerSealer sealer = new AnswerSealer(mode);
        Random random = new Random(1);
        for (int count : new int[] {0, 1, 2, 3, 5, 9, 16, 17, 64, 65, 130}) {
            List<Request> requests = random.ints(count, 0, LEAF_COUNT)
                    .mapToObj(subject -> new Request(
                            subject,
                            TokenKind.values()[random.nextInt(2)],
                            random.nextLong() >>> 8,
                            random.nextLong() >>> 8))
                    .toList();
            List<Entry> entries = sealer.sealAnswers(tree, ExampleNetwork::getAsn, requests);
            assertThat(entries).hasSize(count);
            for (int index = 0; index < count; index++) {
                Request request = requests.get(index);
                byte[] expected = reference.sealAnswer(
                        getAsn(request.subjectIndex()),
                        request.kind().ordinal(),
                        request.firstHalf(),
                        request.secondHalf());
                assertThat(entries.get(index).id()).isEqualTo(Arrays.copyOf(expected, 16));
                assertThat(entries.get(index).ciphertext())
                        .isEqualTo(Arrays.copyOfRange(expected, 16, expected.length));
            }
        }
    }

    /**
     * The worst case: one token and one seed for every subject, kind, epoch and policy. Entries share siblings and zero
     * padding, so a keystream that was used twice, at any offset, would repeat 8 bytes of id or ciphertext.
     */
    @Test
    void noTwoEntriesShareKeystream() {
        Set<Long> windows = new HashSet<>();
        int windowCount = 0;
        for (TieredTree variant : List.of(
                tree,
                buildTree(spec.epoch() + 1, spec.providerIndices(), spec.peerIndices()),
                buildTree(spec.epoch(), spec.peerIndices(), spec.providerIndices()))) {
            for (Entry entry : sealAnswers(variant, createAllRequests())) {
                for (byte[] bytes : List.of(entry.id(), entry.ciphertext())) {
                    for (int offset = 0; offset <= bytes.length - Long.BYTES; offset++, windowCount++) {
                        windows.add(ByteBuffer.wrap(bytes).getLong(offset));
                    }
                }
            }
        }
        assertThat(windows.size()).isEqualTo(windowCount);
    }

    @Test
    void sealingAgainGivesTheSameBytesInAnyOrder() {
        List<Request> requests = createAllRequests();
        List<Entry> entries = sealAnswers(tree, requests);
        TieredTree rebuilt = TieredTree.build(spec, ExampleNetwork::getAsn, TieredTree.LARGE_SUBTREE_HEIGHT);
        List<Integer> order =
                new ArrayList<>(IntStream.range(0, requests.size()).boxed().toList());
        Collections.shuffle(order, new Random(1));
        List<Entry> shuffled =
                sealAnswers(rebuilt, order.stream().map(requests::get).toList());
        for (int index = 0; index < order.size(); index++) {
            assertThat(shuffled.get(index)).usingRecursiveComparison().isEqualTo(entries.get(order.get(index)));
        }
    }

    @Test
    void storedAndLiveLengthsShowNothingAndAPrefixOnlyTheTier() {
        int paddedLength = Proofs.getPaddedLength(LEAF_COUNT);
        assertThat(sealAnswers(tree, createAllRequests()))
                .allSatisfy(entry -> assertThat(entry.ciphertext()).hasSize(paddedLength));
        TieredTree withoutNeighbors = buildTree(spec.epoch(), new int[0], new int[0]);
        Set<Integer> prefixLengths = new HashSet<>();
        for (int subject = 0; subject < LEAF_COUNT; subject++) {
            int length = tree.createAddress().setSubject(0, subject).getProofLength();
            prefixLengths.add(length);
            assertThat(tree.createProof(subject, ExampleNetwork::getAsn)).hasSize(paddedLength);
            assertThat(withoutNeighbors.createAddress().setSubject(0, subject).getProofLength())
                    .isEqualTo(length);
        }
        // Tier 2 is empty.
        assertThat(prefixLengths).hasSize(3);
    }

    @Test
    void aLookupTokenFollowsAProviderThatBecomesAPeerWithoutThePeerKey() {
        int subject = spec.providerIndices()[0];
        byte[] reply = new byte[LookupToken.ENCODED_LENGTH + 3];
        LookupToken token = LookupToken.derive(new byte[32], spec.network(), getAsn(subject), spec.epoch());
        token.writeTo(reply, 3);
        long firstHalf = LookupToken.readFirstHalf(reply, 3);
        long secondHalf = LookupToken.readSecondHalf(reply, 3);
        TieredTree laterTree = buildTree(spec.epoch() + 1, new int[0], new int[] {subject});
        for (TieredTree current : List.of(tree, laterTree)) {
            Entry entry =
                    sealAnswers(current, List.of(token.createRequest(subject))).get(0);
            LeafAddress address = current.createAddress().setSubject(getAsn(subject), subject);
            byte[] id = new byte[LookupIdBatch.ID_LENGTH];
            LookupIdBatch ids = new LookupIdBatch(Mode.AUTOMATIC);
            ids.addLookup(address, TokenKind.LOOKUP, firstHalf, secondHalf, id, 0);
            ids.writeIds();
            assertThat(id).isEqualTo(entry.id());

            byte[] answer = Arrays.copyOf(entry.ciphertext(), address.getProofLength());
            AnswerBatch batch = new AnswerBatch(Mode.AUTOMATIC);
            batch.addSealedAnswer(address, TokenKind.LOOKUP, firstHalf, secondHalf, answer, 0, answer.length);
            assertThat(batch.openAnswers()).isEqualTo(1);
            assertThat(answer[0]).isEqualTo(current == tree ? Proofs.PROVIDER : Proofs.NOT_PROVIDER);
            assertThat(current.createProof(subject, ExampleNetwork::getAsn)).startsWith(answer);
        }
    }

    @Test
    void lookupTokensMatchTheReference() {
        Random random = new Random(1);
        byte[] key = new byte[32];
        for (int count = 0; count < 20; count++) {
            random.nextBytes(key);
            int[] fields = random.ints(3).toArray();
            LookupToken token = LookupToken.derive(key, fields[0], fields[1], fields[2]);
            assertThat(ReferenceTree.deriveLookupToken(key, fields[0], fields[1], fields[2]))
                    .containsExactly(token.firstHalf(), token.secondHalf());
        }
    }
}
