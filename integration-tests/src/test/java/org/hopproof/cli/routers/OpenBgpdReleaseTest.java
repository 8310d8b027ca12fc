package org.hopproof.cli.routers;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** OpenBGPD 7 and 8 have no common syntax for a role. The other tests run 7, so the files must not differ otherwise. */
class OpenBgpdReleaseTest {
    @ParameterizedTest
    @ValueSource(strings = {".conf", "-route-server.conf"})
    void theFilesOfBothReleasesDifferOnlyInTheSyntaxOfRoles(String suffix) throws IOException {
        assertThat(RouterLab.readShippedFile("filtering/openbgpd8" + suffix))
                .isEqualTo(RouterLab.readShippedFile("filtering/openbgpd" + suffix)
                        .replace("OpenBGPD 7 ", "OpenBGPD 8 ")
                        .replace("\"announce policy\" states", "\"role\" states")
                        .replaceAll("(?m)^( +)announce policy (\\w+)$", "$1role $2\n$1announce policy yes"));
    }
}
