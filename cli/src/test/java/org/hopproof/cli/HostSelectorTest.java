package org.hopproof.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.http.api.ApiClient;
import org.hopproof.net.Address;
import org.hopproof.net.Identity;
import org.hopproof.net.TestAddresses;
import org.junit.jupiter.api.Test;

class HostSelectorTest {
    private static ClientProfile createProfile(Address address) {
        return new ClientProfile(64500, address, address, Identity.generate().getFingerprint(), "credential");
    }

    @Test
    void prefersAHostThatTimesOutToOneThatRefusesTheConnection() throws IOException {
        try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            ClientProfile stopped = createProfile(TestAddresses.reserveAddress());
            ClientProfile slow = createProfile(new Address("127.0.0.1", silent.getLocalPort()));
            // The first call of a JVM can itself take longer than a probe's timeout.
            assertThatIOException().isThrownBy(() -> new ApiClient(stopped).getNetworkStatus());

            assertThat(new HostSelector(warning -> {}).selectHttpHost(List.of(stopped, slow)))
                    .isEqualTo(slow);
        }
    }
}
