package org.hopproof.core.verdict;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A verdict with its citations. Hop {@code i} runs from {@code asns[i]} (the sender) to {@code asns[i + 1]} (the
 * receiver), origin first. The last hop ends at the verifier unless the path was observed elsewhere.
 *
 * <p>Mutable and reused: a listener that keeps a result calls {@link #copy}. Not thread-safe.
 */
public final class Result {
    private static final Answer[] ANSWERS = Answer.values();
    private static final HopType[] HOP_TYPES = HopType.values();
    private static final byte[] NO_CODES = {};

    public Verdict verdict = Verdict.UNKNOWN;
    public Reason reason = Reason.NONE;

    /** The plain ASPA outcome on the cited answers; {@link Verdict#REFUSED} for a refused update. */
    public Verdict rampCheck = Verdict.UNKNOWN;

    /** Whether the cited answers prove a leak, whatever the missing ones would say. True for every Invalid. */
    public boolean leakProven;

    /**
     * Whether a watched route had a proven leak when the log became stale, and should stay rejected. The verdict is then
     * Unknown with {@link Reason#STALE_LOG}, and {@link #leakProven} is false.
     */
    public boolean leakHeld;

    /** Whether an Unknown could be decided if the route carried a valid link token of the undecided hop. */
    public boolean lacksLinkToken;

    /** Whether a hop cites the public ASPA record of a non-member. */
    public boolean hasAspaAnswers;

    /** Names the offending value of a malformed update. */
    public @Nullable String detail;

    /** Present only when the request asked for proofs. */
    public List<Evidence> evidence = List.of();

    public int hopCount;
    public int[] asns = new int[9];

    /** One byte for each hop: type in bits 4 to 6, the receiver's answer in bits 2 and 3, the sender's below. */
    public byte[] hopCodes = new byte[8];

    /** The sender's epoch at {@code 2 * hop} and the receiver's after it; meaningful where there is an answer. */
    public int[] epochs = new int[16];

    /** With {@link #hasAspaAnswers}, one byte for each hop: the answers of public records, as in {@link #hopCodes}. */
    private byte[] aspaCodes = NO_CODES;

    public static Result refuse(Reason reason, @Nullable String detail) {
        Result result = new Result();
        result.setRefused(reason, detail);
        return result;
    }

    public void setRefused(Reason cause, @Nullable String message) {
        reset(0);
        verdict = Verdict.REFUSED;
        rampCheck = Verdict.REFUSED;
        reason = cause;
        detail = message;
    }

    /** Sets the hop count and clears the flags. The hops' contents are then undefined. */
    public void reset(int newHopCount) {
        if (newHopCount > hopCodes.length) {
            asns = new int[newHopCount + 1];
            hopCodes = new byte[newHopCount];
            epochs = new int[2 * newHopCount];
        }
        hopCount = newHopCount;
        leakProven = false;
        leakHeld = false;
        lacksLinkToken = false;
        hasAspaAnswers = false;
        detail = null;
        if (!evidence.isEmpty()) {
            evidence = List.of();
        }
    }

    public void setHop(
            int hop, HopType type, Answer senderAnswer, int senderEpoch, Answer receiverAnswer, int receiverEpoch) {
        hopCodes[hop] = (byte) (type.ordinal() << 4 | receiverAnswer.ordinal() << 2 | senderAnswer.ordinal());
        epochs[2 * hop] = senderEpoch;
        epochs[2 * hop + 1] = receiverEpoch;
    }

    public void setHopType(int hop, HopType type) {
        hopCodes[hop] = (byte) (type.ordinal() << 4 | (hopCodes[hop] & 15));
    }

    public HopType getHopType(int hop) {
        return HOP_TYPES[hopCodes[hop] >> 4];
    }

    /** Returns what the sender of {@code hop} says about its receiver. */
    public Answer getSenderAnswer(int hop) {
        return ANSWERS[hopCodes[hop] & 3];
    }

    /** Returns what the receiver of {@code hop} says about its sender. */
    public Answer getReceiverAnswer(int hop) {
        return ANSWERS[hopCodes[hop] >> 2 & 3];
    }

    /** Cites public ASPA records for the ends of {@code hop}. {@link Answer#NONE} stands for no record. */
    public void setAspaAnswers(int hop, Answer senderAnswer, Answer receiverAnswer) {
        setAspaCode(hop, receiverAnswer.ordinal() << 2 | senderAnswer.ordinal());
    }

    /** Sets the wire form of {@link #setAspaAnswers}: the receiver's answer in bits 2 and 3, the sender's below. */
    public void setAspaCode(int hop, int code) {
        if (!hasAspaAnswers) {
            if (code == 0) {
                return;
            }
            aspaCodes = aspaCodes.length < hopCount ? new byte[hopCodes.length] : aspaCodes;
            Arrays.fill(aspaCodes, 0, hopCount, (byte) 0);
            hasAspaAnswers = true;
        }
        aspaCodes[hop] = (byte) code;
    }

    public int getAspaCode(int hop) {
        return hasAspaAnswers ? aspaCodes[hop] : 0;
    }

    /** Returns what the public ASPA record of the sender of {@code hop} says about its receiver. */
    public Answer getSenderAspaAnswer(int hop) {
        return ANSWERS[getAspaCode(hop) & 3];
    }

    /** Returns what the public ASPA record of the receiver of {@code hop} says about its sender. */
    public Answer getReceiverAspaAnswer(int hop) {
        return ANSWERS[getAspaCode(hop) >> 2 & 3];
    }

    public int getSenderEpoch(int hop) {
        return epochs[2 * hop];
    }

    public int getReceiverEpoch(int hop) {
        return epochs[2 * hop + 1];
    }

    public Result copy() {
        Result copy = new Result();
        copy.verdict = verdict;
        copy.reason = reason;
        copy.rampCheck = rampCheck;
        copy.leakProven = leakProven;
        copy.leakHeld = leakHeld;
        copy.lacksLinkToken = lacksLinkToken;
        copy.hasAspaAnswers = hasAspaAnswers;
        copy.aspaCodes = hasAspaAnswers ? Arrays.copyOf(aspaCodes, hopCount) : NO_CODES;
        copy.detail = detail;
        copy.evidence = evidence;
        copy.hopCount = hopCount;
        copy.asns = Arrays.copyOf(asns, hopCount + 1);
        copy.hopCodes = Arrays.copyOf(hopCodes, hopCount);
        copy.epochs = Arrays.copyOf(epochs, 2 * hopCount);
        return copy;
    }
}
