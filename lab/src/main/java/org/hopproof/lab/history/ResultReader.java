package org.hopproof.lab.history;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.CorruptedFrameException;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import org.hopproof.core.BadInputException;
import org.hopproof.core.verdict.Result;
import org.hopproof.gateway.client.ResultCodec;
import org.hopproof.gateway.client.UpdateCodec;
import org.hopproof.net.Binary;
import org.jspecify.annotations.Nullable;

/** Streams the file of a {@link ResultWriter}. The results of one update come in their order of receipt. */
final class ResultReader {
    private static final ResultKind[] KINDS = ResultKind.values();
    private static final int MAX_BLOCK_LENGTH = 2 * ResultWriter.BLOCK_LENGTH;

    @FunctionalInterface
    interface Visitor {
        /** {@code result} is null if it equals the previous one of {@code route}, and is reused after the call. */
        void visitResult(ResultKind kind, Route route, int sentMillis, int receivedMillis, @Nullable Result result);
    }

    private final List<Route> routes = new ArrayList<>();
    private final Result result = new Result();
    private final Visitor visitor;
    private long resultCount;

    private ResultReader(Visitor visitor) {
        this.visitor = visitor;
    }

    /** @throws BadInputException if the file is corrupt or does not hold {@code expectedCount} results */
    static void readResults(Path file, long expectedCount, Visitor visitor) throws IOException {
        ResultReader reader = new ResultReader(visitor);
        try (InputStream compressed = Files.newInputStream(file)) {
            try (DataInputStream input = new DataInputStream(
                    new BufferedInputStream(new GZIPInputStream(compressed, ResultWriter.BLOCK_LENGTH)))) {
                reader.readBlocks(input);
            }
        } catch (EOFException
                | ZipException
                | CorruptedFrameException
                | IndexOutOfBoundsException
                | BadInputException e) {
            throw new BadInputException(
                    file + " is truncated or corrupt after " + reader.resultCount + " results: " + e.getMessage(), e);
        }
        if (reader.resultCount != expectedCount) {
            throw new BadInputException(
                    file + " holds " + reader.resultCount + " results; the end event gives " + expectedCount);
        }
    }

    private void readBlocks(DataInputStream input) throws IOException {
        Binary.requireVersion("result file", input.readInt(), History.FORMAT_VERSION);
        int updateCount = input.readInt();
        byte[] content = new byte[MAX_BLOCK_LENGTH];
        while (hasNextByte(input)) {
            int length = input.readInt();
            if (length < 0 || length > MAX_BLOCK_LENGTH) {
                throw new BadInputException("block length " + length + " is outside 0 to " + MAX_BLOCK_LENGTH);
            }
            input.readFully(content, 0, length);
            ByteBuf block = Unpooled.wrappedBuffer(content, 0, length);
            if (routes.size() < updateCount) {
                readUpdates(block);
            } else {
                readRecords(block);
            }
        }
    }

    private static boolean hasNextByte(InputStream input) throws IOException {
        input.mark(1);
        boolean hasByte = input.read() >= 0;
        input.reset();
        return hasByte;
    }

    private void readUpdates(ByteBuf block) {
        while (block.isReadable()) {
            Route route = new Route(block.readInt());
            ByteBuf encoded = block.readSlice(block.readUnsignedShort());
            String error = UpdateCodec.readUpdate(encoded, 0, encoded.writerIndex(), route.update);
            if (error != null) {
                throw new BadInputException("update " + routes.size() + ": " + error);
            }
            route.compactUpdate();
            routes.add(route);
        }
    }

    private void readRecords(ByteBuf block) {
        int index = 0;
        int sentMillis = 0;
        while (block.isReadable()) {
            int head = block.readUnsignedByte();
            index += block.readInt();
            sentMillis += block.readInt();
            int receivedMillis = sentMillis + block.readInt();
            if (sentMillis < 0 || receivedMillis < sentMillis) {
                throw new BadInputException(
                        "a result is sent at " + sentMillis + " ms and received at " + receivedMillis);
            }
            Route route = routes.get(index);
            boolean isRepeat = (head & ResultWriter.REPEAT_FLAG) != 0;
            if (!isRepeat) {
                int length = block.readUnsignedShort();
                ResultCodec.readResult(block, block.readerIndex() + length, result);
            } else if (!route.hasResult) {
                throw new BadInputException("the first result of update " + index + " is marked as a repeat");
            }
            route.hasResult = true;
            visitor.visitResult(
                    KINDS[head & ~ResultWriter.REPEAT_FLAG],
                    route,
                    sentMillis,
                    receivedMillis,
                    isRepeat ? null : result);
            resultCount++;
        }
    }
}
