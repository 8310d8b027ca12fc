package org.hopproof.formats.bgp;

/** The 19 bytes that start every BGP message (RFC 4271, section 4.1). */
public final class MessageHeader {
    public static final int LENGTH = 19;
    public static final int MARKER_LENGTH = 16;
    public static final int MAX_MESSAGE_LENGTH = 4096;

    /** The limit where both ends have the extended message capability (RFC 8654). */
    public static final int MAX_EXTENDED_MESSAGE_LENGTH = 65535;

    public static final int OPEN = 1;
    public static final int UPDATE = 2;
    public static final int NOTIFICATION = 3;
    public static final int KEEPALIVE = 4;
    public static final int ROUTE_REFRESH = 5;

    private MessageHeader() {}

    /** Reads one message from {@code input}, sets {@code body} to the bytes after its header and returns its type. */
    public static int readMessage(ByteReader input, ByteReader body) {
        for (int offset = 0; offset < MARKER_LENGTH; offset += Long.BYTES) {
            if (input.readLong() != -1) {
                throw new MalformedMessageException("BGP message marker is not all ones");
            }
        }
        int length = input.readUnsignedShort();
        int type = input.readUnsignedByte();
        if (length < LENGTH) {
            throw new MalformedMessageException("BGP message length " + length + " is less than " + LENGTH);
        }
        input.readField("BGP message", length - LENGTH, body);
        return type;
    }

    /** Advances over a header, and returns whether it is that of an UPDATE which fills the rest of {@code input}. */
    public static boolean skipUpdateHeader(ByteReader input) {
        int length = input.getRemaining();
        return length >= LENGTH
                && input.readLong() == -1
                && input.readLong() == -1
                && input.readUnsignedShort() == length
                && input.readUnsignedByte() == UPDATE;
    }

    /** Writes a header and returns the start index to pass to {@link #finishMessage} after the body is written. */
    public static int startMessage(ByteWriter output, int type) {
        int startIndex = output.getLength();
        output.writeLong(-1).writeLong(-1).writeShort(0).writeByte(type);
        return startIndex;
    }

    public static void finishMessage(ByteWriter output, int startIndex) {
        output.setShort(startIndex + MARKER_LENGTH, output.getLength() - startIndex);
    }
}
