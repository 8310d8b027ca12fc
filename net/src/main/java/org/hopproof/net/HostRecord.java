package org.hopproof.net;

import io.netty.buffer.ByteBuf;
import org.hopproof.core.BadInputException;

/** Where a process listens, and the TLS key that it must prove. */
public record HostRecord(Address address, Fingerprint fingerprint) {
    private static final int MAX_NAME_LENGTH = 253;

    public HostRecord {
        if (address == null || fingerprint == null) {
            throw new BadInputException("address and fingerprint are both required");
        }
        requireValidLength(address);
    }

    private static void requireValidLength(Address address) {
        if (address.host().length() > MAX_NAME_LENGTH) {
            throw new BadInputException("the host name is longer than " + MAX_NAME_LENGTH + " characters");
        }
    }

    public void writeTo(ByteBuf output) {
        writeAddress(address, output);
        output.writeBytes(fingerprint.toBytes());
    }

    public static HostRecord readFrom(ByteBuf input) {
        return new HostRecord(readAddress(input), Binary.readFingerprint(input));
    }

    public static void writeAddress(Address address, ByteBuf output) {
        Binary.writeString(output, address.toString());
    }

    /** Accepts only the canonical form, so that whatever one replica decodes, all can encode and decode again. */
    public static Address readAddress(ByteBuf input) {
        String text = Binary.readString(input);
        Address address = Address.parse(text);
        if (!address.toString().equals(text)) {
            throw new BadInputException("address '" + text + "' is not in canonical form");
        }
        requireValidLength(address);
        return address;
    }
}
