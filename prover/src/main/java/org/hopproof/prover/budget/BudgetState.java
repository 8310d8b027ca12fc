package org.hopproof.prover.budget;

import com.google.protobuf.ByteString;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.crypto.Secrets;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.prover.budget.KeyedHash.Purpose;
import org.hopproof.prover.state.AsnLists;
import org.hopproof.prover.state.States;
import org.hopproof.prover.state.proto.BudgetConfig;
import org.hopproof.prover.state.proto.NetworkState;
import org.jspecify.annotations.Nullable;

/**
 * The part of a budget that only its operator changes, and that all hosts of a network have in common: keys, settings
 * made at run time, blocks, and the time of the last reset. Immutable and secret.
 */
public final class BudgetState {
    /** Version 1 ends after {@link #overlapEndMillis} and four settings. */
    private static final byte VERSION = 2;

    private static final int MAX_FIXED_LENGTH = 160;
    private static final int MAX_BUNDLE_OFFSET = 16;
    private static final int NO_DISCLOSURE_LIMIT = -1;
    private static final int[] NO_QUERIERS = {};

    final byte[] tokenKey;
    final byte[] previousTokenKey;

    /** The wall time until which {@link #previousTokenKey} is accepted; 0 before the first rotation. */
    final long overlapEndMillis;

    /** The wall time of the last reset, or 0. A ledger that has not seen it resets itself. */
    final long resetMillis;

    /** Sorted as signed ints. */
    final int[] blockedQueriers;

    final @Nullable BudgetSettings settingsOverride;

    /** Selects the charged subjects. It never changes: a second draw would be a second test of every link. */
    private final byte[] subjectKey;

    private BudgetState(
            byte[] subjectKey,
            byte[] tokenKey,
            byte[] previousTokenKey,
            long overlapEndMillis,
            long resetMillis,
            int[] blockedQueriers,
            @Nullable BudgetSettings settingsOverride) {
        this.subjectKey = subjectKey;
        this.tokenKey = tokenKey;
        this.previousTokenKey = previousTokenKey;
        this.overlapEndMillis = overlapEndMillis;
        this.resetMillis = resetMillis;
        this.blockedQueriers = blockedQueriers.length == 0
                ? NO_QUERIERS
                : IntStream.of(blockedQueriers).sorted().distinct().toArray();
        this.settingsOverride = settingsOverride;
    }

    /** Returns a network's first state, a one-way function of its private key. */
    public static BudgetState derive(byte[] networkSecret) {
        byte[] tokenKey = deriveKey("hopproof token key v1", networkSecret);
        return new BudgetState(
                deriveKey("hopproof limit seed v1", networkSecret), tokenKey, tokenKey, 0, 0, NO_QUERIERS, null);
    }

    /** Returns the keys, blocks and limits of a network's record. */
    public static BudgetState fromRecord(NetworkState state) {
        BudgetConfig config = state.getBudget();
        return new BudgetState(
                config.getSubjectKey().toByteArray(),
                config.getTokenKey().toByteArray(),
                config.getPreviousTokenKey().toByteArray(),
                config.getOverlapEndMillis(),
                0,
                AsnLists.toArray(config.getBlockedQueriersList()),
                config.hasLimitsOverride() ? States.toSettings(config.getLimitsOverride()) : null);
    }

    /** Returns this state as a field of a network's record, without the time of the last reset. */
    public BudgetConfig toConfig() {
        BudgetConfig.Builder config = BudgetConfig.newBuilder()
                .setSubjectKey(ByteString.copyFrom(subjectKey))
                .setTokenKey(ByteString.copyFrom(tokenKey))
                .setPreviousTokenKey(overlapEndMillis == 0 ? ByteString.EMPTY : ByteString.copyFrom(previousTokenKey))
                .setOverlapEndMillis(overlapEndMillis)
                .addAllBlockedQueriers(AsnLists.toList(blockedQueriers));
        return (settingsOverride == null ? config : config.setLimitsOverride(States.toLimits(settingsOverride)))
                .build();
    }

    /** Returns the wall time of the last reset, or 0. */
    public long getResetMillis() {
        return resetMillis;
    }

    private static byte[] deriveKey(String label, byte[] secret) {
        byte[] prefix = label.getBytes(StandardCharsets.US_ASCII);
        return Sha256.hash(ByteBuffer.allocate(prefix.length + secret.length)
                .put(prefix)
                .put(secret)
                .array());
    }

    /** Reads version 1 or 2. */
    public static BudgetState decode(byte[] encoded) {
        ByteBuffer buffer = ByteBuffer.wrap(encoded);
        try {
            byte version = buffer.get();
            if (version != 1 && version != VERSION) {
                throw new BadInputException("budget state has version " + version + "; expected 1 or " + VERSION);
            }
            return new BudgetState(
                    readKey(buffer),
                    readKey(buffer),
                    readKey(buffer),
                    buffer.getLong(),
                    version == 1 ? 0 : buffer.getLong(),
                    version == 1 ? NO_QUERIERS : readQueriers(buffer),
                    buffer.hasRemaining() ? readSettings(buffer, version) : null);
        } catch (BufferUnderflowException e) {
            throw new BadInputException("budget state is truncated at " + encoded.length + " bytes", e);
        }
    }

