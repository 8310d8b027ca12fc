package org.hopproof.router.session;

import static org.assertj.core.api.Assertions.assertThat;

import org.hopproof.core.path.Role;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.Result;
import org.junit.jupiter.api.Test;

class RouteVerdictTest {
    /** Returns the result for three networks and the verifier, in which the second network leaks to the third. */
    private static Result createLeak(int... asns) {
        Result result = new Result();
        result.reset(3);
        System.arraycopy(asns, 0, result.asns, 0, asns.length);
        result.leakProven = true;
        result.setAspaAnswers(0, Answer.NOT_PROVIDER, Answer.PROVIDER);
        result.setAspaAnswers(1, Answer.PROVIDER, Answer.NOT_PROVIDER);
        result.setAspaAnswers(2, Answer.NOT_PROVIDER, Answer.PROVIDER);
        return result;
    }

    @Test
    void theLeakerOfAPoisonedPathIsTheNetworkThatPoisonedIt() {
        assertThat(RouteVerdict.findLeaker(createLeak(1, 2, 3, 9), Role.OBSERVER))
                .isEqualTo(2);
        assertThat(RouteVerdict.findLeaker(createLeak(1, 2, 1, 9), Role.OBSERVER))
                .isEqualTo(1);
    }

    @Test
    void twoLeaksHaveOneLeakerOnlyIfItPoisonedThePath() {
        for (int thirdAsn : new int[] {1, 3}) {
            Result result = createLeak(1, 2, thirdAsn, 9);
            result.setAspaAnswers(1, Answer.NOT_PROVIDER, Answer.NOT_PROVIDER);
            result.setAspaAnswers(2, Answer.PROVIDER, Answer.NOT_PROVIDER);
            assertThat(RouteVerdict.findLeaker(result, Role.OBSERVER)).isEqualTo(thirdAsn == 1 ? 1 : 0);
        }
    }
}
