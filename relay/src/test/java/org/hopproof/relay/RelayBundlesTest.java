package org.hopproof.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.HostRoute;
import org.hopproof.net.Address;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.net.Transport;
import org.hopproof.relay.bundle.Bundle;
import org.hopproof.relay.bundle.BundleFrames;
import org.hopproof.relay.bundle.LookupFrames;
import org.hopproof.relay.link.Frames;
import org.hopproof.relay.link.QueueBudget;
import org.hopproof.relay.store.BundleSettings;
import org.hopproof.relay.store.Member;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bundles and lookups over real sockets and files. */
@Timeout(120)
class RelayBundlesTest {
    private final Transport transport = new Transport("test", 2, Transport.Interceptor.NONE);
    private final RelayNetwork network = new RelayNetwork();
    private final Identity relayIdentity = Identity.generate();
    private final Identity hostIdentity = Identity.generate();
    private Path bundleDirectory;
    private Relay relay;
    private Member member;
    private RawHost host;

    @BeforeEach
    void startNetwork(@TempDir Path directory) throws IOException {
        bundleDirectory = directory.resolve("bundles");
        relay = openRelay(relayIdentity, bundleDirectory);
        listRelay(relay.getAddress(), relayIdentity);
        member = addMember(1, hostIdentity, 0);
        host = connectHost(relay, hostIdentity);
    }

    @AfterEach
    void stopNetwork() {
        network.close();
        transport.close();
    }

    private Relay openRelay(Identity identity, Path directory) throws IOException {
        Relay opened = new Relay(
                transport,
                new Address("127.0.0.1", 0),
                identity,
                network.log::getDirectory,
                QueueBudget.createDefault(),
                BundleSettings.createEmbedded(directory, transport.getNextEventLoop()));
        network.relays.add(opened);
        return opened;
    }

    private void listRelay(Address address, Identity identity) {
        network.log
                .appendAll(List.of(Commands.addRelays(
                        network.log.getDirectory(),
                        network.log.getFederationKey(),
                        List.of(new HostRecord(address, identity.getFingerprint())))))
                .join();
    }

    private static HostRoute createRoute(int relayIndex) {
        return new HostRoute(new byte[HostRoute.MESSAGE_KEY_LENGTH], new int[] {relayIndex});
    }

    private Member addMember(int asn, Identity identity, int relayIndex) {
        return new Member(network.log, asn, network.addMember(asn, identity, createRoute(relayIndex)));
    }

    private RawHost connectHost(Relay target, Identity identity) {
        waitUntil(() -> target.getBundleStatistics().logHeight() > 0);
        RawHost link = RawHost.connect(transport, target, identity, 1);
        assertThat(link.isAccepted.join()).isTrue();
        return link;
    }

    private Bundle publishEpoch(Member prover, int epoch, int entryCount) {
        Bundle bundle = prover.createBundle(epoch, entryCount);
        prover.commitEpoch(epoch);
        host.publishBundles(bundle);
        waitForAnswer(host, bundle);
        return bundle;
    }

    private static String getAnswer(Bundle bundle, int entryIndex) {
        return ByteBufUtil.hexDump(bundle.copySealedAnswer(entryIndex));
    }

    private static void waitForAnswer(RawHost link, Bundle bundle) {
        waitUntil(() -> link.lookUpEntry(bundle, 0), getAnswer(bundle, 0)::equals);
    }

    @ParameterizedTest
    @CsvSource({"3600, false", "3600, true", "-1, false", "-1, true"})
    void servesExpiringEntriesOnlyBeforeTheirExpiry(long remainingSeconds, boolean isPredecessor) throws Exception {
        Bundle expiring = member.createExpiringBundle(1, 4, System.currentTimeMillis() + 1000 * remainingSeconds);
        Bundle main = member.createBundle(1, 4);
        member.commitEpoch(1);
        host.publishBundles(expiring);
        waitUntil(() -> relay.getBundleStatistics().bytesFromHosts() > 0);
        host.publishBundles(main);
        waitForAnswer(host, main);
        if (isPredecessor) {
            publishEpoch(member, 2, 4);
        }

        assertThat(host.lookUpEntry(expiring, 1))
                .isEqualTo(remainingSeconds > 0 ? getAnswer(expiring, 1) : RawHost.MISS);
        assertThat(host.lookUpId(1, 1, 0, 0)).isEqualTo(RawHost.MISS);
    }

