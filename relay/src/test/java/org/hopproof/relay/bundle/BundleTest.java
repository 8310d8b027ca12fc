package org.hopproof.relay.bundle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.hopproof.core.proof.Proofs;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.SigningKey;
import org.junit.jupiter.api.Test;

class BundleTest {
    private static final int SEALED_LENGTH = 40;
    private static final byte[] FEDERATION_KEY = new byte[32];
    private static final byte[] ROOT = new byte[32];

    private final SigningKey signer = SigningKey.generate();
    private final Random random = new Random(1);

    /** The first {@code equalPrefixLength} bytes of all ids are equal. */
    private List<byte[]> createEntries(int count, int equalPrefixLength) {
        List<byte[]> entries = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            byte[] entry = new byte[16 + SEALED_LENGTH];
            random.nextBytes(entry);
            Arrays.fill(entry, 0, equalPrefixLength, (byte) 0x90);
            entries.add(entry);
        }
        return entries;
    }

    private Bundle buildBundle(List<byte[]> entries, int entryCount, int seed) {
        BundleWriter writer = new BundleWriter(64500, 3, ROOT, SEALED_LENGTH, entryCount);
        entries.forEach(entry -> writer.addEntry(entry, 0, entry, 16));
        return writer.buildBundle(new byte[] {(byte) seed}, signer, FEDERATION_KEY);
    }

    @Test
    void findsEveryEntryAndNoOtherId() throws IOException {
        for (int count : new int[] {0, 1, 2, 5, 32, 1000}) {
            for (int equalPrefixLength : new int[] {0, 10}) {
                List<byte[]> entries = createEntries(count, equalPrefixLength);
                Bundle bundle =
                        Bundle.fromBytes(buildBundle(entries, count * 3 / 2, 1).toBytes());
                for (byte[] entry : entries) {
                    ByteBuffer id = ByteBuffer.wrap(entry);
                    assertThat(bundle.copySealedAnswer(bundle.findEntry(id.getLong(0), id.getLong(8))))
                            .isEqualTo(Arrays.copyOfRange(entry, 16, entry.length));
                    assertThat(bundle.findEntry(id.getLong(0), id.getLong(8) + 1))
                            .isEqualTo(-1);
                }
                assertThat(bundle.findEntry(0, 0)).isEqualTo(-1);
                assertThat(bundle.findEntry(-1, -1)).isEqualTo(-1);
            }
        }
    }

    @Test
    void bytesDependOnTheSeedButNotOnTheOrderOfEntries() {
        List<byte[]> entries = createEntries(5, 0);
        byte[] expected = buildBundle(entries, 16, 1).toBytes();
        Collections.reverse(entries);
        assertThat(buildBundle(entries, 16, 1).toBytes()).isEqualTo(expected);
        assertThat(buildBundle(entries, 16, 2).toBytes()).isNotEqualTo(expected);
    }

    @Test
    void detectsEveryAlteredByte() {
        byte[] bytes = buildBundle(createEntries(2, 0), 4, 1).toBytes();
        assertThat(isAuthentic(bytes)).isTrue();
        assertThat(isAuthentic(Arrays.copyOf(bytes, bytes.length - 1))).isFalse();
        assertThat(isAuthentic(new byte[0])).isFalse();
        for (int index = 0; index < bytes.length; index++) {
            byte[] altered = bytes.clone();
            altered[index] ^= 1;
            assertThat(isAuthentic(altered)).as("index %d", index).isFalse();
        }
    }

    private static boolean isAuthentic(byte[] bytes) {
        try {
            return Bundle.fromBytes(bytes).getHeader().verifySignature(FEDERATION_KEY);
        } catch (IOException e) {
            return false;
        }
    }

    @Test
    void limitsCoverTheLargestDirectory() {
        assertThat(Proofs.getPaddedLength(Directory.MAX_SIZE)).isLessThanOrEqualTo(BundleHeader.MAX_SEALED_LENGTH);
        assertThat(Proofs.getPaddedLength(1)).isGreaterThanOrEqualTo(BundleHeader.MIN_SEALED_LENGTH);
        assertThatThrownBy(() -> buildBundle(List.of(), BundleHeader.MAX_ENTRY_COUNT + 1, 1))
                .isInstanceOf(IllegalArgumentException.class);
    }
}
