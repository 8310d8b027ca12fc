package org.hopproof.lab.bench.federation;

import io.netty.channel.EventLoop;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.hopproof.core.proof.LeafAddress;
import org.hopproof.core.sealed.LookupIdBatch;
import org.hopproof.core.sealed.TokenKind;
import org.hopproof.lab.cluster.LinkToken;
import org.hopproof.lab.workload.LoadReport;
import org.hopproof.log.directory.Directory;
import org.hopproof.transport.SealedAnswerSource;

/**
 * The lookups that a light host's verifier would send for the links of a full table that it lacks: open-loop, and within the
 * window that its relays grant. The answers are counted and not opened. Confined to the host's event loop.
 */
final class TableLookups implements SealedAnswerSource.Listener {
    private static final long INTERVAL_MILLIS = 10;

    /** The sealed answer of {@code asn} about one of its providers. */
    record Link(int asn, int providerAsn, LinkToken token) {}

    private final LightHost host;
    private final EventLoop eventLoop;
    private final List<Link> links;
    private final int firstLinkIndex;
    private final int lookupCount;
    private final long startNanos = System.nanoTime();
    private final long durationNanos;
    private final CompletableFuture<Integer> result = new CompletableFuture<>();
    private final LeafAddress address = new LeafAddress();
    private final SealedAnswerSource source;
    private int sentCount;
    private int outstandingCount;
    private int timelyCount;

    private TableLookups(LightHost host, List<Link> links, int lookupCount, int seconds) {
        this.host = host;
        this.links = links;
        this.lookupCount = lookupCount;
        eventLoop = host.getEventLoop();
        firstLinkIndex = ThreadLocalRandom.current().nextInt(links.size());
        durationNanos = TimeUnit.SECONDS.toNanos(seconds);
        source = host.getEndpoint().createSource(eventLoop, this);
    }

    /** Looks up {@code lookupCount} of {@code links}. The result is the number that a relay answered by the deadline. */
    static CompletableFuture<Integer> start(LightHost host, List<Link> links, int lookupCount, int seconds) {
        return CompletableFuture.completedFuture(host)
                .thenComposeAsync(
                        unused -> {
                            TableLookups lookups = new TableLookups(host, links, lookupCount, seconds);
                            lookups.sendDueLookups();
                            return lookups.result;
                        },
                        host.getEventLoop());
    }

    private long getDelayNanos(int lookupIndex) {
        return System.nanoTime() - startNanos - durationNanos / lookupCount * lookupIndex;
    }

    private void sendDueLookups() {
        while (sentCount < lookupCount && getDelayNanos(sentCount) >= 0) {
            if (getDelayNanos(sentCount) <= LoadReport.DEADLINE_NANOS) {
                if (outstandingCount >= source.getWindowSize()) {
                    break;
                }
                outstandingCount += sendLookup(links.get((firstLinkIndex + sentCount) % links.size())) ? 1 : 0;
            }
            sentCount++;
        }
        if (sentCount == lookupCount && outstandingCount == 0) {
            result.complete(timelyCount);
        } else {
            eventLoop.schedule(this::sendDueLookups, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private boolean sendLookup(Link link) {
        Directory directory = host.getDirectory();
        int index = directory.findIndex(link.asn);
        if (index < 0 || directory.getEpoch(index) == 0) {
            return false;
        }
        directory.locateLeaf(index, directory.findIndex(link.providerAsn), address);
        ByteBuffer id = ByteBuffer.wrap(
                LookupIdBatch.deriveId(address, TokenKind.LINK, link.token.firstHalf(), link.token.secondHalf()));
        return source.requestSealedAnswer(
                link.asn, directory.getEpoch(index), id.getLong(), id.getLong(), address.getProofLength(), sentCount);
    }

    @Override
    public void onSealedAnswer(int tag, byte[] bytes, int offset, int length) {
        outstandingCount--;
        timelyCount += getDelayNanos(tag) <= LoadReport.DEADLINE_NANOS ? 1 : 0;
    }

    @Override
    public void onSealedMiss(int tag, boolean isAwaited) {
        outstandingCount--;
    }

    @Override
    public void onSealedBatchEnd() {}
}
