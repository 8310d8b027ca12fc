package org.hopproof.node.budget;

import java.util.concurrent.TimeUnit;
import org.hopproof.core.path.LinkTokens;
import org.hopproof.node.budget.KeyedHash.Purpose;
import org.hopproof.node.transport.Question;

/**
 * Creates and checks tokens under one key. An answer token is the low 8 bits of its day of issue followed by a MAC
 * over the whole day number, the querier and the subject. Not thread-safe.
 */
final class Tokens {
    private static final long DAY_MILLIS = TimeUnit.DAYS.toMillis(1);
    private static final long LIFETIME_DAYS = BudgetSettings.WINDOW.toDays();
    private static final int DAY_SHIFT = Long.bitCount(LinkTokens.TOKEN_MASK);

    private final KeyedHash hash = new KeyedHash();

    long createLinkToken(byte[] key, int network, int neighbor) {
        return hash.compute(key, Purpose.LINK_TOKEN, network, neighbor, 0, 0);
    }

    boolean hasLinkToken(byte[] key, Question question) {
        return question.linkToken != 0 && question.linkToken == createLinkToken(key, question.prover, question.subject);
    }

    long createAnswerToken(byte[] key, Question question, long ledgerMillis) {
        return createAnswerTokenForDay(key, question, ledgerMillis / DAY_MILLIS);
    }

    boolean hasAnswerToken(byte[] key, Question question, long ledgerMillis) {
        if (question.answerToken == 0) {
            return false;
        }
        long today = ledgerMillis / DAY_MILLIS;
        long ageDays = (today - (question.answerToken >>> DAY_SHIFT)) & 0xFF;
        return ageDays < LIFETIME_DAYS
                && question.answerToken == createAnswerTokenForDay(key, question, today - ageDays);
    }

    private long createAnswerTokenForDay(byte[] key, Question question, long day) {
        return day << DAY_SHIFT
                | hash.compute(key, Purpose.ANSWER_TOKEN, question.prover, question.subject, question.querier, day);
    }
}
