package org.hopproof.http.api;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Cuts the bytes of an {@link InputSpool} into groups of whole lines. Not thread-safe. */
final class LineSplitter {
    /** A longer line is cut to one byte more, so that its parser can refuse it. */
    static final int MAX_LINE_LENGTH = 256 << 10;

    private static final int MAX_GROUP_LINE_COUNT = 512;

    /** Line {@code i} ends before {@code ends[i]}, its line feed included. Line numbers start at 1. */
    record LineGroup(byte[] bytes, int[] ends, long firstLineNumber) {}

    private final InputSpool spool;
    private final int targetGroupLength;

    /** The lines of the next group, followed by the start of an unfinished line. */
    private final ByteBuf pending = Unpooled.buffer();

    private final int[] ends = new int[MAX_GROUP_LINE_COUNT];
    private ByteBuf block = Unpooled.EMPTY_BUFFER;
    private int lineCount;
    private long nextLineNumber = 1;

    LineSplitter(InputSpool spool, int targetGroupLength) {
        this.spool = spool;
        this.targetGroupLength = targetGroupLength;
    }

    /** Returns the next lines, or null if there is none yet. With {@code isInputComplete} the last needs no end. */
    @Nullable
    LineGroup pollGroup(boolean isInputComplete) throws IOException {
        while (lineCount < MAX_GROUP_LINE_COUNT && getGroupLength() < targetGroupLength) {
            if (!block.isReadable()) {
                byte[] next = spool.pollBlock();
                if (next == null) {
                    if (isInputComplete && pending.writerIndex() > getGroupLength()) {
                        ends[lineCount++] = pending.writerIndex();
                    }
                    break;
                }
                block = Unpooled.wrappedBuffer(next);
            }
            copyLine();
        }
        if (lineCount == 0) {
            return null;
        }
        byte[] bytes = new byte[getGroupLength()];
        pending.readBytes(bytes).discardReadBytes();
        LineGroup group = new LineGroup(bytes, Arrays.copyOf(ends, lineCount), nextLineNumber);
        nextLineNumber += lineCount;
        lineCount = 0;
        return group;
    }

    private void copyLine() {
        int lineFeedOffset = block.bytesBefore((byte) '\n');
        int length = lineFeedOffset < 0 ? block.readableBytes() : lineFeedOffset + 1;
        int remainingLength = MAX_LINE_LENGTH + 1 - (pending.writerIndex() - getGroupLength());
        pending.writeBytes(block, block.readerIndex(), Math.min(length, remainingLength));
        block.skipBytes(length);
        if (lineFeedOffset >= 0) {
            ends[lineCount++] = pending.writerIndex();
        }
    }

    private int getGroupLength() {
        return lineCount == 0 ? 0 : ends[lineCount - 1];
    }
}
