package org.hopproof.log.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.microraft.RaftNode;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.log.client.RemoteLogClient;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.SigningKey;
import org.hopproof.log.storage.CiphertextStore;
import org.hopproof.log.storage.DiskMarker;
import org.hopproof.log.storage.Peer;
import org.hopproof.log.storage.RaftFile;
import org.hopproof.log.storage.RaftImage;
import org.hopproof.log.wire.ReplicaStatus;
import org.hopproof.net.Address;
import org.hopproof.net.Clock;
import org.hopproof.net.Environment;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.net.Polling;

/** Replicas in this process on loopback ports, with links between them that can be cut and disks that can be swapped. */
final class TestGroup implements AutoCloseable {
    private record Link(int from, Address to) {}

    final SigningKey federationKey = SigningKey.generate();
    final List<HostRecord> records = new ArrayList<>();
    final Federation federation;

    private final Path root;
    private final IntFunction<LogReplica.Internals> internals;
    private final Map<Integer, LogReplica> running = new HashMap<>();
    private final List<RemoteLogClient> clients = new ArrayList<>();
    private final Set<Link> cutLinks = ConcurrentHashMap.newKeySet();
    private final Map<Channel, Link> channels = new ConcurrentHashMap<>();
    private final Map<Link, Integer> writeCounts = new ConcurrentHashMap<>();
    private final Map<List<Address>, RateLimitedLink> limitedLinks = new ConcurrentHashMap<>();
    private final Clock clock;
    private volatile long linkBytesPerSecond = RateLimitedLink.UNLIMITED;

    /** One loopback address for each group, so that concurrent groups cannot take each other's ports. */
    private final String loopbackHost = InetAddress.getByAddress(ByteBuffer.allocate(4)
                    .putInt(0x7F000000 | ThreadLocalRandom.current().nextInt(1 << 16, 255 << 16))
                    .array())
            .getHostAddress();

    private final Map<Integer, Integer> bootCounts = new HashMap<>();
    private final Map<Integer, Address> metricsAddresses = new HashMap<>();
    private int nextPort = 9_000;
    private RemoteLogClient operator;

    TestGroup(Path root, int replicaCount) throws IOException {
        this(root, replicaCount, LogReplica.Internals.DEFAULT);
    }

    TestGroup(Path root, int replicaCount, LogReplica.Internals internals) throws IOException {
        this(root, replicaCount, index -> internals, Clock.SYSTEM);
    }

    TestGroup(Path root, int replicaCount, IntFunction<LogReplica.Internals> internals, Clock clock)
            throws IOException {
        this.root = root;
        this.internals = internals;
        this.clock = clock;
        for (int index = 0; index < replicaCount; index++) {
            createReplica();
        }
        federation = Federation.of(federationKey.getPublicKey(), records);
        federation.save(root.resolve("federation.toml"));
        for (int index = 0; index < replicaCount; index++) {
            LogReplica.bootstrap(getConfig(index));
            start(index);
        }
        waitUntilReady();
    }

    int createReplica() throws IOException {
        Identity identity = Identity.generate();
        identity.save(root.resolve(records.size() + ".pem"));
        records.add(new HostRecord(findFreeAddress(), identity.getFingerprint()));
        return records.size() - 1;
    }

    /** Picks a port below the ephemeral range, so that no outbound socket takes it while its replica is stopped. */
    private Address findFreeAddress() throws IOException {
        for (int attempt = 0; ; attempt++) {
            try (ServerSocket socket = new ServerSocket(nextPort++, 1, InetAddress.getByName(loopbackHost))) {
                return new Address(loopbackHost, socket.getLocalPort());
            } catch (IOException e) {
                if (attempt == 100) {
                    throw e;
                }
            }
        }
    }

    ReplicaConfig getConfig(int index) {
        return new ReplicaConfig(
                records.get(index).address(),
                root.resolve("federation.toml"),
                root.resolve(index + ".pem"),
                root.resolve("data-" + index),
                metricsAddresses.get(index));
    }

    LogReplica getReplica(int index) {
        return running.get(index);
    }

    void start(int... indices) throws IOException {
        for (int index : indices) {
            start(index, internals.apply(index));
        }
    }

