package org.hopproof.transport;

import java.io.IOException;
import java.lang.ref.WeakReference;
import org.hopproof.log.directory.Directory;
import org.hopproof.net.Polling;
import org.hopproof.transport.TransportFixture.TestHost;
import org.junit.jupiter.api.Test;

class DirectoryRetentionTest {
    @Test
    void senderKeepsNoDirectoryOfAnEarlierQuestion() throws IOException {
        try (TransportFixture fixture = new TransportFixture(1)) {
            TestHost querier = fixture.startHost(1, 0);
            fixture.startHost(2, 0);
            querier.warmUp(2);
            WeakReference<Directory> directory = new WeakReference<>(fixture.network.log.getDirectory());

            fixture.startHost(3, 0);

            Polling.waitUntil(() -> {
                System.gc();
                return directory.get() == null;
            });
        }
    }
}
