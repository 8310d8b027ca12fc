package org.hopproof.core.sealed;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.hopproof.core.crypto.LaneSelector.Mode;
import org.hopproof.core.proof.ReferenceTree;
import org.hopproof.core.proof.TieredTree;
import org.hopproof.core.proof.TreeShape;
import org.hopproof.core.proof.TreeSpec;
import org.junit.jupiter.api.Test;

/** The product and the reference implementation must both give format-2-vectors.properties, which states the inputs. */
class FormatVectorsTest {
    private static final HexFormat HEX = HexFormat.of();
    private static final int FIRST_ASN = 65_536;
    private static final int LEAF_COUNT = 10_000;
    private static final int NETWORK = FIRST_ASN + 1;
    private static final int EPOCH = 7;
    private static final int SHAPE_NUMBER = 3;
    private static final int FIRST_PROVIDER_EPOCH = 5;
    private static final long FIRST_HALF = 0x01020304050607L;
    private static final long SECOND_HALF = 0xF1F2F3F4F5F6F7L;
    private static final byte[] SEED = createSequence(0);
    private static final byte[] TOKEN_KEY = createSequence(32);
    private static final int[] RANKED_ASNS =
            IntStream.range(0, 9344).map(rank -> 75_535 - rank).toArray();
    private static final int PROVIDER = 75_530;
    private static final int PEER = 75_000;

    /** One of each tier, and the provider claim. */
    private static final int[] SUBJECTS = {PROVIDER, PEER, 70_000, 66_000, NETWORK};

    private static byte[] createSequence(int first) {
        byte[] bytes = new byte[32];
        IntStream.range(0, bytes.length).forEach(index -> bytes[index] = (byte) (first + index));
        return bytes;
    }

    private static Map<Object, Object> loadVectors() throws IOException {
        try (InputStream input = FormatVectorsTest.class.getResourceAsStream("format-2-vectors.properties")) {
            Properties vectors = new Properties();
            vectors.load(input);
            return new TreeMap<>(vectors);
        }
    }

    static Map<String, String> computeReferenceVectors() {
        ReferenceTree tree = new ReferenceTree(
                NETWORK,
                EPOCH,
                SHAPE_NUMBER,
                IntStream.of(RANKED_ASNS).boxed().toList(),
                IntStream.range(FIRST_ASN, FIRST_ASN + LEAF_COUNT).boxed().toList(),
                SEED,
                Set.of(PROVIDER, NETWORK),
                Set.of(PEER));
        long[] token = ReferenceTree.deriveLookupToken(TOKEN_KEY, NETWORK, PROVIDER, FIRST_PROVIDER_EPOCH);
        Map<String, String> vectors = new TreeMap<>();
        vectors.put("root", HEX.formatHex(tree.getRoot()));
        vectors.put("decoy_key", HEX.formatHex(tree.getDecoyKey()));
        vectors.put("peer_key", HEX.formatHex(tree.getPeerKey(PEER)));
        vectors.put("lookup_token", HEX.toHexDigits(token[0]) + "," + HEX.toHexDigits(token[1]));
        for (int subject : SUBJECTS) {
            vectors.put("proof." + subject, HEX.formatHex(tree.createProof(subject)));
        }
        vectors.put("link_entry." + PROVIDER, HEX.formatHex(tree.sealAnswer(PROVIDER, 0, FIRST_HALF, SECOND_HALF)));
        vectors.put("link_entry." + PEER, HEX.formatHex(tree.sealAnswer(PEER, 0, FIRST_HALF, SECOND_HALF)));
        vectors.put("lookup_entry." + PROVIDER, HEX.formatHex(tree.sealAnswer(PROVIDER, 1, token[0], token[1])));
        return vectors;
    }

    @Test
    void theReferenceGivesTheVectors() throws IOException {
        assertThat(computeReferenceVectors()).isEqualTo(loadVectors());
    }

    @Test
    void theProductGivesTheVectors() throws IOException {
        TreeSpec spec = new TreeSpec(
                NETWORK,
                NETWORK - FIRST_ASN,
                EPOCH,
                TreeShape.create(SHAPE_NUMBER, RANKED_ASNS, asn -> asn - FIRST_ASN),
                LEAF_COUNT,
                SEED,
                new int[] {PROVIDER - FIRST_ASN},
                new int[] {PEER - FIRST_ASN},
                true);
        TieredTree tree = TieredTree.build(spec, index -> FIRST_ASN + index, TieredTree.LARGE_SUBTREE_HEIGHT);
        LookupToken token = LookupToken.derive(TOKEN_KEY, NETWORK, PROVIDER, FIRST_PROVIDER_EPOCH);
        Map<String, String> vectors = new TreeMap<>();
        vectors.put("root", HEX.formatHex(tree.getRoot()));
        vectors.put("decoy_key", HEX.formatHex(tree.getDecoyKey()));
        vectors.put("peer_key", HEX.formatHex(tree.findPeerKey(PEER - FIRST_ASN)));
        vectors.put("lookup_token", HEX.toHexDigits(token.firstHalf()) + "," + HEX.toHexDigits(token.secondHalf()));
        for (int subject : SUBJECTS) {
            byte[] proof = tree.createProof(subject - FIRST_ASN, index -> FIRST_ASN + index);
            int length = tree.createAddress()
                    .setSubject(subject, subject - FIRST_ASN)
                    .getProofLength();
            vectors.put("proof." + subject, HEX.formatHex(Arrays.copyOf(proof, length)));
        }
        for (int subject : new int[] {PROVIDER, PEER}) {
            vectors.put(
                    "link_entry." + subject,
                    sealAnswer(
                            tree,
                            new AnswerSealer.Request(subject - FIRST_ASN, TokenKind.LINK, FIRST_HALF, SECOND_HALF)));
        }
        vectors.put("lookup_entry." + PROVIDER, sealAnswer(tree, token.createRequest(PROVIDER - FIRST_ASN)));
        assertThat(vectors).isEqualTo(loadVectors());
    }

    private static String sealAnswer(TieredTree tree, AnswerSealer.Request request) {
        AnswerSealer.Entry entry = new AnswerSealer(Mode.AUTOMATIC)
                .sealAnswers(tree, index -> FIRST_ASN + index, List.of(request))
                .get(0);
        return HEX.formatHex(entry.id()) + HEX.formatHex(entry.ciphertext());
    }
}
