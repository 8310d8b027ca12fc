package org.hopproof.log.head;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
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
 */
public record HostRelays(List<HostRecord> relays, int hostCount) {
    public static HostRelays find(Directory directory, Fingerprint host) {
        int hostIndex = directory.findHostIndex(host);
        HostRoute route =
                hostIndex < 0 || directory.getHostedCount(hostIndex) == 0 ? null : directory.findHostRoute(hostIndex);
        return new HostRelays(
                Arrays.stream(route == null ? new int[0] : route.relayIndexes())
                        .mapToObj(directory::findRelay)
                        .filter(Objects::nonNull)
                        .filter(RelayRecord::isShared)
                        .map(relay -> new HostRecord(relay.address(), relay.fingerprint()))
                        .toList(),
                directory.getHostCount());
    }

    public byte[] toBytes() {
        HeadProto.HostRelays.Builder message = HeadProto.HostRelays.newBuilder().setHostCount(hostCount);
        relays.forEach(relay -> message.addRelays(Messages.wrapBytes(Binary.encode(relay::writeTo))));
        return message.build().toByteArray();
    }

    public static HostRelays readFrom(ByteBuf input) {
        HeadProto.HostRelays message = Messages.parseMessage(HeadProto.HostRelays.parser(), input);
        return new HostRelays(
                message.getRelaysList().stream()
                        .map(relay -> Binary.decode(relay.toByteArray(), HostRecord::readFrom))
                        .toList(),
                message.getHostCount());
    }
}
