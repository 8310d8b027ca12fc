package org.hopproof.prover.budget;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.prover.budget.KeyedHash.Purpose;
import org.hopproof.prover.state.AsnLists;
import org.hopproof.prover.state.proto.BudgetConfig;
import org.hopproof.prover.state.proto.NetworkState;

/** The keys and blocks of a budget, in the form in which the answer path reads them. Immutable and secret. */
public final class BudgetState {

    private static final int MAX_BUNDLE_OFFSET = 16;
    private static final int[] NO_QUERIERS = {};

    final byte[] tokenKey;
    final byte[] previousTokenKey;

    /** The wall time until which {@link #previousTokenKey} is accepted; 0 before the first rotation. */
    final long overlapEndMillis;

    /** Sorted as signed ints. */
    final int[] blockedQueriers;

    /** Selects the charged subjects. It never changes: a second draw would be a second test of every link. */
    private final byte[] subjectKey;

    private BudgetState(BudgetConfig config) {
        subjectKey = config.getSubjectKey().toByteArray();
        tokenKey = config.getTokenKey().toByteArray();
        previousTokenKey = config.getPreviousTokenKey().toByteArray();
        overlapEndMillis = config.getOverlapEndMillis();
        blockedQueriers =
                config.getBlockedQueriersCount() == 0 ? NO_QUERIERS : AsnLists.toArray(config.getBlockedQueriersList());
    }

    /** Returns the field of a network's first record, a one-way function of its private key. */
    public static BudgetConfig deriveConfig(byte[] networkSecret) {
        return BudgetConfig.newBuilder()
                .setSubjectKey(ByteString.copyFrom(deriveKey("hopproof limit seed v1", networkSecret)))
                .setTokenKey(ByteString.copyFrom(deriveKey("hopproof token key v1", networkSecret)))
                .build();
    }

    /** Returns a network's first state. */
    public static BudgetState derive(byte[] networkSecret) {
        return new BudgetState(deriveConfig(networkSecret));
    }

    public static BudgetState fromRecord(NetworkState state) {
        return new BudgetState(state.getBudget());
    }

    private static byte[] deriveKey(String label, byte[] secret) {
        byte[] prefix = label.getBytes(StandardCharsets.US_ASCII);
        return Sha256.hash(ByteBuffer.allocate(prefix.length + secret.length)
                .put(prefix)
                .put(secret)
                .array());
    }

    /** Returns the first half of the current link token of network {@code asn} for each of {@code neighbors}. */
    public long[] createLinkTokens(int asn, int[] neighbors) {
        Tokens tokens = new Tokens();
        return Arrays.stream(neighbors)
                .mapToLong(neighbor -> tokens.createLinkToken(tokenKey, asn, neighbor))
                .toArray();
    }

    /** Returns the second halves of the tokens of {@link #createLinkTokens}. Only sealed answers need them. */
    public long[] createSecondHalves(int asn, int[] neighbors) {
        Tokens tokens = new Tokens();
        return Arrays.stream(neighbors)
                .mapToLong(neighbor -> tokens.createSecondHalf(tokenKey, asn, neighbor))
                .toArray();
    }

    /** Returns whether {@code subject} is in the quarter that costs a charge unless it is a neighbor or was paid for. */
    public boolean isChargeable(int subject) {
        return getChargeableMask(hashSubject(new KeyedHash(), subject)) != 0;
    }

    /** Returns the secret and permanent number, from 1 to 16, that is added to a bundle's subject count. */
    public int deriveBundleOffset() {
        return 1 + (int) (new KeyedHash().compute(subjectKey, Purpose.BUNDLE_OFFSET, 0, 0, 0, 0) % MAX_BUNDLE_OFFSET);
    }

    long hashSubject(KeyedHash hash, int subject) {
        return hash.compute(subjectKey, Purpose.SUBJECT, 0, subject, 0, 0);
    }

    /** Returns -1 or 0, without a branch. */
    static int getChargeableMask(long subjectHash) {
        return (((int) subjectHash & (BudgetSettings.GUESSES_PER_CHARGE - 1)) - 1) >> 31;
    }
}
