package org.hopproof.relay.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.hopproof.relay.bundle.Bundle;
import org.hopproof.relay.bundle.BundleFrames;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The order in which a relay handles a backlog of frames. It has sent the read for a bundle of one chunk. */
class BundleInboxTest implements BundlePeers {
    private static final int SOURCE_ID = 1;
    private static final int PEER_COUNT = 300;

    private final SimulatedRelays relays = new SimulatedRelays();
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final List<Long> receivedBytesAtOffers = new ArrayList<>();
    private BundleService service;
    private Bundle bundle;

    @BeforeEach
    void startDownload() {
        relays.addRelay(0, 0);
        Member member = relays.addMember(0);
        member.commitEpoch(1);
        bundle = member.createBundle(1, 32);
        service = new BundleService(
                BundleSettings.createEmbedded(null, channel.eventLoop()), this, relays.log::getDirectory, List.of());
        BundleFrames.writeHeaders(
                BundleFrames.OFFER, List.of(bundle.getHeader()), frame -> service.handleFrame(SOURCE_ID, frame));
        runQueuedTasks();
    }

    @AfterEach
    void closeRelays() {
        relays.close();
    }

    @Override
    public int getOwnIndex() {
        return 0;
    }

    @Override
    public int getRoundTripMillis(int peerId) {
        return 1;
    }

    @Override
    public void sendFrame(int peerId, ByteBuf frame) {
        if (BundleFrames.getOperation(frame) == BundleFrames.OFFER) {
            receivedBytesAtOffers.add(service.getStatistics().bytesFromRelays());
        }
    }

    private void runQueuedTasks() {
        while (channel.hasPendingTasks()) {
            channel.runPendingTasks();
        }
    }

    private void queueQuery(int peerId) {
        BundleFrames.writeQuery(List.of(bundle.getHeader().getProver()), frame -> service.handleFrame(peerId, frame));
    }

    private void queueChunk() {
        service.handleFrame(
                SOURCE_ID,
                BundleFrames.createReadReply(new BundleFrames.Chunk(bundle.getHeader(), 0), List.of(bundle)));
    }

    @Test
    void chunkIsHandledBeforeTheEarlierFramesOfOtherPeers() {
        for (int peerId = 1; peerId <= PEER_COUNT; peerId++) {
            queueQuery(peerId);
        }
        queueChunk();
        runQueuedTasks();

        assertThat(receivedBytesAtOffers).hasSize(PEER_COUNT);
    }

    @Test
    void floodOfChunksDoesNotStarveOtherFrames() {
        for (int count = 0; count < 200; count++) {
            queueChunk();
        }
        queueQuery(2);
        runQueuedTasks();

        assertThat(receivedBytesAtOffers).hasSize(1);
        assertThat(receivedBytesAtOffers.get(0))
                .isLessThan(service.getStatistics().bytesFromRelays() / 2);
    }
}
