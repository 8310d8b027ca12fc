package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.net.Polling.waitUntil;
import static org.hopproof.prover.ProverFixture.asns;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.hopproof.core.policy.Policy;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.ProverStatus.State;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a copy of the store restores after the node has committed by itself. AS1 seals, and AS900 is not listed at first. */
class RecommitRecoveryTest extends ProverTestBase {
    private static final Policy POLICY = new Policy(1, asns(2), asns(3), asns(4, 900));

    private TestHost host;

    @BeforeEach
    void startSealing() throws IOException {
        host = fixture.startHost(new Policy(1, asns(2), asns(3), asns(5)));
        host.getProver(1).setSealing(true).join();
        host.getProver(1).setPolicy(POLICY).join();
    }

    private void waitForRecommit(Runnable trigger) {
        int epoch = fixture.getLoggedEpoch(1);
        trigger.run();
        waitUntil(() -> {
            fixture.advanceClock(Duration.ofSeconds(1));
            return host.getProver(1).getStatus().epoch() > epoch;
        });
    }

    private byte[] buildBundle() {
        Prover prover = host.getProver(1);
        return BundleBuilder.buildBundle(
                        prover.getCurrent(),
                        prover.getNetwork().keys(),
                        fixture.log.getFederation().publicKey())
                .toBytes();
    }

    @Test
    void restoresThePolicyAndTheSameBundleAfterListingsAndRefreshes() throws IOException {
        byte[] backup = host.readStoreFile();
        for (int asn = 900; asn < 902; asn++) {
            int listedAsn = asn;
            byte[] oldSeed = host.getProver(1).getCurrent().toStored().seed();
            waitForRecommit(() -> fixture.log.listAsns(listedAsn));
            waitForRecommit(() -> fixture.wallOffsetMillis = (listedAsn - 899) * CommitmentPlanner.MAX_REFRESH_MILLIS);
            assertThat(host.getProver(1).getCurrent().toStored().seed()).isNotEqualTo(oldSeed);
            byte[] bundle = buildBundle();
            int epoch = fixture.getLoggedEpoch(1);

            host.restartFrom(backup);
            assertThat(host.getProver(1).getStatus()).isEqualTo(ProverStatus.of(State.READY, epoch));
            assertThat(host.getProver(1).getPolicy()).isEqualTo(POLICY);
            assertThat(host.getProver(1).getCurrent().excludesOutsideProviders())
                    .isTrue();
            assertThat(buildBundle()).isEqualTo(bundle);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 900})
    void restoresTheInitialPolicyFromACopyThatPrecedesTheFirstEpoch(int provider) throws IOException {
        Policy policy = new Policy(7, asns(provider), asns(4), asns(5));
        TestHost initial = fixture.provisionHost(policy);
        byte[] backup = initial.readStoreFile();
        fixture.admitNetworks(7);
        initial.start();
        initial.restartFrom(backup);
        assertThat(initial.getProver(7).getPolicy()).isEqualTo(policy);

        fixture.log.listAsns(900);
        waitUntil(() -> {
            fixture.advanceClock(Duration.ofSeconds(1));
            return fixture.getLoggedEpoch(7) > 1;
        });
        initial.restartFrom(backup);
        assertThat(initial.getProver(7).getPolicy()).isEqualTo(policy);
    }

    @Test
    void refreshesACommitmentThatWasMadeUnderAClockFarAhead() {
        waitForRecommit(() -> fixture.wallOffsetMillis = Duration.ofDays(365).toMillis());
        waitForRecommit(() -> fixture.wallOffsetMillis = 0);
        assertThat(host.getProver(1).getCurrent().getMetadata().bundle().refreshMillis())
                .isLessThanOrEqualTo(System.currentTimeMillis() + CommitmentPlanner.MAX_REFRESH_MILLIS);
    }

    @Test
    void doesNotRestoreACopyThatLacksAChangeOfCustomers() throws IOException {
        byte[] backup = host.readStoreFile();
        host.getProver(1).setPolicy(new Policy(1, asns(2), asns(3), asns(4))).join();
        waitForRecommit(() -> fixture.log.listAsns(901));
        host.restartFrom(backup);
        assertThat(host.getProver(1).getStatus().state()).isEqualTo(State.COMMITMENT_LOST);
    }

    @Test
    void formerCustomerStaysInTheBundleWhileSealingIsOff() {
        host.getProver(1).setSealing(false).join();
        host.getProver(1).setSealing(true).join();
        assertThat(host.getProver(1).getCurrent().getMetadata().bundle().subjects())
                .contains(5);
    }

    @Test
    void refusesAStoreWithOneFlippedBitInTheTokenKey() throws IOException {
        byte[] tokenKey = host.getProver(1).getBudget().getState().getTokenKey();
        host.stop();
        byte[] store = host.readStoreFile();
        int offset = new String(store, StandardCharsets.ISO_8859_1)
                .indexOf(new String(tokenKey, StandardCharsets.ISO_8859_1));
        store[offset] ^= 1;
        assertThatThrownBy(() -> host.restartFrom(store))
                .hasMessageContaining("checksum")
                .hasMessageContaining("hopproof restore");
    }
}
