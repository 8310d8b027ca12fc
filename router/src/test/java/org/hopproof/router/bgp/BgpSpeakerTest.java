package org.hopproof.router.bgp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.formats.bgp.TestMessages.*;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.hopproof.net.Address;
import org.hopproof.net.Transport;
import org.hopproof.router.session.RouterContext;
import org.hopproof.router.session.RouterListener;
import org.junit.jupiter.api.Test;
import org.slf4j.helpers.NOPLogger;

class BgpSpeakerTest extends BgpSessionTestBase {
    @Test
    void aRejectionWaitsForTheRouteOfAnotherListenersRouter() throws IOException {
        List<TestRouter> routers = new ArrayList<>();
        try (Transport transport = new Transport("test", 1, Transport.Interceptor.NONE)) {
            BgpSpeaker speaker =
                    new BgpSpeaker(RouterContext.create(verifier, transport, memory, NOPLogger.NOP_LOGGER));
            List<RouterListener> listeners = new ArrayList<>();
            for (String address : List.of("192.0.2.10", "192.0.2.11")) {
                listeners.add(speaker.startListener(
                        BgpSettings.of(ASN, List.of(new Address("127.0.0.1", 0)), List.of(address)),
                        router -> routers.add(
                                new TestRouter(new BgpSession(settings, configuredRouter, (RouterState) router)))));
            }
            for (TestRouter router : routers) {
                exchange(router, encodeOpen(createOpen(ASN, ALL, ALL)) + KEEPALIVE);
            }
            exchange(routers.get(0), ROUTE);
            assertThat(exchange(routers.get(1), LEAK)).isEmpty();
            assertThat(exchange(routers.get(1), ROUTE)).containsExactly(ALTERNATIVE, REJECTION);
            listeners.forEach(RouterListener::close);
        }
    }
}
