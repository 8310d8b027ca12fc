package org.hopproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.hopproof.net.FileTrees;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A forced recovery loses changes of a network with two hosts. They return whole, or a host reports a conflict. */
@Execution(ExecutionMode.CONCURRENT)
class LogRollbackTest extends OperatorTestBase {
    @BeforeEach
    void saveLogWithTwoHosts() throws Exception {
        addStandby("first", "second");
        saveDisk(LOG);
    }

    private void setPolicy(String host, String providers, String customers) {
        runAt(host, "policy set --providers " + providers + " --peers none --customers " + customers);
    }

    private void assertBothPolicies(String providers, String customers) throws IOException {
        assertPolicy("first", providers, customers);
        assertPolicy("second", providers, customers);
    }

    private void assertSealingIsDisabled() throws IOException {
        for (String host : new String[] {"first", "second"}) {
            assertThat(readJson(host, "status").get("sealing").get("enabled").asBoolean(true))
                    .isFalse();
        }
    }

    @ParameterizedTest
    @CsvSource({"first, second", "second, first"})
    void laterPolicyAndSealingReturnInEitherStartOrder(String firstStarted, String secondStarted) throws Exception {
        runAt("first", "policy add --customer 64507");
        stopDaemons("first");
        setPolicy("second", "64504", "64508");
        runAt("second", "sealing disable");

        rollBackLog();
        startHosts(firstStarted);
        startDaemon(secondStarted);

        // The host with the earlier record restores it, and that write conflicts with the later record.
        if (firstStarted.equals("first")) {
            waitForState("second", "conflict");
            assertThat(runAt("second", "conflict show")).contains("64504", "64508");
            runAt("second", "conflict resolve --keep host");
        }
        waitForState(secondStarted, "ready");
        assertBothPolicies("[64504]", "[64508]");
        assertSealingIsDisabled();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void revokedTokensBlocksAndLimitsHoldOnceTheLaterRecordIsBack(boolean hasConflict) throws Exception {
        String revokedTokens = readTokens("first");
        stopDaemons("first");
        runAt("second", "budget block 64510");
        runAt("second", "budget set --guess-limit 8");
        runAt("second", "tokens rotate --overlap 0");
        String tokens = readTokens("second");

        rollBackLog();
        if (hasConflict) {
            startHosts("first");
            assertThat(readTokens("first")).isEqualTo(revokedTokens);
            runAt("first", "budget block 64511");
            startDaemon("second");
            waitForState("second", "conflict");
            runAt("second", "conflict resolve --keep host");
            waitForState("second", "ready");
        } else {
            startHosts("first", "second");
        }

        for (String host : new String[] {"first", "second"}) {
            assertThat(readTokens(host)).isEqualTo(tokens).isNotEqualTo(revokedTokens);
            var budget = readJson(host, "budget show");
            assertThat(budget.get("blocked_queriers")).hasToString("[64510]");
            assertThat(budget.findValue("guess_limit").asInt()).isEqualTo(8);
            // Each record of a conflict may lack the other's charges.
            assertThat(budget.get("status").asText()).isEqualTo(hasConflict ? "exhausted" : "open");
        }
    }

    @Test
    void hostWithoutAnyLostChangeDoesNotReplaceTheLaterPolicy() throws Exception {
        stopDaemons("first");
        setPolicy("second", "64503", "64507,64508");

        rollBackLog();
        startHosts("first", "second");

        assertBothPolicies("[64503]", "[64507,64508]");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failedChangeIsNotCommitted(boolean isFailedHostFirst) throws Exception {
        setPolicy("first", "64503", "none");
        interruptChange("first", "policy add --provider 64505");
        runAt("second", "policy add --customer 64508");
        runAt("second", "sealing disable");

        rollBackLog();
        if (isFailedHostFirst) {
            startHosts("first");
            assertPolicy("first", "[64503]", "[]");
            startDaemon("second");
            waitForState("second", "conflict");
            runAt("second", "conflict resolve --keep host");
        } else {
            startHosts("second", "first");
        }

        assertBothPolicies("[64503]", "[64508]");
        assertSealingIsDisabled();
    }

    @Test
    void oldDiskOfAFailedChangeCommitsNothingAfterTheRecovery() throws Exception {
        interruptChange("first", "policy add --provider 64505");
        FileTrees.copySecret(root.resolve("first/data"), root.resolve("first.disk"));
        rollBackLog();
        startHosts("first");
        runAt("first", "policy add --customer 64508");
        stopDaemons("first");

        restoreDisk("first");
        startHosts("first", "second");

        assertBothPolicies("[64501]", "[64508]");
    }

    @Test
    void hostThatStopsWhileItRestoresTheRecordMixesNoLists() throws Exception {
        setPolicy("first", "64503", "64507");
        stopDaemons("first");
        runAt("second", "policy add --customer 64508");

        rollBackLog();
        var delayedWrite = proxy.delayWrites();
        startDaemon("first");
        delayedWrite.join();
        stopDaemons("first");
        proxy.forwardNewWrites();
        startHosts("second");
        proxy.releaseWrites().join();
        startHosts("first");

        assertBothPolicies("[64503]", "[64507,64508]");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostCustomersDoNotReplaceAPolicyFromAfterTheRecovery(boolean losesAnEarlierRecovery) throws Exception {
        if (losesAnEarlierRecovery) {
            rollBackLog();
            startHosts("second");
        } else {
            stopDaemons("first");
        }
        runAt("second", "policy add --customer 64507");
        rollBackLog();
        startHosts("first");
        setPolicy("first", "64501", "64508");

        startDaemon("second");
        waitForState("second", "conflict");

        assertPolicy("first", "[64501]", "[64508]");
        assertThat(runAt("second", "conflict show")).contains("64507", "64508");
        runAt("second", "conflict resolve --keep log");
        waitForState("second", "ready");
        assertBothPolicies("[64501]", "[64508]");
    }
}
