package org.hopproof.cli.member;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import org.hopproof.prover.Prover;
import org.hopproof.prover.ProverStatus.State;
import org.hopproof.prover.state.AccessChanges;
import org.junit.jupiter.api.Test;

/** Admissions of a revoked network. */
class ReadmissionTest extends MemberTestBase {
    private static final String REVOKE = "federation revoke --federation @log/federation.toml 4200000000";
    private static final String ADMIT = "federation admit --federation @log/federation.toml ";

    @Test
    void replacedKeysAreRefusedAndThePresentOnesKeepTheRecord() throws IOException {
        Files.copy(getPath("first/admission.json"), getPath("original.json"));
        startNode("first").submitChange(AccessChanges.setBlocked(64509, true)).join();
        stopNodes();
        run("rotate keys --config @first/node.toml");
        run(REVOKE);

        assertThat(runWithStatus(2, ADMIT + "@original.json")).contains("AS4200000000", "has since replaced");
        assertThat(run(ADMIT + "@first/admission.json")).doesNotContain("warning");

        Files.delete(getPath("first/data/records.db"));
        assertThat(startNode("first").findRecord().getBudget().getBlockedQueriersList())
                .containsExactly(64509);
    }

    @Test
    void hostWithLostKeysReturnsOnlyOnRequest() throws IOException {
        Prover prover = startNode("first");
        run(REVOKE);
        runInit("other", "4200000000");
        assertThat(run(ADMIT + "@other/admission.json")).contains("deletes the record");
        run(REVOKE);
        assertThat(runWithStatus(2, ADMIT + "@first/admission.json")).contains("--allow-replaced-keys");

        run(ADMIT + "@first/admission.json --allow-replaced-keys");

        prover.syncNow().join();
        waitForState(prover, State.READY);
        assertThat(prover.getPolicy()).isEqualTo(POLICY);
    }

    @Test
    void refusalForADamagedHistoryNamesTheRemedy() throws IOException {
        startNode("first");
        stopNodes();
        run(REVOKE);
        byte[] history = Files.readAllBytes(getPath("log/data/history.log"));
        history[history.length / 2] ^= 1;
        Files.write(getPath("log/data/history.log"), history, StandardOpenOption.WRITE);

        assertThat(runWithStatus(1, ADMIT + "@first/admission.json"))
                .contains("no replica has block", "--allow-replaced-keys");
        run(ADMIT + "@first/admission.json --allow-replaced-keys");
    }

    @Test
    void newKeysCommitThePolicyOfTheirInit() throws IOException {
        startNode("first");
        stopNodes();
        run(REVOKE);
        runInit("new", "4200000000 --policy @policy.toml");
        admitMember("new");

        Prover prover = startNode("new");

        assertThat(prover.getPolicy()).isEqualTo(POLICY);
        assertThat(prover.getStatus().epoch()).isEqualTo(2);
    }
}
