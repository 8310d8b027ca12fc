package org.hopproof.log.directory;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.HexFormat;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.net.Binary;

/** A position in the hash chain: the number of blocks, and the hash that covers all of them. */
public record ChainHead(long height, byte[] hash) {
    public static ChainHead createGenesis(byte[] federationKey) {
        return new ChainHead(0, Sha256.hash(federationKey));
    }

    /** Returns the head after a block with the given encoded operations and hash of their signatures. */
    ChainHead extend(byte[] operations, byte[] signatureHash) {
        byte[] link = Binary.encode(output -> {
            writeTo(output);
            output.writeBytes(Sha256.hash(operations)).writeBytes(signatureHash);
        });
        return new ChainHead(height + 1, Sha256.hash(link));
    }

    public void writeTo(ByteBuf output) {
        output.writeLong(height).writeBytes(hash);
    }

    public static ChainHead readFrom(ByteBuf input) {
        return new ChainHead(input.readLong(), Binary.readFixed(input, Sha256.LENGTH));
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof ChainHead head && height == head.height && Arrays.equals(hash, head.hash);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(hash);
    }

    @Override
    public String toString() {
        return height + ":" + HexFormat.of().formatHex(hash);
    }
}
