package org.hopproof.lab.topology;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.HopType;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * AS1 and AS2 peer at the top, and AS6 peers with AS2. AS3 is a customer of both, AS4 of AS1, and AS5 of AS2 and of
 * the non-member AS9. AS7 has mutual transit with AS4. AS8 lists AS1 as a peer, which AS1 does not confirm.
 */
class OracleTest {
    private static final int[] NONE = {};
    private static final Topology TOPOLOGY = new Topology(List.of(
            new Policy(1, NONE, new int[] {2}, new int[] {3, 4}),
            new Policy(2, NONE, new int[] {1, 6}, new int[] {3, 5}),
            new Policy(3, new int[] {1, 2}, NONE, NONE),
            new Policy(4, new int[] {1, 7}, NONE, new int[] {7}),
            new Policy(5, new int[] {2, 9}, NONE, NONE),
            new Policy(6, NONE, new int[] {2}, NONE),
            new Policy(7, new int[] {4}, NONE, new int[] {4}),
            new Policy(8, NONE, new int[] {1}, NONE)));
    private static final Oracle ORACLE = new Oracle(TOPOLOGY);

    /** In epoch 2, AS3 has dropped its provider AS2. */
    private static final Policy CHANGED = new Policy(3, new int[] {1}, NONE, NONE);

