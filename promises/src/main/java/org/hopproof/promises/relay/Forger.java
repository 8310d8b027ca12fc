package org.hopproof.promises.relay;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Changes the payloads of a relay's responses. Thread-safe. */
final class Forger {
    static final int READ_HEAD = 1;

    // Field numbers of RelayedRead, RelayedReply and BlockPage.
    private static final int REPLICA_FIELD = 1;
    private static final int BLOCKS_FIELD = 2;
    private static final int DELTAS_FIELD = 2;

    private final Random random;

    /** The one response that each host gets during a replay, and the replica that it names. */
    private final Map<String, Map.Entry<String, byte[]>> replaysByHost = new HashMap<>();

    private final List<byte[]> earlierDeltas = new ArrayList<>();

    Forger(Random random) {
        this.random = random;
    }

    synchronized byte[] forgeResponse(Lie lie, String host, int method, byte[] request, byte[] response) {
        if (lie == Lie.ALTER && response.length > 0) {
            return flipBit(response);
        } else if (method != READ_HEAD) {
            return response;
        }
        String replica = HexFormat.of().formatHex(new Message(request).getBytes(REPLICA_FIELD));
        Message reply = new Message(response);
        Message page = new Message(reply.getBytes(BLOCKS_FIELD));
        byte[] deltas = page.getBytes(DELTAS_FIELD);
        if (lie == Lie.NONE) {
            replaysByHost.remove(host);
            if (deltas.length > 0) {
                earlierDeltas.add(deltas);
            }
        }
        return switch (lie) {
            case REPLAY -> replayResponse(host, replica, response, deltas.length > 0);
            case WITHHOLD -> reply.replaceBytes(BLOCKS_FIELD, new byte[0]);
            case FORK ->
                deltas.length == 0 || earlierDeltas.isEmpty()
                        ? response
                        : reply.replaceBytes(BLOCKS_FIELD, page.replaceBytes(DELTAS_FIELD, forgeDeltas(deltas)));
            default -> response;
        };
    }

    private byte[] flipBit(byte[] original) {
        byte[] altered = original.clone();
        altered[random.nextInt(altered.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        return altered;
    }

    /** A bit that is flipped in a root leaves a well-formed block of another chain. */
    private byte[] forgeDeltas(byte[] deltas) {
        return random.nextBoolean() ? flipBit(deltas) : earlierDeltas.get(random.nextInt(earlierDeltas.size()));
    }

    /** A reply without blocks names the head that the host has, so only its age is false. */
    private byte[] replayResponse(String host, String replica, byte[] response, boolean hasBlocks) {
        if (!hasBlocks) {
            replaysByHost.putIfAbsent(host, Map.entry(replica, response));
        }
        Map.Entry<String, byte[]> replay = replaysByHost.getOrDefault(host, Map.entry(replica, response));
        return replay.getKey().equals(replica) ? replay.getValue() : new byte[0];
    }
}
