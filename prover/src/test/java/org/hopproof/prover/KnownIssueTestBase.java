package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.hopproof.net.Polling.waitUntil;

import java.util.Objects;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.hopproof.core.policy.Policy;
import org.hopproof.net.KnownIssue;
import org.hopproof.prover.ProverFixture.TestHost;

/** Moves the set-up and tear-down of two hosts into the test method, where {@link KnownIssue} excuses a failure. */
abstract class KnownIssueTestBase extends StandbyTestBase {
    /** {@link #runScenario} starts the hosts. */
    @Override
    void startTwoHosts() {}

    /** Runs {@code scenario} with its set-up and tear-down, and reports any exception as a failed assertion. */
    void runScenario(ThrowingCallable scenario) {
        assertThatCode(() -> {
                    try (ProverFixture ignored = fixture) {
                        super.startTwoHosts();
                        scenario.call();
                    }
                })
                .doesNotThrowAnyException();
    }

    /** {@link #runScenario} has closed the fixture. */
    @Override
    void closeFixture() {}

    Policy waitForDecidingPolicy(TestHost host) {
        return waitUntil(() -> findDecidingPolicy(host), Objects::nonNull);
    }
}
