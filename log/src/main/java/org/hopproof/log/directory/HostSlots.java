package org.hopproof.log.directory;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.hopproof.core.BadInputException;

/**
 * The hosts of one network. A host keeps its slot until it is removed or replaced.
 *
 * @param hostIndexes the host in each slot, or -1
 * @param fence rises whenever another host becomes the committer; a commit must cite it
 * @param bindingCount how many times a host was put into a slot
 * @param takeoverCount the takeovers since the latest admission
 */
record HostSlots(int[] hostIndexes, int committerSlot, int fence, int bindingCount, int takeoverCount) {
    static final HostSlots EMPTY = createUnfenced(-1, 0);

    HostSlots {
        if (committerSlot < 0 || committerSlot >= Directory.SLOT_COUNT) {
            throw new BadInputException("committerSlot " + committerSlot + " is out of range");
        }
    }

    /** Returns what a version 1 directory could hold: one host and no fence. */
    static HostSlots createUnfenced(int hostIndex, int bindingCount) {
        return new HostSlots(new int[] {hostIndex, -1, -1}, 0, 0, bindingCount, 0);
    }

    boolean isUnfenced() {
        return fence == 0 && hostIndexes[1] < 0 && hostIndexes[2] < 0;
    }

    int getCommitterIndex() {
        return hostIndexes[committerSlot];
    }

    /** Returns the slot of {@code hostIndex}, or -1 if it has none or is negative. */
    int findSlot(int hostIndex) {
        for (int slot = 0; hostIndex >= 0 && slot < hostIndexes.length; slot++) {
            if (hostIndexes[slot] == hostIndex) {
                return slot;
            }
        }
        return -1;
    }

    /** Fills {@code slot}, or empties it if {@code hostIndex} is -1. A network's first committer fences nobody. */
    HostSlots withHost(int slot, int hostIndex) {
        if (hostIndexes[slot] == hostIndex) {
            return this;
        }
        int[] changed = hostIndexes.clone();
        changed[slot] = hostIndex;
        int newFence = slot == committerSlot && bindingCount > 0 ? fence + 1 : fence;
        return new HostSlots(changed, committerSlot, newFence, bindingCount + (hostIndex < 0 ? 0 : 1), takeoverCount);
    }

    HostSlots withCommitter(int slot) {
        return new HostSlots(hostIndexes, slot, fence + 1, bindingCount, takeoverCount + 1);
    }

    /** Empties every slot but {@code slot}, which becomes the committer's. */
    HostSlots withOnlySlot(int slot) {
        int[] changed = EMPTY.hostIndexes.clone();
        changed[slot] = hostIndexes[slot];
        return new HostSlots(changed, slot, slot == committerSlot ? fence : fence + 1, bindingCount, takeoverCount);
    }

    /** Empties {@code slot}. If it was the committer's, that becomes the first slot with a host, or else slot 0. */
    HostSlots withoutSlot(int slot) {
        HostSlots emptied = withHost(slot, -1);
        int nextSlot = slot != committerSlot
                ? committerSlot
                : IntStream.range(0, hostIndexes.length)
                        .filter(candidate -> emptied.hostIndexes[candidate] >= 0)
                        .findFirst()
                        .orElse(0);
        return new HostSlots(emptied.hostIndexes, nextSlot, emptied.fence, bindingCount, takeoverCount);
    }

    HostSlots withoutHosts() {
        return new HostSlots(EMPTY.hostIndexes, 0, fence, bindingCount, 0);
    }

    void writeTo(ByteBuf output) {
        Arrays.stream(hostIndexes).forEach(output::writeInt);
        output.writeByte(committerSlot).writeInt(fence).writeInt(bindingCount).writeInt(takeoverCount);
    }

    static HostSlots readFrom(ByteBuf input) {
        int[] hostIndexes = new int[Directory.SLOT_COUNT];
        Arrays.setAll(hostIndexes, slot -> input.readInt());
        return new HostSlots(hostIndexes, input.readByte(), input.readInt(), input.readInt(), input.readInt());
    }
}
