package org.hopproof.log.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.hopproof.log.client.InMemoryLog;
import org.hopproof.log.register.CiphertextHash;
import org.hopproof.log.register.LogState;
import org.hopproof.log.register.Register;
import org.hopproof.log.register.RegisterTable;
import org.hopproof.log.register.Writers;
import org.hopproof.net.Fingerprint;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotCodecTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 1024, 2500})
    void stateKeepsItsDirectoryRegistersAndDigests(int registerCount) {
        InMemoryLog log = new InMemoryLog();
        log.listAsns(1, 2);
        Fingerprint host = new Fingerprint("a".repeat(64));
        Fingerprint recovery = new Fingerprint("b".repeat(64));
        RegisterTable registers = RegisterTable.of(IntStream.rangeClosed(1, registerCount)
                .mapToObj(asn -> new Register(
                        -asn,
                        CiphertextHash.of(asn, new byte[1]),
                        Writers.of(recovery, host),
                        List.of(host),
                        new byte[32]))
                .toList());

        LogState decoded =
                SnapshotCodec.decodeState(SnapshotCodec.encodeState(new LogState(log.getDirectory(), registers)));

        assertThat(decoded.directory().getHead()).isEqualTo(log.getDirectory().getHead());
        assertThat(decoded.registers().listRegisters()).hasSize(registerCount).allSatisfy(register -> {
            assertThat(register.hash())
                    .isEqualTo(registers.findRegister(register.asn()).hash());
            assertThat(register.writers()).isEqualTo(Writers.of(recovery, host));
            assertThat(register.signingKey()).hasSize(32);
        });
        assertThat(decoded.registers().getDigest(host)).isEqualTo(registers.getDigest(host));
        assertThat(decoded.registers().getDigest(recovery)).isEqualTo(CiphertextHash.ZERO);
    }
}
