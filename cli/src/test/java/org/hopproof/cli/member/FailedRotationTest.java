package org.hopproof.cli.member;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.net.Database;
import org.hopproof.prover.Prover;
import org.hopproof.prover.store.Access;
import org.hopproof.prover.store.NodeStore;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailedRotationTest extends MemberTestBase {
    @ParameterizedTest
    @ValueSource(strings = {"credential operator", "all"})
    void profilesStillWorkIfTheStoreRejectsTheRequest(String subcommand) throws IOException {
        Prover prover = startNode(nodeDirectory);
        try (Database database = new Database(nodeDirectory.resolve("data").resolve(NodeStore.FILE_NAME))) {
            database.executeStatement("CREATE TRIGGER full_disk BEFORE INSERT ON secrets_requests"
                    + " BEGIN SELECT RAISE(ABORT, 'the disk is full'); END");
        }
        List<Path> originalFiles = listNodeFiles();
        Object[] arguments = Stream.concat(
                        Stream.of(subcommand.split(" ")), Stream.of("--config", getConfig(nodeDirectory)))
                .toArray();

        assertThatThrownBy(() -> runCommand(new RotateCommand(), arguments)).hasMessageContaining("the disk is full");
        assertThat(prover.authenticate(readCredential("operator.toml"))).isEqualTo(Access.OPERATOR);
        assertThat(prover.authenticate(readCredential("router.toml"))).isEqualTo(Access.ROUTER);
        assertThat(listNodeFiles()).containsExactlyInAnyOrderElementsOf(originalFiles);
    }

    private String readCredential(String fileName) throws IOException {
        return ClientProfile.load(nodeDirectory.resolve(fileName)).credential();
    }

    private List<Path> listNodeFiles() throws IOException {
        try (Stream<Path> files = Files.list(nodeDirectory)) {
            return files.toList();
        }
    }
}
