package org.hopproof.log.client;

import java.io.IOException;

/** Every replica has replied that its history lacks a block. */
public final class MissingBlockException extends IOException {
    private static final long serialVersionUID = 1;

    public MissingBlockException(long height) {
        super("no replica has block " + height);
    }
}
