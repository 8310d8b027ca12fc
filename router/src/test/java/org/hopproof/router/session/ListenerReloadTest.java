package org.hopproof.router.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.hopproof.net.Address;
import org.hopproof.net.Polling;
import org.hopproof.net.Transport;
import org.hopproof.router.bgp.BgpSettings;
import org.hopproof.router.bgp.BgpSpeaker;
import org.hopproof.router.bmp.BmpListener;
import org.hopproof.router.bmp.BmpSettings;
import org.hopproof.router.enforcement.EnforcedRouter;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.slf4j.helpers.NOPLogger;

class ListenerReloadTest {
    private static final List<Address> ONE_ADDRESS = List.of(new Address("127.0.0.1", 0));

    private final Transport transport = new Transport("test", 1, Transport.Interceptor.NONE);
    private final RouterContext context =
            RouterContext.create(new ManualVerifier(), transport, RouterMemory.createForHeap(), NOPLogger.NOP_LOGGER);
    private RouterListener listener;

    @AfterEach
    void closeListener() {
        listener.close();
        transport.close();
    }

    private static BmpSettings createSettings(List<Address> listen, Map<String, String> passwords, String... routers) {
        return new BmpSettings(64510, listen, List.of(routers), null, List.of(), List.of(), passwords);
    }

    private void reload(ListenerSettings settings) throws IOException {
        assertThat(listener.canApply(settings)).isTrue();
        listener.applySettings(settings);
        listener.bindAddresses();
    }

    private ChannelFuture startConnection(String source, int addressIndex, String password) {
        InetSocketAddress target = listener.getAddresses().get(addressIndex).resolve();
        return new Bootstrap()
                .group(transport.getNextEventLoop())
                .channel(EpollSocketChannel.class)
                .option(
                        EpollChannelOption.TCP_MD5SIG,
                        password.isEmpty()
                                ? Map.of()
                                : Map.of(target.getAddress(), password.getBytes(StandardCharsets.UTF_8)))
                .handler(new ChannelInboundHandlerAdapter())
                .connect(target, new InetSocketAddress(source, 0));
    }

    private Channel connect(String source, int addressIndex, String password) {
        Channel channel = startConnection(source, addressIndex, password)
                .syncUninterruptibly()
                .channel();
        Polling.waitUntil(() -> listEstablishedRouters().contains(source));
        return channel;
    }

    private List<String> listEstablishedRouters() {
        return listener.getStatuses().stream()
                .filter(RouterStatus::isEstablished)
                .map(RouterStatus::address)
                .toList();
    }

    private static void waitForClose(Channel channel) {
        assertThat(channel.closeFuture().awaitUninterruptibly(60, TimeUnit.SECONDS))
                .isTrue();
    }

    @Test
    void knowsARouterOfASubnetFromItsConnectionUntilAReloadFindsItWithoutOne() throws IOException {
        BmpSettings settings = createSettings(ONE_ADDRESS, Map.of(), "127.0.0.9", "127.0.1.0/24");
        listener = BmpListener.start(settings, context);
        connect("127.0.1.1", 0, "");
        connect("127.0.1.2", 0, "").close();
        waitForClose(startConnection("127.0.2.1", 0, "").channel());
        Polling.waitUntil(() -> listEstablishedRouters().size() == 1);
        assertThat(listener.getStatuses())
                .map(RouterStatus::address)
                .containsExactly("127.0.0.9", "127.0.1.1", "127.0.1.2");

        reload(settings);

        assertThat(listener.getStatuses()).map(RouterStatus::address).containsExactly("127.0.0.9", "127.0.1.1");
        assertThat(listEstablishedRouters()).containsExactly("127.0.1.1");
    }

    @Test
    void endsOnlyTheSessionsOfRemovedRoutersAndAddresses() throws IOException {
        List<Address> twoAddresses = List.of(ONE_ADDRESS.get(0), new Address("127.0.0.2", 0));
        listener = BmpListener.start(createSettings(ONE_ADDRESS, Map.of(), "127.0.1.1", "127.0.1.2"), context);
        connect("127.0.1.1", 0, "");
        Channel removed = connect("127.0.1.2", 0, "");

        reload(createSettings(twoAddresses, Map.of(), "127.0.1.1", "127.0.1.3"));
        waitForClose(removed);
        Channel added = connect("127.0.1.3", 1, "");
        reload(createSettings(ONE_ADDRESS, Map.of(), "127.0.1.1", "127.0.1.3"));
        waitForClose(added);

        assertThat(listener.getAddresses()).hasSize(1);
        assertThat(listener.getStatuses().get(0).isEstablished()).isTrue();
        assertThat(listener.getStatuses().get(0).lostSessionCount()).isZero();
    }

