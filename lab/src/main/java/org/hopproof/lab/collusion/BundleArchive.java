package org.hopproof.lab.collusion;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.proof.LeafAddress;
import org.hopproof.core.proof.TreeShape;
import org.hopproof.core.sealed.LookupIdBatch;
import org.hopproof.core.sealed.LookupToken;
import org.hopproof.core.sealed.TokenKind;
import org.hopproof.lab.cluster.LinkToken;
import org.hopproof.lab.collusion.CollusionReport.BundleAnalysis;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.workload.LinkTokenSource;
import org.hopproof.relay.bundle.Bundle;

/** The bundles that a coalition of all relays has collected, and what it can compute from them. Not thread-safe. */
final class BundleArchive {
    private record Entry(Bundle bundle, byte[] root) {}

    private static final int BLOCK_LENGTH = 16;

    private final Map<Integer, TreeMap<Integer, Entry>> entriesByProverAndEpoch = new HashMap<>();
    private final Map<Integer, Map<Integer, LookupToken>> lookupTokensByProver = new HashMap<>();

    void addBundle(Bundle bundle, byte[] root) {
        entriesByProverAndEpoch
                .computeIfAbsent(bundle.getHeader().getProver(), unused -> new TreeMap<>())
                .put(bundle.getHeader().getEpoch(), new Entry(bundle, root));
    }

    /** Adds the token from a live answer of {@code prover} about {@code provider}. */
    void addLookupToken(int prover, int provider, LookupToken token) {
        lookupTokensByProver.computeIfAbsent(prover, unused -> new HashMap<>()).put(provider, token);
    }

    /** Tests exactly the links of {@code topology}, as a coalition that suspects all of them would. */
    BundleAnalysis analyzeBundles(Topology topology, LinkTokenSource tokens) {
        int bundleCount = 0;
        int foundWithTokenCount = 0;
        int foundWithLookupTokenCount = 0;
        int foundWithoutTokenCount = 0;
        int repeatedBlockCount = 0;
        int revealingSizeCount = 0;
        for (Policy policy : topology.getMemberPolicies()) {
            LongOpenHashSet blocks = new LongOpenHashSet();
            int previousSize = 0;
            for (Entry entry : entriesByProverAndEpoch
                    .getOrDefault(policy.asn(), new TreeMap<>())
                    .values()) {
                int size = entry.bundle.getEntryCount();
                bundleCount++;
                revealingSizeCount += Integer.bitCount(size) > 1 || size < previousSize ? 1 : 0;
                previousSize = size;
                repeatedBlockCount += countRepeatedBlocks(entry.bundle, blocks);
                LinkToken otherToken = LinkToken.NONE;
                for (int neighbor : policy.getNeighbors()) {
                    LinkToken token = tokens.findLinkToken(policy.asn(), neighbor);
                    foundWithTokenCount += hasAnswer(entry, neighbor, token.firstHalf(), token.secondHalf()) ? 1 : 0;
                    foundWithoutTokenCount += isFoundWithGuess(entry, neighbor, token, LinkToken.NONE)
                                    || isFoundWithGuess(entry, neighbor, token, otherToken)
                            ? 1
                            : 0;
                    otherToken = token;
                    for (Map.Entry<Integer, LookupToken> held : lookupTokensByProver
                            .getOrDefault(policy.asn(), Map.of())
                            .entrySet()) {
                        boolean isOwn = held.getKey() == neighbor;
                        boolean isFound = hasAnswer(entry, neighbor, TokenKind.LOOKUP, held.getValue());
                        foundWithLookupTokenCount += isFound && isOwn ? 1 : 0;
                        foundWithoutTokenCount +=
                                (isFound && !isOwn) || hasAnswer(entry, neighbor, TokenKind.LINK, held.getValue())
                                        ? 1
                                        : 0;
                    }
                }
            }
        }
        return new BundleAnalysis(
                bundleCount,
                foundWithTokenCount,
                foundWithLookupTokenCount,
                foundWithoutTokenCount,
                repeatedBlockCount,
                revealingSizeCount);
    }

    /** Substitutes {@code guess} for either half of {@code token}, and for both. */
    private boolean isFoundWithGuess(Entry entry, int subject, LinkToken token, LinkToken guess) {
        return hasAnswer(entry, subject, token.firstHalf(), guess.secondHalf())
                || hasAnswer(entry, subject, guess.firstHalf(), token.secondHalf())
                || hasAnswer(entry, subject, guess.firstHalf(), guess.secondHalf());
    }

    private boolean hasAnswer(Entry entry, int subject, long firstHalf, long secondHalf) {
        return hasAnswer(entry, subject, TokenKind.LINK, new LookupToken(firstHalf, secondHalf));
    }

    private boolean hasAnswer(Entry entry, int subject, TokenKind kind, LookupToken halves) {
        ByteBuffer id = ByteBuffer.wrap(deriveId(
                entry.bundle.getHeader().getProver(),
                subject,
                entry.root,
                kind,
                halves.firstHalf(),
                halves.secondHalf()));
        return entry.bundle.findEntry(id.getLong(), id.getLong()) >= 0;
    }

    /** An id depends on no other value of the leaf's address. */
    static byte[] deriveId(int prover, int subject, byte[] root, TokenKind kind, long firstHalf, long secondHalf) {
        LeafAddress address = new LeafAddress()
                .setTree(prover, 0, TreeShape.UNRANKED, 1, root, 0)
                .setSubject(subject, 0);
        return LookupIdBatch.deriveId(address, kind, firstHalf, secondHalf);
    }

    /** Random blocks never repeat. Plaintext, a reused key stream, and ids or padding that outlast an epoch do. */
    private static int countRepeatedBlocks(Bundle bundle, LongOpenHashSet blocks) {
        int count = 0;
        for (int index = 0; index < bundle.getEntryCount(); index++) {
            count += blocks.add(bundle.getIdLow(index)) ? 0 : 1;
            for (int offset = bundle.getSealedLength() - Long.BYTES; offset >= 0; offset -= BLOCK_LENGTH) {
                count += blocks.add(bundle.getBody().getLong(bundle.getAnswerOffset(index) + offset)) ? 0 : 1;
            }
        }
        return count;
    }
}
