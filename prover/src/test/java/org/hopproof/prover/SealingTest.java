package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.net.Polling.waitUntil;
import static org.hopproof.prover.ProverFixture.NONE;
import static org.hopproof.prover.ProverFixture.asns;
import static org.hopproof.prover.ProverFixture.withProviders;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.hopproof.core.commitment.PeerClaims;
import org.hopproof.core.crypto.LaneSelector;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.proof.LeafAddress;
import org.hopproof.core.proof.Proofs;
import org.hopproof.core.sealed.AnswerBatch;
import org.hopproof.core.sealed.LookupIdBatch;
import org.hopproof.core.sealed.LookupToken;
import org.hopproof.core.sealed.TokenKind;
import org.hopproof.log.directory.Directory;
import org.hopproof.prover.ProverFixture.Reply;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.budget.BudgetState;
import org.hopproof.prover.state.AccessChanges;
import org.hopproof.prover.state.Change;
import org.hopproof.prover.state.PolicyChanges;
import org.hopproof.relay.bundle.Bundle;
import org.hopproof.transport.BundlePublisher;
import org.hopproof.transport.Question;
import org.hopproof.transport.Refusal;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** AS1 seals from epoch 2 on, for a relay that stores each bundle at once. */
class SealingTest extends ProverTestBase implements BundlePublisher {
    private final Map<String, Supplier<byte[]>> builders = new ConcurrentHashMap<>();
    private final Map<String, Supplier<byte[]>> expiringBuilders = new ConcurrentHashMap<>();
    private volatile CompletableFuture<Void> relayUp = CompletableFuture.completedFuture(null);
    private TestHost host;
    private Prover prover;

    @BeforeEach
    void startSealing() throws IOException {
        host = fixture.startHost(new Policy(1, asns(2), asns(3), asns(4, 9999)));
        host.group.startPublishing(this);
        prover = host.getProver(1);
        assertThat(host.applyChange(1, PolicyChanges.setSealing(true)).epoch()).isEqualTo(2);
    }

    @Override
    public Offer offerBundle(int asn, byte[] root, Supplier<byte[]> builder) {
        Map<String, Supplier<byte[]>> target = isExpiring(builder.get()) ? expiringBuilders : builders;
        target.put(HexFormat.of().formatHex(root), builder);
        return new Offer() {
            @Override
            public CompletableFuture<Void> whenSettled() {
                return relayUp.copy();
            }

            @Override
            public CompletableFuture<Void> whenSent() {
                return CompletableFuture.completedFuture(null);
            }

            @Override
            public int getStoredRelayCount() {
                return relayUp.isDone() ? 1 : 0;
            }

            @Override
            public void withdraw() {
                target.remove(HexFormat.of().formatHex(root));
            }
        };
    }

    /** The epoch of an expiring bundle, at offset 44, is negative. */
    private static boolean isExpiring(byte[] bundle) {
        return ByteBuffer.wrap(bundle).getInt(44) < 0;
    }

    @Override
    public int getRelayCount() {
        return 1;
    }

    private byte[] getRoot() {
        return fixture.log.getDirectory().getRoot(fixture.log.getDirectory().findIndex(1));
    }

    private Bundle buildBundle() throws IOException {
        return Bundle.fromBytes(
                builders.get(HexFormat.of().formatHex(getRoot())).get());
    }

    /** Returns null if the current token finds no entry. */
    private byte[] decryptAnswer(int subject) throws IOException {
        return decryptAnswer(subject, prover.getBudget().getState());
    }

    private byte[] decryptAnswer(int subject, BudgetState state) throws IOException {
        long firstHalf = state.createLinkTokens(1, asns(subject))[0];
        return decryptAnswer(subject, TokenKind.LINK, firstHalf, state.createSecondHalves(1, asns(subject))[0]);
    }

    private byte[] decryptAnswer(int subject, LookupToken token) throws IOException {
        return decryptAnswer(subject, TokenKind.LOOKUP, token.firstHalf(), token.secondHalf());
    }