    private static byte[] readKey(ByteBuffer buffer) {
        byte[] key = new byte[KeyedHash.KEY_LENGTH];
        buffer.get(key);
        return key;
    }

    private static int[] readQueriers(ByteBuffer buffer) {
        int count = buffer.getInt();
        if (count < 0 || count > buffer.remaining() / Integer.BYTES) {
            throw new BadInputException("budget state has an invalid count of " + count + " blocked queriers");
        }
        return IntStream.range(0, count).map(index -> buffer.getInt()).toArray();
    }

    private static BudgetSettings readSettings(ByteBuffer buffer, int version) {
        int guessLimit = buffer.getInt();
        int querierGuessLimit = buffer.getInt();
        buffer.getInt(); // Unused. Releases up to 0.4.0 stored public_threshold here.
        int disclosureLimit = buffer.getInt();
        return new BudgetSettings(
                guessLimit,
                querierGuessLimit,
                disclosureLimit == NO_DISCLOSURE_LIMIT ? null : disclosureLimit,
                version > 1 && buffer.get() == 1);
    }

    public byte[] encode() {
        ByteBuffer buffer = ByteBuffer.allocate(MAX_FIXED_LENGTH + blockedQueriers.length * Integer.BYTES);
        buffer.put(VERSION).put(subjectKey).put(tokenKey).put(previousTokenKey);
        buffer.putLong(overlapEndMillis).putLong(resetMillis).putInt(blockedQueriers.length);
        IntStream.of(blockedQueriers).forEach(buffer::putInt);
        if (settingsOverride != null) {
            Integer disclosureLimit = settingsOverride.disclosureLimit();
            buffer.putInt(settingsOverride.guessLimit())
                    .putInt(settingsOverride.querierGuessLimit())
                    .putInt(0)
                    .putInt(disclosureLimit == null ? NO_DISCLOSURE_LIMIT : disclosureLimit)
                    .put((byte) (settingsOverride.openPeerings() ? 1 : 0));
        }
        return Arrays.copyOf(buffer.array(), buffer.position());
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

    /** Returns whether a disclosure limit applies: that of the override, or else that of {@code configuredSettings}. */
    public boolean hasDisclosureLimit(BudgetSettings configuredSettings) {
        return (settingsOverride == null ? configuredSettings : settingsOverride).disclosureLimit() != null;
    }

    /** Returns the key of the current link tokens, which callers must not modify. */
    public byte[] getTokenKey() {
        return tokenKey;
    }

    /** Returns whether the last rotation had an overlap, which may have ended since. */
    public boolean hasRotatedWithOverlap() {
        return overlapEndMillis != 0;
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

    /**
     * Returns the state for a store that lost changes: every token is revoked, and {@code guess_limit} is 0. The other
     * limits stay as they are in the override, or else in {@code configuredSettings}.
     */
    public BudgetState closeAll(BudgetSettings configuredSettings) {
        BudgetSettings settings = settingsOverride == null ? configuredSettings : settingsOverride;
        return rotateTokenKey(0)
                .withSettings(new BudgetSettings(
                        0, settings.querierGuessLimit(), settings.disclosureLimit(), settings.openPeerings()));
    }

    BudgetState rotateTokenKey(long newOverlapEndMillis) {
        byte[] newKey = Secrets.generateBytes(KeyedHash.KEY_LENGTH);
        return new BudgetState(
                subjectKey, newKey, tokenKey, newOverlapEndMillis, resetMillis, blockedQueriers, settingsOverride);
    }

    public boolean hasSettingsOverride() {
        return settingsOverride != null;
    }

    public BudgetState withSettings(@Nullable BudgetSettings settings) {
        return new BudgetState(
                subjectKey, tokenKey, previousTokenKey, overlapEndMillis, resetMillis, blockedQueriers, settings);
    }

    /** Returns a state whose reset is later than this one's, and not before {@code wallMillis}. */
    BudgetState withReset(long wallMillis) {
        long newResetMillis = Math.max(wallMillis, resetMillis + 1);
        return new BudgetState(
                subjectKey,
                tokenKey,
                previousTokenKey,
                overlapEndMillis,
                newResetMillis,
                blockedQueriers,
                settingsOverride);
    }

    /** Returns this state with the reset of {@code other} if that is later, and otherwise the same object. */
    public BudgetState mergeReset(BudgetState other) {
        return other.resetMillis > resetMillis ? withReset(other.resetMillis) : this;
    }

    BudgetState withBlocks(boolean isBlocked, int... queriers) {
        int[] updated = isBlocked
                ? IntStream.concat(IntStream.of(blockedQueriers), IntStream.of(queriers))
                        .toArray()
                : IntStream.of(blockedQueriers)
                        .filter(blocked -> IntStream.of(queriers).noneMatch(querier -> querier == blocked))
                        .toArray();
        return new BudgetState(
                subjectKey, tokenKey, previousTokenKey, overlapEndMillis, resetMillis, updated, settingsOverride);
    }
}
