package org.hopproof.relay;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.util.function.IntSupplier;
import org.hopproof.relay.link.Link;
import org.hopproof.relay.store.BundlePeers;
import org.jspecify.annotations.Nullable;

/** Exchanges bundles over each peer's first link, unless the peer's release has no bundles. */
record BundleLinks(Forwarder forwarder, IntSupplier ownIndexSupplier, EventLoop senderLoop) implements BundlePeers {
    private static final int FLOW_ID = -2;

    @Override
    public int getOwnIndex() {
        return ownIndexSupplier.getAsInt();
    }

    @Override
    public int getRoundTripMillis(int peerId) {
        Link link = findLink(peerId);
        return link != null && (BundlePeers.isHost(peerId) || link.hasRoundTrip()) ? link.getRoundTripMillis() : -1;
    }

    @Override
    public void sendFrame(int peerId, ByteBuf frame) {
        Link link = findLink(peerId);
        if (link != null) {
            link.sendReliably(senderLoop, FLOW_ID, frame);
        }
    }

    @Nullable
    Link findLink(int peerId) {
        return BundlePeers.isHost(peerId)
                ? forwarder.findHostLink(BundlePeers.getHostId(peerId), 0)
                : forwarder.getPeer(peerId).selectLink(0);
    }
}
