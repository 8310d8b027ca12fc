package org.hopproof.relay.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.netty.buffer.ByteBuf;
import java.lang.management.ManagementFactory;
import org.hopproof.log.directory.Block;
import org.hopproof.log.directory.ChainHead;
import org.hopproof.log.head.RelayMethod;
import org.hopproof.log.proto.HeadProto;
import org.hopproof.log.wire.Messages;
import org.hopproof.net.Binary;
import org.junit.jupiter.api.Test;

class BlockCacheTest {
    @Test
    void encodedPageIsNoCopyOfItsBlocks() {
        byte[] delta = Binary.encode(new Block.Delta(new byte[RelayMethod.PAGE_LENGTH], new byte[32])::writeTo);
        BlockCache cache = new BlockCache();
        cache.addBlocks(new ChainHead(7, new byte[32]), Messages.wrapBytes(delta));
        ByteBuf encoded = cache.findPage(7, 8);
        HeadProto.BlockPage page = Messages.parseMessage(HeadProto.BlockPage.parser(), encoded);
        assertThat(page.getStartHeight()).isEqualTo(7);
        assertThat(page.getDeltas().toByteArray()).isEqualTo(delta);

        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long startByteCount = threads.getCurrentThreadAllocatedBytes();
        for (int count = 0; count < 100; count++) {
            assertThat(cache.findPage(7, 8).readableBytes()).isGreaterThan(delta.length);
        }

        assertThat(threads.getCurrentThreadAllocatedBytes() - startByteCount).isLessThan(25L * delta.length);
    }
}
