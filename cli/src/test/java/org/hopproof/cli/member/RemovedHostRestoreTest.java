package org.hopproof.cli.member;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import org.hopproof.net.Fingerprint;
import org.hopproof.prover.Prover;
import org.hopproof.prover.ProverGroup;
import org.hopproof.prover.ProverStatus.State;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.state.States;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No sequence of restores lists a removed host key again, or loosens the network's limits. */
class RemovedHostRestoreTest extends MemberTestBase {
    private static final int OTHER_ASN = 64505;

    /** Why a first restore cannot see that the backup's key is removed. */
    enum Obstacle {
        ROTATED_KEYS,
        LOG_OUTAGE
    }

    static Stream<Arguments> listSequences() {
        return Stream.of(Obstacle.values())
                .flatMap(obstacle -> Stream.of(
                                formatRestore("new") + " --recovery-key @recovery.key",
                                "restore --config @new/node.toml --input @recovery.key",
                                "restore --config @new/node.toml --input @recovery.key --move",
                                "move --config @new/node.toml --as 4200000000 --recovery-key @recovery.key")
                        .map(command -> Arguments.of(obstacle, command)));
    }

    @ParameterizedTest
    @MethodSource("listSequences")
    void keyThatAnEarlierRestoreHasSavedStaysRemoved(Obstacle obstacle, String command) throws IOException {
        startNode("first");
        addStandby("second");
        Files.move(getPath("first/recovery.key"), getPath("recovery.key"));
        saveBackup("");
        stopNodes();
        Fingerprint removed = loadFingerprint("first");
        run("standby remove --config @second/node.toml --fingerprint " + removed);
        if (obstacle == Obstacle.ROTATED_KEYS) {
            run("rotate keys --config @second/node.toml");
            run(formatRestore("new"));
        } else {
            stopLog();
            run(formatRestore("new"));
            startLog();
        }

        run(command);
        run(command);

        Prover restored = startNode("new");
        assertThat(listHosts(restored)).contains(loadFingerprint("new")).doesNotContain(removed);
        assertProfilesWork("new", restored);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keyThatOneOfTwoNetworksHasRemovedIsReplacedForBoth(boolean isMove) throws IOException {
        startNode("first");
        addStandby("second");
        runInit("other", Integer.toString(OTHER_ASN));
        admitMember("other");
        waitForState(launchNode("other").getProvers().findProver(OTHER_ASN), State.NO_POLICY);
        stopNodes();
        run("restore --config @first/node.toml --input @other/recovery.key --move");
        saveBackup("");
        Fingerprint removed = loadFingerprint("first");
        run("standby remove --config @second/node.toml --fingerprint " + removed);

        if (isMove) {
            assertThat(run(formatRestore("new") + " --move")).contains("without --move");
            run(formatRestore("new"));
        } else {
            assertThat(run(formatRestore("new"))).contains("has removed this host's key");
            assertThat(listHosts(startNode("second"))).doesNotContain(removed);
            run("move --config @new/node.toml");
            run(formatRestore("new"));
        }

        ProverGroup provers = launchNode("new").getProvers();
        waitForState(provers.findProver(ASN), State.READY);
        waitForState(provers.findProver(OTHER_ASN), State.NO_POLICY);
        assertThat(listHosts(provers.findProver(ASN))).doesNotContain(removed);
    }

    @Test
    void damagedCacheDoesNotBlockTheRestoreOfARemovedHost() throws IOException {
        startNode("first");
        addStandby("second");
        startNode("second");
        stopNodes();
        Fingerprint removed = loadFingerprint("second");
        run("standby remove --config @first/node.toml --fingerprint " + removed);
        Files.write(getPath("second/data/records.db"), new byte[4096], StandardOpenOption.WRITE);

        run("restore --config @second/node.toml --input @first/recovery.key");

        assertThat(listHosts(startNode("second")))
                .contains(loadFingerprint("second"))
                .doesNotContain(removed);
    }

    @Test
    void revokedNetworkKeepsItsLimitsWithoutFreezingThoseOfTheOthers() throws IOException {
        startNode("first");
        runInit("other", Integer.toString(OTHER_ASN));
        admitMember("other");
        waitForState(launchNode("other").getProvers().findProver(OTHER_ASN), State.NO_POLICY);
        stopNodes();
        run("restore --config @first/node.toml --input @other/recovery.key --move");
        waitForState(launchNode("first").getProvers().findProver(OTHER_ASN), State.NO_POLICY);
        saveBackup("");
        stopNodes();
        run("federation revoke --federation @log/federation.toml " + OTHER_ASN);
        run(formatRestore("new"));
        startNode("new");
        waitUntil(() -> getPath("new/limits.restored").toFile().length() > 0);
        stopNodes();

        BudgetSettings raised = new BudgetSettings(64, 16, null);
        for (BudgetSettings limits : List.of(raised, new BudgetSettings(0, 16, null), raised)) {
            configureLimits("new", limits);
            Prover restored = startNode("new");
            waitUntil(() -> States.getConfiguredLimits(restored.findRecord()).equals(limits));
            assertThat(States.getLimits(restored.findRecord())).isEqualTo(limits);
            stopNodes();
        }

        admitMember("other");
        Prover readmitted = launchNode("new").getProvers().findProver(OTHER_ASN);
        waitForState(readmitted, State.NO_POLICY);
        waitUntil(() -> States.getConfiguredLimits(readmitted.findRecord()).equals(raised));
        assertThat(States.getLimits(readmitted.findRecord()))
                .isEqualTo(raised.selectStricter(BudgetSettings.DEFAULT))
                .isNotEqualTo(raised);
    }

    @Test
    void restoreWithoutTheLogKeepsStricterLimitsUntilTheOperatorEndsThem() throws IOException {
        startNode("first");
        saveBackup("");
        stopNodes();
        BudgetSettings strict = new BudgetSettings(0, 16, 2);
        configureLimits("first", strict);
        Prover original = startNode("first");
        waitUntil(() -> States.getLimits(original.findRecord()).equals(strict));
        stopDaemons();
        run(formatRestore("new"));
        startLog();

        Prover restored = startNode("new");
        waitUntil(() -> States.getConfiguredLimits(restored.findRecord()).equals(BudgetSettings.DEFAULT));
        assertThat(States.getLimits(restored.findRecord())).isEqualTo(strict);

        waitUntil(() -> !Files.exists(getPath("new/limits.restored")));
        run("budget set --from-config --profile @new/operator.toml");
        assertThat(States.getLimits(restored.findRecord())).isEqualTo(BudgetSettings.DEFAULT);
    }
}
