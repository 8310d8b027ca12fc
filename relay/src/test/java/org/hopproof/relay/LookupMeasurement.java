package org.hopproof.relay;

import static org.hopproof.net.Polling.waitUntil;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.hopproof.log.client.InMemoryLog;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.HostRoute;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.Identity;
import org.hopproof.net.Transport;
import org.hopproof.relay.bundle.Bundle;
import org.hopproof.relay.bundle.LookupFrames;
import org.hopproof.relay.link.Frames;
import org.hopproof.relay.link.QueueBudget;
import org.hopproof.relay.store.Member;

/** Prints the time to fill a relay over loopback, and the CPU time of a lookup with TLS and the socket. Needs 4 GB of heap. */
public final class LookupMeasurement {
    private static final int NETWORK_COUNT = 40_000;
    private static final int LOOKUP_COUNT = 1 << 20;

    private LookupMeasurement() {}

    public static void main(String[] arguments) throws Exception {
        try (Transport others = new Transport("others", 4, Transport.Interceptor.NONE);
                Transport measured = new Transport("measured", 1, Transport.Interceptor.NONE);
                RelayNetwork network = new RelayNetwork()) {
            InMemoryLog log = network.log;
            Relay first = network.addRelay(others, QueueBudget.createDefault());
            Identity identity = Identity.generate();
            List<Member> members = IntStream.rangeClosed(1, NETWORK_COUNT)
                    .parallel()
                    .mapToObj(asn -> new Member(log, asn, NetworkKeys.generate()))
                    .toList();
            log.admit(members.parallelStream()
                    .map(member -> member.keys().createAdmission(member.asn()))
                    .toList());
            log.appendAll(members.parallelStream()
                            .map(member -> Commands.addHost(
                                    log.getDirectory(), member.asn(), member.keys(), identity.getFingerprint(), null))
                            .toList())
                    .join();
            network.addHost(
                    1,
                    members.get(0).keys(),
                    identity,
                    new HostRoute(new byte[HostRoute.MESSAGE_KEY_LENGTH], new int[] {0}));
            log.appendAll(members.parallelStream()
                            .map(member -> member.createCommit(1))
                            .toList())
                    .join();
            Bundle[] bundles = members.parallelStream()
                    .map(member -> member.createBundle(1, member.asn() % 60 == 0 ? 512 : 32))
                    .toArray(Bundle[]::new);
            RawHost prover = RawHost.connect(others, first, identity, 1);
            prover.isAccepted.join();
            prover.publishBundles(bundles);
            measureFill("a host", first);
            Relay second = network.addRelay(measured, QueueBudget.createDefault());
            measureFill("a relay", second);
            RawHost verifier = RawHost.connect(others, second, identity, 1);
            verifier.isAccepted.join();
            verifier.maxRecordedLength = 0;
            Callable<Long> cpuClock = ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime;
            for (int batchSize : new int[] {256, 256, 256, 256, 16}) {
                long startNanos = measured.getNextEventLoop().submit(cpuClock).get();
                sendLookups(verifier, bundles, batchSize);
                long nanos = measured.getNextEventLoop().submit(cpuClock).get() - startNanos;
                System.out.printf("batches of %d: %d ns a lookup%n", batchSize, nanos / LOOKUP_COUNT);
            }
            System.out.println(second.getBundleStatistics());
        }
    }

    private static void measureFill(String source, Relay relay) {
        long startNanos = System.nanoTime();
        waitUntil(relay::getBundleStatistics, statistics -> statistics.currentBundles() == NETWORK_COUNT);
        System.out.printf("filled from %s in %.1f s%n", source, (System.nanoTime() - startNanos) / 1e9);
    }

    private static void sendLookups(RawHost verifier, Bundle[] bundles, int batchSize) throws InterruptedException {
        SplittableRandom random = new SplittableRandom();
        ByteBuf frame = Unpooled.buffer();
        for (int count = 0; count < LOOKUP_COUNT; count += batchSize) {
            Frames.beginFrame(frame.clear(), Frames.LOOKUPS, 0);
            for (int tag = 0; tag < batchSize; tag++) {
                Bundle bundle = bundles[random.nextInt(bundles.length)];
                int entry = random.nextInt(bundle.getEntryCount());
                LookupFrames.writeLookup(
                        frame, tag, bundle.getHeader().getProver(), 1, bundle.getIdHigh(entry), bundle.getIdLow(entry));
            }
            verifier.writeFrame(Frames.endFrame(frame, 0));
            for (int tag = 0; tag < batchSize; tag++) {
                verifier.results.take();
            }
        }
    }
}