    private static final PolicyHistory HISTORY = (asn, epoch) -> {
        if (epoch == 1) {
            return TOPOLOGY.getPolicy(TOPOLOGY.findIndex(asn));
        }
        return asn == 3 && epoch == 2 ? CHANGED : null;
    };

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "up then peer then down, 5, PROVIDER, 2 1 4, VALID",
        "prepends, 5, PROVIDER, 2 2 1 4 4 4, VALID",
        "neighbor is the origin, 1, CUSTOMER, 3, VALID",
        "mutual transit read as up, 1, CUSTOMER, 4 7, VALID",
        "mutual transit read as down, 3, OBSERVER, 7 4 1 2, VALID",
        "leak of type 1, 2, CUSTOMER, 3 1 4, INVALID",
        "leak of type 2, 6, PEER, 2 1 4, INVALID",
        "leak seen downstream, 5, PROVIDER, 2 3 1 4, INVALID",
        "two peerings in a row, 3, OBSERVER, 6 2 1, INVALID",
        "one-sided peering at the apex, 4, PROVIDER, 1 8, UNKNOWN",
        "one-sided peering below another peering, 5, PROVIDER, 2 1 8, INVALID",
        "non-member proven by its customer, 3, PROVIDER, 2 5 9, UNKNOWN",
        "non-member at the top, 3, OBSERVER, 5 9, VALID",
        "unproven hop beside a leak, 2, CUSTOMER, 3 1 9, UNKNOWN",
        "stated role changes the verdict, 5, CUSTOMER, 2 1 4, UNKNOWN",
        "stated role does not matter, 5, CUSTOMER, 2 3, VALID",
        "default role of a peer, 6, UNSPECIFIED, 2 1 4, INVALID",
        "unlisted neighbor whose role matters, 7, UNSPECIFIED, 2 1 4, UNKNOWN",
        "unlisted neighbor whose role does not matter, 7, UNSPECIFIED, 1 4, VALID",
        "own ASN first, 5, PEER, 5 2 3, REFUSED",
        "AS0, 5, PROVIDER, 2 0 4, REFUSED"
    })
    void evaluatesPath(String description, int verifier, Role role, String path, Verdict expected) {
        int[] asns = Stream.of(path.split(" ")).mapToInt(Integer::parseInt).toArray();
        assertThat(ORACLE.getExpectedVerdict(verifier, Update.of(role, asns))).isEqualTo(expected);
    }

    @Test
    void statedRoleAloneDecidesWhetherALeakIsExpected() {
        assertThat(ORACLE.isLeakExpected(5, Update.of(Role.PEER, 2, 1, 4))).isTrue();
        assertThat(ORACLE.isLeakExpected(5, Update.of(Role.UNSPECIFIED, 2, 1, 4)))
                .isFalse();
        assertThat(ORACLE.isLeakExpected(6, Update.of(Role.PROVIDER, 2, 1, 4))).isFalse();
    }

    @Test
    void followsReplacedPolicy() {
        Update update = Update.of(Role.PEER, 2, 3);
        assertThat(ORACLE.getExpectedVerdict(6, update)).isEqualTo(Verdict.VALID);
        assertThat(ORACLE.withPolicy(CHANGED).getExpectedVerdict(6, update)).isEqualTo(Verdict.INVALID);
    }

    /** Returns the correct result for the leak AS1, AS3, AS2, verified at AS5. */
    private static Result createLeakResult() {
        Result result = new Result();
        result.reset(3);
        result.verdict = Verdict.INVALID;
        result.leakProven = true;
        System.arraycopy(new int[] {1, 3, 2, 5}, 0, result.asns, 0, 4);
        result.setHop(0, HopType.DOWN, Answer.NOT_PROVIDER, 1, Answer.PROVIDER, 1);
        result.setHop(1, HopType.UP, Answer.PROVIDER, 1, Answer.NOT_PROVIDER, 1);
        result.setHop(2, HopType.DOWN, Answer.NONE, 0, Answer.PROVIDER, 1);
        return result;
    }

    private static String findError(Result result) {
        return ORACLE.findError(5, Update.of(Role.PROVIDER, 2, 3, 3, 1), result, HISTORY);
    }

    @Test
    void confirmsNoPeeringWithoutLinkTokens() {
        Oracle oracle = ORACLE.withoutLinkTokens();
        assertThat(oracle.getExpectedVerdict(5, Update.of(Role.PROVIDER, 2, 1, 4)))
                .isEqualTo(Verdict.UNKNOWN);
        assertThat(oracle.getExpectedVerdict(6, Update.of(Role.PEER, 2, 3))).isEqualTo(Verdict.VALID);
        assertThat(oracle.getExpectedVerdict(6, Update.of(Role.PEER, 2, 1, 4))).isEqualTo(Verdict.INVALID);
    }

    @Test
    void checksLeakProvenAgainstTheCitations() {
        Result result = createLeakResult();
        result.leakProven = false;
        assertThat(findError(result)).contains("leak_proven is false");

        // The leaker AS3 is silent, and its two providers still prove the leak.
        result.leakProven = true;
        result.verdict = Verdict.UNKNOWN;
        result.reason = Reason.UNREACHABLE;
        result.setHop(0, HopType.UNPROVEN, Answer.NOT_PROVIDER, 1, Answer.NONE, 0);
        result.setHop(1, HopType.UNPROVEN, Answer.NONE, 0, Answer.NOT_PROVIDER, 1);
        assertThat(findError(result)).isNull();

        result.reason = Reason.STALE_LOG;
        assertThat(findError(result)).contains("under stale_log");

        // A public record does not stand in for the member AS1.
        result.reason = Reason.UNREACHABLE;
        result.setHop(0, HopType.UNPROVEN, Answer.NONE, 0, Answer.NONE, 0);
        result.setAspaAnswers(0, Answer.NOT_PROVIDER, Answer.NONE);
        assertThat(findError(result)).contains("allow a valley-free path");
    }

    @Test
    void acceptsResultsOfEitherEpoch() {
        Result result = createLeakResult();
        assertThat(findError(result)).isNull();
        result.setHop(0, HopType.DOWN, Answer.NOT_PROVIDER, 1, Answer.PROVIDER, 2);
        result.setHop(1, HopType.UNLISTED, Answer.NOT_PROVIDER, 2, Answer.NOT_PROVIDER, 1);
        assertThat(findError(result)).isNull();
    }

    @Test
    void rejectsVerdictThatCitationsDoNotSupport() {
        Result result = createLeakResult();
        result.verdict = Verdict.VALID;
        assertThat(findError(result)).contains("citations support invalid");
        result.verdict = Verdict.INVALID;
        result.setHop(0, HopType.DOWN, Answer.NONE, 0, Answer.PROVIDER, 1);
        assertThat(findError(result)).contains("citations support unknown");
    }

    @Test
    void rejectsFalseCitationEvenInUnknownResult() {
        Result result = createLeakResult();
        result.verdict = Verdict.UNKNOWN;
        assertThat(findError(result)).contains("with the reason none");
        result.reason = Reason.TIMEOUT;
        result.setHop(1, HopType.UNLISTED, Answer.NOT_PROVIDER, 1, Answer.NOT_PROVIDER, 1);
        assertThat(findError(result)).contains("AS3 is cited with not_provider about AS2");
    }

    @Test
    void rejectsMixedAndUncommittedEpochs() {
        Result result = createLeakResult();
        result.setHop(0, HopType.DOWN, Answer.NOT_PROVIDER, 1, Answer.PROVIDER, 2);
        assertThat(findError(result)).contains("AS3 is cited in epochs 2 and 1");
        result.setHop(0, HopType.DOWN, Answer.NOT_PROVIDER, 7, Answer.PROVIDER, 1);
        assertThat(findError(result)).contains("epoch 7, which it never committed");
    }

    @Test
    void rejectsResultOfAnotherPathOrWithoutVerifierHop() {
        Result result = createLeakResult();
        assertThat(ORACLE.findError(5, Update.of(Role.PROVIDER, 2, 3, 4), result, HISTORY))
                .contains("not those of the path");
        result.hopCount = 2;
        assertThat(findError(result)).contains("no hop to the verifier");
    }
}
