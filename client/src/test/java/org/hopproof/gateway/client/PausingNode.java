package org.hopproof.gateway.client;

import static org.hopproof.core.crypto.Sha256.INT;
import static org.hopproof.core.crypto.Sha256.LONG;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;

/**
 * The node's end of a connection with one session, which keeps its frames while it is paused. An update is a path of one ASN,
 * which the result names. An odd ASN leaks. Confined to the connection's event loop.
 */
final class PausingNode extends FrameDecoder {
    /** By route id, the ASN. */
    final Map<Long, Integer> watchedRoutes = new HashMap<>();

    final Channel channel;
    int version;
    boolean isPaused;
    private final Queue<ByteBuf> unsentFrames = new ArrayDeque<>();

    PausingNode(Channel channel) {
        super(Frames.MAX_REQUEST_BODY_LENGTH);
        this.channel = channel;
    }

    @Override
    protected void handleFrame(int type, byte[] bytes, int body, int end) {
        if (type == Frames.HELLO) {
            version = Frames.readGreeting(bytes, body, end - body);
        } else if (type == Frames.OPEN) {
            Frames.writeOpened(addFrame(), version, 0, false);
        } else if (type == Frames.WITHDRAW) {
            watchedRoutes.remove((long) LONG.get(bytes, body + 4));
        } else if (type == Frames.ANNOUNCE) {
            long routeId = (long) LONG.get(bytes, body + 8);
            Update update = new Update();
            UpdateCodec.readUpdate(bytes, body + 16, end, update);
            watchedRoutes.put(routeId, update.path[0]);
            addResult(Frames.ROUTE_RESULT, (int) INT.get(bytes, body + 4), routeId);
        }
        sendFrames(isPaused ? 0 : Integer.MAX_VALUE);
    }

    private ByteBuf addFrame() {
        ByteBuf frame = Unpooled.buffer();
        unsentFrames.add(frame);
        return frame;
    }

    private void addResult(int type, int requestId, long routeId) {
        Result result = new Result();
        result.reset(1);
        result.asns[0] = watchedRoutes.get(routeId);
        result.leakProven = result.asns[0] % 2 == 1;
        result.verdict = result.leakProven ? Verdict.INVALID : Verdict.VALID;
        result.reason = result.leakProven ? Reason.ROUTE_LEAK : Reason.NONE;
        ResultCodec.writeFrame(addFrame(), version, type, 0, requestId, routeId, result);
    }

    /** Pushes the verdict of every watched route again. */
    void addChanges() {
        watchedRoutes.keySet().forEach(routeId -> addResult(Frames.VERDICT_CHANGE, 0, routeId));
    }

    void addStaleMark(boolean isSet) {
        Frames.writeStaleMark(addFrame(), 0, isSet);
    }

    /** Sends up to {@code maxCount} of the kept frames, and a heartbeat. */
    void sendFrames(int maxCount) {
        for (int count = 0; count < maxCount && !unsentFrames.isEmpty(); count++) {
            channel.write(unsentFrames.remove());
        }
        ByteBuf heartbeat = Unpooled.buffer();
        Frames.writeHeartbeat(heartbeat, version, true, HostLoad.NORMAL);
        channel.writeAndFlush(heartbeat);
    }
}
