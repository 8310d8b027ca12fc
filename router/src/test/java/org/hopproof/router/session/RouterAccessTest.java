package org.hopproof.router.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.util.NetUtil;
import java.util.List;
import java.util.Map;
import org.hopproof.core.BadInputException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RouterAccessTest {
    @ParameterizedTest
    @CsvSource({
        "192.0.2.1, 192.0.2.1, true",
        "192.0.2.1/32, 192.0.2.2, false",
        "192.0.2.128/25, 192.0.2.255, true",
        "192.0.2.128/25, 192.0.2.127, false",
        "0.0.0.0/0, 203.0.113.9, true",
        "0.0.0.0/0, ::1, false",
        "::/0, 192.0.2.1, false",
        "fd00::/8, fdff::1, true",
        "2001:db8::/127, 2001:db8::2, false"
    })
    void matchesAddressesAndSubnetsOfTheirOwnFamily(String entry, String address, boolean isExpected) {
        assertThat(RouterAddresses.parse(List.of(entry))
                        .contains(NetUtil.createInetAddressFromIpAddressString(address)))
                .isEqualTo(isExpected);
    }

    @ParameterizedTest
    @CsvSource({
        "router1, is not an IP address or a subnet",
        "192.0.2.1/24, has host bits",
        "192.0.2.0/33, outside the range 0 to 32",
        "192.0.2.0/, outside the range 0 to 32",
        "2001:db8::/-1, outside the range 0 to 128"
    })
    void namesAnUnusableRouter(String entry, String expectedMessage) {
        assertThatThrownBy(() -> RouterAddresses.parse(List.of(entry)))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(entry)
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource({
        "192.0.2.0/24, 1, each router needs its own entry",
        "198.51.100.1, 1, is not in routers",
        "192.0.2.1, 0, has 0 bytes; expected 1 to 80",
        "192.0.2.1, 14, has 84 bytes; expected 1 to 80"
    })
    void refusesAnUnusablePasswordWithoutShowingIt(String address, int repeatCount, String expectedMessage) {
        assertThatThrownBy(
                        () -> new RouterAccess(List.of("192.0.2.0/24"), Map.of(address, "s3cr3t".repeat(repeatCount))))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(expectedMessage)
                .hasMessageNotContaining("s3cr3t");
    }
}
