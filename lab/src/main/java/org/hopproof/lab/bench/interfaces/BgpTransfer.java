package org.hopproof.lab.bench.interfaces;

import java.io.IOException;
import org.hopproof.core.path.Update;
import org.hopproof.formats.bgp.Family;
import org.hopproof.formats.bgp.UpdateParser;
import org.hopproof.net.Address;
import org.hopproof.router.synthetic.TableEncoder;

/** Plays a router in strict mode, which gets every route back with its verdict. First verdicts count. */
final class BgpTransfer implements Transfer {
    /** Well above the average length of an UPDATE with one route and its link tokens. */
    private static final int RETURNED_BYTES_PER_ROUTE = 512;

    private final TableEncoder encoder;
    private final Address address;
    private final TableSender sender;
    private final byte[] verdicts;
    private final long[] latencyNanos;
    private final RecordedInput returnedBytes;

    BgpTransfer(TableEncoder encoder, Address address, int routesPerSecond) {
        this.encoder = encoder;
        this.address = address;
        sender = new TableSender(encoder.encodeUpdates(true), routesPerSecond);
        returnedBytes = new RecordedInput(Math.multiplyExact(RETURNED_BYTES_PER_ROUTE, encoder.routeCount() + 1000));
        verdicts = new byte[encoder.routeCount()];
        latencyNanos = new long[encoder.routeCount()];
    }

    @Override
    public void sendTable() throws IOException {
        try (BgpPeer verdictSession = new BgpPeer(
                        address,
                        address.host(),
                        encoder.createInternalOpen(0, Family.ALL_MASK),
                        returnedBytes::startDraining);
                BgpPeer candidateSession =
                        new BgpPeer(address, address.host(), encoder.createInternalOpen(Family.ALL_MASK, 0))) {
            // A failed write needs no report of its own, because the read then fails too.
            sender.start(candidateSession.getOutput());
            int remainingCount = verdicts.length;
            while (remainingCount > 0) {
                UpdateParser parser = verdictSession.readUpdate();
                long now = returnedBytes.getArrivalNanos();
                while (parser.nextAnnouncement()) {
                    int index = parser.getPathId();
                    if (verdicts[index] == 0) {
                        // The verdict is the last community.
                        Update route = parser.getRoute();
                        verdicts[index] = (byte) route.communities[3 * route.communityCount - 1];
                        latencyNanos[index] = now - sender.getStartNanos(index);
                        remainingCount--;
                    }
                }
            }
        }
    }

    @Override
    public long getEndNanos() {
        return returnedBytes.getArrivalNanos();
    }

    @Override
    public Latencies getLatencies() {
        return Latencies.summarize(latencyNanos);
    }

    @Override
    public VerdictCounts checkVerdicts(byte[] expectedVerdicts) {
        return VerdictCounts.compareVerdicts(verdicts, expectedVerdicts);
    }
}
