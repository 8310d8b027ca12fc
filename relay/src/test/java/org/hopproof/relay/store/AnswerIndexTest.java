package org.hopproof.relay.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.relay.bundle.Bundle;
import org.hopproof.relay.bundle.BundleWriter;
import org.junit.jupiter.api.Test;

class AnswerIndexTest {
    private static final NetworkKeys KEYS = NetworkKeys.generate();

    private final AnswerIndex index = new AnswerIndex(1 << 24);

    /** The ids depend only on {@code seed}. */
    private static Bundle createBundle(int asn, int epoch, int seed, int entryCount) {
        byte[] root = ByteBuffer.allocate(32).putInt(seed).array();
        return new BundleWriter(asn, epoch, root, 48, entryCount).buildBundle(root, KEYS.getSigner(), new byte[32]);
    }

    /** Returns how many of the bundle's answers {@code index} finds, and checks each. */
    private static int countFoundAnswers(AnswerIndex index, Bundle bundle) {
        int entryCount = bundle.getEntryCount();
        AnswerIndex.Batch batch = new AnswerIndex.Batch(entryCount);
        long proverAndEpoch = (long) bundle.getHeader().getProver() << Integer.SIZE | bundle.getEpoch();
        for (int entry = 0; entry < entryCount; entry++) {
            batch.fingerprints[entry] =
                    index.computeFingerprint(proverAndEpoch, bundle.getIdHigh(entry), bundle.getIdLow(entry));
        }
        index.findAnswers(batch, entryCount);
        int foundCount = 0;
        for (int entry = 0; entry < entryCount; entry++) {
            if (batch.bodies[entry] != null) {
                byte[] answer = new byte[batch.getSealedLength(entry)];
                batch.bodies[entry].get(batch.getAnswerOffset(entry), answer);
                assertThat(answer).isEqualTo(bundle.copySealedAnswer(entry));
                foundCount++;
            }
        }
        return foundCount;
    }

    @Test
    void findsNearlyAllAnswersAfterGrowing() {
        List<Bundle> bundles = IntStream.range(0, 250)
                .mapToObj(network -> createBundle(-1 - network, 1, network, 64))
                .toList();
        IntStream.range(0, bundles.size()).forEach(network -> index.setBundle(network, bundles.get(network)));

        assertThat(bundles.stream()
                        .mapToInt(bundle -> countFoundAnswers(index, bundle))
                        .sum())
                .isGreaterThan(250 * 64 * 99 / 100);
    }

    @Test
    void findsAnIdOnlyUnderItsProverAndEpoch() {
        Bundle bundle = createBundle(1, 1, 0, 8);
        index.setBundle(0, bundle);

        assertThat(countFoundAnswers(index, bundle)).isEqualTo(8);
        assertThat(countFoundAnswers(index, createBundle(2, 1, 0, 8))).isZero();
        assertThat(countFoundAnswers(index, createBundle(1, 2, 0, 8))).isZero();
    }

    @Test
    void replacementAndRemovalLeaveNoEntry() {
        Bundle first = createBundle(1, 1, 0, 8);
        Bundle second = createBundle(1, 2, 1, 8);
        index.setBundle(0, first);
        index.setBundle(0, second);

        assertThat(countFoundAnswers(index, first)).isZero();
        assertThat(countFoundAnswers(index, second)).isEqualTo(8);

        index.setBundle(0, null);

        assertThat(countFoundAnswers(index, second)).isZero();
    }

    @Test
    void tableAtItsMemoryLimitLeavesEntriesOut() {
        AnswerIndex smallIndex = new AnswerIndex(2_048 * 16);
        Bundle bundle = createBundle(1, 1, 0, 8_192);
        smallIndex.setBundle(0, bundle);

        assertThat(countFoundAnswers(smallIndex, bundle)).isBetween(2_000, 2_048 + 16);
    }

    @Test
    void readerNeverCombinesAnEntryWithAnotherBundle() {
        List<Bundle> bundles = new ArrayList<>();
        IntStream.range(1, 4).forEach(epoch -> bundles.add(createBundle(1, epoch, epoch, 16 * epoch)));
        CompletableFuture<Void> writes = CompletableFuture.runAsync(() ->
                IntStream.range(0, 200_000).forEach(count -> index.setBundle(0, bundles.get(count % 3))));

        while (!writes.isDone()) {
            bundles.forEach(bundle -> countFoundAnswers(index, bundle));
        }

        writes.join();
    }
}
