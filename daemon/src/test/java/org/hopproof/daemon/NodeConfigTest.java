package org.hopproof.daemon;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.hopproof.core.BadInputException;
import org.hopproof.prover.HostFiles;
import org.hopproof.prover.budget.BudgetSettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeConfigTest {
    @TempDir
    Path directory;

    private NodeConfig loadText(String text) throws IOException {
        return NodeConfig.load(Files.writeString(directory.resolve("node.toml"), text));
    }

    @Test
    void listensOnLoopbackAndResolvesPathsBesideTheFileByDefault() throws IOException {
        NodeConfig config = loadText("\uFEFF# nothing\r\n");
        assertThat(config.peerListen.host()).isEqualTo("127.0.0.1");
        assertThat(config.streamListen.host()).isEqualTo("127.0.0.1");
        assertThat(config.http.listen().host()).isEqualTo("127.0.0.1");
        assertThat(config.resolvePath(config.dataDirectory)).isEqualTo(directory.resolve("data"));
    }

    @Test
    void rejectsAnEmptyFile() {
        assertThatThrownBy(() -> loadText("\uFEFF\r\n")).hasMessageContaining("is empty");
    }

    @Test
    void rejectsAnEmptyValueInPlaceOfItsDefault() {
        for (String key : new String[] {"threads", "budget", "budget.guess_limit", "budget.disclosure_limit", "bmp"}) {
            for (String value : new String[] {"", " "}) {
                assertThatThrownBy(() -> loadText(key + " = '" + value + "'"), "%s = '%s'", key, value)
                        .hasMessageContaining(key.replace(".", ": ") + ": ");
            }
        }
    }

    @Test
    void ignoresTheRemovedPublicThreshold() throws IOException {
        assertThat(loadText("budget.public_threshold = 1000\nbudget.guess_limit = 8").budget)
                .isEqualTo(new BudgetSettings(8, 16, null));
    }

    @Test
    void readsAQuotedNumber() throws IOException {
        assertThat(loadText("budget.guess_limit = '0'").budget.guessLimit()).isZero();
    }

    @Test
    void keepsEveryValueThroughSaveAndLoad() throws IOException {
        NodeConfig config = loadText("""
                threads = 3
                peer_listen = "[::]:1"
                peer_address = "node.example:2"
                [budget]
                guess_limit = 0
                [verifier]
                refresh_at_once = true
                [[bmp]]
                asn = 4200000000
                routers = ["192.0.2.1"]
                """);
        config.save(directory.resolve("copy.toml"));
        assertThat(NodeConfig.load(directory.resolve("copy.toml")))
                .usingRecursiveComparison()
                .isEqualTo(config);
    }

    @Test
    void mergesAppendedTablesIntoASavedFile() throws IOException {
        String session = "[[bmp]]\nasn = 64510\nrouters = [\"192.0.2.1\"]\n";
        Path file = directory.resolve("saved.toml");
        loadText("http.listen = '127.0.0.1:9'\nhttp.host_names = ['a.example']\n" + session)
                .save(file);
        String saved = Files.readString(file);
        NodeConfig config =
                loadText(saved + "[http]\nhost_names = ['b.example']\n[budget]\nguess_limit = 0\n" + session);
        assertThat(config.http.listen().port()).isEqualTo(9);
        assertThat(config.http.hostNames()).contains("b.example").doesNotContain("a.example");
        assertThat(config.budget.guessLimit()).isZero();
        assertThat(config.bmp).hasSize(2);
        assertThatThrownBy(() -> loadText(saved + "[leaks]\nwebhook_url = x\n"))
                .hasMessageContaining("line " + (saved.lines().count() + 2));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "thread = 3 | thread",
                "threads = -1 | threads -1",
                "budget.guess_limit = 2.500 | guess_limit: expected an integer",
                "threads = '4 cores' | threads: expected an integer",
                "version = 2 | version 2",
                "stream_listen = \"8473\" | is not host:port",
                "peer_listen = \"0.0.0.0:8472\" | set peer_address"
            })
    void namesTheFileAndTheBadValue(String text, String expectedMessage) {
        assertThatThrownBy(() -> loadText(text))
                .isInstanceOf(BadInputException.class)
                .hasMessageContainingAll("node.toml", expectedMessage);
    }

    @Test
    void fileOfAStandbyOfVersion040LoadsAndHasTheKeysBesideIt(@TempDir Path parent) throws IOException {
        Path file = Files.writeString(parent.resolve("node.toml"), "replication_listen = \"0.0.0.0:8475\"\n");

        assertThat(NodeConfig.load(file).resolveFiles()).isEqualTo(new HostFiles(parent, parent.resolve("data")));
    }
}
