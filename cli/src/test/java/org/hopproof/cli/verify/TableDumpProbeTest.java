package org.hopproof.cli.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.function.IntFunction;
import org.hopproof.core.path.Role;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.policy.Relation;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.HopType;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.VerdictRules;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.net.Address;
import org.hopproof.net.Identity;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The verifier AS9 has the customer AS1 and the provider AS7. The ASNs from 7 on are outside the directory. */
class TableDumpProbeTest {
    private static final Policy POLICY = new Policy(9, new int[] {7}, new int[0], new int[] {1});
    private static final Address ADDRESS = new Address("127.0.0.1", 1);
    private static final ClientProfile PROFILE =
            new ClientProfile(9, ADDRESS, ADDRESS, Identity.generate().getFingerprint(), "credential");
    private static final TableDumpProbe.PolicyReader DENIED_READER = verifier -> {
        throw new IOException("needs the operator credential");
    };

    private int failureCount;

    private static Result createResult(int peer, HopType type) {
        Result result = new Result();
        result.reset(1);
        result.asns[0] = peer;
        result.asns[1] = POLICY.asn();
        result.setHop(0, type, Answer.NONE, 0, type == HopType.UNPROVEN ? Answer.NONE : Answer.NOT_PROVIDER, 1);
        return result;
    }

    private static Result decidePath(int peer) {
        Relation relation = POLICY.getRelation(peer);
        Result result = createResult(
                peer, peer >= 7 ? HopType.UNPROVEN : relation == Relation.NONE ? HopType.UNLISTED : HopType.UP);
        VerdictRules.decidePath(result, 0, relation, Role.UNSPECIFIED, Reason.NONE);
        return result;
    }

    private static Result createFailure(int peer, Reason reason) {
        if (reason != Reason.STALE_LOG && reason != Reason.NO_COMMITMENT) {
            return Result.refuse(reason, null);
        }
        Result result = createResult(peer, HopType.UNPROVEN);
        result.reason = reason;
        return result;
    }

    private static boolean isOwnDump(IntFunction<Result> node, TableDumpProbe.PolicyReader reader, int... peers)
            throws IOException {
        return new TableDumpProbe(
                        requests -> requests.stream()
                                .map(request -> node.apply(request.update().path[0]))
                                .toList(),
                        reader,
                        Duration.ZERO,
                        Set.of())
                .isOwnDump(PROFILE, peers);
    }

    @ParameterizedTest
    @EnumSource(names = {"TIMEOUT", "UNREACHABLE", "OVERLOADED", "STALE_LOG", "NO_COMMITMENT"})
    void undecidedProbeIsRetriedAndThenFails(Reason reason) throws IOException {
        IntFunction<Result> node = peer -> failureCount-- > 0 ? createFailure(peer, reason) : decidePath(peer);
        failureCount = TableDumpProbe.MAX_ATTEMPT_COUNT - 1;
        assertThat(isOwnDump(node, DENIED_READER, 1)).isTrue();

        failureCount = TableDumpProbe.MAX_ATTEMPT_COUNT;
        assertThatThrownBy(() -> isOwnDump(node, DENIED_READER, 1)).hasMessageContainingAll("AS1", "--role policy");
    }

    @Test
    void policyDecidesForAPeerOutsideTheDirectory() throws IOException {
        IntFunction<Result> node = TableDumpProbeTest::decidePath;
        assertThat(isOwnDump(node, verifier -> POLICY, 1, 7)).isTrue();
        assertThat(isOwnDump(node, verifier -> POLICY, 1, 8)).isFalse();
        assertThat(isOwnDump(node, DENIED_READER, 7, 2)).isFalse();
        assertThatThrownBy(() -> isOwnDump(node, DENIED_READER, 1, 7))
                .hasMessageContainingAll("AS7", "operator credential");
    }

    @Test
    void dumpWhosePeersHaveNoAsnIsNotOwn() throws IOException {
        assertThat(isOwnDump(TableDumpProbeTest::decidePath, DENIED_READER, 0, 0))
                .isFalse();
    }
}
