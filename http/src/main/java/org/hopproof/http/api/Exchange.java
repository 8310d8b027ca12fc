package org.hopproof.http.api;

import io.netty.buffer.ByteBuf;

/** The server's side of one request, after its head. Every method is called on the connection's event loop. */
interface Exchange {
    /** Ignores the request body, once an error has been sent. */
    Exchange DISCARD = new Exchange() {};

    /** Receives a part of the request body, which is released after the call. */
    default void onContent(ByteBuf content) {}

    default void onRequestEnd() {}

    /** Reports that the socket accepts output again. */
    default void onWritable() {}

    /** Reports that the connection closed before the response was complete. The exchange releases its quota. */
    default void onAbort() {}
}
