package org.hopproof.relay.bundle;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.hopproof.relay.link.Frames;

/**
 * The operations of {@link Frames#BUNDLES}, by the frame's code. The receiver of a bundle drives its transfer, so whoever
 * has one keeps no state for it:
 *
 * <pre>
 * host               relay
 *       &lt;- QUERY             only if the relay missed or had to ignore the offer
 *       OFFER -&gt;             for each new bundle, and for every bundle on a new link
 *       &lt;- READ, DATA -&gt;     for each chunk, unless the relay has the bundle
 *       &lt;- STORED            or OVERSIZED in place of the first READ
 * </pre>
 */
public final class BundleFrames {
    /** Provers (4 bytes each). The other end offers the bundles that it has of each, if any. */
    public static final int QUERY = 0;

    /** Headers of bundles that the sender has. */
    public static final int OFFER = 1;

    /** A header and an offset (4) in the body. The reply is {@link #DATA} or {@link #ABSENT}. */
    public static final int READ = 2;

    /** A header, an offset (4), and the body's bytes from there: {@link #CHUNK_LENGTH}, or all that remain. */
    public static final int DATA = 3;

    /** Headers of bundles that were read, but that the sender does not have. */
    public static final int ABSENT = 4;

    /** Headers that the host has offered, and whose bundles the relay now serves. */
    public static final int STORED = 5;

    /** Between relays: as {@link #OFFER}, but sent to all relays, which fetch from each other if they can. */
    public static final int ANNOUNCE = 6;

    /** Between relays: headers of bundles that the other end shall offer once it has them. */
    public static final int SUBSCRIBE = 7;

    /** Between relays: headers of a {@link #SUBSCRIBE} whose bundles the sender will not fetch. */
    public static final int DECLINED = 8;

    /** Headers that the host has offered, and whose bundles exceed the relay's free memory. */
    public static final int OVERSIZED = 9;

    /** Between relays, in a {@link #QUERY}: asks for all expiring bundles. No network has this ASN. */
    public static final int ALL_EXPIRING_PROVER = 0;

    public static final int CHUNK_LENGTH = 31 * 1024;

    /** The start of a {@link #READ} or {@link #DATA}. */
    public record Chunk(BundleHeader header, int offset) {
        public int getLength() {
            return Math.min(CHUNK_LENGTH, header.getBodyLength() - offset);
        }
    }

    private BundleFrames() {}

    public static int getOperation(ByteBuf frame) {
        return frame.getByte(Frames.CODE);
    }

    /** Returns whether a host may send {@code operation}. The others would show it other networks' bundles. */
    public static boolean isHostOperation(int operation) {
        return operation == OFFER || operation == DATA || operation == ABSENT;
    }

    /** Passes {@code output} as many frames as the headers need. */
    public static void writeHeaders(int operation, List<BundleHeader> headers, Consumer<ByteBuf> output) {
        writeEntries(operation, headers, BundleHeader.LENGTH, BundleHeader::writeTo, output);
    }

    public static void writeQuery(List<Integer> provers, Consumer<ByteBuf> output) {
        writeEntries(QUERY, provers, Integer.BYTES, (prover, frame) -> frame.writeInt(prover), output);
    }

    private static <T> void writeEntries(
            int operation, List<T> entries, int entryLength, BiConsumer<T, ByteBuf> writer, Consumer<ByteBuf> output) {
        int maxCount = (Frames.MAX_LENGTH - Frames.HEADER_LENGTH) / entryLength;
        for (int start = 0; start < entries.size(); start += maxCount) {
            List<T> batch = entries.subList(start, Math.min(entries.size(), start + maxCount));
            ByteBuf frame = beginFrame(operation, batch.size() * entryLength);
            batch.forEach(entry -> writer.accept(entry, frame));
            output.accept(Frames.endFrame(frame, 0));
        }
    }

    public static List<BundleHeader> readHeaders(ByteBuf frame) throws IOException {
        List<BundleHeader> headers = new ArrayList<>();
        for (frame.readerIndex(Frames.HEADER_LENGTH); frame.isReadable(); ) {
            headers.add(BundleHeader.readFrom(frame));
        }
        return headers;
    }

    public static int[] readQuery(ByteBuf frame) {
        int[] provers = new int[frame.readerIndex(Frames.HEADER_LENGTH).readableBytes() / Integer.BYTES];
        for (int index = 0; index < provers.length; index++) {
            provers[index] = frame.readInt();
        }
        return provers;
    }

    public static ByteBuf createRead(Chunk chunk) {
        return Frames.endFrame(beginChunk(READ, chunk, 0), 0);
    }

    /** Reads the start of a {@link #READ} or {@link #DATA}, and leaves the reader index at the latter's bytes. */
    public static Chunk readChunk(ByteBuf frame) throws IOException {
        BundleHeader header = BundleHeader.readFrom(frame.readerIndex(Frames.HEADER_LENGTH));
        Chunk chunk = new Chunk(header, frame.isReadable(Integer.BYTES) ? frame.readInt() : -1);
        if (chunk.offset < 0
                || chunk.offset > header.getBodyLength()
                || frame.readableBytes() != (getOperation(frame) == DATA ? chunk.getLength() : 0)) {
            throw new IOException(
                    header + " has no chunk of " + frame.readableBytes() + " bytes at offset " + chunk.offset);
        }
        return chunk;
    }

    /** Returns the reply to a {@link #READ}, from whichever of {@code candidates} has the header that it names. */
    public static ByteBuf createReadReply(Chunk chunk, Iterable<Bundle> candidates) {
        for (Bundle bundle : candidates) {
            if (bundle.getHeader().equals(chunk.header)) {
                ByteBuf frame = beginChunk(DATA, chunk, chunk.getLength());
                return Frames.endFrame(frame.writeBytes(bundle.getBody(), chunk.offset, chunk.getLength()), 0);
            }
        }
        return Frames.endFrame(chunk.header.writeTo(beginFrame(ABSENT, BundleHeader.LENGTH)), 0);
    }

    private static ByteBuf beginChunk(int operation, Chunk chunk, int dataLength) {
        ByteBuf frame = beginFrame(operation, BundleHeader.LENGTH + Integer.BYTES + dataLength);
        return chunk.header.writeTo(frame).writeInt(chunk.offset);
    }

    private static ByteBuf beginFrame(int operation, int bodyLength) {
        ByteBuf frame = Unpooled.wrappedBuffer(new byte[Frames.HEADER_LENGTH + bodyLength])
                .clear();
        Frames.beginFrame(frame, Frames.BUNDLES, operation);
        return frame;
    }
}
