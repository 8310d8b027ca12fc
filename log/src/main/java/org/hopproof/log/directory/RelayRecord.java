package org.hopproof.log.directory;

import io.netty.buffer.ByteBuf;
import org.hopproof.net.Address;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;

/**
 * Where a relay listens, and the TLS key that it must prove.
 *
 * @param isShared true if the federation operator listed it for every host; false if a member listed one of its hosts
 */
public record RelayRecord(Address address, Fingerprint fingerprint, boolean isShared) {
    static RelayRecord of(HostRecord endpoint, boolean isShared) {
        return new RelayRecord(endpoint.address(), endpoint.fingerprint(), isShared);
    }

    void writeTo(ByteBuf output) {
        new HostRecord(address, fingerprint).writeTo(output);
        output.writeBoolean(isShared);
    }

    static RelayRecord readFrom(ByteBuf input) {
        return of(HostRecord.readFrom(input), input.readBoolean());
    }
}
