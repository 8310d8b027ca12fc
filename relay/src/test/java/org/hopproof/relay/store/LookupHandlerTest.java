package org.hopproof.relay.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.Arrays;
import org.hopproof.relay.bundle.Bundle;
import org.hopproof.relay.bundle.LookupFrames;
import org.hopproof.relay.link.Frames;
import org.hopproof.relay.link.Timing;
import org.hopproof.relay.store.SimulatedRelays.Node;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LookupHandlerTest {
    @ParameterizedTest
    @CsvSource({"17, 17", "0, 16", "2, 16", "65535, 16", "30000,"})
    void servesTheRequestedPrefixWithinTheEntry(int requestedLength, Integer expectedLength) {
        try (SimulatedRelays relays = new SimulatedRelays()) {
            Node node = relays.addRelay(0, 1 << 20);
            Member member = relays.addMember(0);
            publishEpoch(relays, member, 1);
            Bundle bundle = member.createBundle(1, 4);

            assertThat(lookUpPrefix(node, bundle, 1, requestedLength))
                    .isEqualTo(Arrays.copyOf(
                            bundle.copySealedAnswer(1),
                            expectedLength == null ? bundle.getSealedLength() : expectedLength));
        }
    }

    /** In virtual time the lookup precedes the scan that removes an expired bundle, so only its own check can refuse. */
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void servesAStoredExpiringBundleOnlyBeforeItsExpiry(boolean isExpired, boolean isPredecessor) {
        try (SimulatedRelays relays = new SimulatedRelays()) {
            Node node = relays.addRelay(0, 1 << 20);
            Member member = relays.addMember(0);
            Bundle expiring = member.createExpiringBundle(1, 4, isExpired ? 1 : Long.MAX_VALUE);
            publishEpoch(relays, member, 1);
            relays.offerBundle(0, expiring);
            relays.advanceMillis(Timing.PROBE_INTERVAL_MILLIS);
            if (isPredecessor) {
                publishEpoch(relays, member, 2);
            }
            assertThat(node.store.expiringBundles.listHeaders()).containsExactly(expiring.getHeader());

            assertThat(lookUpEntry(node, expiring, 1))
                    .isEqualTo(isExpired ? new byte[0] : expiring.copySealedAnswer(1));
        }
    }

    private static void publishEpoch(SimulatedRelays relays, Member member, int epoch) {
        Bundle bundle = member.createBundle(epoch, 4);
        member.commitEpoch(epoch);
        relays.advanceMillis(Timing.PROBE_INTERVAL_MILLIS);
        relays.offerBundle(0, bundle);
        relays.advanceMillis(Timing.PROBE_INTERVAL_MILLIS);
    }

    /** Returns the sealed answer, which is empty for a miss. */
    private static byte[] lookUpEntry(Node node, Bundle bundle, int entryIndex) {
        return lookUpPrefix(node, bundle, entryIndex, bundle.getSealedLength());
    }

    private static byte[] lookUpPrefix(Node node, Bundle bundle, int entryIndex, int prefixLength) {
        ByteBuf lookups = Unpooled.buffer();
        LookupFrames.writeLookup(
                lookups,
                0,
                bundle.getHeader().getProver(),
                bundle.getEpoch(),
                bundle.getIdHigh(entryIndex),
                bundle.getIdLow(entryIndex),
                prefixLength);
        ByteBuf results = new LookupHandler(node.store, node.counters)
                .createResults(lookups, 1, UnpooledByteBufAllocator.DEFAULT);
        try {
            return ByteBufUtil.getBytes(results.skipBytes(Frames.HEADER_LENGTH + LookupFrames.RESULT_HEADER_LENGTH));
        } finally {
            results.release();
        }
    }
}
