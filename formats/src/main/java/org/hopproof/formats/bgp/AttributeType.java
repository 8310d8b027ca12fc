package org.hopproof.formats.bgp;

import org.jspecify.annotations.Nullable;

/** The path attributes that are checked or used, with the flags and lengths that RFC 7606 requires of them. */
public enum AttributeType {
    ORIGIN(1, Flags.WELL_KNOWN, 1, 0),
    AS_PATH(2, Flags.WELL_KNOWN, 0, 1),
    NEXT_HOP(3, Flags.WELL_KNOWN, 4, 0),
    MULTI_EXIT_DISC(4, Flags.OPTIONAL, 4, 0),
    LOCAL_PREF(5, Flags.WELL_KNOWN, 4, 0),
    ATOMIC_AGGREGATE(6, Flags.WELL_KNOWN, 0, 0),
    AGGREGATOR(7, Flags.OPTIONAL_TRANSITIVE, 6, 2),
    COMMUNITIES(8, Flags.OPTIONAL_TRANSITIVE, 4, 4),
    ORIGINATOR_ID(9, Flags.OPTIONAL, 4, 0),
    CLUSTER_LIST(10, Flags.OPTIONAL, 4, 4),
    MP_REACH_NLRI(14, Flags.OPTIONAL, 0, 1),
    MP_UNREACH_NLRI(15, Flags.OPTIONAL, 0, 1),
    EXTENDED_COMMUNITIES(16, Flags.OPTIONAL_TRANSITIVE, 8, 8),
    AS4_PATH(17, Flags.OPTIONAL_TRANSITIVE, 6, 2),
    AS4_AGGREGATOR(18, Flags.OPTIONAL_TRANSITIVE, 8, 0),
    LARGE_COMMUNITY(32, Flags.OPTIONAL_TRANSITIVE, 12, 12),
    ONLY_TO_CUSTOMER(35, Flags.OPTIONAL_TRANSITIVE, 4, 0);

    /** Values of an attribute's flags byte. */
    public static final class Flags {
        public static final int OPTIONAL = 0x80;
        public static final int WELL_KNOWN = 0x40;
        public static final int OPTIONAL_TRANSITIVE = 0xC0;
        public static final int EXTENDED_LENGTH = 0x10;

        private Flags() {}
    }

    private static final @Nullable AttributeType[] BY_CODE = new AttributeType[256];

    static {
        for (AttributeType type : values()) {
            BY_CODE[type.code] = type;
        }
    }

    public final int code;
    public final int flags;
    private final int minLength;

    /** The size of each further element, or 0 when the length is fixed. */
    private final int lengthStep;

    AttributeType(int code, int flags, int minLength, int lengthStep) {
        this.code = code;
        this.flags = flags;
        this.minLength = minLength;
        this.lengthStep = lengthStep;
    }

    static @Nullable AttributeType find(int code) {
        return BY_CODE[code];
    }

    boolean isWellFormed(int actualFlags, int length) {
        return (actualFlags & Flags.OPTIONAL_TRANSITIVE) == flags
                && (length == minLength || (lengthStep > 0 && length > minLength && length % lengthStep == 0));
    }

    /** Returns whether a malformed attribute of this type is ignored, where the others invalidate the route. */
    boolean isDiscardedOnError(boolean isInternalSession) {
        return switch (this) {
            case ATOMIC_AGGREGATE, AGGREGATOR, AS4_PATH, AS4_AGGREGATOR -> true;
            case LOCAL_PREF, ORIGINATOR_ID, CLUSTER_LIST -> !isInternalSession;
            default -> false;
        };
    }
}