    private static LookupToken readLookupToken(Reply reply) {
        return LookupToken.readFrom(reply.peerFields(), PeerClaims.LOOKUP_TOKEN_OFFSET);
    }

    private byte[] decryptAnswer(int subject, TokenKind kind, long firstHalf, long secondHalf) throws IOException {
        Directory directory = fixture.log.getDirectory();
        LeafAddress address =
                directory.locateLeaf(directory.findIndex(1), directory.findIndex(subject), new LeafAddress());
        ByteBuffer id = ByteBuffer.wrap(LookupIdBatch.deriveId(address, kind, firstHalf, secondHalf));
        Bundle bundle = buildBundle();
        int entry = bundle.findEntry(id.getLong(0), id.getLong(8));
        Supplier<byte[]> expiringBuilder = expiringBuilders.get(HexFormat.of().formatHex(getRoot()));
        if (entry < 0 && expiringBuilder != null) {
            bundle = Bundle.fromBytes(expiringBuilder.get());
            InstantSource clock =
                    InstantSource.offset(InstantSource.system(), Duration.ofMillis(fixture.wallOffsetMillis));
            entry = bundle.findExpiringEntry(id.getLong(0), id.getLong(8), clock);
        }
        if (entry < 0) {
            return null;
        }
        byte[] plaintext = Arrays.copyOf(bundle.copySealedAnswer(entry), address.getProofLength());
        AnswerBatch batch = new AnswerBatch(LaneSelector.Mode.SCALAR);
        batch.addSealedAnswer(address, kind, firstHalf, secondHalf, plaintext, 0, plaintext.length);
        assertThat(batch.openAnswers()).isEqualTo(1);
        return plaintext;
    }

    @Test
    void sealsTheLiveAnswerOfEachNeighborWithALeaf() throws IOException {
        for (int subject : asns(2, 3, 4)) {
            byte[] expected = host.sendQuestion(1, subject).opening();
            if (subject == 3) {
                byte[] peerKey = prover.getCurrent()
                        .findPeerKey(fixture.log.getDirectory().findIndex(3));
                ByteBuffer.wrap(expected).put(Proofs.PEER).put(peerKey);
            }
            assertThat(decryptAnswer(subject)).isEqualTo(expected);
        }
        assertThat(decryptAnswer(5)).isNull();
        assertThat(buildBundle().getHeader().isCurrent(fixture.log.getDirectory()))
                .isTrue();
        assertThat(buildBundle()
                        .getHeader()
                        .verifySignature(fixture.log.getFederation().publicKey()))
                .isTrue();
    }

    @Test
    void lookupTokenOpensOnlyItsProviderInLaterEpochs() throws IOException {
        LookupToken token = readLookupToken(host.sendQuestion(1, 2));
        prover.setPolicy(new Policy(1, asns(2, 6), asns(3), NONE)).join();

        assertThat(decryptAnswer(2, token)).isEqualTo(host.sendQuestion(1, 2).opening());
        assertThat(decryptAnswer(6, token)).isNull();
        assertThat(decryptAnswer(2, TokenKind.LINK, token.firstHalf(), token.secondHalf()))
                .isNull();
        assertThat(readLookupToken(host.sendQuestion(1, 2))).isEqualTo(token);

        Question question = host.sendQuestion(1, 2).question().copy();
        question.requiresToken = true;
        question.setLinkToken(token.firstHalf());
        assertThat(host.sendQuestion(question).refusal()).isEqualTo(Refusal.BUDGET_EXCEEDED);
    }

