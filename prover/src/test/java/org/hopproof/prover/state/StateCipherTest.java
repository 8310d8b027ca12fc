package org.hopproof.prover.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.crypto.Secrets;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.Identity;
import org.hopproof.prover.state.proto.EnforcementSettings;
import org.hopproof.prover.state.proto.ExemptionRule;
import org.hopproof.prover.state.proto.NetworkState;
import org.hopproof.prover.state.proto.Writer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateCipherTest {
    private final byte[] federationKey = Secrets.generateBytes(32);
    private final List<WriterKey> keys =
            Stream.generate(TestNetwork::generateKey).limit(4).toList();
    private final NetworkState state = StateCipher.assignPaddedLength(
            States.create(7, NetworkKeys.generate(), "a", "b").toBuilder()
                    .addAllWriters(keys.stream()
                            .map(key -> key.toWriter(Writer.Role.HOST))
                            .toList())
                    .build(),
            0);
    private final byte[] presharedKey = StateCipher.derivePresharedKey(state);
    private final StateCipher cipher = new StateCipher(federationKey, 7, presharedKey);

    @Test
    void eachWriterDecryptsAndNoOtherKey() throws IOException {
        byte[] ciphertext = cipher.encrypt(state);
        for (WriterKey key : keys) {
            assertThat(cipher.decrypt(ciphertext, List.of(key))).isEqualTo(state);
        }
        WriterKey otherSecret = new WriterKey(keys.get(0).getFingerprint(), Secrets.generateBytes(32));
        assertThatIOException()
                .isThrownBy(() -> cipher.decrypt(ciphertext, List.of(otherSecret, TestNetwork.generateKey())));
        assertThat(cipher.encrypt(state)).isNotEqualTo(ciphertext);
    }

    @Test
    void recordOfAnotherFederationNetworkOrPresharedKeyIsRejected() {
        for (StateCipher other : List.of(
                new StateCipher(Secrets.generateBytes(32), 7, presharedKey),
                new StateCipher(federationKey, 8, presharedKey),
                new StateCipher(federationKey, 7, Secrets.generateBytes(32)))) {
            assertThatIOException().isThrownBy(() -> cipher.decrypt(other.encrypt(state), keys));
        }
    }

    @Test
    void everyAlteredOrTruncatedCiphertextIsRejected() {
        byte[] ciphertext = cipher.encrypt(state);
        for (int offset = 0; offset < ciphertext.length; offset += offset < 4 ? 1 : 13) {
            byte[] altered = ciphertext.clone();
            altered[offset] ^= (byte) (1 << (offset % 7));
            byte[] truncated = Arrays.copyOf(ciphertext, offset);
            assertThatIOException()
                    .as("offset %d", offset)
                    .isThrownBy(() -> cipher.decrypt(altered, keys.subList(0, 1)));
            assertThatIOException().isThrownBy(() -> cipher.decrypt(truncated, keys));
        }
    }

    @Test
    void lengthIsAPowerOfTwoThatNeverFalls() throws IOException {
        assertThat(cipher.encrypt(state)).hasSize(2048);
        NetworkState large = state;
        for (int count = 100; count < 700; count += 7) {
            Policy policy = new Policy(
                    7,
                    new int[0],
                    new int[0],
                    new Random(count).ints(count, 8, 400_000).toArray());
            large = StateCipher.assignPaddedLength(PolicyChanges.replacePolicy(state, policy, 0), 0);
            byte[] ciphertext = cipher.encrypt(large);
            assertThat(ciphertext.length).isIn(2048, 4096);
            assertThat(cipher.decrypt(ciphertext, keys)).isEqualTo(large);
        }
        assertThat(cipher.encrypt(StateCipher.assignPaddedLength(
                        large.toBuilder().clearPolicy().build(), 0)))
                .hasSize(4096);
    }

    private NetworkState addExemptions(int count, boolean areRandom) {
        EnforcementSettings.Builder settings = EnforcementSettings.newBuilder();
        for (int index = 0; index < count; index++) {
            String comment = areRandom
                    ? HexFormat.of().formatHex(Secrets.generateBytes(250))
                    : ("ticket " + index + " ").repeat(40);
            settings.addExemptions(
                    ExemptionRule.newBuilder().setId("id" + index).setComment(comment));
        }
        return state.toBuilder().setEnforcement(settings).build();
    }

    @Test
    void recordPastTheLimitIsCompressedOrRefused() throws IOException {
        NetworkState large = StateCipher.assignPaddedLength(addExemptions(10_000, false), 0);
        assertThat(large.getSerializedSize()).isGreaterThan(4 * StateCipher.MAX_LENGTH);
        assertThat(cipher.decrypt(cipher.encrypt(large), keys).equals(large)).isTrue();
        assertThatThrownBy(() -> StateCipher.assignPaddedLength(addExemptions(5000, true), 0))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("the limit is 1048576");
    }

    @Test
    void keysSurviveTheirFileAndDeriveFromTheSeedAlone(@TempDir Path directory) throws IOException {
        NetworkKeys networkKeys = NetworkKeys.fromBytes(new byte[NetworkKeys.LENGTH]);
        WriterKey.deriveRecoveryIdentity(networkKeys).save(directory.resolve("key.pem"));
        Writer writer = new WriterKey(Identity.load(directory.resolve("key.pem"))).toWriter(Writer.Role.RECOVERY);
        assertThat(new WriterKey(WriterKey.deriveRecoveryIdentity(networkKeys)).toWriter(Writer.Role.RECOVERY))
                .isEqualTo(writer);
        // Stored records list these keys, so the derivation must never change.
        assertThat(HexFormat.of()
                        .formatHex(writer.getFingerprint()
                                .concat(writer.getEncryptionKey())
                                .toByteArray()))
                .isEqualTo("f27fa66fcd5b9764c7bee9b7bf9c240c235d13f41c471f109406133d90d18d62"
                        + "57be9b702c626ee2b386918a6397e93fe091ba68087fb0329a8f9fc7c257524f");
    }
}
