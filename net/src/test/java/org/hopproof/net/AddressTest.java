package org.hopproof.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

class AddressTest {
    @Test
    void selectsTheFirstAddressWithARoute() {
        List<InetAddress> dualStack = List.of(NetUtil.LOCALHOST4, NetUtil.LOCALHOST6);

        assertThat(Address.selectAddress(dualStack, NetUtil.LOCALHOST6::equals)).isEqualTo(NetUtil.LOCALHOST6);
        assertThat(Address.selectAddress(dualStack, address -> true)).isEqualTo(NetUtil.LOCALHOST4);
        assertThat(Address.selectAddress(dualStack, address -> false)).isEqualTo(NetUtil.LOCALHOST4);
    }

    @Test
    void findsTheRouteToTheLoopbackAddress() {
        assertThat(Address.hasRoute(NetUtil.LOCALHOST4)).isTrue();
    }
}