    @Test
    void lookupEntryOfAProviderThatBecamePeerHasNoPeerKeyAndExpires() throws IOException {
        LookupToken token = readLookupToken(host.sendQuestion(1, 2));
        prover.setPolicy(new Policy(1, asns(6), asns(2), NONE)).join();

        assertThat(decryptAnswer(2)[0]).isEqualTo(Proofs.PEER);
        assertThat(decryptAnswer(2, token)).isEqualTo(host.sendQuestion(1, 2).opening());

        fixture.wallOffsetMillis = Duration.ofDays(24).toMillis();
        prover.setPolicy(new Policy(1, asns(7), asns(2), NONE)).join();
        prover.setPolicy(withProviders(1, 2)).join();
        assertThat(decryptAnswer(2, token)).isNull();
        assertThat(decryptAnswer(2, readLookupToken(host.sendQuestion(1, 2)))).isNotNull();
    }

    @Test
    void rotationEndsALookupTokenAndAPreviousLinkTokenEarnsNoNewOne() throws IOException {
        Reply reply = host.sendQuestion(1, 2);
        LookupToken token = readLookupToken(reply);
        long previousLinkToken = prover.getBudget().findLinkToken(2);
        host.applyChange(1, AccessChanges.rotateTokenKey(Duration.ofDays(1)));
        assertThat(decryptAnswer(2, token)).isNotNull();

        Question question = host.sendQuestion(1, 2).question().copy();
        question.setLinkToken(previousLinkToken);
        assertThat(host.sendQuestion(question).peerFields()).containsOnly(0);

        fixture.wallOffsetMillis = Duration.ofDays(2).toMillis();
        assertThat(decryptAnswer(2, token)).isNull();
    }

    @Test
    void guessLimitOfZeroEndsLookupTokensBeforeItIsAcknowledged() throws IOException {
        Reply reply = host.sendQuestion(1, 2);
        host.applyChange(1, AccessChanges.setLimits(new BudgetSettings(0, 16, null)));

        assertThat(decryptAnswer(2, readLookupToken(reply))).isNull();
        Question question = reply.question().copy();
        question.proverEpoch = fixture.getLoggedEpoch(1);
        question.setLinkToken(prover.getBudget().findLinkToken(2));
        assertThat(host.sendQuestion(question).peerFields()).containsOnly(0);
    }

    @Test
    void ownLeafHasNoLookupToken() {
        assertThat(host.sendQuestion(1, 1).peerFields()).containsOnly(0);
    }

    @Test
    void rootKeepsItsBundleAcrossANewCustomerAndARestart() throws IOException {
        byte[] expected = buildBundle().toBytes();
        prover.setPolicy(new Policy(1, asns(2), asns(3), asns(5))).join();
        host.restart();
        builders.clear();
        host.group.startPublishing(this);
        waitUntil(() -> !builders.isEmpty());
        assertThat(buildBundle().toBytes()).isEqualTo(expected);
    }

    @Test
    void periodicEpochSealsANewCustomer() throws IOException {
        prover.setPolicy(new Policy(1, asns(2), asns(3), asns(5))).join();
        assertThat(decryptAnswer(5)).isNull();
        fixture.wallOffsetMillis = Duration.ofDays(7).toMillis();
        fixture.advanceClockUntil(() -> prover.getStatus().epoch() == 3);
        assertThat(decryptAnswer(5)).isNotNull();
    }

    @Test
    void previousTokensOpenSealedAnswersDuringTheOverlap() throws IOException {
        BudgetState previous = prover.getBudget().getState();
        host.applyChange(1, AccessChanges.rotateTokenKey(Duration.ofDays(1)));
        assertThat(decryptAnswer(2, previous)).isNotNull().isEqualTo(decryptAnswer(2));
    }

    @Test
    void previousTokenOfAFormerCustomerDoesNotShowThatTheLinkHasEnded() throws IOException {
        prover.setPolicy(withProviders(1, 2)).join();
        BudgetState previous = prover.getBudget().getState();
        host.applyChange(1, AccessChanges.rotateTokenKey(Duration.ofDays(1)));
        assertThat(decryptAnswer(4, previous)).isNotNull();
    }

