package org.hopproof.relay.link;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * A bounded queue of frames that serves its flows in turn, by deficit round robin. Once it or its budget is half full,
 * only flows with a small backlog may add, so that a flood loses its own frames and no others. Not thread-safe.
 */
public final class FairQueue {
    static final int SMALL_BACKLOG_BYTES = 2 * Frames.MAX_LENGTH;
    private static final int MAX_FLOW_BYTES = 8 << 20;
    private static final int MAX_QUEUE_BYTES = 32 << 20;
    private static final int QUANTUM_BYTES = 4096;

    /** What a queued frame costs besides its bytes. */
    private static final int ENTRY_OVERHEAD_BYTES = 32;

    private static final class Flow {
        final ArrayDeque<byte[]> frames = new ArrayDeque<>();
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

    /** Returns false, and counts a drop, if {@code frame} exceeds a limit. */
    public boolean offerFrame(int flowId, byte[] frame) {
        Flow flow = flows.get(flowId);
        int cost = frame.length + ENTRY_OVERHEAD_BYTES;
        int flowBytes = cost + (flow == null ? 0 : flow.byteCount);
        int divisor = flowBytes <= SMALL_BACKLOG_BYTES ? 1 : 2;
        if (flowBytes > MAX_FLOW_BYTES
                || byteCount + cost > limitBytes / divisor
                || budget.getUsedBytes() + cost > budget.limitBytes / divisor) {
            budget.droppedCount.increment();
            return false;
        }
        if (flow == null) {
            flow = new Flow();
            flows.put(flowId, flow);
        }
        flow.frames.add(frame);
        addBytes(flow, cost);
        return true;
    }

    public byte @Nullable [] pollFrame() {
        while (byteCount > 0) {
            int flowId = flows.firstIntKey();
            Flow flow = flows.get(flowId);
            if (flow.creditBytes > 0) {
                byte[] frame = flow.frames.remove();
                flow.creditBytes -= frame.length;
                addBytes(flow, -frame.length - ENTRY_OVERHEAD_BYTES);
                if (flow.frames.isEmpty()) {
                    flows.removeFirst();
                }
                return frame;
            }
            flow.creditBytes += QUANTUM_BYTES;
            flows.getAndMoveToLast(flowId);
        }
        return null;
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
