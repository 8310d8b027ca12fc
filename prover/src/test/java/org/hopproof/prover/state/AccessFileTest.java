package org.hopproof.prover.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.hopproof.core.BadInputException;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.prover.state.proto.NetworkState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AccessFileTest {
    private static final int LARGE_ASN = (int) 4_200_000_000L;

    private final NetworkState firstRecord = States.create(LARGE_ASN, NetworkKeys.generate(), "router", "operator");

    @TempDir
    Path directory;

    private AccessFile saveAndLoad(AccessFile content) throws IOException {
        content.save(directory.resolve("access.json"));
        return AccessFile.load(directory.resolve("access.json"));
    }

    @Test
    void hostKeepsTheFirstRecordUntilTheLogHasOne() throws IOException {
        AccessFile file = saveAndLoad(AccessFile.createForHost(List.of(AccessFile.Network.ofNew(firstRecord))));
        NetworkOrigin created = saveAndLoad(file.withoutFirstRecords(asn -> false))
                .listOrigins()
                .get(0);
        assertThat(created.createRecord(null)).isEqualTo(firstRecord);

        NetworkOrigin existing = saveAndLoad(file.withoutFirstRecords(asn -> asn == LARGE_ASN))
                .listOrigins()
                .get(0);
        assertThat(existing).isInstanceOf(NetworkOrigin.Existing.class);
        assertThat(existing.asn()).isEqualTo(LARGE_ASN);
        assertThat(existing.getPresharedKey()).isEqualTo(created.getPresharedKey());
        assertThatThrownBy(file::deriveIdentity).hasMessageContaining("neither a recovery key nor an invitation");
    }

    @Test
    void recoveryKeyHasNoRecordAndKeepsItsIdentity() throws IOException {
        AccessFile key = AccessFile.generateKey(List.of(new NetworkOrigin.Created(firstRecord)));
        assertThat(saveAndLoad(key).deriveIdentity().getFingerprint())
                .isEqualTo(key.deriveIdentity().getFingerprint());
        assertThat(directory.resolve("access.json")).content().doesNotContain("first_record");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "version" : 1       | "version" : 2           | version 2
            4200000000          | 5200000000              | 5200000000
            4200000000          | null                    | asn is missing
            4200000000          | 7                       | another network
            "preshared_key" : " | "preshared_key" : "AAAA | preshared_key
            "first_record" : "  | "first_record" : "////  | damaged
            """)
    void damagedFileIsRefusedWithTheCause(String text, String replacement, String expectedMessage) throws IOException {
        Path file = directory.resolve("access.json");
        AccessFile.createForHost(List.of(AccessFile.Network.ofNew(firstRecord))).save(file);
        Files.writeString(file, Files.readString(file).replace(text, replacement));
        assertThatThrownBy(() -> AccessFile.load(file).listOrigins())
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(expectedMessage);
    }
}
