package org.hopproof.node.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.node.Polling.waitUntil;
import static org.hopproof.node.prover.ProverFixture.NONE;
import static org.hopproof.node.prover.ProverFixture.QUERIER;
import static org.hopproof.node.prover.ProverFixture.asns;
import static org.hopproof.node.prover.ProverFixture.withPeers;

import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.node.prover.ProverFixture.Reply;
import org.hopproof.node.prover.ProverFixture.TestHost;
import org.hopproof.node.prover.ProverStatus.State;
import org.hopproof.node.store.NodeStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PeerClaimTest extends ProverTestBase {
    private void assertPeeringOpens(TestHost host, int first, int second) {
        Reply firstReply = host.ask(first, second);
        Reply secondReply = host.ask(second, first);
        assertThat(fixture.verifyReply(firstReply)).isFalse();
        assertThat(fixture.verifyReply(secondReply)).isFalse();
        assertThat(fixture.opensClaim(firstReply, secondReply)).isTrue();
        assertThat(fixture.opensClaim(secondReply, firstReply)).isTrue();
    }

    @Test
    void opensWithBothAnswersInEveryEpoch() throws IOException {
        TestHost host = fixture.startHost(withPeers(1, -2), withPeers(-2, 1));
        assertPeeringOpens(host, 1, -2);
        host.getProver(1).setPolicy(withPeers(1, -2, 5)).join();
        assertPeeringOpens(host, 1, -2);
    }

    @Test
    void doesNotOpenWithOneAnswerOrWithAnswersToAnotherQuerierOrEpoch() throws IOException {
        TestHost host = fixture.startHost(withPeers(1, 2), withPeers(2, 1));
        Reply claim = host.ask(1, 2);
        assertThat(fixture.opensClaim(claim, claim)).isFalse();
        assertThat(fixture.opensClaim(claim, host.ask(QUERIER - 1, 2, 1, 1, 1))).isFalse();
        assertThat(fixture.opensClaim(claim, host.ask(QUERIER, 2, 1, 1, 2))).isFalse();
        assertThat(fixture.opensClaim(host.ask(QUERIER, 1, 1, 2, 2), host.ask(2, 1)))
                .isFalse();
    }

    @Test
    void hidesAOneSidedClaim() throws IOException {
        TestHost host = fixture.startHost(withPeers(1, 2), new Policy(2, NONE, NONE, asns(1)));
        assertThat(fixture.opensClaim(host.ask(1, 2), host.ask(2, 1))).isFalse();
        assertThat(fixture.opensClaim(host.ask(2, 1), host.ask(1, 2))).isFalse();
    }

    /** AS2 is a peer, AS3 a customer and AS4 no neighbor. */
    private TestHost startHostWithEachRelation() throws IOException {
        return fixture.startHost(new Policy(1, NONE, asns(2), asns(3)), withPeers(2, 1), withPeers(3), withPeers(4));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4})
    void hasFieldsThatDependOnTheSameInputsForEveryRelation(int subject) throws IOException {
        TestHost host = startHostWithEachRelation();
        byte[] fields = host.ask(1, subject).peerFields();
        assertThat(host.ask(1, subject).peerFields()).isEqualTo(fields);
        assertBothHalvesDiffer(fields, host.ask(QUERIER - 1, 1, 1, subject, 1).peerFields());
        assertBothHalvesDiffer(fields, host.ask(QUERIER, 1, 1, subject, 2).peerFields());

        host.restartFrom(host.readStoreFile());
        assertThat(host.ask(1, subject).peerFields()).isEqualTo(fields);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4})
    void changesItsFieldsForEveryRelationWhenEitherEndRotatesKeys(int subject) throws IOException {
        TestHost host = startHostWithEachRelation();
        for (int rotating : asns(subject, 1)) {
            byte[] fields = host.ask(QUERIER, 1, 1, subject, 1).peerFields();
            requestRotation(host, rotating);
            waitUntil(() -> !Arrays.equals(host.ask(QUERIER, 1, 1, subject, 1).peerFields(), fields));
        }
    }

    private static void assertBothHalvesDiffer(byte[] first, byte[] second) {
        assertThat(Arrays.equals(first, 0, 16, second, 0, 16)).isFalse();
        assertThat(Arrays.equals(first, 16, 32, second, 16, 32)).isFalse();
    }

    private static NetworkKeys requestRotation(TestHost host, int asn) throws IOException {
        NetworkKeys keys = NetworkKeys.generate();
        try (NodeStore store = NodeStore.open(host.dataDirectory)) {
            store.requestKeyRotation(asn, keys);
        }
        return keys;
    }

    @Test
    void opensForAPeerThatIsAdmittedAfterTheCommit() throws IOException {
        TestHost host = fixture.provisionHost(withPeers(1, 2), withPeers(2, 1));
        fixture.admitNetworks(1);
        host.start();
        fixture.admitNetworks(2);
        host.waitForState(2, State.READY);
        assertThat(fixture.getLoggedEpoch(1)).isEqualTo(1);
        assertPeeringOpens(host, 1, 2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void opensInTheEpochThatFollowsAKeyRotation(boolean isRestarted) throws IOException {
        TestHost host = fixture.startHost(withPeers(1, 2), withPeers(2, 1));
        NetworkKeys keys = requestRotation(host, 1);
        waitUntil(() -> Arrays.equals(fixture.log.getDirectory().getSigningKey(0), keys.getSigningKey()));
        if (isRestarted) {
            host.stop();
            host.start();
        }
        waitUntil(() -> {
            fixture.advanceClock(Duration.ofMillis(100));
            return Arrays.equals(host.getProver(1).getNetwork().keys().toBytes(), keys.toBytes());
        });
        assertThat(host.getProver(1).getNetwork().nextKeys()).isNull();
        assertThat(fixture.getLoggedEpoch(1)).isEqualTo(2);
        assertPeeringOpens(host, 1, 2);
    }
}
