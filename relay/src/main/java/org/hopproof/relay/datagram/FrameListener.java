package org.hopproof.relay.datagram;

import io.netty.buffer.ByteBuf;
import java.io.IOException;

/** Receives the frames of datagrams. */
public interface FrameListener {
    /** {@code frame} starts at index 0 and may be modified. An exception closes the link. */
    void onFrame(ByteBuf frame) throws IOException;
}
