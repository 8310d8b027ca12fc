package org.hopproof.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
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

    record Secrets(
            Map<String, String> passwords,
            List<String> names,
            byte[] seed,
            Double ratio,
            TimeUnit unit,
            Settings inner) {}

    /** Each form of value in each field, in both languages. */
    @Test
    void noErrorQuotesAValue() throws IOException {
        int errorCount = 0;
        for (String field : List.of("passwords", "names", "seed", "ratio", "unit", "inner")) {
            for (String form : List.of(
                    "%s",
                    "\"%s\"",
                    "\"%s\\p9\"",
                    "\u201C%s\u201D",
                    "\"%s %1$s!\"",
                    "\"%s",
                    "[\"%s\"]",
                    "[%s]",
                    "12%s",
                    "{ \"192.0.2.1\" = %s }",
                    "{ \"192.0.2.1\" = \"%s\\p\" }",
                    "{ \"192.0.2.1\" = [\"%s\"] }",
                    "{\"192.0.2.1\": %s}",
                    "\"a\" %s")) {
                String value = form.formatted("Xq7vK2");
                for (ObjectMapper mapper : List.of(Json.TOML, Json.MAPPER)) {
                    Path file = Files.writeString(
                            directory.resolve("secrets"),
                            (mapper.equals(Json.TOML) ? "%s = %s" : "{\"%s\": %s}").formatted(field, value));
                    Throwable error = catchThrowable(() -> Json.readFile(mapper, file, Secrets.class));
                    errorCount += error == null ? 0 : 1;
                    for (Throwable cause = error; cause != null; cause = cause.getCause()) {
                        assertThat(cause).hasMessageNotContaining("q7vK");
                    }
                }
            }
        }
        assertThat(errorCount).isGreaterThan(150);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "passwords = \"secret\" | passwords: expected a table of keys and values",
                "names = \"secret\" | names: expected a list",
                "seed = \"se cret\" | seed: expected Base64",
                "unit = \"secret\" | unit: expected one of nanoseconds,",
                "names = [\"se\\cret\"] | column 10 (text with a backslash needs single quotes)",
                "names = [\u201Csecret\u201D] | U+201C"
            })
    void namesTheCauseWithoutTheValue(String text, String expectedMessage) throws IOException {
        Path file = Files.writeString(directory.resolve("node.toml"), text);
        assertThatThrownBy(() -> Json.readFile(Json.TOML, file, Secrets.class)).hasMessageContaining(expectedMessage);
    }

    @Test
    void readsQuotedValuesAndAnIntegerAsADecimal() throws IOException {
        assertThat(readSettings("limit = \"3\"\nopen = \"true\"\nratio = 2")).isEqualTo(new Settings(3, true, 2.0));
    }
}
