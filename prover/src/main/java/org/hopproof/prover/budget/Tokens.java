package org.hopproof.prover.budget;

import java.util.concurrent.TimeUnit;
import org.hopproof.core.path.LinkTokens;
import org.hopproof.prover.budget.KeyedHash.Purpose;
import org.hopproof.transport.Question;

/**
 * Creates and checks tokens under one key. An answer token is a flag bit, the low 7 bits of its day of issue, and a MAC
 * over the flag, the whole day number, the querier and the subject. The flag says that the token inherits a link token.
 * Not thread-safe.
 */
public final class Tokens {
    private static final long DAY_MILLIS = TimeUnit.DAYS.toMillis(1);
    private static final long LIFETIME_DAYS = BudgetSettings.WINDOW.toDays();
    private static final int DAY_SHIFT = Long.bitCount(LinkTokens.TOKEN_MASK);
    private static final long DAY_MASK = 0x7F;

    private final KeyedHash hash = new KeyedHash();

    public long createLinkToken(byte[] key, int network, int neighbor) {
        return hash.compute(key, Purpose.LINK_TOKEN, network, neighbor, 0, 0);
    }

    public long createSecondHalf(byte[] key, int network, int neighbor) {
        return hash.compute(key, Purpose.LINK_TOKEN_SECOND_HALF, network, neighbor, 0, 0);
    }

    boolean hasLinkToken(byte[] key, Question question) {
        if (question.linkTokens[0] == 0) {
            return false;
        }
        long expected = createLinkToken(key, question.prover, question.subject);
        boolean isMatch = false;
        for (int index = 0; index < Question.LINK_TOKEN_COUNT && question.linkTokens[index] != 0; index++) {
            isMatch |= question.linkTokens[index] == expected;
        }
        return isMatch;
    }

    static boolean inheritsLinkToken(long answerToken) {
        return answerToken < 0;
    }

    long createAnswerToken(byte[] key, Question question, boolean inheritsLinkToken, long nowMillis) {
        return createAnswerTokenForDay(key, question, inheritsLinkToken, nowMillis / DAY_MILLIS);
    }

    boolean hasAnswerToken(byte[] key, Question question, long nowMillis) {
        long token = question.answerToken;
        long currentDay = nowMillis / DAY_MILLIS;
        long ageDays = (currentDay - (token >>> DAY_SHIFT)) & DAY_MASK;
        return token != 0
                && ageDays < LIFETIME_DAYS
                && token == createAnswerTokenForDay(key, question, inheritsLinkToken(token), currentDay - ageDays);
    }

    private long createAnswerTokenForDay(byte[] key, Question question, boolean inheritsLinkToken, long day) {
        long flag = inheritsLinkToken ? Long.MIN_VALUE : 0;
        return flag
                | (day & DAY_MASK) << DAY_SHIFT
                | hash.compute(
                        key, Purpose.ANSWER_TOKEN, question.prover, question.subject, question.querier, flag | day);
    }
}
