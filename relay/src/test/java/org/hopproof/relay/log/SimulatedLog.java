package org.hopproof.relay.log;

import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.hopproof.log.directory.Block;
import org.hopproof.log.directory.ChainHead;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.log.directory.StateHasher;
import org.hopproof.log.head.FeedView;
import org.hopproof.log.head.HeadResponder;
import org.hopproof.log.head.ReadKeys;
import org.hopproof.log.head.RecentDeltas;
import org.hopproof.log.proto.HeadProto;
import org.hopproof.log.register.LogRequest;
import org.hopproof.log.register.LogState;
import org.hopproof.log.register.LostRegisters;
import org.hopproof.log.register.RegisterLog;
import org.hopproof.log.wire.Messages;

/** One chain of the log, with every state that it has had. */
final class SimulatedLog {
    final List<LogState> states = new ArrayList<>();
    final List<Block> blocks = new ArrayList<>();

    private final RegisterLog log;
    private RecentDeltas deltas;

    SimulatedLog(Federation federation) {
        log = new RegisterLog(federation);
        states.add(log.getState());
        deltas = RecentDeltas.createEmpty(getDirectory().getHead());
    }

    /** Returns a log that shares this one's first {@code height} blocks. */
    SimulatedLog createFork(long height) {
        SimulatedLog fork = new SimulatedLog(getDirectory().getFederation());
        fork.blocks.addAll(blocks.subList(0, (int) height));
        fork.deltas = fork.deltas.withBlocks(fork.blocks);
        fork.states.clear();
        states.stream().filter(state -> state.directory().getHeight() <= height).forEach(fork.states::add);
        fork.log.rollBack(fork.states.get(fork.states.size() - 1));
        return fork;
    }

    Directory getDirectory() {
        return log.getState().directory();
    }

    Directory getDirectory(long height) {
        return states.stream()
                .map(LogState::directory)
                .filter(directory -> directory.getHeight() == height)
                .findFirst()
                .orElseThrow(() -> new AssertionError("the log has no height " + height));
    }

    LogRequest.Result executeRequest(LogRequest request) {
        var execution = log.executeEntry(List.of(request));
        if (execution.block() != null) {
            blocks.add(execution.block());
            deltas = deltas.withBlocks(List.of(execution.block()));
        }
        states.add(log.getState());
        return execution.results().get(0);
    }

    void appendCommands(List<Command> commands) {
        int blockCount = blocks.size();
        executeRequest(new LogRequest.Append(commands));
        if (blocks.size() == blockCount) {
            throw new AssertionError("the log rejected " + commands);
        }
    }

    /** Commits the next epoch of {@code count} networks that have no register, in one block. */
    void commitRoots(NetworkKeys keys, int count, Random random) {
        Directory directory = getDirectory();
        appendCommands(IntStream.range(HeadReadSimulation.HOST_COUNT, HeadReadSimulation.HOST_COUNT + count)
                .mapToObj(index -> {
                    byte[] root = new byte[32];
                    random.nextBytes(root);
                    int epoch = directory.getLastEpoch(index) + 1;
                    return Commands.commit(directory, directory.getAsn(index), keys, epoch, directory.getSize(), root);
                })
                .toList());
    }

    /** Acts as a replica that has restarted from a snapshot. */
    void dropRecentDeltas() {
        deltas = RecentDeltas.createEmpty(getDirectory().getHead());
    }

    byte[] answerBatch(ReadKeys keys, byte[] batch) {
        FeedView view = new FeedView(0, log.getState(), deltas, new StateHasher().computeDigest(getDirectory()));
        try {
            return ByteBufUtil.getBytes(new HeadResponder(keys, view, LostRegisters.NONE, this::findHead, true)
                    .answerBatch(Messages.parseMessage(HeadProto.HeadBatch.parser(), batch)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    ChainHead findHead(long height) {
        return getDirectory(Math.min(height, blocks.size())).getHead();
    }
}