    @Test
    void mainBundleServesOnlyTheCurrentTokens() throws IOException {
        BudgetState previous = prover.getBudget().getState();
        host.applyChange(1, AccessChanges.rotateTokenKey(Duration.ofDays(1)));
        expiringBuilders.clear();
        assertThat(decryptAnswer(2)).isNotNull();
        assertThat(decryptAnswer(2, previous)).isNull();
    }

    @Test
    void nextRotationEndsTheTokensOfAnOverlap() throws IOException {
        BudgetState first = prover.getBudget().getState();
        host.applyChange(1, AccessChanges.rotateTokenKey(Duration.ofDays(1)));
        BudgetState second = prover.getBudget().getState();
        host.applyChange(1, AccessChanges.rotateTokenKey(Duration.ZERO));
        assertThat(decryptAnswer(2, first)).isNull();
        assertThat(decryptAnswer(2, second)).isNull();
    }

    @Test
    void epochAfterTheOverlapHoldsNothingUnderThePreviousKey() throws IOException {
        BudgetState previous = prover.getBudget().getState();
        int entryCount = buildBundle().getEntryCount();
        host.applyChange(1, AccessChanges.rotateTokenKey(Duration.ofDays(1)));
        fixture.wallOffsetMillis = Duration.ofDays(2).toMillis();
        prover.setPolicy(withProviders(1, 2)).join();
        assertThat(buildBundle().getEntryCount()).isEqualTo(entryCount);
        assertThat(expiringBuilders).isEmpty();
        assertThat(decryptAnswer(2, previous)).isNull();
    }

    @Test
    void endOfTheOverlapWithdrawsTheExpiringBundle() {
        host.applyChange(1, AccessChanges.rotateTokenKey(Duration.ofHours(1)));
        int epoch = fixture.getLoggedEpoch(1);
        assertThat(expiringBuilders).isNotEmpty();
        fixture.wallOffsetMillis = Duration.ofHours(2).toMillis();
        host.applyChange(1, AccessChanges.setBlocked(7, true));

        waitUntil(expiringBuilders::isEmpty);
        assertThat(fixture.getLoggedEpoch(1)).isEqualTo(epoch);
    }

    /** A larger main bundle might not fit a relay, and common entries would show the padding. */
    @Test
    void overlapNeitherEnlargesNorRepeatsTheMainBundle() throws IOException {
        int entryCount = buildBundle().getEntryCount();
        host.applyChange(1, AccessChanges.rotateTokenKey(Duration.ofDays(1)));

        assertThat(listSealedAnswers(buildBundle())).hasSize(entryCount).doesNotHaveDuplicates();
        assertThat(listSealedAnswers(Bundle.fromBytes(expiringBuilders
                        .get(HexFormat.of().formatHex(getRoot()))
                        .get())))
                .hasSize(entryCount)
                .doesNotHaveDuplicates()
                .doesNotContainAnyElementsOf(listSealedAnswers(buildBundle()));
    }

    private static List<ByteBuffer> listSealedAnswers(Bundle bundle) {
        return IntStream.range(0, bundle.getEntryCount())
                .mapToObj(entry -> ByteBuffer.wrap(bundle.copySealedAnswer(entry)))
                .toList();
    }

    /** The relays keep the bundle while no host can commit another epoch. */
    @Test
    void previousTokensOpenNoSealedAnswerAfterTheOverlapWithoutAnotherEpoch() throws IOException {
        BudgetState previous = prover.getBudget().getState();
        host.applyChange(1, AccessChanges.rotateTokenKey(Duration.ofDays(1)));
        byte[] storedBundle = buildBundle().toBytes();
        Map<String, Supplier<byte[]>> storedExpiringBuilders = Map.copyOf(expiringBuilders);
        host.stop();
        builders.put(HexFormat.of().formatHex(getRoot()), () -> storedBundle);
        expiringBuilders.putAll(storedExpiringBuilders);
        fixture.wallOffsetMillis = Duration.ofDays(2).toMillis();

        assertThat(decryptAnswer(2)).isNotNull();
        assertThat(decryptAnswer(2, previous)).isNull();
    }

