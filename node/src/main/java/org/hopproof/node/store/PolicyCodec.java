package org.hopproof.node.store;

import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.util.List;
import org.hopproof.core.BadInputException;
import org.hopproof.core.policy.Policy;

/** A policy column: providers, peers and customers, each as a count and its ASNs, in big-endian 32-bit words. */
final class PolicyCodec {
    private PolicyCodec() {}

    static byte[] encode(Policy policy) {
        List<int[]> lists = List.of(policy.providers(), policy.peers(), policy.customers());
        byte[] bytes = new byte
                [Integer.BYTES
                        * lists.stream().mapToInt(list -> 1 + list.length).sum()];
        IntBuffer words = ByteBuffer.wrap(bytes).asIntBuffer();
        lists.forEach(list -> words.put(list.length).put(list));
        return bytes;
    }

    static Policy decode(int asn, byte[] bytes) {
        IntBuffer words = ByteBuffer.wrap(bytes).asIntBuffer();
        return new Policy(asn, readList(words), readList(words), readList(words));
    }

    private static int[] readList(IntBuffer words) {
        int count = words.hasRemaining() ? words.get() : -1;
        if (count < 0 || count > words.remaining()) {
            throw new BadInputException("a policy column is truncated");
        }
        int[] asns = new int[count];
        words.get(asns);
        return asns;
    }
}
