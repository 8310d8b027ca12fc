package org.hopproof.router.synthetic;

/** A stream of messages, in which the message with route {@code i} ends at {@code endOffsets[i]}. */
public record EncodedTable(byte[] bytes, int[] endOffsets) {}