    @Test
    void admitsARouterWithAPasswordOnlyWithThatOne() throws IOException {
        listener =
                BmpListener.start(createSettings(ONE_ADDRESS, Map.of("127.0.1.1", "first"), "127.0.1.0/24"), context);
        // The kernel drops these two SYNs, which precede the others.
        List<ChannelFuture> refused =
                List.of(startConnection("127.0.1.1", 0, ""), startConnection("127.0.1.1", 0, "wrong"));
        Channel first = connect("127.0.1.1", 0, "first");
        connect("127.0.1.2", 0, "");
        assertThat(refused).noneMatch(ChannelFuture::isSuccess);
        refused.forEach(attempt -> attempt.channel().close().syncUninterruptibly());

        reload(createSettings(ONE_ADDRESS, Map.of("127.0.1.1", "second"), "127.0.1.0/24"));
        waitForClose(first);
        Channel second = connect("127.0.1.1", 0, "second");
        reload(createSettings(ONE_ADDRESS, Map.of(), "127.0.1.0/24"));
        waitForClose(second);
        connect("127.0.1.1", 0, "");

        assertThat(listener.getStatuses())
                .filteredOn(router -> router.address().equals("127.0.1.2"))
                .singleElement()
                .matches(router -> router.isEstablished() && router.lostSessionCount() == 0);
    }

    @Test
    void morePasswordsThanTheKernelTakesChangeNothing() throws IOException {
        long maxOptionBytes = Long.parseLong(
                Files.readAllLines(Path.of("/proc/sys/net/core/optmem_max")).get(0));
        assumeTrue(maxOptionBytes <= 1 << 20, "the kernel takes 16,000 keys");
        listener = BmpListener.start(createSettings(ONE_ADDRESS, Map.of("127.0.1.1", "first"), "127.0.1.1"), context);
        Map<String, String> passwords = IntStream.range(0, 16_000)
                .boxed()
                .collect(Collectors.toMap(index -> "127.9." + (index >> 8) + "." + (index & 0xFF), index -> "secret"));

        assertThatThrownBy(() -> reload(createSettings(ONE_ADDRESS, passwords, "127.9.0.0/16")))
                .isInstanceOf(IOException.class)
                .hasMessageContainingAll("16000 TCP-MD5 keys", "net.core.optmem_max");

        waitForClose(startConnection("127.9.0.1", 0, "").channel());
        connect("127.0.1.1", 0, "first");
        reload(createSettings(ONE_ADDRESS, Map.of(), "127.9.0.0/16"));
        connect("127.9.0.1", 0, "");
    }

    @Test
    void theRemovalOfARouterDoesNotChangeTheHostsLostSessions() throws IOException {
        listener = BmpListener.start(createSettings(ONE_ADDRESS, Map.of(), "127.0.1.1", "127.0.1.2"), context);
        connect("127.0.1.2", 0, "").close();
        Polling.waitUntil(() -> listEstablishedRouters().isEmpty());
        Channel removed = connect("127.0.1.2", 0, "");

        reload(createSettings(ONE_ADDRESS, Map.of(), "127.0.1.1"));
        waitForClose(removed);
        connect("127.0.1.1", 0, "");

        assertThat(context.counters().lostSessions()).hasValue(1);
    }

    @Test
    void registersEachBgpRouterWhileItIsConfigured() throws IOException {
        List<EnforcedRouter> registered = new CopyOnWriteArrayList<>();
        BgpSettings settings = BgpSettings.of(64510, ONE_ADDRESS, List.of("127.0.1.1", "127.0.1.2"));
        listener = new BgpSpeaker(context).startListener(settings, new BgpSpeaker.RouterRegistry() {
            @Override
            public void addRouter(EnforcedRouter router) {
                registered.add(router);
            }

            @Override
            public void removeRouter(EnforcedRouter router) {
                registered.remove(router);
            }
        });
        List<EnforcedRouter> before = new ArrayList<>(registered);

        reload(BgpSettings.of(64510, ONE_ADDRESS, List.of("127.0.1.2", "127.0.1.3")));

        assertThat(registered).hasSize(2).contains(before.get(1)).doesNotContain(before.get(0));
        assertThat(listener.canApply(new BgpSettings(64510, ONE_ADDRESS, settings.routers(), null, 65001L)))
                .isFalse();
        listener.close();
        assertThat(registered).isEmpty();
    }
}
