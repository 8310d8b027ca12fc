package org.hopproof.formats.bgp;

import org.jspecify.annotations.Nullable;

/**
 * An index of one message's path attributes, checked as in RFC 7606. It refers to the message's bytes and is reused
 * for the next message. Not thread-safe.
 */
public final class PathAttributes {
    private static final int CODE_COUNT = 256;
    private static final int MAX_ORIGIN = 2;

    private final ByteReader source = new ByteReader();
    private final int[] starts = new int[CODE_COUNT];
    private final int[] lengths = new int[CODE_COUNT];
    private final int[] flags = new int[CODE_COUNT];
    private final int[] codes = new int[CODE_COUNT];
    private final boolean[] isPresent = new boolean[CODE_COUNT];
    private final ByteReader scratch = new ByteReader();
    private int count;
    private @Nullable String error;

    /**
     * Indexes all of {@code input}. An error that invalidates only this message's routes is left in {@link #getError}.
     *
     * @param isTableEntry whether the attributes are a router's stored form, in which BIRD leaves flags unset
     * @throws MalformedMessageException if the affected prefixes cannot be determined
     */
    public void parse(ByteReader input, boolean isInternalSession, boolean isTableEntry) {
        while (count > 0) {
            isPresent[codes[--count]] = false;
        }
        error = null;
        source.copyRange("path attributes", input);
        while (input.hasRemaining()) {
            int attributeFlags = input.readUnsignedByte();
            int lengthSize = (attributeFlags & AttributeType.Flags.EXTENDED_LENGTH) == 0 ? 1 : 2;
            if (input.getRemaining() < 1 + lengthSize) {
                error = "the last path attribute has an incomplete header";
                return;
            }
            int code = input.readUnsignedByte();
            int length = lengthSize == 1 ? input.readUnsignedByte() : input.readUnsignedShort();
            boolean hasPrefixes =
                    code == AttributeType.MP_REACH_NLRI.code || code == AttributeType.MP_UNREACH_NLRI.code;
            if (hasPrefixes && isPresent[code]) {
                throw new MalformedMessageException("path attribute " + AttributeType.find(code) + " occurs twice");
            }
            if (length > input.getRemaining() && !hasPrefixes) {
                error = "path attribute " + code + " has length " + length + " but " + input.getRemaining()
                        + " bytes remain";
                return;
            }
            if (isPresent[code]) {
                input.skip(length);
            } else {
                starts[code] = input.getPosition();
                lengths[code] = length;
                input.skip(length);
                AttributeType type = isTableEntry ? AttributeType.find(code) : null;
                addAttribute(code, type == null ? attributeFlags : type.flags, length, isInternalSession);
            }
        }
        if (error == null && contains(AttributeType.ORIGIN)) {
            int origin = getValue(AttributeType.ORIGIN, scratch).readUnsignedByte();
            error = origin > MAX_ORIGIN ? "ORIGIN has the undefined value " + origin : null;
        }
    }

    private void addAttribute(int code, int attributeFlags, int length, boolean isInternalSession) {
        AttributeType type = AttributeType.find(code);
        if (type != null && !type.isWellFormed(attributeFlags, length)) {
            if (type.isDiscardedOnError(isInternalSession)) {
                return;
            }
            error = "%s is malformed: flags 0x%02X, length %d".formatted(type, attributeFlags, length);
        }
        isPresent[code] = true;
        flags[code] = attributeFlags;
        codes[count++] = code;
    }

    /** Returns why the routes of this message must be treated as withdrawn, or null. */
    public @Nullable String getError() {
        return error;
    }

    public boolean contains(AttributeType type) {
        return isPresent[type.code];
    }

    /** Returns {@code target}, set to cover the value of {@code type}; an absent attribute is empty. */
    public ByteReader getValue(AttributeType type, ByteReader target) {
        return isPresent[type.code]
                ? target.copyRange(type.name(), source, starts[type.code], lengths[type.code])
                : target.copyRange(type.name(), source, 0, 0);
    }

    /** Appends the attributes of an UPDATE as received, except for those whose code has its bit set in {@code omittedCodes}. */
    public void copyAttributes(ByteWriter output, long omittedCodes) {
        int runStart = 0;
        int runEnd = 0;
        for (int index = 0; index < count; index++) {
            int code = codes[index];
            if (code >= Long.SIZE || (omittedCodes >>> code & 1) == 0) {
                int start = starts[code] - ((flags[code] & AttributeType.Flags.EXTENDED_LENGTH) == 0 ? 3 : 4);
                if (start != runEnd) {
                    source.copyBytes(runStart, runEnd, output);
                    runStart = start;
                }
                runEnd = starts[code] + lengths[code];
            }
        }
        source.copyBytes(runStart, runEnd, output);
    }
}