    @Test
    void probeIsAnsweredAndNotCountedAsAMiss() throws Exception {
        assertThat(host.lookUpId(LookupFrames.PROBE_PROVER, 0, 0, 0)).isEqualTo(RawHost.MISS);
        assertThat(relay.getBundleStatistics().misses()).isZero();

        assertThat(host.lookUpId(99, 1, 5, 5)).isEqualTo(RawHost.MISS);
        assertThat(relay.getBundleStatistics().misses()).isEqualTo(1);
    }

    @Test
    void bundleReachesRunningAndNewRelaysAndTheHostSendsItOnce() throws Exception {
        Relay running = network.addRelay(transport, QueueBudget.createDefault());
        Bundle bundle = publishEpoch(member, 1, 1024);
        waitForAnswer(connectHost(running, hostIdentity), bundle);
        host.close();
        Relay added = network.addRelay(transport, QueueBudget.createDefault());
        RawHost verifier = connectHost(added, hostIdentity);
        waitForAnswer(verifier, bundle);

        assertThat(verifier.lookUpEntry(bundle, 1023)).isEqualTo(getAnswer(bundle, 1023));
        assertThat(verifier.lookUpId(1, 1, 5, 5)).isEqualTo(RawHost.MISS);
        assertThat(verifier.lookUpId(99, 1, 5, 5)).isEqualTo(RawHost.MISS);
        assertThat(network.relays.stream()
                        .mapToLong(each -> each.getBundleStatistics().bytesFromHosts())
                        .sum())
                .isEqualTo(bundle.getHeader().getBodyLength());
    }

    @Test
    void fullWindowOfLookupsIsAnsweredInOrder() throws Exception {
        Bundle bundle = publishEpoch(member, 1, 256);
        List<Integer> numbers =
                IntStream.range(0, LookupFrames.MAX_PENDING_COUNT).boxed().toList();

        // So many lookups exceed any grant, and a host repeats those that are refused.
        while (!numbers.isEmpty()) {
            numbers = lookUpInOrder(bundle, numbers);
        }

        assertThat(relay.getBundleStatistics().hits()).isEqualTo(1 + LookupFrames.MAX_PENDING_COUNT / 1024 * 682L);
    }

    /** Checks the result of each of the {@code numbers}, of which a third are misses. Returns those that were refused. */
    private List<Integer> lookUpInOrder(Bundle bundle, List<Integer> numbers) throws InterruptedException {
        for (int start = 0; start < numbers.size(); start += 1024) {
            ByteBuf frame = Unpooled.buffer();
            Frames.beginFrame(frame, Frames.LOOKUPS, 0);
            for (int number : numbers.subList(start, Math.min(numbers.size(), start + 1024))) {
                long idLow = number % 1024 % 3 == 0 ? 0 : bundle.getIdLow(number % 256);
                LookupFrames.writeLookup(
                        frame, number, 1, 1, bundle.getIdHigh(number % 256), idLow, bundle.getSealedLength());
            }
            host.writeFrame(Frames.endFrame(frame, 0));
        }
        List<Integer> refused = new ArrayList<>();
        for (int number : numbers) {
            String result = host.results.take();
            if (result.equals(RawHost.REFUSED)) {
                refused.add(number);
            } else {
                assertThat(result).isEqualTo(number % 1024 % 3 == 0 ? RawHost.MISS : getAnswer(bundle, number % 256));
            }
        }
        return refused;
    }

    @Test
    void newEpochIsAwaitedOnlyForANetworkThatSeals() throws Exception {
        Member unsealed = addMember(2, hostIdentity, 0);
        unsealed.commitEpoch(1);
        Bundle first = publishEpoch(member, 1, 8);
        unsealed.commitEpoch(2);
        member.commitEpoch(2);

        assertThat(host.lookUpId(1, 2, 5, 5)).isEqualTo(RawHost.AWAITED);
        assertThat(host.lookUpId(2, 2, 5, 5)).isEqualTo(RawHost.MISS);
        assertThat(host.lookUpEntry(first, 0)).isEqualTo(getAnswer(first, 0));
    }

