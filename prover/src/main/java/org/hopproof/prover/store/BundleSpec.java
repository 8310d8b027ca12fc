package org.hopproof.prover.store;

import io.netty.buffer.ByteBuf;
import org.hopproof.net.Binary;

/**
 * With the tree, this determines every entry of a root's bundle. It never changes, because the difference between two
 * bundles of one root would show neighbors.
 *
 * @param entryCount the padded size, which an unsealed commitment passes on to the next
 * @param tokenKey empty if the commitment is not sealed
 * @param subjects the present and former neighbors, all of which have a leaf; an unsealed commitment passes them on too
 * @param refreshMillis the wall time at which the network commits again, and so seals its new customers
 */
public record BundleSpec(int entryCount, byte[] tokenKey, int[] subjects, long refreshMillis) {
    public static BundleSpec createUnsealed(int entryCount, int[] subjects) {
        return new BundleSpec(entryCount, new byte[0], subjects, Long.MAX_VALUE);
    }

    public boolean isSealed() {
        return tokenKey.length > 0;
    }

    void writeTo(ByteBuf output) {
        Binary.writeBytes(output.writeInt(entryCount), tokenKey);
        PolicyCodec.writeAsns(subjects, output);
        output.writeLong(refreshMillis);
    }

    static BundleSpec readFrom(ByteBuf input) {
        return new BundleSpec(input.readInt(), Binary.readBytes(input), PolicyCodec.readAsns(input), input.readLong());
    }
}
