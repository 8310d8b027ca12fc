package org.hopproof.daemon;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.hopproof.core.BadInputException;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RouterSettingsTest {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "[[bgp]];asn = 64510|routers is missing",
                "[[bmp]];routers = ['::1']|asn is missing",
                "[[bmp]];asn = 1;routers = ['router.example']|'router.example' is not an IP address",
                "[[bgp]];asn = 1;routers = ['::1'];max_routes = 0|max_routes 0 is outside"
            })
    void namesTheUnusableSetting(String lines, String expectedError, @TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("node.toml"), lines.replace(';', '\n'));
        assertThatThrownBy(() -> NodeConfig.load(file))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(expectedError);
    }
}
