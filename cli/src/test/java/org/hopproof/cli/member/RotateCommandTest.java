package org.hopproof.cli.member;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.hopproof.log.directory.Admission;
import org.hopproof.log.directory.Directory;
import org.hopproof.prover.Prover;
import org.hopproof.prover.store.Access;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RotateCommandTest extends MemberTestBase {
    @Test
    void rotatesKeysBesideTheRunningNode() throws IOException {
        Prover prover = startNode("first");
        byte[] oldKey = Admission.load(getPath("first/admission.json")).signingKey();

        assertThat(run("rotate keys --config @first/node.toml --json"))
                .contains("{\"asn\":4200000000,\"is_finished\":true,\"replicated\":true}");

        Directory directory = prover.syncNow().join().logView().directory();
        assertThat(directory.getSigningKey(directory.findIndex(ASN)))
                .isNotEqualTo(oldKey)
                .isEqualTo(Admission.load(getPath("first/admission.json")).signingKey());
        assertThat(prover.getStatus().epoch()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rotatesOneCredentialAndKeepsTheOther(boolean isRunning) throws IOException {
        String oldCredential = readCredential("first", Access.ROUTER);
        String keptCredential = readCredential("first", Access.OPERATOR);
        Prover running = isRunning ? startNode("first") : null;

        run("rotate credential router --config @first/node.toml");

        Prover prover = isRunning ? running : startNode("first");
        assertThat(prover.authenticate(oldCredential)).isNull();
        assertThat(prover.authenticate(keptCredential)).isEqualTo(Access.OPERATOR);
        assertProfilesWork("first", prover);
    }

    @Test
    void rotateAllEndsCredentialsTokensAndStandbys() throws IOException {
        Prover prover = startNode("first");
        addStandby("second");
        String oldCredential = readCredential("first", Access.OPERATOR);
        long oldToken = prover.getBudget().findLinkToken(64501);

        run("rotate all --config @first/node.toml");

        assertThat(prover.authenticate(oldCredential)).isNull();
        assertProfilesWork("first", prover);
        assertThat(listHosts(prover)).containsExactly(loadFingerprint("first"));
        assertThat(prover.getBudget().findLinkToken(64501)).isNotZero().isNotEqualTo(oldToken);
        assertThat(prover.getBudget().createReport().settings().guessLimit()).isZero();
        assertThat(prover.getPolicy()).isEqualTo(POLICY);
    }

    @ParameterizedTest
    @ValueSource(strings = {"credential operator", "all"})
    void failedRotationChangesNoFile(String subcommand) throws IOException {
        runInit("unadmitted", "64505");
        Map<Path, String> expected = readFiles("unadmitted");

        assertThat(runWithStatus(1, "rotate " + subcommand + " --config @unadmitted/node.toml"))
                .contains("not admitted", "nothing has changed");

        assertThat(readFiles("unadmitted")).isEqualTo(expected);
    }

    @Test
    void commandsChangeNoFileWithoutTheLog() throws IOException {
        stopLog();
        Map<Path, String> expected = readFiles("first");

        for (String command : List.of("rotate credential operator", "move")) {
            assertThat(runWithStatus(1, command + " --config @first/node.toml")).contains("needs the log");
        }

        assertThat(readFiles("first")).isEqualTo(expected);
    }
}
