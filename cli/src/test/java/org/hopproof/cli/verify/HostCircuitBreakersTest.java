package org.hopproof.cli.verify;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.net.Address;
import org.hopproof.net.Identity;
import org.junit.jupiter.api.Test;

class HostCircuitBreakersTest {
    private static final Result TIMEOUT = Result.refuse(Reason.TIMEOUT, null);

    private final CompletableFuture<Void> probe = new CompletableFuture<>();
    private final HostCircuitBreakers hosts = new HostCircuitBreakers(unused -> probe);
    private final ClientProfile profile = createProfile(1);

    private static ClientProfile createProfile(int port) {
        Address address = new Address("127.0.0.1", port);
        return new ClientProfile(1, address, address, Identity.generate().getFingerprint(), "credential");
    }

    private void recordResult(Result result, int sentSeconds, int nowSeconds) {
        hosts.recordResult(
                profile, result, TimeUnit.SECONDS.toNanos(sentSeconds), TimeUnit.SECONDS.toNanos(nowSeconds));
    }

    @Test
    void refusesRequestsAfterALongSilenceUntilTheProbeCompletes() {
        recordResult(TIMEOUT, 0, 10);
        recordResult(TIMEOUT, 10, 20);
        assertThat(hosts.findRefusal(profile)).isNull();
        recordResult(TIMEOUT, 20, 30);
        assertThat(hosts.findRefusal(profile).reason).isEqualTo(Reason.UNREACHABLE);
        assertThat(hosts.findRefusal(createProfile(2))).isNull();
        probe.complete(null);
        assertThat(hosts.findRefusal(profile)).isNull();
    }

    @Test
    void aVerdictEndsTheSilence() {
        recordResult(TIMEOUT, 0, 10);
        recordResult(new Result(), 10, 11);
        recordResult(TIMEOUT, 20, 30);
        assertThat(hosts.findRefusal(profile)).isNull();
    }
}
