package org.hopproof.lab.workload;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.hopproof.core.path.Update;
import org.hopproof.gateway.client.UpdateCodec;
import org.hopproof.lab.workload.Workload.Operation;

/**
 * One driver thread's share of a workload, in wire form and in sending order. Sending an update then takes one copy and
 * sequential reads, with no lookup. The arrays are primitive, so the garbage collector has nothing to trace. Immutable.
 */
final class EncodedUpdates {
    private static final int BLOCK_SIZE = 1 << 14;
    private static final int USUAL_UPDATE_BYTES = 320;

    /** By position: the update's index in the workload. */
    final int[] indices;

    final long[] dueNanos;
    final long[] routeIds;

    final boolean hasAscendingIds;

    /** By position: the ordinal of the update's {@link Operation}. */
    final byte[] operations;

    /** By position: the slot of the update's router on its driver thread, or -1 if the verifier has no node. */
    final int[] routerSlots;

    private final byte[][] blocks;
    private final int[] endOffsets;

    /** Encodes on all cores. */
    EncodedUpdates(Workload workload, UpdateEncoder encoder, int[] indices, IntUnaryOperator routerSlotsByAsn) {
        this.indices = indices;
        dueNanos = new long[indices.length];
        routeIds = new long[indices.length];
        operations = new byte[indices.length];
        routerSlots = new int[indices.length];
        endOffsets = new int[indices.length];
        blocks = IntStream.range(0, (indices.length + BLOCK_SIZE - 1) / BLOCK_SIZE)
                .parallel()
                .mapToObj(block -> encodeBlock(workload, encoder, routerSlotsByAsn, block * BLOCK_SIZE))
                .toArray(byte[][]::new);
        hasAscendingIds =
                IntStream.range(1, indices.length).allMatch(position -> routeIds[position - 1] < routeIds[position]);
    }

    private byte[] encodeBlock(
            Workload workload, UpdateEncoder encoder, IntUnaryOperator routerSlotsByAsn, int firstPosition) {
        ByteBuf output = Unpooled.buffer(USUAL_UPDATE_BYTES * Math.min(BLOCK_SIZE, indices.length - firstPosition));
        Update update = new Update();
        for (int position = firstPosition;
                position < Math.min(indices.length, firstPosition + BLOCK_SIZE);
                position++) {
            int index = indices[position];
            int verifier = workload.getVerifier(index);
            dueNanos[position] = workload.getTimeNanos(index);
            routeIds[position] = workload.getRouteId(index);
            operations[position] = (byte) workload.getOperation(index).ordinal();
            routerSlots[position] = routerSlotsByAsn.applyAsInt(verifier);
            if (workload.getOperation(index) != Operation.WITHDRAW) {
                encoder.writeUpdate(index, update, output);
            }
            endOffsets[position] = output.writerIndex();
        }
        byte[] block = ByteBufUtil.getBytes(output);
        output.release();
        return block;
    }

    void readUpdate(int position, Update update) {
        UpdateCodec.readUpdate(getBlock(position), getStartOffset(position), getEndOffset(position), update);
    }

    byte[] getBlock(int position) {
        return blocks[position / BLOCK_SIZE];
    }

    int getStartOffset(int position) {
        return position % BLOCK_SIZE == 0 ? 0 : endOffsets[position - 1];
    }

    int getEndOffset(int position) {
        return endOffsets[position];
    }
}
