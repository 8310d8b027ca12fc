package org.hopproof.formats.bgp;

/** A BGP, BMP or MRT message that violates its format. The message names the field and its value. */
public final class MalformedMessageException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** Records no stack trace, because a sender can cause this exception with every message. */
    public MalformedMessageException(String message) {
        super(message, null, false, false);
    }
}
