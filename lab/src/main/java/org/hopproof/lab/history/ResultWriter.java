package org.hopproof.lab.history;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Result;
import org.hopproof.gateway.client.ResultCodec;
import org.hopproof.gateway.client.UpdateCodec;
import org.hopproof.lab.workload.Workload;
import org.jspecify.annotations.Nullable;

/**
 * Writes the routers' traffic in the format that docs/developer/fault-testing.md gives. Each thread fills its own block, and a
 * background thread compresses the full ones. All results of one update must come from one thread.
 */
public final class ResultWriter {
    /** Set in a record's first byte if the result equals the previous one of its update, and is left out. */
    static final int REPEAT_FLAG = 0x80;

    static final int BLOCK_LENGTH = 1 << 18;

    private static final class Block {
        final ByteBuf bytes = Unpooled.buffer(BLOCK_LENGTH);
        final ByteBuf encodedResult = Unpooled.buffer();
        int lastIndex;
        int lastSentMillis;
        long resultCount;
    }

    private final DataOutputStream output;
    private final byte[][] lastResults;
    private final Queue<Block> blocks = new ConcurrentLinkedQueue<>();

    @SuppressWarnings("ThreadLocalUsage")
    private final ThreadLocal<Block> ownBlock = ThreadLocal.withInitial(this::addBlock);

    private final ExecutorService compressor =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("history-writer", true));
    private volatile @Nullable IOException failure;

    ResultWriter(Path file, Workload updates) throws IOException {
        output = new DataOutputStream(new GZIPOutputStream(Files.newOutputStream(file), BLOCK_LENGTH) {
            {
                def.setLevel(Deflater.BEST_SPEED);
            }
        });
        lastResults = new byte[updates.getSize()][];
        output.writeInt(History.FORMAT_VERSION);
        output.writeInt(updates.getSize());
        ByteBuf bytes = Unpooled.buffer();
        Update update = new Update();
        for (int index = 0; index < updates.getSize(); index++) {
            update.clear();
            updates.readUpdate(index, update);
            // Link tokens are secrets, and no verdict depends on their values.
            update.communityCount = 0;
            int start = bytes.writeInt(updates.getVerifier(index)).writeShort(0).writerIndex();
            UpdateCodec.writeUpdate(bytes, update, false);
            bytes.setShort(start - Short.BYTES, bytes.writerIndex() - start);
            if (bytes.writerIndex() >= BLOCK_LENGTH || index == updates.getSize() - 1) {
                writeBlock(ByteBufUtil.getBytes(bytes));
                bytes.clear();
            }
        }
    }

    private Block addBlock() {
        Block block = new Block();
        blocks.add(block);
        return block;
    }

    /** {@code sentMillis} is the scheduled time, or for a push the time of receipt. */
    public void writeResult(ResultKind kind, int updateIndex, int sentMillis, int latencyMillis, Result result) {
        Block block = ownBlock.get();
        ByteBuf encoded = block.encodedResult.clear();
        ResultCodec.writeResult(encoded, result);
        byte[] last = lastResults[updateIndex];
        boolean isRepeat =
                last != null && Arrays.equals(last, 0, last.length, encoded.array(), 0, encoded.writerIndex());
        block.bytes
                .writeByte(kind.ordinal() | (isRepeat ? REPEAT_FLAG : 0))
                .writeInt(updateIndex - block.lastIndex)
                .writeInt(sentMillis - block.lastSentMillis)
                .writeInt(latencyMillis);
        block.lastIndex = updateIndex;
        block.lastSentMillis = sentMillis;
        block.resultCount++;
        if (!isRepeat) {
            lastResults[updateIndex] = ByteBufUtil.getBytes(encoded);
            block.bytes.writeShort(encoded.writerIndex()).writeBytes(encoded);
        }
        if (block.bytes.writerIndex() >= BLOCK_LENGTH) {
            submitBlock(block);
        }
    }

    private void submitBlock(Block block) {
        byte[] content = ByteBufUtil.getBytes(block.bytes);
        block.bytes.clear();
        block.lastIndex = 0;
        block.lastSentMillis = 0;
        compressor.execute(() -> {
            try {
                writeBlock(content);
            } catch (IOException e) {
                failure = e;
            }
        });
    }

    private void writeBlock(byte[] content) throws IOException {
        output.writeInt(content.length);
        output.write(content);
    }

    /** Closes the file, once every writing thread has ended, and returns the number of results. */
    long finishFile() throws IOException {
        try (output) {
            blocks.forEach(this::submitBlock);
            CompletableFuture.runAsync(compressor::shutdown, compressor).join();
            IOException cause = failure;
            if (cause != null) {
                throw cause;
            }
        }
        return blocks.stream().mapToLong(block -> block.resultCount).sum();
    }
}
