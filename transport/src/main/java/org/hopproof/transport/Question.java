package org.hopproof.transport;

import static org.hopproof.core.crypto.Sha256.INT;
import static org.hopproof.core.crypto.Sha256.LONG;

import java.util.Arrays;

/**
 * Asks whether {@code prover}'s commitment lists {@code subject} as a provider. Mutable and reused by the decoder:
 * a handler that answers later calls {@link #copy}. Not thread-safe.
 */
public final class Question {
    /** The number of candidate link tokens. Any network on a path can add a community that looks like a token. */
    public static final int LINK_TOKEN_COUNT = 4;

    private static final int PROVER_OFFSET = Integer.BYTES;
    private static final int FLAGS_OFFSET = 5 * Integer.BYTES;
    private static final int ANSWER_TOKEN_OFFSET = FLAGS_OFFSET + 1;
    private static final int LINK_TOKENS_OFFSET = ANSWER_TOKEN_OFFSET + Long.BYTES;

    /** The length of every encoded question, without its id. */
    public static final int LENGTH = LINK_TOKENS_OFFSET + LINK_TOKEN_COUNT * Long.BYTES;

    /** The root prefix shares the slot of the last link token, which keeps a question short. */
    private static final int ROOT_PREFIX_OFFSET = LENGTH - Long.BYTES;

    private static final int REQUIRES_TOKEN = 1;
    private static final int HAS_ROOT_PREFIX = 2;
    private static final int AWAITS_SYNC = 4;

    /** Chosen by the transport and repeated in the reply. */
    public int id;

    public int querier;
    public int prover;
    public int subject;
    public int proverEpoch;

    /** The first bytes of the root of {@link #proverEpoch}, or 0. Encoded only beside two link tokens or fewer. */
    public long rootPrefix;

    /** The subject's epoch as the querier knows it, or 0. The peer pads depend on both epochs. */
    public int subjectEpoch;

    /** Candidates from the route's large communities. The first 0 ends the list. */
    public final long[] linkTokens = new long[LINK_TOKEN_COUNT];

    /** The token that an earlier answer to this querier about this subject returned, or 0. */
    public long answerToken;

    /** Whether the prover refuses, before any charge, unless a link token or the answer token is valid. */
    public boolean requiresToken;

    /** Whether a host that lacks the epoch waits for its sync. The transport sets it once no other host is left to ask. */
    public boolean awaitsSync;

    /** Sets {@link #awaitsSync} in the encoded question at {@code offset}, and returns false if it was set already. */
    static boolean markAwaitsSync(byte[] bytes, int offset) {
        boolean wasSet = (bytes[offset + FLAGS_OFFSET] & AWAITS_SYNC) != 0;
        bytes[offset + FLAGS_OFFSET] |= AWAITS_SYNC;
        return !wasSet;
    }

    /** Returns the {@link #rootPrefix} of {@code root}, which is empty for a network without a commitment. */
    public static long getRootPrefix(byte[] root) {
        return root.length == 0 ? 0 : (long) LONG.get(root, 0);
    }

    /** Makes {@code token} the only candidate; 0 leaves none. */
    public void setLinkToken(long token) {
        Arrays.fill(linkTokens, 0);
        linkTokens[0] = token;
    }

    /** Writes {@link #LENGTH} bytes: every field but the id, big-endian. */
    public void write(byte[] bytes, int offset) {
        INT.set(bytes, offset, querier);
        INT.set(bytes, offset + PROVER_OFFSET, prover);
        INT.set(bytes, offset + 8, subject);
        INT.set(bytes, offset + 12, proverEpoch);
        INT.set(bytes, offset + 16, subjectEpoch);
        boolean hasRootPrefix = rootPrefix != 0 && linkTokens[LINK_TOKEN_COUNT - 2] == 0;
        bytes[offset + FLAGS_OFFSET] = (byte) ((requiresToken ? REQUIRES_TOKEN : 0)
                | (hasRootPrefix ? HAS_ROOT_PREFIX : 0)
                | (awaitsSync ? AWAITS_SYNC : 0));
        LONG.set(bytes, offset + ANSWER_TOKEN_OFFSET, answerToken);
        for (int index = 0; index < LINK_TOKEN_COUNT; index++) {
            LONG.set(bytes, offset + LINK_TOKENS_OFFSET + index * Long.BYTES, linkTokens[index]);
        }
        if (hasRootPrefix) {
            LONG.set(bytes, offset + ROOT_PREFIX_OFFSET, rootPrefix);
        }
    }

    /** Reads what {@link #write} wrote. Any {@link #LENGTH} bytes are a well-formed question. */
    public void read(byte[] bytes, int offset) {
        querier = (int) INT.get(bytes, offset);
        prover = (int) INT.get(bytes, offset + PROVER_OFFSET);
        subject = (int) INT.get(bytes, offset + 8);
        proverEpoch = (int) INT.get(bytes, offset + 12);
        subjectEpoch = (int) INT.get(bytes, offset + 16);
        requiresToken = (bytes[offset + FLAGS_OFFSET] & REQUIRES_TOKEN) != 0;
        awaitsSync = (bytes[offset + FLAGS_OFFSET] & AWAITS_SYNC) != 0;
        answerToken = (long) LONG.get(bytes, offset + ANSWER_TOKEN_OFFSET);
        for (int index = 0; index < LINK_TOKEN_COUNT; index++) {
            linkTokens[index] = (long) LONG.get(bytes, offset + LINK_TOKENS_OFFSET + index * Long.BYTES);
        }
        rootPrefix = 0;
        if ((bytes[offset + FLAGS_OFFSET] & HAS_ROOT_PREFIX) != 0) {
            rootPrefix = (long) LONG.get(bytes, offset + ROOT_PREFIX_OFFSET);
            linkTokens[LINK_TOKEN_COUNT - 1] = 0;
        }
    }

    public Question copy() {
        byte[] bytes = new byte[LENGTH];
        write(bytes, 0);
        Question copy = new Question();
        copy.read(bytes, 0);
        copy.id = id;
        return copy;
    }
}