    void start(int index, LogReplica.Internals replaced) throws IOException {
        Address source = records.get(index).address();
        Environment environment = new Environment(clock, (target, pipeline) -> {
            Channel channel = pipeline.channel();
            channels.put(channel, new Link(index, target));
            channel.closeFuture().addListener(ignored -> channels.remove(channel));
            if (cutLinks.contains(new Link(index, target))) {
                channel.close();
            }
            pipeline.addFirst(getLimitedLink(source, target).createHandler(getLimitedLink(target, source)));
            pipeline.addFirst(new ChannelOutboundHandlerAdapter() {
                @Override
                public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
                    writeCounts.merge(new Link(index, target), 1, Integer::sum);
                    context.write(message, promise);
                }
            });
        });
        running.put(index, LogReplica.start(getConfig(index), environment, replaced, getMarkerLocation(index)));
    }

    private RateLimitedLink getLimitedLink(Address source, Address target) {
        return limitedLinks.computeIfAbsent(
                List.of(source, target), ignored -> new RateLimitedLink(() -> linkBytesPerSecond));
    }

    /** Limits each direction between any two replicas, or none with {@link RateLimitedLink#UNLIMITED}. */
    void limitLinks(long bytesPerSecond) {
        linkBytesPerSecond = bytesPerSecond;
    }

    private DiskMarker.Location getMarkerLocation(int index) {
        return new DiskMarker.Location(root, "boot " + bootCounts.getOrDefault(index, 0));
    }

    /** Changes the Raft state of a stopped replica, whose disk stays current. */
    void editImage(int index, UnaryOperator<RaftImage> edit) throws IOException {
        DiskMarker marker =
                DiskMarker.create(getMarkerLocation(index), records.get(index).fingerprint());
        try (RaftFile file = new RaftFile(getConfig(index).dataDirectory(), RaftFile.Syncer.FDATASYNC, marker)) {
            file.replaceImage(edit.apply(file.getImage()));
        }
    }

    /** Returns how often replica {@code from} has written to its connections to replica {@code to}. */
    int getWriteCount(int from, int to) {
        return writeCounts.getOrDefault(new Link(from, records.get(to).address()), 0);
    }

    List<HostRecord> getRecords(int... indices) {
        return IntStream.of(indices).mapToObj(records::get).toList();
    }

    /** Rewrites the federation file, which all replicas share and read at their start. */
    void saveFederation(int... indices) throws IOException {
        Federation.of(federation.publicKey(), getRecords(indices)).save(root.resolve("federation.toml"));
    }

    void publishReplicas(int... indices) {
        RemoteLogClient client = getOperator();
        client.appendAll(List.of(Commands.setReplicas(client.sync().join(), federationKey, getRecords(indices))))
                .join();
    }

    /** Returns whether replica {@code observer} is ready and has committed exactly {@code voters} as its configuration. */
    boolean hasVoters(int observer, int... voters) {
        RaftNode node = running.get(observer).consensus.findNode();
        return node != null
                && running.get(observer).isReady()
                && Set.copyOf(Peer.toRecords(node.getCommittedMembers().getVotingMembers()))
                        .equals(Set.copyOf(getRecords(voters)));
    }

    void waitForVoters(int observer, int... voters) {
        waitUntil(
                "replica " + observer + " has the voters " + Arrays.toString(voters),
                () -> hasVoters(observer, voters));
    }

    /** Gives the machines of stopped replicas a new boot id. Their disks stay. */
    void reboot(int... indices) {
        IntStream.of(indices).forEach(index -> bootCounts.merge(index, 1, Integer::sum));
    }

    /** Takes effect at the replica's next start. */
    Address enableMetrics(int index) throws IOException {
        metricsAddresses.put(index, findFreeAddress());
        return metricsAddresses.get(index);
    }

    void stop(int... indices) {
        for (int index : indices) {
            running.remove(index).close();
        }
    }

    void cutLinks(int replica, int... others) {
        for (int other : others) {
            cutLinks.add(new Link(replica, records.get(other).address()));
            cutLinks.add(new Link(other, records.get(replica).address()));
        }
        channels.forEach((channel, link) -> {
            if (cutLinks.contains(link)) {
                channel.close().awaitUninterruptibly();
            }
        });
    }

    void healLink(int replica, int other) {
        cutLinks.remove(new Link(replica, records.get(other).address()));
        cutLinks.remove(new Link(other, records.get(replica).address()));
    }

    void healLinks() {
        cutLinks.clear();
    }

    void saveDisk(int index) throws IOException {
        copyFiles(getConfig(index).dataDirectory(), root.resolve("saved-" + index));
    }

    void restoreDisk(int index) throws IOException {
        copyFiles(root.resolve("saved-" + index), getConfig(index).dataDirectory());
    }

    void eraseDisk(int index) throws IOException {
        deleteTree(getConfig(index).dataDirectory());
    }

    private static void copyFiles(Path from, Path to) throws IOException {
        deleteTree(to);
        Files.createDirectories(to);
        for (String name : List.of("raft.wal", "history.log", "history.index")) {
            Files.copy(from.resolve(name), to.resolve(name));
        }
        if (Files.exists(from.resolve(CiphertextStore.FILE_NAME))) {
            Files.copy(from.resolve(CiphertextStore.FILE_NAME), to.resolve(CiphertextStore.FILE_NAME));
        }
    }

    private static void deleteTree(Path path) throws IOException {
        if (Files.exists(path)) {
            try (Stream<Path> paths = Files.walk(path)) {
                for (Path file : paths.sorted(Comparator.reverseOrder()).toList()) {
                    Files.delete(file);
                }
            }
        }
    }

    /** Returns an operator's client that knows only the given replicas. */
    RemoteLogClient connectOperator(int... indices) {
        return registerClient(RemoteLogClient.createForOperator(
                Federation.of(federation.publicKey(), getRecords(indices)), federationKey, Environment.SYSTEM));
    }

    RemoteLogClient getOperator() {
        if (operator == null) {
            operator = registerClient(RemoteLogClient.createForOperator(federation, federationKey, Environment.SYSTEM));
        }
        return operator;
    }

    RemoteLogClient registerClient(RemoteLogClient client) {
        clients.add(client);
        return client;
    }

    List<Command> createListing(int asn) {
        return Commands.listAsns(Directory.createEmpty(federation), federationKey, asn);
    }

    /** Appends one entry for each ASN in the inclusive range. */
    void listAsns(int first, int last) {
        for (int asn = first; asn <= last; asn++) {
            getOperator().appendAll(createListing(asn)).join();
        }
    }

    /** Returns the directory as one replica serves it, retrying until it does. */
    Directory readFrom(int index) {
        RemoteLogClient client = connectOperator(index);
        Directory[] directory = new Directory[1];
        waitUntil(
                "replica " + index + " serves a read",
                () -> (directory[0] =
                                client.sync().exceptionally(failure -> null).join())
                        != null);
        return directory[0];
    }

    int waitForLeader(int... candidates) {
        int[] leader = new int[1];
        waitUntil(
                "a leader is elected",
                () -> (leader[0] = IntStream.of(candidates)
                                .filter(index -> running.get(index).isLeader())
                                .findFirst()
                                .orElse(-1))
                        >= 0);
        return leader[0];
    }

    void waitUntilReady() {
        waitUntil(
                "all running replicas are ready",
                () -> running.values().stream().allMatch(LogReplica::isReady));
    }

    /** Checks that the replica's recovery rule makes it wait, with {@code cause}, and that it keeps waiting. */
    void assertKeepsRecovering(int index, String cause) throws InterruptedException {
        waitUntil(
                "replica " + index + " waits with '" + cause + "'",
                () -> running.get(index).getStatus().detail().contains(cause));
        TimeUnit.MILLISECONDS.sleep(500);
        assertThat(running.get(index).getState()).isEqualTo(ReplicaStatus.State.RECOVERING);
    }

    static void waitUntil(String description, BooleanSupplier condition) {
        Polling.waitUntil(description, Duration.ofSeconds(90), condition::getAsBoolean, Boolean::booleanValue);
    }

    @Override
    public void close() {
        clients.forEach(RemoteLogClient::close);
        running.values().forEach(LogReplica::close);
    }
}
