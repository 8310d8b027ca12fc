package org.hopproof.verifier.cache;

import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.HopType;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.VerdictRules;

/** The values of {@link Result#hopCodes}, as a table of {@link VerdictRules#getHopType}. */
public final class HopCodes {
    private static final int UNPROVEN = HopType.UNPROVEN.ordinal();
    private static final byte[] CODES = computeCodes();

    private HopCodes() {}

    /** {@code answers} has the ordinal of the receiver's answer in bits 2 and 3, and that of the sender's below. */
    public static byte getCode(int answers) {
        return CODES[answers & 15];
    }

    /** Returns the ordinal of the answer of the sender ({@code side} 0) or the receiver (1). */
    public static int getAnswer(int code, int side) {
        return code >> (2 * side) & 3;
    }

    public static boolean isUnproven(int code) {
        return code >> 4 == UNPROVEN;
    }

    private static byte[] computeCodes() {
        Result hop = new Result();
        byte[] codes = new byte[16];
        for (Answer sender : Answer.values()) {
            for (Answer receiver : Answer.values()) {
                hop.setHop(0, VerdictRules.getHopType(sender, receiver), sender, 0, receiver, 0);
                codes[receiver.ordinal() << 2 | sender.ordinal()] = hop.hopCodes[0];
            }
        }
        return codes;
    }
}
