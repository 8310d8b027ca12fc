package org.hopproof.log.directory;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.HexFormat;
import org.hopproof.core.BadInputException;
import org.hopproof.net.Binary;

/**
 * How to reach a host. Callers must not modify the arrays.
 *
 * @param messageKey the public X25519 key for which other hosts encrypt their messages
 * @param relayIndexes the one or two relays that the host is connected to; a relay may have been removed since
 */
public record HostRoute(byte[] messageKey, int[] relayIndexes) {
    public static final int MESSAGE_KEY_LENGTH = 32;
    public static final int MAX_RELAY_COUNT = 2;

    public HostRoute {
        Binary.requireLength("messageKey", messageKey, MESSAGE_KEY_LENGTH);
        int count = relayIndexes.length;
        if (count < 1 || count > MAX_RELAY_COUNT || (count == 2 && relayIndexes[0] == relayIndexes[1])) {
            throw new BadInputException(
                    "relayIndexes " + Arrays.toString(relayIndexes) + " must be one or two distinct indexes");
        }
    }

    public boolean hasRelay(int relayIndex) {
        return relayIndexes[0] == relayIndex || relayIndexes[relayIndexes.length - 1] == relayIndex;
    }

    void writeTo(ByteBuf output) {
        output.writeBytes(messageKey).writeByte(relayIndexes.length);
        Arrays.stream(relayIndexes).forEach(output::writeInt);
    }

    static HostRoute readFrom(ByteBuf input) {
        byte[] messageKey = Binary.readFixed(input, MESSAGE_KEY_LENGTH);
        int[] relayIndexes = new int[input.readUnsignedByte()];
        Arrays.setAll(relayIndexes, position -> input.readInt());
        return new HostRoute(messageKey, relayIndexes);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof HostRoute route
                && Arrays.equals(messageKey, route.messageKey)
                && Arrays.equals(relayIndexes, route.relayIndexes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(messageKey);
    }

    @Override
    public String toString() {
        return "HostRoute[" + HexFormat.of().formatHex(messageKey) + ", " + Arrays.toString(relayIndexes) + "]";
    }
}
