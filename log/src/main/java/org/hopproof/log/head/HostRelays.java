package org.hopproof.log.head;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.HostRoute;
import org.hopproof.log.directory.RelayRecord;
import org.hopproof.log.proto.HeadProto;
import org.hopproof.log.wire.Messages;
import org.hopproof.net.Binary;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;

/**
 * What a host needs of the directory to read through relays.
 *
 * @param relays the shared relays of its route; none if it is not bound or has no route
 * @param waitMillis if positive, too many hosts are joining, and this one should ask again after that time
 */
public record HostRelays(List<HostRecord> relays, int hostCount, int waitMillis) {
    public HostRelays(List<HostRecord> relays, int hostCount) {
        this(relays, hostCount, 0);
    }

    public static HostRelays find(Directory directory, Fingerprint host) {
        int hostIndex = directory.findHostIndex(host);
        HostRoute route =
                hostIndex < 0 || directory.getHostedCount(hostIndex) == 0 ? null : directory.findHostRoute(hostIndex);
        return new HostRelays(
                listShared(directory, Arrays.stream(route == null ? new int[0] : route.relayIndexes())),
                directory.getHostCount());
    }

    /**
     * Returns the relays from which {@code host} can fetch blocks, which are none only if no relay is shared. A host without a
     * route gets two that depend on its key. It may be one of a general start, so all members count as hosts.
     */
    public static HostRelays findForRedirect(Directory directory, Fingerprint host) {
        List<HostRecord> relays = find(directory, host).relays();
        if (relays.isEmpty()) {
            relays = new ArrayList<>(listShared(directory, IntStream.range(0, directory.getRelayCount())));
            Collections.shuffle(relays, new Random(Arrays.hashCode(host.toBytes())));
        }
        return new HostRelays(
                relays.stream().limit(HostRoute.MAX_RELAY_COUNT).toList(),
                Math.max(directory.getHostCount(), directory.getMemberCount()));
    }

    private static List<HostRecord> listShared(Directory directory, IntStream relayIndexes) {
        return relayIndexes
                .mapToObj(directory::findRelay)
                .filter(Objects::nonNull)
                .filter(RelayRecord::isShared)
                .map(relay -> new HostRecord(relay.address(), relay.fingerprint()))
                .toList();
    }

    public byte[] toBytes() {
        HeadProto.HostRelays.Builder message =
                HeadProto.HostRelays.newBuilder().setHostCount(hostCount).setWaitMillis(waitMillis);
        relays.forEach(relay -> message.addRelays(Messages.wrapBytes(Binary.encode(relay::writeTo))));
        return message.build().toByteArray();
    }

    public static HostRelays readFrom(ByteBuf input) {
        HeadProto.HostRelays message = Messages.parseMessage(HeadProto.HostRelays.parser(), input);
        return new HostRelays(
                message.getRelaysList().stream()
                        .map(relay -> Binary.decode(relay.toByteArray(), HostRecord::readFrom))
                        .toList(),
                message.getHostCount(),
                message.getWaitMillis());
    }
}
