package org.hopproof.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.lab.cluster.ExampleTopology.LEFT_BACKBONE;
import static org.hopproof.lab.cluster.ExampleTopology.LEFT_TRANSIT;
import static org.hopproof.lab.cluster.ExampleTopology.MULTIHOMED;
import static org.hopproof.lab.cluster.ExampleTopology.ORIGIN;
import static org.hopproof.lab.cluster.ExampleTopology.RIGHT_BACKBONE;
import static org.hopproof.lab.cluster.ExampleTopology.RIGHT_TRANSIT;
import static org.hopproof.lab.cluster.ExampleTopology.UNRELATED;
import static org.hopproof.lab.cluster.ExampleTopology.VERIFIER;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.formats.text.PolicyChange;
import org.hopproof.formats.text.PolicyList;
import org.hopproof.gateway.client.VerifyClient;
import org.hopproof.http.api.ApiClient;
import org.hopproof.lab.cluster.ProcessStatus.State;
import org.hopproof.lab.workload.StoredLinkTokens;
import org.hopproof.log.client.LogClient;
import org.hopproof.log.client.RemoteLogClient;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.SigningKey;
import org.hopproof.net.Environment;
import org.hopproof.net.FileTrees;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** End-to-end behavior of real processes. The tests share one lab, and each undoes its faults. */
class LabTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final Update VALID_PATH =
            Update.of(Role.OBSERVER, RIGHT_TRANSIT, RIGHT_BACKBONE, LEFT_BACKBONE, LEFT_TRANSIT, ORIGIN);

    private static Lab lab;
    private static VerifyClient client;

    /** Networks on another host than {@code LEFT_TRANSIT} that have verified nothing yet. */
    private static Iterator<Integer> coldVerifiers;

    @BeforeAll
    static void startLab() throws IOException {
        LabOptions options = LabOptions.createLightweight();
        // The relays' sealed answers would hide a prover's fault.
        options.isSealing = false;
        lab = Lab.createTemporary(ExampleTopology.create(), options);
        client = new VerifyClient();
        coldVerifiers = UNRELATED.stream()
                .filter(asn -> !lab.getHostName(asn).equals(lab.getHostName(LEFT_TRANSIT)))
                .iterator();
    }

    @AfterAll
    static void stopLab() throws IOException {
        List<Long> pids = lab.getProcesses().stream().map(ProcessStatus::pid).toList();
        client.close();
        lab.close();
        assertThat(pids).allMatch(pid -> ProcessId.find(pid).isEmpty());
        assertThat(lab.getDirectory()).doesNotExist();
    }

    @Test
    void tokensOfALabWithoutSealingHaveNoSecondHalf() {
        LinkToken token = lab.findLinkToken(ORIGIN, LEFT_TRANSIT);
        assertThat(token.firstHalf()).isNotZero();
        assertThat(token.secondHalf()).isZero();
        assertThat(new StoredLinkTokens(lab).findLinkToken(ORIGIN, LEFT_TRANSIT))
                .isEqualTo(token);
    }

    @Test
    void policyChangeFlipsTheVerdictAndItsCitedEpoch() throws IOException {
        Update path = Update.of(Role.PROVIDER, RIGHT_TRANSIT, MULTIHOMED, LEFT_TRANSIT, ORIGIN);
        int transitHop = 1;
        Result leak = awaitResult(VERIFIER, path, result -> result.verdict != Verdict.UNKNOWN);
        assertThat(leak.verdict).isEqualTo(Verdict.INVALID);

        ApiClient operator = new ApiClient(lab.getProfile(LEFT_TRANSIT));
        int epoch = operator.changePolicy(new PolicyChange().add(PolicyList.PROVIDERS, MULTIHOMED));
        assertThat(epoch).isEqualTo(leak.getSenderEpoch(transitHop) + 1);
        Result valid = awaitResult(VERIFIER, path, result -> result.verdict == Verdict.VALID);
        assertThat(valid.getSenderEpoch(transitHop)).isEqualTo(epoch);

        epoch = operator.changePolicy(new PolicyChange().remove(PolicyList.PROVIDERS, MULTIHOMED));
        leak = awaitResult(VERIFIER, path, result -> result.verdict == Verdict.INVALID);
        assertThat(leak.getSenderEpoch(transitHop)).isEqualTo(epoch);
    }

    @Test
    void killedProverGivesUnknownOnAColdCacheUntilItRestarts() throws IOException {
        String host = lab.getHostName(LEFT_TRANSIT);
        lab.kill(host);
        assertUnknownUntilUndone(host, State.STOPPED, () -> lab.restart(host));
    }

    @Test
    void pausedProverGivesUnknownOnAColdCacheUntilItResumes() throws IOException {
        String host = lab.getHostName(LEFT_TRANSIT);
        lab.pause(host);
        assertUnknownUntilUndone(host, State.PAUSED, () -> lab.resume(host));
    }

    @Test
    void countersAwaitAProcessUnlessTheLabHasPausedIt() throws IOException {
        ProcessStatus host = lab.getProcesses().get(0);
        ProcessId process = ProcessId.find(host.pid()).orElseThrow();
        lab.pause(host.name());
        assertThat(lab.readCounters()).doesNotContainKey(host.pid());
        lab.resume(host.name());

        process.sendSignal("STOP");
        Process resumer = new ProcessBuilder("sh", "-c", "sleep 1; kill -s CONT " + host.pid()).start();
        try {
            assertThat(lab.readCounters()).containsKey(host.pid());
        } finally {
            resumer.onExit().join();
        }
        lab.awaitAllReady(line -> {});
    }

    @Test
    void isolatedProverGivesUnknownOnAColdCacheUntilItIsHealed() throws IOException {
        String host = lab.getHostName(LEFT_TRANSIT);
        lab.isolate(host);
        assertThat(new ApiClient(lab.getProfile(LEFT_TRANSIT))
                        .getNetworkStatus()
                        .asn())
                .as("operators still reach an isolated host")
                .isEqualTo(LEFT_TRANSIT);
        assertUnknownUntilUndone(host, State.ISOLATED, () -> lab.heal(host));
    }

    @Test
    void killingTheLogLeaderLosesNoAcknowledgedCommitment() throws IOException {
        int asn = UNRELATED.get(0);
        ApiClient operator = new ApiClient(lab.getProfile(asn));
        int epoch = operator.changePolicy(new PolicyChange().add(PolicyList.PROVIDERS, LEFT_BACKBONE));
        String leader = lab.awaitLogLeader();
        lab.kill(leader);

        assertThat(lab.awaitLogLeader()).isNotEqualTo(leader);
        Directory directory = readLog();
        assertThat(directory.getEpoch(directory.findIndex(asn))).isEqualTo(epoch);
        assertThat(lab.getTopology().getMemberPolicies())
                .allMatch(policy -> directory.getEpoch(directory.findIndex(policy.asn())) > 0);
        assertThat(operator.changePolicy(new PolicyChange().remove(PolicyList.PROVIDERS, LEFT_BACKBONE)))
                .isEqualTo(epoch + 1);
        assertThat(lab.restart(leader)).isTrue();
    }

    @Test
    void hostWithAnEmptiedDiskAnswersAgainWithoutAnOperator() throws IOException {
        String host = lab.getHostName(LEFT_TRANSIT);
        List<Policy> policies = new ArrayList<>();
        for (int asn : lab.getHost(LEFT_TRANSIT).asns()) {
            policies.add(new ApiClient(lab.getProfile(asn)).getPolicy());
        }
        lab.kill(host);
        FileTrees.delete(lab.getDataDirectory(host));
        assertThat(lab.restart(host)).isTrue();

        for (Policy policy : policies) {
            assertThat(new ApiClient(lab.getProfile(policy.asn())).getPolicy()).isEqualTo(policy);
        }
        awaitResult(coldVerifiers.next(), VALID_PATH, result -> result.verdict == Verdict.VALID);
    }

    @Test
    void directoryOfARunningLabIsRefused() {
        assertThatThrownBy(() -> Lab.create(lab.getDirectory(), ExampleTopology.create(), new LabOptions()))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("a lab is running");
    }

    private interface Undo {
        void run() throws IOException;
    }

    private static void assertUnknownUntilUndone(String host, State expectedState, Undo undo) throws IOException {
        int verifier = coldVerifiers.next();
        try {
            assertThat(Lab.open(lab.getDirectory()).getProcesses())
                    .filteredOn(process -> process.name().equals(host))
                    .extracting(ProcessStatus::state)
                    .containsExactly(expectedState);
            Result result = awaitResult(verifier, VALID_PATH, any -> true);
            assertThat(result.verdict).isEqualTo(Verdict.UNKNOWN);
            assertThat(result.reason).isIn(Reason.UNREACHABLE, Reason.TIMEOUT, Reason.BUDGET_EXCEEDED);
        } finally {
            undo.run();
        }
        awaitResult(verifier, VALID_PATH, result -> result.verdict == Verdict.VALID);
    }

    private static Result awaitResult(int verifier, Update update, Predicate<Result> isExpected) throws IOException {
        Update sent = update.copy();
        new StoredLinkTokens(lab).attachTokens(verifier, sent);
        return Polling.waitForValue(
                "the expected result",
                TIMEOUT,
                () -> Optional.of(client.verify(lab.getRouterProfile(verifier), sent, false)
                                .join())
                        .filter(isExpected));
    }

    private static Directory readLog() throws IOException {
        try (LogClient log = RemoteLogClient.createForOperator(
                Federation.load(lab.getFederationFile()),
                SigningKey.load(lab.getFederationKeyFile()),
                Environment.SYSTEM)) {
            return Polling.waitForValue(
                    "a log sync",
                    TIMEOUT,
                    () -> log.sync()
                            .handle((directory, failure) -> Optional.ofNullable(directory))
                            .join());
        }
    }
}
