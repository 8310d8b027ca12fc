package org.hopproof.verifier;

import io.netty.channel.EventLoop;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.hopproof.core.commitment.OwnCommitment;
import org.hopproof.core.sealed.LookupIdBatch;
import org.hopproof.log.directory.Directory;
import org.hopproof.transport.SealedAnswerSource;

/** Serves every member's sealed answers of its current epoch. */
final class SimulatedRelay implements SealedAnswerSource.Factory {
    /** Applied to each sealed answer. Null is a miss. */
    UnaryOperator<byte[]> answerFilter = UnaryOperator.identity();

    /** The networks of which it has no bundle. */
    final Set<Integer> unsealedAsns = new HashSet<>();

    boolean isConnected = true;
    int windowSize = SealedAnswerSource.INITIAL_WINDOW_SIZE;
    boolean isAwaited;

    /** The next lookups that end as timeouts. */
    int timeoutCount;

    int delayMillis = 1;
    int lookupCount;
    private final SimulatedFederation federation;

    SimulatedRelay(SimulatedFederation federation) {
        this.federation = federation;
    }

    static long getSecondHalf(int asn, int neighbor) {
        return SimulatedProver.getLinkToken(asn, neighbor) | 1L << 55;
    }

    @Override
    public SealedAnswerSource createSource(EventLoop eventLoop, SealedAnswerSource.Listener listener) {
        return new SealedAnswerSource() {
            @Override
            public int getWindowSize() {
                return windowSize;
            }

            @Override
            public boolean requestSealedAnswer(
                    int prover, int epoch, long idHigh, long idLow, int prefixLength, int tag) {
                if (!isConnected) {
                    return false;
                }
                lookupCount++;
                byte[] answer = findAnswer(
                        prover,
                        epoch,
                        ByteBuffer.allocate(LookupIdBatch.ID_LENGTH)
                                .putLong(idHigh)
                                .putLong(idLow)
                                .array(),
                        prefixLength);
                eventLoop.schedule(() -> deliverOutcome(listener, tag, answer), delayMillis, TimeUnit.MILLISECONDS);
                return true;
            }
        };
    }

    private void deliverOutcome(SealedAnswerSource.Listener listener, int tag, byte[] answer) {
        if (timeoutCount > 0) {
            timeoutCount--;
            listener.onSealedTimeout(tag);
        } else if (answer == null) {
            listener.onSealedMiss(tag, isAwaited);
        } else {
            listener.onSealedAnswer(tag, answer, 0, answer.length);
        }
        listener.onSealedBatchEnd();
    }

    private byte[] findAnswer(int prover, int epoch, byte[] id, int prefixLength) {
        Directory directory = federation.log.getDirectory();
        OwnCommitment commitment = federation.provers.get(prover).findCommitment(epoch, directory);
        if (commitment == null
                || directory.getEpoch(directory.findIndex(prover)) == 0
                || unsealedAsns.contains(prover)) {
            return null;
        }
        byte[] entry = federation.provers.get(prover).findSealedAnswer(id, directory);
        return entry == null ? null : answerFilter.apply(Arrays.copyOf(entry, prefixLength));
    }
}
