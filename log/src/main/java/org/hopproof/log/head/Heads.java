package org.hopproof.log.head;

import org.hopproof.log.directory.ChainHead;
import org.hopproof.log.proto.HeadProto;
import org.hopproof.log.wire.Messages;

/** Converts between a {@link ChainHead} and its message of fixed length. */
public final class Heads {
    private Heads() {}

    public static HeadProto.Head encodeHead(ChainHead head) {
        return HeadProto.Head.newBuilder()
                .setHeight(head.height())
                .setHash(Messages.wrapBytes(head.hash()))
                .build();
    }

    public static ChainHead decodeHead(HeadProto.Head message) {
        return new ChainHead(message.getHeight(), message.getHash().toByteArray());
    }
}
