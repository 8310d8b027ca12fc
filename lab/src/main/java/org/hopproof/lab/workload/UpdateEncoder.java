package org.hopproof.lab.workload;

import io.netty.buffer.ByteBuf;
import java.util.stream.IntStream;
import org.hopproof.core.path.Update;
import org.hopproof.gateway.client.UpdateCodec;

/** Gives the wire form of a workload's updates. Implementations are thread-safe. */
@FunctionalInterface
public interface UpdateEncoder {
    /** Appends update {@code index}, which is no withdrawal. It may overwrite {@code scratch}. */
    void writeUpdate(int index, Update scratch, ByteBuf output);

    /** Returns an encoder that attaches {@code linkTokens} to each update when it is asked for. */
    static UpdateEncoder create(Workload workload, LinkTokenSource linkTokens) {
        return (index, update, output) -> {
            update.clear();
            workload.readUpdate(index, update);
            linkTokens.attachTokens(workload.getVerifier(index), update);
            // An oversized update is sent with no bytes, which the node refuses as malformed.
            if (UpdateCodec.checkSize(update) == null) {
                UpdateCodec.writeUpdate(output, update, false);
            }
        };
    }

    /** Like {@link #create}, but does that work now, and keeps about 300 bytes for each update. */
    static UpdateEncoder encodeAll(Workload workload, LinkTokenSource linkTokens) {
        EncodedUpdates all = new EncodedUpdates(
                workload,
                create(workload, linkTokens),
                IntStream.range(0, workload.getSize()).toArray(),
                asn -> 0);
        return (index, scratch, output) -> output.writeBytes(
                all.getBlock(index), all.getStartOffset(index), all.getEndOffset(index) - all.getStartOffset(index));
    }
}
