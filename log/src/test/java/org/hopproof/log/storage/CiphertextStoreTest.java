package org.hopproof.log.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.hopproof.log.register.CiphertextHash;
import org.hopproof.log.register.Register;
import org.hopproof.log.register.Writers;
import org.hopproof.net.Fingerprint;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CiphertextStoreTest {
    private static final int ASN = 64500;

    @TempDir
    Path root;

    private static byte[] createBytes(String name) {
        return name.repeat(500).getBytes(ISO_8859_1);
    }

    private static CiphertextHash hashBytes(String name) {
        return CiphertextHash.of(ASN, createBytes(name));
    }

    private static List<Register> createRegisters(String... names) {
        return Stream.of(names)
                .map(name -> new Register(
                        ASN, hashBytes(name), Writers.of(new Fingerprint("a".repeat(64))), List.of(), new byte[0]))
                .toList();
    }

    private static void addAndFlush(CiphertextStore store, String... names) throws IOException {
        Stream.of(names).forEach(name -> store.addCiphertext(hashBytes(name), createBytes(name)));
        store.flush();
    }

    private String readFile() throws IOException {
        return Files.readString(root.resolve(CiphertextStore.FILE_NAME), ISO_8859_1);
    }

    @Test
    void ciphertextIsDeletedOnlyOnceTwoSnapshotsAndTheLaterEntriesOmitIt() throws IOException {
        try (CiphertextStore store = new CiphertextStore(root)) {
            addAndFlush(store, "stable", "first");
            store.startGeneration(createRegisters("stable", "first"));
            addAndFlush(store, "second");
            store.startGeneration(createRegisters("stable", "second"));
            store.deleteGarbage();
            assertThat(store.findCiphertext(ASN, hashBytes("first"))).isEqualTo(createBytes("first"));

            store.startGeneration(createRegisters("stable", "second"));
            addAndFlush(store, "third");
            store.deleteGarbage();
        }

        assertThat(readFile()).doesNotContain("firstfirst");
        try (CiphertextStore store = new CiphertextStore(root)) {
            assertThat(store.markRegisters(createRegisters("stable", "first", "second", "third")))
                    .containsExactly(new CiphertextStore.Key(ASN, hashBytes("first")));
        }
    }

    @Test
    void garbageThatIsAddedAgainSurvivesItsDeletion() throws IOException {
        try (CiphertextStore store = new CiphertextStore(root)) {
            addAndFlush(store, "first");
            store.startGeneration(List.of());
            store.startGeneration(List.of());
            addAndFlush(store, "first");
            store.deleteGarbage();

            assertThat(store.findCiphertext(ASN, hashBytes("first"))).isEqualTo(createBytes("first"));
        }
    }

    @Test
    void damagedCiphertextFailsAloneAndIsMissingUntilItIsAddedAgain() throws IOException {
        try (CiphertextStore store = new CiphertextStore(root)) {
            addAndFlush(store, "first", "second");
        }
        Files.writeString(
                root.resolve(CiphertextStore.FILE_NAME),
                readFile().replaceFirst("firstfirst", "firstfixst"),
                ISO_8859_1);

        try (CiphertextStore store = new CiphertextStore(root)) {
            assertThat(store.findCiphertext(ASN, hashBytes("first"))).isNull();
            assertThat(store.findCiphertext(ASN, hashBytes("second"))).isEqualTo(createBytes("second"));
            assertThat(store.listMissing()).hasSize(1);
            addAndFlush(store, "first");
            assertThat(store.listMissing()).isEmpty();
        }
        try (CiphertextStore store = new CiphertextStore(root)) {
            assertThat(store.findCiphertext(ASN, hashBytes("first"))).isEqualTo(createBytes("first"));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 16_384})
    void fileWithAnOverwrittenPageIsKeptAsideAndTheStoreStartsEmpty(int offset) throws IOException {
        try (CiphertextStore store = new CiphertextStore(root)) {
            addAndFlush(store, "first");
        }
        byte[] content = readFile().getBytes(ISO_8859_1);
        Arrays.fill(content, offset, offset + 100, (byte) 7);
        Files.write(root.resolve(CiphertextStore.FILE_NAME), content);

        try (CiphertextStore store = new CiphertextStore(root)) {
            assertThat(store.markRegisters(createRegisters("first"))).hasSize(1);
            addAndFlush(store, "first");
            assertThat(store.findCiphertext(ASN, hashBytes("first"))).isEqualTo(createBytes("first"));
        }
        assertThat(root.resolve(CiphertextStore.FILE_NAME + ".corrupt")).hasBinaryContent(content);
    }
}
