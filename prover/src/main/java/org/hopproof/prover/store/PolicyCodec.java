package org.hopproof.prover.store;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.List;
import org.hopproof.core.policy.Policy;
import org.hopproof.net.Binary;

/** Providers, peers and customers, each as a count and its ASNs, in big-endian 32-bit words. */
final class PolicyCodec {
    private PolicyCodec() {}

    static void writePolicy(Policy policy, ByteBuf output) {
        for (int[] asns : List.of(policy.providers(), policy.peers(), policy.customers())) {
            writeAsns(asns, output);
        }
    }

    static void writeAsns(int[] asns, ByteBuf output) {
        output.writeInt(asns.length);
        Arrays.stream(asns).forEach(output::writeInt);
    }

    static Policy readPolicy(int asn, ByteBuf input) {
        return new Policy(asn, readAsns(input), readAsns(input), readAsns(input));
    }

    static int[] readAsns(ByteBuf input) {
        int[] asns = new int[Binary.readCount(input)];
        Arrays.setAll(asns, index -> input.readInt());
        return asns;
    }
}
