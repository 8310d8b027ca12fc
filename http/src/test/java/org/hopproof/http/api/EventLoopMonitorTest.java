package org.hopproof.http.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import java.util.concurrent.TimeUnit;
import org.hopproof.net.Transport;
import org.junit.jupiter.api.Test;

class EventLoopMonitorTest {
    private static final int PAUSE_SECONDS = 3;

    @Test
    void readDelayIncludesAPauseThatAHeartbeatHasFollowed() throws Exception {
        try (Transport transport = new Transport("test", 1, Transport.Interceptor.NONE);
                EventLoopMonitor monitor = new EventLoopMonitor()) {
            monitor.addTransport(transport);
            EventLoop eventLoop = transport.getEventLoops().get(0);
            long delayNanos = eventLoop
                    .submit(() -> {
                        TimeUnit.SECONDS.sleep(PAUSE_SECONDS);
                        return eventLoop.schedule(monitor::getMaxReadDelayNanos, 0, TimeUnit.SECONDS);
                    })
                    .get()
                    .get();
            assertThat(delayNanos).isGreaterThanOrEqualTo(TimeUnit.SECONDS.toNanos(PAUSE_SECONDS));
        }
    }
}
