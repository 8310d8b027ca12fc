package org.hopproof.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.hopproof.core.BadInputException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JsonTest {
    record Settings(Integer limit, Boolean open, Double ratio) {}

    @TempDir
    Path directory;

    private Settings readSettings(String text) throws IOException {
        return Json.readFile(Json.TOML, Files.writeString(directory.resolve("node.toml"), text), Settings.class);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "limit = \"null\" | limit: expected an integer",
                "open = 2 | open: expected true or false",
                "open = \"null\" | open: expected true or false"
            })
    void rejectsAValueOfAnotherType(String text, String expectedMessage) {
        assertThatThrownBy(() -> readSettings(text))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void readsQuotedValuesAndAnIntegerAsADecimal() throws IOException {
        assertThat(readSettings("limit = \"3\"\nopen = \"true\"\nratio = 2")).isEqualTo(new Settings(3, true, 2.0));
    }
}
