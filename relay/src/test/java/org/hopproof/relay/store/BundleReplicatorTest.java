package org.hopproof.relay.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.relay.bundle.Bundle;
import org.hopproof.relay.bundle.BundleFrames;
import org.hopproof.relay.link.Timing;
import org.hopproof.relay.store.SimulatedRelays.Node;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class BundleReplicatorTest {
    private static final long CAPACITY_BYTES = 1L << 30;

    private final SimulatedRelays relays = new SimulatedRelays();

    @AfterEach
    void closeRelays() {
        relays.close();
    }

    private void addRelays(int relayCount, int siteCount, long capacityBytes) {
        for (int index = 0; index < relayCount; index++) {
            relays.addRelay(index % siteCount, capacityBytes);
        }
    }

    private Bundle publishEpoch(Member member, int relayIndex, int epoch, int entryCount) {
        Bundle bundle = member.createBundle(epoch, entryCount);
        member.commitEpoch(epoch);
        relays.advanceMillis(Timing.PROBE_INTERVAL_MILLIS);
        relays.offerBundle(relayIndex, bundle);
        return bundle;
    }

    private static boolean hasBundle(Node node, Bundle bundle) {
        return node.store.findCandidates(bundle.getHeader()).stream()
                .anyMatch(stored -> stored.getHeader().equals(bundle.getHeader()));
    }

    private long waitUntilSpread(List<Bundle> bundles) {
        return bundles.stream()
                .mapToLong(bundle ->
                        relays.advanceUntil(() -> relays.nodes.stream().allMatch(node -> hasBundle(node, bundle))))
                .sum();
    }

    private Bundle publishExpiringBundle(Member member, int epoch, int entryCount, long expiryMillis) {
        Bundle bundle = member.createExpiringBundle(epoch, entryCount, expiryMillis);
        relays.offerBundle(0, bundle);
        waitUntilSpread(List.of(bundle));
        return bundle;
    }

    /** Returns a bundle whose network has committed so long ago that the relays hardly ask for it any more. */
    private Bundle createLateBundle() {
        addRelays(2, 1, CAPACITY_BYTES);
        Member member = relays.addMember(0);
        member.commitEpoch(1);
        relays.advanceMillis(30_000);
        return member.createBundle(1, 32);
    }

    @Test
    void announcementLostWithALinkThatReopensBetweenTwoTicksCausesAQuery() {
        Bundle bundle = createLateBundle();
        relays.nodes.get(0).filter = frame -> false;
        relays.offerBundle(0, bundle);
        relays.advanceUntil(() -> hasBundle(relays.nodes.get(0), bundle));

        relays.nodes.get(0).filter = frame -> true;
        relays.nodes.get(1).replicator.handleDisconnect(0);

        assertThat(waitUntilSpread(List.of(bundle))).isLessThan(500);
    }

    @Test
    void announcementReachesARelayWhoseFirstPongIsOutstanding() {
        Bundle bundle = createLateBundle();
        relays.nodes.get(0).hasPongs = false;
        relays.advanceMillis(Timing.PROBE_INTERVAL_MILLIS);

        relays.offerBundle(0, bundle);

        assertThat(waitUntilSpread(List.of(bundle))).isLessThan(500);
    }

    /** The late reply to a read that timed out takes the place of its repetition's, and so overtakes earlier chunks. */
    @Test
    void downloadWhoseChunksArriveOutOfOrderIsRepeated() {
        addRelays(2, 1, CAPACITY_BYTES);
        List<ByteBuf> heldChunks = new ArrayList<>();
        relays.nodes.get(0).filter =
                frame -> BundleFrames.getOperation(frame) != BundleFrames.DATA || !heldChunks.add(frame);
        Bundle bundle = publishEpoch(relays.addMember(0), 0, 1, 64);
        relays.advanceUntil(() -> heldChunks.size() == 2);
        relays.nodes.get(0).filter = frame -> true;

        relays.nodes.get(1).queueFrame(0, heldChunks.get(1));
        relays.nodes.get(1).queueFrame(0, heldChunks.get(0));

        assertThat(waitUntilSpread(List.of(bundle))).isLessThan(2_000);
    }

    @Test
    void expiringBundleIsEvictedForTheMainBundleOfAnyNetwork() {
        long capacityBytes = 2 * 32 * (16 + Member.SEALED_LENGTH);
        addRelays(3, 2, capacityBytes);
        Member rotating = relays.addMember(0);
        Member other = relays.addMember(0);
        Bundle main = publishEpoch(rotating, 0, 1, 32);
        Bundle expiring = publishExpiringBundle(rotating, 1, 32, Long.MAX_VALUE);

        waitUntilSpread(List.of(main, publishEpoch(other, 0, 1, 32)));
        relays.offerBundle(0, expiring);
        relays.advanceMillis(5_000);

        assertThat(relays.nodes)
                .allMatch(node -> hasBundle(node, main) && !hasBundle(node, expiring))
                .allMatch(node -> node.store.quota.getUsedBytes() == capacityBytes);
    }

    @Test
    void bundleThatDoesNotFitIsReportedUntilItsSuccessorFits() {
        addRelays(1, 1, 48 * (16 + Member.SEALED_LENGTH));
        UnstoredBundles unstored = relays.nodes.get(0).store.unstoredBundles;
        waitUntilSpread(List.of(publishEpoch(relays.addMember(0), 0, 1, 32)));
        assertThat(unstored.getCount()).isZero();

        Member member = relays.addMember(0);
        Bundle refused = publishEpoch(member, 0, 1, 32);
        relays.advanceMillis(1_000);
        assertThat(unstored.getCount()).isOne();
        assertThat(unstored.sumBytes()).isEqualTo(refused.getHeader().getBodyLength());

        waitUntilSpread(List.of(publishEpoch(member, 0, 2, 16)));
        assertThat(unstored.getCount()).isZero();
    }

    @Test
    void fetchOfAnExpiringBundleIsCancelledForAMainBundle() {
        long capacityBytes = 32 * (16 + Member.SEALED_LENGTH);
        addRelays(1, 1, capacityBytes);
        Member member = relays.addMember(0);
        relays.advanceMillis(Timing.PROBE_INTERVAL_MILLIS);
        relays.offerBundle(0, member.createExpiringBundle(1, 32, Long.MAX_VALUE));
        Bundle main = member.createBundle(1, 32);
        relays.offerBundle(0, main);

        waitUntilSpread(List.of(main));
        assertThat(relays.nodes.get(0).store.quota.getUsedBytes()).isEqualTo(capacityBytes);
    }

    @Test
    void newRelayFetchesExpiringBundlesWithoutAHost() {
        addRelays(2, 2, CAPACITY_BYTES);
        Member member = relays.addMember(0);
        publishEpoch(member, 0, 1, 32);
        Bundle expiring = publishExpiringBundle(member, 1, 32, Long.MAX_VALUE);
        relays.areHostsSilent = true;
        relays.advanceMillis(120_000);

        Node node = relays.addRelay(0, CAPACITY_BYTES);

        relays.advanceUntil(() -> hasBundle(node, expiring));
    }

    /** The bundle of epoch 1 holds the small relay's spare memory until its retention ends. */
    @Test
    void refusedExpiringBundleIsFetchedOnceMemoryIsFree() {
        relays.addRelay(0, CAPACITY_BYTES);
        Node smallNode = relays.addRelay(0, 2 * 32 * (16 + Member.SEALED_LENGTH));
        Member member = relays.addMember(0);
        waitUntilSpread(List.of(publishEpoch(member, 0, 1, 32)));
        Bundle main = publishEpoch(member, 0, 2, 32);
        waitUntilSpread(List.of(main));
        Bundle expiring = member.createExpiringBundle(2, 32, Long.MAX_VALUE);
        relays.offerBundle(0, expiring);
        relays.advanceUntil(() -> hasBundle(relays.nodes.get(0), expiring));

        relays.advanceMillis(180_000);

        assertThat(hasBundle(smallNode, expiring))
                .as("the expiring bundle is held, with %d bytes in use", smallNode.store.quota.getUsedBytes())
                .isTrue();
    }

    /** The other network's predecessor takes the small relay's spare memory for 60 s. */
    @Test
    void evictedExpiringBundleIsFetchedOnceMemoryIsFree() {
        relays.addRelay(0, CAPACITY_BYTES);
        Node smallNode = relays.addRelay(1, 3 * 32 * (16 + Member.SEALED_LENGTH));
        Member rotating = relays.addMember(0);
        Member other = relays.addMember(0);
        waitUntilSpread(List.of(publishEpoch(rotating, 0, 1, 32), publishEpoch(other, 0, 1, 32)));
        Bundle expiring = publishExpiringBundle(rotating, 1, 32, Long.MAX_VALUE);
        waitUntilSpread(List.of(publishEpoch(other, 0, 2, 32)));
        relays.areHostsSilent = true;
        relays.advanceMillis(50_000);
        assertThat(hasBundle(smallNode, expiring)).isFalse();

        assertThat(relays.advanceUntil(() -> hasBundle(smallNode, expiring))).isLessThan(15_000);

        relays.advanceMillis(5_000);
        long totalBytes = relays.totalBytes;
        relays.advanceMillis(180_000);
        assertThat(relays.totalBytes).isEqualTo(totalBytes);
    }

    @Test
    void hostLearnsOnlyOfABundleThatExceedsItsRelaysMemory() {
        relays.addRelay(0, 40 * (16 + Member.SEALED_LENGTH));
        waitUntilSpread(List.of(publishEpoch(relays.addMember(0), 0, 1, 32)));
        assertThat(relays.oversizedCount).isZero();

        publishEpoch(relays.addMember(0), 0, 1, 32);

        relays.advanceUntil(() -> relays.oversizedCount > 0);
    }

    @Test
    void relayWithoutSpareMemorySendsNoQueryForAnExpiringBundle() {
        relays.addRelay(0, CAPACITY_BYTES);
        Node smallNode = relays.addRelay(0, 32 * (16 + Member.SEALED_LENGTH));
        Member member = relays.addMember(0);
        waitUntilSpread(List.of(publishEpoch(member, 0, 1, 32)));
        relays.offerBundle(0, member.createExpiringBundle(1, 32, Long.MAX_VALUE));
        relays.advanceUntil(() -> smallNode.counters.refusedBundles.sum() > 0);
        relays.advanceMillis(5_000);
        long totalBytes = relays.totalBytes;

        relays.advanceMillis(180_000);

        assertThat(relays.totalBytes).isEqualTo(totalBytes);
    }

    @Test
    void expiredOrSupersededBundleReleasesItsMemory() {
        addRelays(1, 1, CAPACITY_BYTES);
        BundleQuota quota = relays.nodes.get(0).store.quota;
        Member member = relays.addMember(0);
        Bundle main = publishEpoch(member, 0, 1, 32);
        publishExpiringBundle(member, 1, 32, 1);
        relays.advanceMillis(2_000);
        assertThat(quota.getUsedBytes()).isEqualTo(main.getHeader().getBodyLength());

        publishExpiringBundle(member, 1, 32, Long.MAX_VALUE);
        publishEpoch(member, 0, 2, 32);
        relays.advanceMillis(62_000);
        assertThat(quota.getUsedBytes()).isEqualTo(main.getHeader().getBodyLength());
    }

    /** The properties relayCount and networkCount scale it up for journal/bundle-distribution.md. */
    @Test
    void fillRunsNearLineRateAndReachesEachSiteAboutOnce() {
        int relayCount = Integer.getInteger("relayCount", 15);
        addRelays(relayCount, 5, CAPACITY_BYTES);
        List<Bundle> bundles = new ArrayList<>();
        for (int index = 0; index < Integer.getInteger("networkCount", 300); index++) {
            Member member = relays.addMember(index % relayCount);
            member.commitEpoch(1);
            bundles.add(member.createBundle(1, index % 1999 == 1000 ? 8192 : index % 101 == 0 ? 512 : 32));
        }
        long startBytes = relays.totalBytes;
        relays.advanceMillis(Timing.PROBE_INTERVAL_MILLIS);
        bundles.forEach(bundle -> relays.offerBundle((bundle.getHeader().getProver() - 1) % relayCount, bundle));
        double byteCount = bundles.stream()
                .mapToLong(bundle -> bundle.getHeader().getBodyLength())
                .sum();
        double lineMillis = byteCount * SimulatedRelays.NANOS_PER_BYTE / 1e6;
        long fillMillis = waitUntilSpread(bundles);
        double siteCopyCount = relays.distantDataBytes / byteCount / 4;
        double relayCopyCount = (relays.totalBytes - startBytes) / byteCount / (relayCount - 1);
        relays.addRelay(0, CAPACITY_BYTES);
        long joinMillis = waitUntilSpread(bundles);
        System.out.printf(
                "RESULT %.0f MB, line rate %.0f ms, fill %d ms, new relay %d ms, copies: %.2f a site, %.2f a relay%n",
                byteCount / 1e6, lineMillis, fillMillis, joinMillis, siteCopyCount, relayCopyCount);

        assertThat((double) Math.max(fillMillis, joinMillis)).isLessThan(1.5 * lineMillis + 2000);
        assertThat(siteCopyCount).isLessThan(1.2);
        assertThat(relayCopyCount).isLessThan(1.2);
        assertThat(relays.nodes.stream()
                        .mapToLong(node -> node.counters.hostBytes.sum())
                        .sum())
                .isEqualTo((long) byteCount);
    }

    @Test
    void tickChecksALimitedNumberOfFetchesAndLaterTicksCheckTheOthers() {
        Node node = relays.addRelay(0, CAPACITY_BYTES);
        relays.addRelay(0, CAPACITY_BYTES);
        int fetchCount = BundleReplicator.MAX_FETCHES_PER_TICK + 10;
        List<Member> members = IntStream.range(0, fetchCount)
                .mapToObj(index -> relays.addMember(1))
                .toList();
        relays.advanceMillis(Timing.PROBE_INTERVAL_MILLIS);
        for (Member member : members) {
            BundleFrames.writeHeaders(
                    BundleFrames.SUBSCRIBE,
                    List.of(member.createBundle(1, 0).getHeader()),
                    frame -> node.replicator.handleFrame(1, frame));
        }
        LongSupplier countFetches = () -> IntStream.rangeClosed(1, fetchCount)
                .filter(asn -> node.replicator.isFetching(asn, 1))
                .count();

        // No network commits its epoch, so all fetches expire at once.
        relays.advanceUntil(() -> countFetches.getAsLong() < fetchCount);
        assertThat(countFetches.getAsLong()).isEqualTo(10);
        relays.advanceMillis(Timing.PROBE_INTERVAL_MILLIS);
        assertThat(countFetches.getAsLong()).isZero();
    }

    /** CUBIC reaches about 250 KB/s at a round trip of 200 ms and 0.1% packet loss. */
    @Test
    void slowDistantSourceIsNotSuspended() {
        relays.distantNanosPerByte = 4_000;
        addRelays(2, 2, CAPACITY_BYTES);
        List<Bundle> bundles = new ArrayList<>();
        for (int count = 0; count < 10; count++) {
            bundles.add(publishEpoch(relays.addMember(0), 0, 1, 2048));
        }
        double lineMillis = 10.0 * bundles.get(0).getHeader().getBodyLength() * relays.distantNanosPerByte / 1e6;

        assertThat((double) waitUntilSpread(bundles)).isLessThan(1.1 * lineMillis);
        assertThat(relays.nodes.get(1).counters.sourceFaults.sum()).isZero();
    }

    @Test
    void distantSourceBelowTheMinimumRateIsSuspended() {
        relays.distantNanosPerByte = 40_000;
        addRelays(2, 2, CAPACITY_BYTES);
        publishEpoch(relays.addMember(0), 0, 1, 8192);
        relays.advanceMillis(10_000);

        assertThat(relays.nodes.get(1).counters.sourceFaults.sum()).isPositive();
    }

    @Test
    void hostThatStalledIsReadAgainBeforeTheTreeIsExhausted() {
        addRelays(40, 1, CAPACITY_BYTES);
        relays.areHostsSilent = true;
        List<Bundle> bundles = new ArrayList<>();
        for (int count = 0; count < 5; count++) {
            bundles.add(publishEpoch(relays.addMember(0), 0, 1, 32));
        }
        relays.advanceUntil(() -> relays.nodes.get(0).counters.sourceFaults.sum() >= bundles.size());
        relays.areHostsSilent = false;

        assertThat(waitUntilSpread(bundles)).isLessThan(5_000);
    }

    @Test
    void relaysThatAlterOrWithholdOnlyDelayABundle() {
        addRelays(10, 2, CAPACITY_BYTES);
        Predicate<ByteBuf> isControl = frame -> BundleFrames.getOperation(frame) != BundleFrames.DATA;
        relays.nodes.get(1).filter = isControl;
        relays.nodes.get(2).filter = frame -> BundleFrames.getOperation(frame) != BundleFrames.OFFER;
        relays.nodes.get(3).filter =
                isControl.or(frame -> frame.setLong(1000, 0).isReadable());
        for (int count = 0; count < 20; count++) {
            Bundle bundle = publishEpoch(relays.addMember(0), 0, 1, 128);
            assertThat(waitUntilSpread(List.of(bundle))).isLessThan(30_000);
            relays.nodes.forEach(node -> assertThat(node.store
                            .findBundles(bundle.getHeader().getProver())
                            .get(0)
                            .toBytes())
                    .isEqualTo(bundle.toBytes()));
        }
        assertThat(relays.nodes).anyMatch(node -> node.counters.sourceFaults.sum() > 0);
    }

    @Test
    void bundleAheadBecomesCurrentAndItsRivalAndPredecessorAreRemoved() {
        addRelays(4, 2, CAPACITY_BYTES);
        Member member = relays.addMember(0);
        Bundle first = publishEpoch(member, 0, 1, 8);
        waitUntilSpread(List.of(first));
        Bundle second = member.createBundle(2, 8);
        for (Bundle ahead : List.of(member.createBundle(2, new byte[32], 8), second)) {
            relays.offerBundle(0, ahead);
            waitUntilSpread(List.of(ahead));
        }
        member.commitEpoch(2);
        BundleStore store = relays.nodes.get(3).store;
        relays.advanceMillis(59_000);
        assertThat(store.findBundles(1))
                .extracting(Bundle::getHeader)
                .containsExactly(second.getHeader(), first.getHeader());
        relays.advanceMillis(2_000);
        assertThat(store.quota.getUsedBytes()).isEqualTo(second.getHeader().getBodyLength());

        member.commitEpoch(3);
        relays.advanceMillis(9_000);
        assertThat(store.isAwaited(1, 3)).isTrue();
        relays.advanceMillis(2_000);
        assertThat(store.isAwaited(1, 3)).isFalse();
    }

    @Test
    void abandonedBundlesNeverKeepOutAHostsNextOne() {
        addRelays(3, 1, CAPACITY_BYTES);
        Member member = relays.addMember(0);
        waitUntilSpread(List.of(publishEpoch(member, 0, 1, 8)));
        for (int attempt = 1; attempt <= 8; attempt++) {
            byte[] root = new byte[32];
            root[0] = (byte) attempt;
            Bundle abandoned = member.createBundle(2, root, 8);
            relays.offerBundle(0, abandoned);
            relays.advanceMillis(200);
            assertThat(hasBundle(relays.nodes.get(0), abandoned)).isTrue();
            assertThat(relays.nodes)
                    .allMatch(node -> node.store.findBundles(1).size() <= 1 + BundleStore.MAX_AHEAD_COUNT);
        }
        Bundle committed = member.createBundle(2, 8);
        relays.offerBundle(0, committed);
        relays.advanceMillis(200);
        assertThat(hasBundle(relays.nodes.get(0), committed)).isTrue();
        member.commitEpoch(2);
        assertThat(waitUntilSpread(List.of(committed))).isLessThan(5_000);
    }

    @Test
    void relayWithoutTheLogKeepsANetworksNewestBundle() {
        addRelays(1, 1, CAPACITY_BYTES);
        Node relay = relays.nodes.get(0);
        Member member = relays.addMember(0);
        waitUntilSpread(List.of(publishEpoch(member, 0, 1, 8)));
        relay.frozenDirectory = relays.log.getDirectory();
        for (int epoch = 2; epoch <= 8; epoch++) {
            Bundle bundle = publishEpoch(member, 0, epoch, 8);
            relays.advanceMillis(90_000);
            assertThat(hasBundle(relay, bundle)).isTrue();
        }
        relay.frozenDirectory = null;
        relays.advanceMillis(61_000);
        assertThat(relay.store.findBundles(1)).extracting(Bundle::getEpoch).containsExactly(8);
    }

    @Test
    void bundleWithAnotherKeyOrAnInvalidSignatureIsNotRead() throws Exception {
        addRelays(1, 1, CAPACITY_BYTES);
        Member member = relays.addMember(0);
        member.commitEpoch(1);
        byte[] altered = member.createBundle(1, 8).toBytes();
        altered[120] ^= 1;
        for (Bundle bundle : List.of(
                new Member(relays.log, 1, NetworkKeys.generate()).createBundle(1, 8), Bundle.fromBytes(altered))) {
            relays.advanceMillis(1_000);
            relays.offerBundle(0, bundle);
        }
        relays.advanceMillis(1_000);
        assertThat(relays.nodes.get(0).counters.hostBytes.sum()).isZero();
        assertThat(relays.nodes.get(0).counters.sourceFaults.sum()).isOne();
    }

    @Test
    void memberThatCommitsLargeBundlesInALoopDisplacesAndDelaysNobody() {
        addRelays(4, 2, 32 << 20);
        Member flooder = relays.addMember(0);
        Member other = relays.addMember(0);
        long idleMillis = waitUntilSpread(List.of(publishEpoch(other, 0, 1, 32)));
        for (int epoch = 1; epoch <= 30; epoch++) {
            publishEpoch(flooder, 0, epoch, 8192);
            relays.advanceMillis(200);
            assertThat(waitUntilSpread(List.of(publishEpoch(other, 0, epoch + 1, 32))))
                    .isLessThan(idleMillis + 250);
        }
        assertThat(relays.nodes.get(0).counters.refusedBundles.sum()).isPositive();
        assertThat(relays.nodes.get(0).counters.hostBytes.sum()).isLessThan(80L << 20);
    }
}