    @Test
    void restartServesIntactFilesAndMissesDamagedOnes() throws Exception {
        List<Bundle> bundles = new ArrayList<>(List.of(publishEpoch(member, 1, 8)));
        for (int asn = 2; asn <= 5; asn++) {
            bundles.add(publishEpoch(addMember(asn, hostIdentity, 0), 1, 8));
        }
        relay.close();
        Files.write(bundleDirectory.resolve("2.bundle"), new byte[0]);
        byte[] content = Files.readAllBytes(bundleDirectory.resolve("3.bundle"));
        content[400] ^= 1;
        Files.write(bundleDirectory.resolve("3.bundle"), content);
        Files.write(
                bundleDirectory.resolve("4.bundle"),
                Arrays.copyOf(Files.readAllBytes(bundleDirectory.resolve("4.bundle")), 1000));
        Files.write(bundleDirectory.resolve("5.bundle"), Files.readAllBytes(bundleDirectory.resolve("1.bundle")));
        relay = openRelay(relayIdentity, bundleDirectory);
        host = connectHost(relay, hostIdentity);

        assertThat(host.lookUpEntry(bundles.get(0), 7)).isEqualTo(getAnswer(bundles.get(0), 7));
        assertThat(relay.getBundleStatistics().storedBytes())
                .isEqualTo(bundles.get(0).getHeader().getBodyLength());
        for (Bundle damaged : bundles.subList(1, 5)) {
            assertThat(host.lookUpEntry(damaged, 0)).isEqualTo(RawHost.MISS);
            host.publishBundles(damaged);
            waitForAnswer(host, damaged);
        }
    }

    @Test
    void bundleThatCannotBeWrittenIsServedAndCounted() throws Exception {
        Files.writeString(bundleDirectory, "not a directory");
        publishEpoch(member, 1, 8);
        waitUntil(() -> relay.getBundleStatistics().unsavedBundles() == 1);
    }

    @Test
    void hostThatAsksForMoreThanSingleAnswersIsDisconnected() {
        Bundle bundle = publishEpoch(member, 1, 8);
        List<ByteBuf> requests = new ArrayList<>();
        requests.add(BundleFrames.createRead(new BundleFrames.Chunk(bundle.getHeader(), 0)));
        BundleFrames.writeQuery(List.of(1), requests::add);
        BundleFrames.writeHeaders(BundleFrames.SUBSCRIBE, List.of(bundle.getHeader()), requests::add);
        ByteBuf truncated = Unpooled.buffer();
        Frames.beginFrame(truncated, Frames.LOOKUPS, 0);
        requests.add(Frames.endFrame(truncated.writeLong(0), 0));
        Identity other = Identity.generate();
        addMember(2, other, 0);
        for (ByteBuf request : requests) {
            RawHost link = connectHost(relay, other);
            link.writeFrame(request);
            link.closed.join();
            assertThat(link.bundleFrames).isEmpty();
        }
    }

    @Test
    void hostsOwnRelaysShareTheirBundlesOnlyWithEachOther() throws Exception {
        Bundle shared = publishEpoch(member, 1, 8);
        List<RawHost> links = new ArrayList<>();
        List<Bundle> bundles = new ArrayList<>();
        for (int relayIndex = 1; relayIndex <= 2; relayIndex++) {
            Identity identity = Identity.generate();
            Member owner = addMember(10 + relayIndex, identity, 0);
            Relay own = openRelay(identity, bundleDirectory.resolveSibling("own" + relayIndex));
            network.log
                    .appendAll(List.of(Commands.addUnsharedRelay(
                            network.log.getDirectory(),
                            owner.asn(),
                            owner.keys(),
                            new HostRecord(own.getAddress(), identity.getFingerprint()))))
                    .join();
            network.addHost(owner.asn(), owner.keys(), identity, createRoute(relayIndex));
            owner.commitEpoch(1);
            bundles.add(owner.createBundle(1, 8));
            links.add(connectHost(own, identity));
            links.get(relayIndex - 1).publishBundles(bundles.get(relayIndex - 1));
        }
        waitForAnswer(links.get(0), bundles.get(1));
        waitForAnswer(links.get(1), bundles.get(0));
        assertThat(links.get(0).lookUpEntry(shared, 0)).isEqualTo(RawHost.MISS);
    }
}
