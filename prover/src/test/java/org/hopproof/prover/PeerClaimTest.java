package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.prover.ProverFixture.NONE;
import static org.hopproof.prover.ProverFixture.QUERIER;
import static org.hopproof.prover.ProverFixture.asns;
import static org.hopproof.prover.ProverFixture.withPeers;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.hopproof.core.commitment.PeerClaimOpener;
import org.hopproof.core.commitment.PeerClaims;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.proof.LeafAddress;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.prover.ProverFixture.Reply;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.ProverStatus.State;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.state.AccessChanges;
import org.hopproof.transport.Question;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PeerClaimTest extends ProverTestBase {
    private static final int BOTH_ARE_PEERS = PeerClaimOpener.FIRST_IS_PEER | PeerClaimOpener.SECOND_IS_PEER;

    private byte[] copyClaim(Reply reply) {
        Directory directory = fixture.log.getDirectory();
        byte[] claim = new byte[PeerClaimOpener.CLAIM_LENGTH];
        PeerClaimOpener.copyClaim(
                directory.locateLeaf(
                        directory.findIndex(reply.question().prover),
                        directory.findIndex(reply.question().subject),
                        new LeafAddress()),
                ByteBuffer.allocate(reply.peerFields().length + reply.opening().length)
                        .put(reply.peerFields())
                        .put(reply.opening())
                        .array(),
                0,
                claim);
        return claim;
    }

    private int openClaims(Reply first, Reply second) {
        return new PeerClaimOpener()
                .openClaims(first.question().prover, copyClaim(first), second.question().prover, copyClaim(second));
    }

    private static long getLinkToken(TestHost host, int prover, int subject) {
        return host.getProver(prover).getBudget().getState().createLinkTokens(prover, asns(subject))[0];
    }

    /** Repeats the question of {@code reply} with the given candidate link tokens. */
    private static Reply repeatWithTokens(TestHost host, Reply reply, long... linkTokens) {
        Question question = reply.question().copy();
        System.arraycopy(linkTokens, 0, question.linkTokens, 0, linkTokens.length);
        return host.sendQuestion(question);
    }

    private static Reply repeatWithLinkToken(TestHost host, Reply reply) {
        return repeatWithTokens(host, reply, getLinkToken(host, reply.question().prover, reply.question().subject));
    }

    private static Reply repeatWithAnswerToken(TestHost host, Reply reply, long answerToken) {
        Question question = reply.question().copy();
        question.setLinkToken(0);
        question.answerToken = answerToken;
        return host.sendQuestion(question);
    }

    private void assertPeeringOpens(TestHost host, int first, int second) {
        Reply firstReply = host.sendQuestion(first, second);
        Reply secondReply = host.sendQuestion(second, first);
        assertThat(fixture.verifyReply(firstReply)).isFalse();
        assertThat(fixture.verifyReply(secondReply)).isFalse();
        assertThat(openClaims(repeatWithLinkToken(host, firstReply), secondReply))
                .isEqualTo(BOTH_ARE_PEERS);
        assertThat(openClaims(firstReply, repeatWithLinkToken(host, secondReply)))
                .isEqualTo(BOTH_ARE_PEERS);
    }

    @Test
    void opensWithALinkTokenOfEitherEndInEveryEpoch() throws IOException {
        TestHost host = fixture.startHost(withPeers(1, -2), withPeers(-2, 1));
        assertPeeringOpens(host, 1, -2);
        host.getProver(1).setPolicy(withPeers(1, -2, 5)).join();
        assertPeeringOpens(host, 1, -2);
    }

    @Test
    void withholdsPadsUnlessACandidateIsTheLinkToken() throws IOException {
        TestHost host = fixture.startHost(withPeers(1, 2, 3), withPeers(2, 1));
        Reply first = host.sendQuestion(1, 2);
        Reply second = host.sendQuestion(2, 1);
        long token = getLinkToken(host, 1, 2);
        assertThat(openClaims(first, second)).isEqualTo(PeerClaimOpener.WITHHELD);
        assertThat(Arrays.copyOfRange(first.peerFields(), PeerClaims.RELEASED_VALUE_OFFSET, PeerClaims.FIELDS_LENGTH))
                .containsOnly(0);
        assertThat(openClaims(repeatWithTokens(host, first, token + 1, getLinkToken(host, 1, 3)), second))
                .isEqualTo(PeerClaimOpener.WITHHELD);
        assertThat(openClaims(repeatWithTokens(host, first, token, 7), second)).isEqualTo(BOTH_ARE_PEERS);
        assertThat(openClaims(repeatWithTokens(host, first, 5, 6, 7, token), second))
                .isEqualTo(BOTH_ARE_PEERS);
    }

    @Test
    void opensWithoutATokenOnlyIfBothEndsSetOpenPeerings() throws IOException {
        TestHost host = fixture.startHost(withPeers(1, 2), withPeers(2, 1));
        BudgetSettings open = BudgetSettings.of(null, null, null, true);
        host.applyChange(1, AccessChanges.setLimits(open));
        Reply share = host.sendQuestion(1, 2);
        Reply withheld = host.sendQuestion(2, 1);
        assertThat(openClaims(share, withheld)).isEqualTo(PeerClaimOpener.WITHHELD);
        share.peerFields()[0] = (byte) PeerClaims.Release.SEED.ordinal();
        assertThat(openClaims(share, withheld)).isZero();
        assertThat(openClaims(host.sendQuestion(1, 2), repeatWithLinkToken(host, withheld)))
                .isEqualTo(BOTH_ARE_PEERS);

        host.applyChange(2, AccessChanges.setLimits(open));
        assertThat(openClaims(host.sendQuestion(1, 2), host.sendQuestion(2, 1))).isEqualTo(BOTH_ARE_PEERS);
    }

    @Test
    void answerTokenReleasesPadsOnlyIfItInheritsALinkToken() throws IOException {
        TestHost host = fixture.startHost(withPeers(1, 2), withPeers(2, 1));
        Reply first = host.sendQuestion(1, 2);
        Reply second = host.sendQuestion(2, 1);
        long inheritingToken = repeatWithLinkToken(host, first).answerToken();
        assertThat(openClaims(repeatWithAnswerToken(host, first, inheritingToken), second))
                .isEqualTo(BOTH_ARE_PEERS);
        for (long token : new long[] {first.answerToken(), first.answerToken() | Long.MIN_VALUE}) {
            assertThat(openClaims(repeatWithAnswerToken(host, first, token), second))
                    .isEqualTo(PeerClaimOpener.WITHHELD);
        }
    }

    @Test
    void padsDoNotOpenTheAnswerToAnotherQuerierOrEpoch() throws IOException {
        TestHost host = fixture.startHost(withPeers(1, 2), withPeers(2, 1));
        Reply released = repeatWithLinkToken(host, host.sendQuestion(1, 2));
        assertThat(openClaims(released, host.sendQuestion(QUERIER - 1, 2, 1, 1, 1)))
                .isEqualTo(PeerClaimOpener.FIRST_IS_PEER);
        assertThat(openClaims(released, host.sendQuestion(QUERIER, 2, 1, 1, 2)))
                .isEqualTo(PeerClaimOpener.FIRST_IS_PEER);
    }

    @Test
    void oneSidedClaimOpensOnlyWithTheClaimantsToken() throws IOException {
        TestHost host = fixture.startHost(withPeers(1, 2), new Policy(2, NONE, NONE, asns(1)));
        Reply customerClaim = repeatWithLinkToken(host, host.sendQuestion(2, 1));
        assertThat(openClaims(customerClaim, host.sendQuestion(1, 2))).isZero();
        assertThat(openClaims(customerClaim, repeatWithLinkToken(host, host.sendQuestion(1, 2))))
                .isEqualTo(PeerClaimOpener.SECOND_IS_PEER);
    }

    /** AS2 is a peer, AS3 a customer and AS4 no neighbor. */
    private TestHost startHostWithEachRelation() throws IOException {
        return fixture.startHost(new Policy(1, NONE, asns(2), asns(3)), withPeers(2, 1), withPeers(3), withPeers(4));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4})
    void hasFieldsThatDependOnTheSameInputsForEveryRelation(int subject) throws IOException {
        TestHost host = startHostWithEachRelation();
        byte[] fields = host.sendQuestion(1, subject).peerFields();
        assertThat(host.sendQuestion(1, subject).peerFields()).isEqualTo(fields);
        assertMaskedKeysDiffer(
                fields, host.sendQuestion(QUERIER - 1, 1, 1, subject, 1).peerFields());
        assertMaskedKeysDiffer(
                fields, host.sendQuestion(QUERIER, 1, 1, subject, 2).peerFields());

        host.restart();
        assertThat(host.sendQuestion(1, subject).peerFields()).isEqualTo(fields);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4})
    void changesItsFieldsForEveryRelationWhenEitherEndRotatesKeys(int subject) throws IOException {
        TestHost host = startHostWithEachRelation();
        for (int rotating : asns(subject, 1)) {
            byte[] fields = host.sendQuestion(QUERIER, 1, 1, subject, 1).peerFields();
            rotateKeys(host, rotating);
            assertThat(host.sendQuestion(QUERIER, 1, 1, subject, 1).peerFields())
                    .isNotNull()
                    .isNotEqualTo(fields);
        }
    }

    private static void assertMaskedKeysDiffer(byte[] first, byte[] second) {
        assertThat(first).isNotEqualTo(second);
    }

    private static NetworkKeys rotateKeys(TestHost host, int asn) {
        NetworkKeys keys = NetworkKeys.generate();
        host.applyChange(asn, AccessChanges.rotateKeys(keys));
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
        NetworkKeys keys = rotateKeys(host, 1);
        assertThat(fixture.log.getDirectory().getSigningKey(0)).isEqualTo(keys.getSigningKey());
        if (isRestarted) {
            host.stop();
            host.start();
        }
        fixture.advanceClockUntil(() -> fixture.getLoggedEpoch(1) > 1);
        host.syncLog();

        assertThat(host.getProver(1).findRecord().getKeys().getIsEpochDue()).isFalse();
        assertThat(fixture.getLoggedEpoch(1)).isEqualTo(2);
        assertPeeringOpens(host, 1, 2);
    }
}
