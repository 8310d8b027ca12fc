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
    private final Map<String, byte[]> responsesByHostAndReplica = new HashMap<>();
    private final List<byte[]> earlierDeltas = new ArrayList<>();

    Forger(Random random) {
        this.random = random;
    }

    synchronized byte[] forgeResponse(Lie lie, String host, int method, byte[] request, byte[] response) {
        if (lie == Lie.ALTER && response.length > 0) {
            byte[] altered = response.clone();
            altered[random.nextInt(altered.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
            return altered;
        } else if (method != READ_HEAD) {
            return response;
        }
        String key = host + " " + HexFormat.of().formatHex(new Message(request).getBytes(REPLICA_FIELD));
        Message reply = new Message(response);
        Message page = new Message(reply.getBytes(BLOCKS_FIELD));
        byte[] deltas = page.getBytes(DELTAS_FIELD);
        if (lie == Lie.NONE) {
            responsesByHostAndReplica.put(key, response);
            if (deltas.length > 0) {
                earlierDeltas.add(deltas);
            }
        }
        return switch (lie) {
            case REPLAY -> responsesByHostAndReplica.getOrDefault(key, response);
            case WITHHOLD -> reply.replaceBytes(BLOCKS_FIELD, new byte[0]);
            case FORK ->
                deltas.length == 0 || earlierDeltas.isEmpty()
                        ? response
                        : reply.replaceBytes(
                                BLOCKS_FIELD,
                                page.replaceBytes(
                                        DELTAS_FIELD, earlierDeltas.get(random.nextInt(earlierDeltas.size()))));
            default -> response;
        };
    }
}
