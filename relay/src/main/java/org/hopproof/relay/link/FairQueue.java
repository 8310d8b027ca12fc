package org.hopproof.relay.link;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * A bounded queue of frames that serves its flows in turn, by deficit round robin. Once it or its budget is half full,
 * only flows with a small backlog may add, so that a flood loses its own frames and no others. The same
 * holds among the targets of one flow, up to three quarters, because a querier decides how many replies a prover sends
 * it. Not thread-safe.
 */
public final class FairQueue {
    static final int SMALL_BACKLOG_BYTES = 2 * Frames.MAX_LENGTH;
    private static final int MAX_FLOW_BYTES = 8 << 20;

    /** The part of {@link #MAX_FLOW_BYTES} that only targets with a small backlog may use. */
    private static final int SMALL_SUBFLOW_RESERVE_BYTES = 2 << 20;

    private static final int MAX_QUEUE_BYTES = 32 << 20;
    private static final int QUANTUM_BYTES = 4096;

    /** What a queued frame costs besides its bytes. */
    private static final int ENTRY_OVERHEAD_BYTES = 32;

    private static final int SUBFLOW_OVERHEAD_BYTES = 96;

    /** The frames of one flow to one target. */
    private static final class Subflow {
        final ArrayDeque<byte[]> frames = new ArrayDeque<>(1);
        int byteCount;
    }

    private static final class Flow {
        /** By target, in the order of service. */
        final Int2ObjectLinkedOpenHashMap<Subflow> subflows = new Int2ObjectLinkedOpenHashMap<>(1);

        int byteCount;
        int creditBytes = QUANTUM_BYTES;
    }

    private final QueueBudget budget;
    private final long limitBytes;
    private final Int2ObjectLinkedOpenHashMap<Flow> flows = new Int2ObjectLinkedOpenHashMap<>(0);
    private int byteCount;

    public FairQueue(QueueBudget budget) {
        this.budget = budget;
        limitBytes = Math.min(MAX_QUEUE_BYTES, budget.limitBytes / 4);
    }

    public boolean isEmpty() {
        return byteCount == 0;
    }

    public boolean hasFlow(int flowId) {
        return byteCount > 0 && flows.containsKey(flowId);
    }

    /** Adds a frame to a flow that has one target, and so keeps its order. Returns false, and counts a drop, at a limit. */
    public boolean offerFrame(int flowId, byte[] frame) {
        return offerFrame(flowId, Frames.NO_HOST, frame);
    }

    /** Returns false, and counts a drop, if {@code frame} exceeds a limit. */
    boolean offerFrame(int flowId, int target, byte[] frame) {
        Flow flow = flows.get(flowId);
        Subflow subflow = flow == null ? null : flow.subflows.get(target);
        int cost = frame.length + ENTRY_OVERHEAD_BYTES + (subflow == null ? SUBFLOW_OVERHEAD_BYTES : 0);
        int flowBytes = cost + (flow == null ? 0 : flow.byteCount);
        boolean isSmallSubflow = cost + (subflow == null ? 0 : subflow.byteCount) <= SMALL_BACKLOG_BYTES;
        double share = flowBytes <= SMALL_BACKLOG_BYTES ? 1 : isSmallSubflow ? 0.75 : 0.5;
        int reserveBytes = isSmallSubflow || target == Frames.NO_HOST ? 0 : SMALL_SUBFLOW_RESERVE_BYTES;
        if (flowBytes > MAX_FLOW_BYTES - reserveBytes
                || byteCount + cost > limitBytes * share
                || budget.getUsedBytes() + cost > budget.limitBytes * share) {
            budget.droppedCount.increment();
            return false;
        }
        if (flow == null) {
            flow = new Flow();
            flows.put(flowId, flow);
        }
        if (subflow == null) {
            subflow = new Subflow();
            flow.subflows.put(target, subflow);
        }
        subflow.frames.add(frame);
        subflow.byteCount += cost;
        addBytes(flow, cost);
        return true;
    }

    public byte @Nullable [] pollFrame() {
        while (byteCount > 0) {
            int flowId = flows.firstIntKey();
            Flow flow = flows.get(flowId);
            if (flow.creditBytes > 0) {
                byte[] frame = removeFrame(flow);
                flow.creditBytes -= frame.length;
                if (flow.subflows.isEmpty()) {
                    flows.removeFirst();
                }
                return frame;
            }
            flow.creditBytes += QUANTUM_BYTES;
            flows.getAndMoveToLast(flowId);
        }
        return null;
    }

    /** The targets of {@code flow} take turns. */
    private byte[] removeFrame(Flow flow) {
        int target = flow.subflows.firstIntKey();
        Subflow subflow = flow.subflows.getAndMoveToLast(target);
        byte[] frame = subflow.frames.remove();
        int cost = subflow.frames.isEmpty() ? subflow.byteCount : frame.length + ENTRY_OVERHEAD_BYTES;
        subflow.byteCount -= cost;
        addBytes(flow, -cost);
        if (subflow.frames.isEmpty()) {
            flow.subflows.remove(target);
        }
        return frame;
    }

    public void clear() {
        while (pollFrame() != null) {
            budget.droppedCount.increment();
        }
    }

    private void addBytes(Flow flow, int delta) {
        flow.byteCount += delta;
        byteCount += delta;
        budget.usedBytes.addAndGet(delta);
    }
}
