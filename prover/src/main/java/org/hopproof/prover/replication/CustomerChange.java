package org.hopproof.prover.replication;

import io.netty.buffer.ByteBuf;
import org.hopproof.net.Binary;
import org.hopproof.prover.store.CustomerEdits;

/**
 * A change that keeps the epoch, which a standby asks the committer to order, because a takeover would show in the log.
 * The committer accepts it only if it is still at {@code fence} and {@code epoch}, with no edit after {@code baseTime}.
 */
public record CustomerChange(int asn, int fence, int epoch, long baseTime, CustomerEdits edits) {
    private static final int FORMAT_VERSION = 1;

    void writeTo(ByteBuf output) {
        output.writeByte(FORMAT_VERSION).writeInt(asn).writeInt(fence).writeInt(epoch);
        edits.writeTo(output.writeLong(baseTime));
    }

    static CustomerChange readFrom(ByteBuf input) {
        Binary.requireVersion("customer change", input.readByte(), FORMAT_VERSION);
        return new CustomerChange(
                input.readInt(), input.readInt(), input.readInt(), input.readLong(), CustomerEdits.readFrom(input));
    }
}
