package org.hopproof.core.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URL;
import java.net.URLClassLoader;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SecretHashTest {
    @Test
    void keyDiffersBetweenProcesses() throws Exception {
        URL[] locations = {
            SecretHash.class.getProtectionDomain().getCodeSource().getLocation(),
            it.unimi.dsi.fastutil.Hash.class
                    .getProtectionDomain()
                    .getCodeSource()
                    .getLocation()
        };
        try (URLClassLoader loader = new URLClassLoader(locations, ClassLoader.getPlatformClassLoader())) {
            Object otherHash = loader.loadClass(SecretHash.class.getName())
                    .getMethod("hashLong", long.class)
                    .invoke(null, 1L);
            assertThat(otherHash).isNotEqualTo(SecretHash.hashLong(1));
        }
    }

    @Test
    void regularKeysSpreadOverTheLowestAndHighestBits() {
        for (int keyShift = 0; keyShift <= 48; keyShift += 8) {
            for (int hashShift : new int[] {0, 24, 56}) {
                int[] counts = new int[256];
                for (long key = 0; key < 1 << 16; key++) {
                    counts[(int) (SecretHash.hashLong(key << keyShift) >>> hashShift) & 255]++;
                }
                // The mean is 256, and the standard deviation 16.
                assertThat(IntStream.of(counts).max().orElseThrow()).isLessThan(400);
            }
        }
    }

    @Test
    void lengthAndEveryElementChangeTheHash() {
        LongStream.Builder hashes = LongStream.builder();
        for (int length = 0; length < 20; length++) {
            for (int index = -1; index < length; index++) {
                int[] ints = new int[length + 1];
                ints[index + 1] = -1;
                byte[] bytes = new byte[length + 1];
                bytes[index + 1] = -1;
                hashes.add(SecretHash.hashInts(ints, 1, length + 1));
                hashes.add(~SecretHash.hashBytes(Arrays.copyOfRange(bytes, 1, length + 1)));
            }
        }
        assertThat(hashes.build()).doesNotHaveDuplicates();
    }
}
