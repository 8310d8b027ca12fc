package org.hopproof.lab.collusion;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.sealed.LookupToken;
import org.hopproof.core.sealed.TokenKind;
import org.hopproof.lab.cluster.LinkToken;
import org.hopproof.lab.topology.Topology;
import org.hopproof.log.directory.SigningKey;
import org.hopproof.relay.bundle.BundleWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The checks on an archive, against bundles with known defects. */
class BundleArchiveTest {
    private static final LinkToken TOKEN = new LinkToken(11, 22);
    private static final Topology TOPOLOGY =
            new Topology(List.of(new Policy(1, new int[] {2}, new int[0], new int[0])));

    private final BundleArchive archive = new BundleArchive();

    @ParameterizedTest
    @CsvSource({
        "22, true, 4,",
        "0, true, 4, without their token",
        "22, false, 4, repeat",
        "22, true, 5, size",
        "22, true, 2, size"
    })
    void defectOfTheSecondEpochIsReported(long secondHalf, boolean isEncrypted, int entryCount, String expected) {
        addBundle(1, TOKEN.secondHalf(), true, 4);
        addBundle(2, secondHalf, isEncrypted, entryCount);

        assertThat(archive.analyzeBundles(TOPOLOGY, (asn, neighborAsn) -> TOKEN).findViolations())
                .hasSize(expected == null ? 0 : 1)
                .allMatch(violation -> violation.contains(expected));
    }

    @Test
    void lookupTokenThatFindsALinkEntryIsReported() {
        addBundle(1, TOKEN.secondHalf(), true, 4);
        archive.addLookupToken(1, 3, new LookupToken(TOKEN.firstHalf(), TOKEN.secondHalf()));

        assertThat(archive.analyzeBundles(TOPOLOGY, (asn, neighborAsn) -> TOKEN).findViolations())
                .singleElement()
                .asString()
                .contains("without their token");
    }

    @Test
    void emptyArchiveIsReported() {
        assertThat(archive.analyzeBundles(TOPOLOGY, (asn, neighborAsn) -> TOKEN).findViolations())
                .hasSize(1);
    }

    private void addBundle(int epoch, long secondHalf, boolean isEncrypted, int entryCount) {
        byte[] root = Sha256.hash(new byte[] {(byte) epoch});
        byte[] id = BundleArchive.deriveId(1, 2, root, TokenKind.LINK, TOKEN.firstHalf(), secondHalf);
        byte[] answer = new byte[64];
        if (isEncrypted) {
            new Random(epoch).nextBytes(answer);
        }
        BundleWriter writer = new BundleWriter(1, epoch, root, answer.length, entryCount);
        writer.addEntry(id, 0, answer, 0);
        new Random(-epoch).nextBytes(answer);
        writer.addEntry(BundleArchive.deriveId(1, 2, root, TokenKind.LOOKUP, 33, 44), 0, answer, 0);
        archive.addLookupToken(1, 2, new LookupToken(33, 44));
        SigningKey key = SigningKey.generate();
        archive.addBundle(writer.buildBundle(root, key, key.getPublicKey()), root);
    }
}
