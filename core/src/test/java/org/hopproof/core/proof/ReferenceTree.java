package org.hopproof.core.proof;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.bouncycastle.crypto.digests.Blake3Digest;
import org.bouncycastle.crypto.params.Blake3Parameters;

/** Commitment format 2 as its description states it, on Bouncy Castle. It uses none of the product's classes. */
public final class ReferenceTree {
    private final int network;
    private final int epoch;
    private final int shapeNumber;
    private final int leafCount;
    private final Set<Integer> providers;
    private final Set<Integer> peers;
    private final byte[] secrets;
    private final Map<Integer, Integer> positionsByAsn = new HashMap<>();
    private final Map<Integer, byte[]> hashesByPosition = new HashMap<>();
    private final int maxDepth;

    /** All networks are ASNs. {@code providers} has {@code network} itself for the provider claim. */
    public ReferenceTree(
            int network,
            int epoch,
            int shapeNumber,
            List<Integer> ranked,
            List<Integer> directory,
            byte[] seed,
            Set<Integer> providers,
            Set<Integer> peers) {
        this.network = network;
        this.epoch = epoch;
        this.shapeNumber = shapeNumber;
        this.providers = providers;
        this.peers = peers;
        leafCount = directory.size();
        maxDepth = 3 + getHeight(leafCount);
        secrets = hash(
                Blake3Parameters.key(seed),
                concat(encodeAscii("hopp"), encodeInts(0x23, network, epoch, shapeNumber, leafCount)),
                16 << (maxDepth + 1));
        List<List<Integer>> tiers = new ArrayList<>();
        for (int[] range : new int[][] {{0, 128}, {128, 1152}, {1152, 9344}}) {
            tiers.add(ranked.subList(Math.min(range[0], ranked.size()), Math.min(range[1], ranked.size())));
        }
        tiers.add(directory);
        int[] rootPositions = {2, 6, 14, 15};
        for (int tier = 0; tier < 4; tier++) {
            hashSubtree(rootPositions[tier], getHeight(tiers.get(tier).size()), tiers.get(tier));
        }
        for (int position : new int[] {7, 3, 1}) {
            hashNode(position);
        }
    }

    /** Returns both halves of a lookup token. */
    public static long[] deriveLookupToken(byte[] tokenKey, int network, int subject, int firstEpoch) {
        ByteBuffer output = ByteBuffer.wrap(hash(
                        Blake3Parameters.context(encodeAscii("hopproof commitment format 2 lookup token")),
                        concat(tokenKey, encodeInts(network, subject, firstEpoch)),
                        16))
                .order(ByteOrder.LITTLE_ENDIAN);
        return new long[] {output.getLong() << 8 >>> 8, output.getLong() << 8 >>> 8};
    }

    public byte[] getRoot() {
        return getHash(1);
    }

    public byte[] getDecoyKey() {
        return Arrays.copyOf(secrets, 32);
    }

    public byte[] getPeerKey(int subject) {
        return readSecret(positionsByAsn.get(subject));
    }

    public int getPaddedLength() {
        return 17 + 32 * maxDepth;
    }

    /** Returns the proof without padding. */
    public byte[] createProof(int subject) {
        return createProofAt(subject, positionsByAsn.get(subject));
    }

    /** Also opens the leaf in tier 3 that a ranked subject must never use. */
    public byte[] createProofAt(int subject, int leafPosition) {
        byte[] proof = concat(new byte[] {(byte) getBit(subject, leafPosition)}, getSecret(subject, leafPosition));
        for (int position = leafPosition; position > 1; position /= 2) {
            proof = concat(proof, getHash(position ^ 1));
        }
        return proof;
    }

    /** Returns the id followed by the ciphertext. {@code kind} is 0 for a link token and 1 for a lookup token. */
    public byte[] sealAnswer(int subject, int kind, long firstHalf, long secondHalf) {
        byte[] plaintext = Arrays.copyOf(createProof(subject), getPaddedLength());
        if (kind == 0 && peers.contains(subject)) {
            plaintext[0] = 2;
            System.arraycopy(getPeerKey(subject), 0, plaintext, 1, 16);
        }
        byte[] stream = hash(
                Blake3Parameters.context(encodeAscii("hopproof commitment format 2 sealed answer")),
                concat(
                        encodeInts(
                                (int) firstHalf, (int) (firstHalf >> 32), (int) secondHalf, (int) (secondHalf >> 32)),
                        encodeInts(network, subject),
                        getRoot(),
                        encodeInts(kind)),
                47 + plaintext.length);
        for (int index = 0; index < plaintext.length; index++) {
            plaintext[index] ^= stream[47 + index];
        }
        return concat(Arrays.copyOf(stream, 16), plaintext);
    }

    private void hashSubtree(int position, int height, List<Integer> subjects) {
        if (subjects.isEmpty()) {
            return;
        }
        if (height == 0) {
            int subject = subjects.get(0);
            positionsByAsn.putIfAbsent(subject, position);
            byte[] message = concat(getSecret(subject, position), encodeInts(subject, getBit(subject, position)));
            hashesByPosition.put(position, hashBlock(0x20, position, message));
            return;
        }
        int leftCount = Math.min(subjects.size(), 1 << (height - 1));
        hashSubtree(2 * position, height - 1, subjects.subList(0, leftCount));
        hashSubtree(2 * position + 1, height - 1, subjects.subList(leftCount, subjects.size()));
        hashNode(position);
    }

    private void hashNode(int position) {
        hashesByPosition.put(
                position, hashBlock(0x21, position, concat(getHash(2 * position), getHash(2 * position + 1))));
    }

    private byte[] getHash(int position) {
        return hashesByPosition.getOrDefault(position, new byte[32]);
    }

    private int getBit(int subject, int position) {
        return providers.contains(subject) && positionsByAsn.get(subject) == position ? 1 : 0;
    }

    private byte[] getSecret(int subject, int position) {
        return peers.contains(subject) && positionsByAsn.get(subject) == position
                ? Arrays.copyOf(hashBlock(0x22, position, readSecret(position)), 16)
                : readSecret(position);
    }

    private byte[] readSecret(int position) {
        return Arrays.copyOfRange(secrets, 16 * position, 16 * position + 16);
    }

    private byte[] hashBlock(int kind, int position, byte[] message) {
        byte[] key = concat(encodeAscii("hopp"), encodeInts(kind, network, epoch, shapeNumber, position, leafCount, 0));
        return hash(Blake3Parameters.key(key), Arrays.copyOf(message, 64), 32);
    }

    private static int getHeight(int count) {
        return count <= 1 ? 0 : 1 + getHeight((count + 1) / 2);
    }

    private static byte[] hash(Blake3Parameters parameters, byte[] input, int outputLength) {
        Blake3Digest digest = new Blake3Digest();
        digest.init(parameters);
        digest.update(input, 0, input.length);
        byte[] output = new byte[outputLength];
        digest.doFinal(output, 0, outputLength);
        return output;
    }

    private static byte[] encodeAscii(String text) {
        return text.getBytes(StandardCharsets.US_ASCII);
    }

    private static byte[] encodeInts(int... values) {
        ByteBuffer buffer = ByteBuffer.allocate(4 * values.length).order(ByteOrder.LITTLE_ENDIAN);
        buffer.asIntBuffer().put(values);
        return buffer.array();
    }

    private static byte[] concat(byte[]... parts) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        Arrays.stream(parts).forEach(output::writeBytes);
        return output.toByteArray();
    }
}
