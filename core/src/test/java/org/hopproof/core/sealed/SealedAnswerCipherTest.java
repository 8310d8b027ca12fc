package org.hopproof.core.sealed;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.GeneralSecurityException;
import java.util.HexFormat;
import java.util.Random;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.hopproof.core.crypto.Sha256;
import org.junit.jupiter.api.Test;

/** The expected values are from Python's hashlib and {@code openssl enc -aes-128-ctr}. */
class SealedAnswerCipherTest {
    @Test
    void derivationAndKeyStreamMatchTheFormatOnEveryCall() {
        SealedAnswerCipher cipher = new SealedAnswerCipher();
        byte[] root = new byte[Sha256.LENGTH];
        for (int index = 0; index < root.length; index++) {
            root[index] = (byte) index;
        }
        byte[] idAndKey = new byte[Sha256.LENGTH];
        byte[] sealed = new byte[SealedAnswerCipher.getSealedLength(40_000)];
        for (int call = 0; call < 2; call++) {
            cipher.deriveIdAndKey(0xF1020304050607L, 0x81828384858687L, 0xFA56EA00, 64500, root, idAndKey, 0);
            cipher.applyKeyStream(idAndKey, SealedAnswerCipher.ID_LENGTH, new byte[689], 0, 689, sealed, 0);

            assertThat(HexFormat.of().formatHex(idAndKey))
                    .isEqualTo("f01fc7913d5280d9d880d1d16539cfcd1b60abde27863e9ec55304e81eb7c311");
            assertThat(HexFormat.of().formatHex(Sha256.hash(sealed)))
                    .isEqualTo("1574e3793a8081e87316980daa03c79c052da8f71aed46bd881ccee1f88edd51");
        }
    }

    @Test
    void matchesTheCounterModeOfTheJdkAtAnyLengthAndOffset() throws GeneralSecurityException {
        Random random = new Random(1);
        SealedAnswerCipher cipher = new SealedAnswerCipher();
        Cipher reference = Cipher.getInstance("AES/CTR/NoPadding");
        byte[] key = new byte[SealedAnswerCipher.KEY_LENGTH];
        for (int call = 0; call < 500; call++) {
            int length = random.nextInt(call % 2 == 0 ? 40 : 5_000);
            int offset = random.nextInt(9);
            byte[] actual = new byte[offset + length + 9];
            random.nextBytes(key);
            random.nextBytes(actual);
            byte[] expected = actual.clone();
            reference.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(key, "AES"), new IvParameterSpec(new byte[16]));
            reference.doFinal(actual, offset, length, expected, offset);

            cipher.applyKeyStream(key, 0, actual, offset, length, actual, offset);

            assertThat(actual).isEqualTo(expected);
        }
    }
}
