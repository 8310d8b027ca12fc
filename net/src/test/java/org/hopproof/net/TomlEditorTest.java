package org.hopproof.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.IntNode;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.hopproof.core.BadInputException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class TomlEditorTest {
    static Stream<List<String>> listEdits() {
        return Stream.of(
                List.of("budget.limit = 64 # was 32\n", "budget.limit = 8 # was 32\n"),
                List.of("\uFEFF# é\r\n[budget]\r\n\"limit\"=1_000\r\n", "\uFEFF# é\r\n[budget]\r\n\"limit\"=8\r\n"),
                List.of("budget = { own_limit = 9, limit = 9 }", "budget = { own_limit = 9, limit = 8 }"),
                List.of(
                        "# limit = 1\nurl = 'limit=2'\n[other]\nlimit = 3\n[budget]\nlimit = 4\n",
                        "# limit = 1\nurl = 'limit=2'\n[other]\nlimit = 3\n[budget]\nlimit = 8\n"),
                List.of("budget.limit = 1\n[budget]\nlimit = 2\n", "budget.limit = 1\n[budget]\nlimit = 8\n"),
                List.of(
                        "# [budget]\n[budget] # why\n# limit = 1",
                        "# [budget]\n[budget] # why\nlimit = 8\n# limit = 1"),
                List.of("[budget]\r\nother = 1\r\n", "[budget]\r\nlimit = 8\r\nother = 1\r\n"),
                List.of("# why\nbudget.other = 1\n", "# why\nbudget.limit = 8\nbudget.other = 1\n"),
                List.of("budget = {other = 1}\n", "budget = {limit = 8, other = 1}\n"),
                List.of("budget = {}\n", "budget = {limit = 8}\n"),
                List.of("version = 1\n[[bgp]] # end", "version = 1\n[[bgp]] # end\n[budget]\nlimit = 8\n"));
    }

    @ParameterizedTest
    @MethodSource("listEdits")
    void changesNothingButTheValue(List<String> beforeAndAfter) throws IOException {
        assertThat(TomlEditor.setValue(beforeAndAfter.get(0), "budget", "limit", IntNode.valueOf(8)))
                .isEqualTo(beforeAndAfter.get(1));
    }

    /** No pattern matches the escaped key, and every other edit would define it twice. */
    @Test
    void refusesAKeyThatItCannotLocate() {
        assertThatThrownBy(() ->
                        TomlEditor.setValue("[budget]\n\"\\u006cimit\" = 64\n", "budget", "limit", IntNode.valueOf(8)))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("set limit = 8");
    }
}
