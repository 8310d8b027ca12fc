package org.hopproof.node.budget;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.hopproof.core.BadInputException;
import org.hopproof.core.crypto.Secrets;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.node.budget.KeyedHash.Purpose;
import org.jspecify.annotations.Nullable;

/**
 * The part of a budget that belongs in a backup: token keys, the seed of the secret limits, and settings that the
 * operator made at run time. Immutable and secret.
 */
public final class BudgetState {
    private static final byte VERSION = 1;
    private static final int MAX_ENCODED_LENGTH = 128;
    private static final int NO_DISCLOSURE_LIMIT = -1;

    final byte[] tokenKey;
    final byte[] previousTokenKey;

    /** The wall time until which {@link #previousTokenKey} is accepted; 0 before the first rotation. */
    final long overlapEndMillis;

    final @Nullable BudgetSettings settingsOverride;
    private final byte[] limitSeed;

    private BudgetState(
            byte[] limitSeed,
            byte[] tokenKey,
            byte[] previousTokenKey,
            long overlapEndMillis,
            @Nullable BudgetSettings settingsOverride) {
        this.limitSeed = limitSeed;
        this.tokenKey = tokenKey;
        this.previousTokenKey = previousTokenKey;
        this.overlapEndMillis = overlapEndMillis;
        this.settingsOverride = settingsOverride;
    }

    /** Returns a network's first state, a one-way function of its private key. */
    public static BudgetState derive(byte[] networkSecret) {
        byte[] tokenKey = deriveKey("hopproof token key v1", networkSecret);
        return new BudgetState(deriveKey("hopproof limit seed v1", networkSecret), tokenKey, tokenKey, 0, null);
    }

    private static byte[] deriveKey(String label, byte[] secret) {
        byte[] prefix = label.getBytes(StandardCharsets.US_ASCII);
        return Sha256.hash(ByteBuffer.allocate(prefix.length + secret.length)
                .put(prefix)
                .put(secret)
                .array());
    }

    public static BudgetState decode(byte[] encoded) {
        ByteBuffer buffer = ByteBuffer.wrap(encoded);
        try {
            byte version = buffer.get();
            if (version != VERSION) {
                throw new BadInputException("budget state has version " + version + "; expected " + VERSION);
            }
            return new BudgetState(
                    readKey(buffer),
                    readKey(buffer),
                    readKey(buffer),
                    buffer.getLong(),
                    buffer.hasRemaining() ? readSettings(buffer) : null);
        } catch (BufferUnderflowException e) {
            throw new BadInputException("budget state is truncated at " + encoded.length + " bytes", e);
        }
    }

    private static byte[] readKey(ByteBuffer buffer) {
        byte[] key = new byte[KeyedHash.KEY_LENGTH];
        buffer.get(key);
        return key;
    }

    private static BudgetSettings readSettings(ByteBuffer buffer) {
        int guessLimit = buffer.getInt();
        int querierGuessLimit = buffer.getInt();
        int publicThreshold = buffer.getInt();
        int disclosureLimit = buffer.getInt();
        return new BudgetSettings(
                guessLimit,
                querierGuessLimit,
                publicThreshold,
                disclosureLimit == NO_DISCLOSURE_LIMIT ? null : disclosureLimit);
    }

    public byte[] encode() {
        ByteBuffer buffer = ByteBuffer.allocate(MAX_ENCODED_LENGTH);
        buffer.put(VERSION).put(limitSeed).put(tokenKey).put(previousTokenKey).putLong(overlapEndMillis);
        if (settingsOverride != null) {
            Integer disclosureLimit = settingsOverride.disclosureLimit();
            buffer.putInt(settingsOverride.guessLimit())
                    .putInt(settingsOverride.querierGuessLimit())
                    .putInt(settingsOverride.publicThreshold())
                    .putInt(disclosureLimit == null ? NO_DISCLOSURE_LIMIT : disclosureLimit);
        }
        return Arrays.copyOf(buffer.array(), buffer.position());
    }

    /** Returns the current link token of network {@code asn} for each of {@code neighbors}. */
    public long[] createLinkTokens(int asn, int[] neighbors) {
        Tokens tokens = new Tokens();
        return Arrays.stream(neighbors)
                .mapToLong(neighbor -> tokens.createLinkToken(tokenKey, asn, neighbor))
                .toArray();
    }

    BudgetState rotateTokenKey(long newOverlapEndMillis) {
        byte[] newKey = Secrets.generateBytes(KeyedHash.KEY_LENGTH);
        return new BudgetState(limitSeed, newKey, tokenKey, newOverlapEndMillis, settingsOverride);
    }

    BudgetState withSettings(@Nullable BudgetSettings settings) {
        return new BudgetState(limitSeed, tokenKey, previousTokenKey, overlapEndMillis, settings);
    }

    /** Returns a secret value from half of {@code setting}, rounded up, to all of it. Each reset draws anew. */
    int drawLimit(KeyedHash hash, int setting, int querier, long resetMillis) {
        long random = hash.compute(limitSeed, Purpose.LIMIT, setting, 0, querier, resetMillis);
        return setting - (int) (random % (setting / 2 + 1));
    }
}
