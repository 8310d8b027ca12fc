package org.hopproof.relay;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.hopproof.relay.bundle.Bundle;
import org.hopproof.relay.bundle.BundleFrames;
import org.hopproof.relay.bundle.LookupFrames;
import org.hopproof.relay.link.Frames;
import org.hopproof.relay.link.Link;
import org.hopproof.relay.link.QueueBudget;

/** A host's link that offers ready-made bundles, for the warm-up and for tests. Confined to its event loop. */
abstract class BundleHost extends Link {
    private final Map<Integer, Bundle> bundlesByAsn = new HashMap<>();

    BundleHost(Channel channel, QueueBudget budget) {
        super(channel, true, budget);
    }

    final void offerBundles(List<Bundle> bundles) {
        bundles.forEach(bundle -> bundlesByAsn.put(bundle.getHeader().getProver(), bundle));
        BundleFrames.writeHeaders(
                BundleFrames.OFFER, bundles.stream().map(Bundle::getHeader).toList(), this::sendControl);
    }

    @Override
    protected ByteBuf createHello() {
        return super.createHello().setShort(Frames.TARGET_SLOT, 1);
    }

    @Override
    protected void handleBundleFrame(ByteBuf frame) throws IOException {
        int operation = frame.getByte(Frames.TYPE) == Frames.BUNDLES ? BundleFrames.getOperation(frame) : -1;
        if (frame.getByte(Frames.TYPE) == Frames.LOOKUP_RESULTS) {
            sendControl(Frames.createHeader(Frames.LOOKUPS)
                    .setInt(LookupFrames.RECEIPT, frame.getInt(LookupFrames.RECEIPT)));
        } else if (operation == BundleFrames.READ) {
            BundleFrames.Chunk chunk = BundleFrames.readChunk(frame);
            Bundle bundle = bundlesByAsn.get(chunk.header().getProver());
            sendControl(BundleFrames.createReadReply(chunk, bundle == null ? List.of() : List.of(bundle)));
        } else if (operation == BundleFrames.QUERY) {
            offerBundles(Arrays.stream(BundleFrames.readQuery(frame))
                    .mapToObj(bundlesByAsn::get)
                    .filter(Objects::nonNull)
                    .toList());
        }
    }

    @Override
    protected boolean isAuthorized() {
        return true;
    }
}
