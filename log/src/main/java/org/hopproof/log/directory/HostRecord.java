package org.hopproof.log.directory;

import io.netty.buffer.ByteBuf;
import org.hopproof.core.BadInputException;
import org.hopproof.net.Address;
import org.hopproof.net.Fingerprint;

/** Where a host or a log replica listens, and the TLS key that it must prove. */
public record HostRecord(Address address, Fingerprint fingerprint) {
    private static final int MAX_NAME_LENGTH = 253;

    public HostRecord {
        if (address == null || fingerprint == null) {
            throw new BadInputException("address and fingerprint are both required");
        }
        if (address.host().length() > MAX_NAME_LENGTH) {
            throw new BadInputException("the host name is longer than " + MAX_NAME_LENGTH + " characters");
        }
    }

    public void writeTo(ByteBuf output) {
        Binary.writeString(output, address.toString());
        output.writeBytes(fingerprint.toBytes());
    }

    /** Accepts only the canonical form, so that whatever one replica decodes, all can encode and decode again. */
    public static HostRecord readFrom(ByteBuf input) {
        String text = Binary.readString(input);
        Address address = Address.parse(text);
        if (!address.toString().equals(text)) {
            throw new BadInputException("address '" + text + "' is not in canonical form");
        }
        return new HostRecord(address, Binary.readFingerprint(input));
    }
}
