package org.hopproof.relay;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.Identity;
import org.hopproof.net.PinnedTls;
import org.hopproof.net.Transport;
import org.hopproof.relay.bundle.Bundle;
import org.hopproof.relay.bundle.BundleHeader;
import org.hopproof.relay.bundle.LookupFrames;
import org.hopproof.relay.link.Frames;
import org.hopproof.relay.link.QueueBudget;

/** A link to a relay that sends any frame and collects the messages that arrive. */
final class RawHost extends BundleHost implements LookupFrames.ResultListener {
    static final String MISS = "miss";
    static final String AWAITED = "awaited";
    static final String REFUSED = "refused";

    final BlockingQueue<ByteBuf> frames = new LinkedBlockingQueue<>();
    final CompletableFuture<Boolean> isAccepted = new CompletableFuture<>();
    final CompletableFuture<Void> closed = new CompletableFuture<>();

    final BlockingQueue<ByteBuf> bundleFrames = new LinkedBlockingQueue<>();

    /** A sealed answer in hexadecimal, {@link #MISS} or {@link #AWAITED}. */
    final BlockingQueue<String> results = new LinkedBlockingQueue<>();

    private final int slotCount;

    RawHost(Channel channel, int slotCount) {
        super(channel, QueueBudget.createDefault());
        this.slotCount = slotCount;
    }

    static RawHost connect(Transport transport, Relay relay, Identity identity, int slotCount) {
        CompletableFuture<RawHost> host = new CompletableFuture<>();
        transport.connect(transport.getNextEventLoop(), relay.getAddress(), channel -> {
            RawHost link = new RawHost(channel, slotCount);
            link.attach(PinnedTls.createClientContext(identity, key -> true));
            host.complete(link);
        });
        return host.join();
    }

    Channel getChannel() {
        return channel;
    }

    void sendMessage(int type, int targetHost, int targetRelay, int length) {
        sendMessage(type, targetHost, targetRelay, new byte[length - Frames.HEADER_LENGTH]);
    }

    void sendMessage(int type, int targetHost, int targetRelay, byte[] body) {
        ByteBuf frame = Unpooled.copiedBuffer(new byte[Frames.HEADER_LENGTH], body)
                .setInt(Frames.SOURCE_HOST, 77)
                .setInt(Frames.SOURCE_RELAY, 77);
        Frames.setTarget(frame, type, 0, targetHost, 0, targetRelay);
        writeFrame(frame);
    }

    void writeFrame(ByteBuf frame) {
        channel.eventLoop()
                .submit(() -> sendFrame(channel.eventLoop(), 0, frame))
                .syncUninterruptibly();
    }

    @Override
    protected ByteBuf createHello() {
        return super.createHello().setShort(Frames.TARGET_SLOT, slotCount);
    }

    @Override
    protected void handleHello(Fingerprint peerKey, ByteBuf hello) {
        isAccepted.complete(true);
    }

    @Override
    protected void handleMessage(ByteBuf frame) {
        frames.add(Unpooled.copiedBuffer(frame));
    }

    @Override
    protected void handleClose() {
        isAccepted.complete(false);
        closed.complete(null);
    }

    void publishBundles(Bundle... bundles) {
        channel.eventLoop().submit(() -> offerBundles(List.of(bundles))).syncUninterruptibly();
    }

    String lookUpEntry(Bundle bundle, int entryIndex) throws InterruptedException {
        return lookUpId(
                bundle.getHeader().getProver(),
                bundle.getEpoch(),
                bundle.getIdHigh(entryIndex),
                bundle.getIdLow(entryIndex));
    }

    String lookUpId(int prover, int epoch, long idHigh, long idLow) throws InterruptedException {
        ByteBuf frame = Unpooled.buffer();
        Frames.beginFrame(frame, Frames.LOOKUPS, 0);
        LookupFrames.writeLookup(frame, 0, prover, epoch, idHigh, idLow, BundleHeader.MAX_SEALED_LENGTH);
        writeFrame(Frames.endFrame(frame, 0));
        return results.take();
    }

    @Override
    protected void handleBundleFrame(ByteBuf frame) throws IOException {
        if (frame.getByte(Frames.TYPE) == Frames.LOOKUP_RESULTS) {
            LookupFrames.readResults(ByteBufUtil.getBytes(frame), frame.writerIndex(), this);
        } else {
            bundleFrames.add(Unpooled.copiedBuffer(frame));
        }
        super.handleBundleFrame(frame);
    }

    @Override
    public void onHit(int tag, byte[] frame, int offset, int length) {
        results.add(ByteBufUtil.hexDump(frame, offset, length));
    }

    @Override
    public void onRefusal(int tag) {
        results.add(REFUSED);
    }

    @Override
    public void onMiss(int tag, boolean isAwaited) {
        results.add(isAwaited ? AWAITED : MISS);
    }
}
