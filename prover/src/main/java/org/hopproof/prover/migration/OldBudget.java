package org.hopproof.prover.migration;

import com.google.protobuf.ByteString;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.hopproof.core.BadInputException;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.budget.BudgetState;
import org.hopproof.prover.state.States;
import org.hopproof.prover.state.proto.BudgetConfig;
import org.hopproof.prover.state.proto.NetworkState;

/**
 * The keys, blocks and run-time limits of a budget in an old store, in version 1 or 2.
 *
 * @param resetMillis the wall time of the last reset, or 0
 */
record OldBudget(BudgetConfig config, long resetMillis) {
    private static final int KEY_LENGTH = 32;
    private static final int NO_DISCLOSURE_LIMIT = -1;

    static OldBudget decode(byte[] encoded) {
        ByteBuffer buffer = ByteBuffer.wrap(encoded);
        try {
            byte version = buffer.get();
            if (version != 1 && version != 2) {
                throw new BadInputException("budget state has version " + version + "; expected 1 or 2");
            }
            BudgetConfig.Builder config = BudgetConfig.newBuilder()
                    .setSubjectKey(readKey(buffer))
                    .setTokenKey(readKey(buffer))
                    .setPreviousTokenKey(readKey(buffer))
                    .setOverlapEndMillis(buffer.getLong());
            if (config.getOverlapEndMillis() == 0) {
                config.clearPreviousTokenKey();
            }
            long resetMillis = version == 1 ? 0 : buffer.getLong();
            config.addAllBlockedQueriers(version == 1 ? List.of() : readQueriers(buffer));
            if (buffer.hasRemaining()) {
                config.setLimitsOverride(States.toLimits(readSettings(buffer, version)));
            }
            return new OldBudget(config.build(), resetMillis);
        } catch (BufferUnderflowException e) {
            throw new BadInputException("budget state is truncated at " + encoded.length + " bytes", e);
        }
    }

    private static ByteString readKey(ByteBuffer buffer) {
        byte[] key = new byte[KEY_LENGTH];
        buffer.get(key);
        return ByteString.copyFrom(key);
    }

    private static List<Integer> readQueriers(ByteBuffer buffer) {
        int count = buffer.getInt();
        if (count < 0 || count > buffer.remaining() / Integer.BYTES) {
            throw new BadInputException("budget state has an invalid count of " + count + " blocked queriers");
        }
        return IntStream.range(0, count)
                .map(index -> buffer.getInt())
                .sorted()
                .distinct()
                .boxed()
                .toList();
    }

    private static BudgetSettings readSettings(ByteBuffer buffer, int version) {
        int guessLimit = buffer.getInt();
        int querierGuessLimit = buffer.getInt();
        buffer.getInt(); // public_threshold, which no longer exists.
        int disclosureLimit = buffer.getInt();
        return new BudgetSettings(
                guessLimit,
                querierGuessLimit,
                disclosureLimit == NO_DISCLOSURE_LIMIT ? null : disclosureLimit,
                version > 1 && buffer.get() == 1);
    }

    byte[] getTokenKey() {
        return config.getTokenKey().toByteArray();
    }

    /** Returns whether the last rotation had an overlap, which may have ended since. */
    boolean hasRotatedWithOverlap() {
        return config.getOverlapEndMillis() != 0;
    }

    int deriveBundleOffset() {
        return BudgetState.fromRecord(
                        NetworkState.newBuilder().setBudget(config).build())
                .deriveBundleOffset();
    }

    /** Omits the keys. */
    @Override
    public String toString() {
        return "OldBudget";
    }
}