    @Test
    void formerNeighborsStayUntilARotationAndTheSizeNeverShrinks() throws IOException {
        prover.setPolicy(new Policy(1, asns(2), NONE, IntStream.range(100, 200).toArray()))
                .join();
        prover.setPolicy(withProviders(1, 6)).join();
        assertThat(decryptAnswer(2)).startsWith(host.sendQuestion(1, 2).opening());
        host.applyChange(1, AccessChanges.rotateTokenKey(Duration.ZERO));
        assertThat(fixture.getLoggedEpoch(1)).isEqualTo(5);
        assertThat(decryptAnswer(2)).isNull();
        assertThat(decryptAnswer(6)).isNotNull();
        host.applyChange(1, PolicyChanges.setSealing(false));
        assertThat(buildBundle().getEntryCount()).isZero();
        host.applyChange(1, PolicyChanges.setSealing(true));
        assertThat(buildBundle().getEntryCount()).isEqualTo(128);
        assertThat(builders).hasSize(1);
    }

    @Test
    void epochThatReplacesAServedBundleNeedsARelayUnlessItIsForcedOrRevokesTokens() {
        relayUp = CompletableFuture.failedFuture(new TimeoutException());
        Change change = PolicyChanges.setPolicy(withProviders(1, 6), null);
        assertThatThrownBy(() -> host.applyChange(1, change))
                .hasMessageContaining("no relay has stored")
                .hasMessageContaining("nothing has changed");
        assertThat(fixture.getLoggedEpoch(1)).isEqualTo(2);
        assertThat(builders).containsOnlyKeys(HexFormat.of().formatHex(getRoot()));

        assertThat(host.applyChange(1, change.withForce()).epoch()).isEqualTo(3);
        assertThat(host.applyChange(1, AccessChanges.closeBudget()).epoch()).isEqualTo(4);
    }

    @Test
    void periodicEpochWaitsForARelay() {
        relayUp = new CompletableFuture<>();
        fixture.wallOffsetMillis = Duration.ofDays(7).toMillis();
        fixture.advanceClockUntil(() -> builders.size() == 2);
        assertThat(fixture.getLoggedEpoch(1)).isEqualTo(2);

        relayUp.complete(null);
        fixture.advanceClockUntil(() -> fixture.getLoggedEpoch(1) == 3);
    }

    @Test
    void bothHostsBuildTheSameBundleAfterARotationAtTheStandby() throws IOException {
        TestHost standby = fixture.addStandby(host, 1);
        standby.applyChange(1, AccessChanges.rotateTokenKey(Duration.ZERO));
        host.syncLog();

        assertThat(BundleBuilder.buildBundle(
                                standby.getProver(1).getCurrent(),
                                fixture.networks.get(1).keys(),
                                fixture.log.getFederation().publicKey())
                        .toBytes())
                .isEqualTo(buildBundle().toBytes());
    }

    @Test
    void disclosureLimitEndsSealingBeforeItIsAcknowledged() throws IOException {
        host.applyChange(1, AccessChanges.setLimits(new BudgetSettings(32, 16, 2)));
        assertThat(buildBundle().getEntryCount()).isZero();
        assertThat(host.group.getSealingStatus(prover).suspendedBy()).isEqualTo("disclosure_limit");
        host.applyChange(1, AccessChanges.setLimits(null));
        assertThat(decryptAnswer(2)).isNotNull();
    }

    @Test
    void offersTheBundleBeforeItAppendsTheRoot() {
        CompletableFuture<Integer> offerCount = new CompletableFuture<>();
        host.submitter = transaction -> {
            offerCount.complete(builders.size());
            return host.registers.submit(transaction);
        };
        prover.setPolicy(withProviders(1, 6)).join();
        assertThat(offerCount.join()).isEqualTo(2);
    }
}
