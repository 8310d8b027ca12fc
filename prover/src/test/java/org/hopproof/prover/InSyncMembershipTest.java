package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.hopproof.net.Polling.waitUntil;
import static org.hopproof.prover.ProverFixture.asns;
import static org.hopproof.prover.ProverFixture.withProviders;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.replication.FormerHosts;
import org.hopproof.prover.replication.RejoinFile;
import org.hopproof.prover.store.Access;
import org.hopproof.prover.store.InSyncSet;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.SecretsRequest;
import org.hopproof.prover.store.StoredNetwork;
import org.junit.jupiter.api.Test;

/** The in-sync set while hosts are added, removed or upgraded. */
class InSyncMembershipTest extends StandbyTestBase {
    /** Stops the standby, and gives it the store of version 0.3.0, which has no set. */
    private void eraseSetOfStandby() throws IOException {
        second.stop();
        try (NodeStore store = NodeStore.open(second.dataDirectory)) {
            store.saveNetworks(List.of(store.loadNetwork(1).withInSyncSet(InSyncSet.NONE)));
        }
    }

    @Test
    void removalOfALostCommitterAppliesBehindADeferredRequest() throws IOException {
        setPartitioned(true);
        waitUntilExcluded(second);
        first.stop();
        try (NodeStore store = NodeStore.open(second.dataDirectory)) {
            SecretsRequest.Queued rotation =
                    store.addRequest(1, SecretsRequest.replaceCredential(Access.ROUTER, "router"));
            SecretsRequest.Queued removal = store.addRequest(1, SecretsRequest.removeHost(first.fingerprint));

            waitUntil(() -> !store.hasRequest(rotation) && !store.hasRequest(removal));
        }
        assertThat(getLogged().isHostedBy(first.fingerprint)).isFalse();
    }

    @Test
    void copyWithoutASetConfirmsAHostThatRemovedAnotherAndWasNeverExcluded() throws IOException {
        first.stop();
        eraseSetOfStandby();
        InSyncSetTest.failWrites(second);
        // A set keeps a removed host until the fence rises.
        try (NodeStore store = NodeStore.open(first.dataDirectory)) {
            Set<Fingerprint> hosts = Set.of(first.fingerprint, second.fingerprint, fixture.createHost().fingerprint);
            StoredNetwork network = store.loadNetwork(1);
            store.saveNetworks(List.of(network.withInSyncSet(InSyncSet.create(
                    getLoggedFence(), hosts, Set.of(), network.inSyncSet().pendingEdits()))));
        }
        first.fenceAppender = commands -> CompletableFuture.failedFuture(new IOException("the fence must stay"));
        second.startAsync();
        first.startAsync();
        Prover prover = first.getProver(1);
        waitUntil(() -> !prover.getPartners().isEmpty() && first.mirror.getView() != null);

        assertThat(searchAllHosts(first)).isEqualTo(CustomerSearch.Result.FOUND);
    }

    /** Returns the result of the first search that every other host replies to. It merges nothing. */
    private CustomerSearch.Result searchAllHosts(TestHost host) throws IOException {
        CustomerSearch search = new CustomerSearch(host.getProver(1), new FormerHosts(host.dataDirectory));
        Supplier<CustomerSearch.Result> poll = () -> search.pollResult(
                getLogged(),
                new Round(
                        host.mirror.getView(),
                        null,
                        host.fingerprint,
                        System.nanoTime(),
                        0,
                        null,
                        () -> {},
                        (sender, copies) -> CompletableFuture.completedFuture(null)));
        waitUntil(() -> poll.get() != CustomerSearch.Result.WAITING && search.hasAllReplies());
        return poll.get();
    }

    @Test
    void copyWithoutASetDoesNotConfirmAHostThatHasFetchedTheExclusionOfBoth() throws IOException {
        TestHost third = addStandby();
        third.stop();
        blockOutgoingCalls(first);
        waitUntil(() -> second.getProver(1).getNetwork().inSyncSet().hosts().equals(Set.of(first.fingerprint)));
        second.stop();
        addCustomer(first, 5).join();
        first.stop();
        // A host of version 0.3.0 stores no set, and merges none.
        updateStore(third, network -> network.withInSyncSet(InSyncSet.createEmpty(getLoggedFence())));
        InSyncSetTest.failWrites(third);
        third.start();
        second.start();
        submitRequest(second, SecretsRequest.removeHost(first.fingerprint));

        assertThat(searchAllHosts(second)).isEqualTo(CustomerSearch.Result.NOT_FOUND);
        assertThat(second.getProver(1).getInSyncStatus().isInSync()).isFalse();
    }

    @Test
    void standbyThatIsUpgradedInAPartitionNoticesItsExclusion() throws IOException {
        setPartitioned(true);
        eraseSetOfStandby();
        addCustomer(first, 5).join();
        second.start();

        assertThat(second.getProver(1).getInSyncStatus().isInSync()).isFalse();
    }

    @Test
    void takeoverDoesNotHideThatAnUpgradedStandbyWasExcluded() throws IOException {
        setPartitioned(true);
        downgradeStore(second);
        addCustomer(first, 5).join();
        first.stop();
        second.start();
        submitRequest(second, SecretsRequest.removeHost(first.fingerprint));

        assertThat(findDecidingPolicy(second)).isNull();
    }

    @Test
    void standbyThatIsUpgradedAfterManyTakeoversGoesOnWithoutItsCommitter() throws IOException {
        for (int step = 0; step < 6; step++) {
            (step % 2 == 0 ? second : first)
                    .getProver(1)
                    .setPolicy(withProviders(1, 10 + step))
                    .join();
        }
        first.stop();
        downgradeStore(second);
        second.start();

        assertThat(findDecidingPolicy(second)).isEqualTo(withProviders(1, 15));
    }

    @Test
    void standbyDoesNotAddAnExcludedHostThatRejoinsWithAnEmptyDisk() throws IOException {
        TestHost third = addStandby();
        third.stop();
        addCustomer(first, 5).join();
        // The other hosts cannot tell this from a partition, in which the committer needs no copy on the third host.
        first.stop();
        restartOn(third, null);
        third.group.getReadBarrier().awaitCurrent(third.getProver(1)).join();

        assertThat(third.getProver(1).getNetwork().inSyncSet().excludedHosts()).containsExactly(third.fingerprint);
        assertThat(getLogged().isInSync(third.getProver(1).getNetwork(), third.fingerprint))
                .isFalse();
    }

    /** The binding follows the evaluation of the change, and the committer's view does not show it. */
    @Test
    void changeWaitsForAHostThatIsBoundWhileItIsCopied() throws IOException {
        TestHost third = fixture.createHost();
        configureReplication(third);
        submitRequest(first, SecretsRequest.addHosts(List.of(getRecord(first), getRecord(second), getRecord(third))));
        int fence = getLoggedFence();
        NetworkKeys keys = fixture.networks.get(1).keys();
        first.getProver(1)
                .updatePolicy(
                        policy -> {
                            fixture.log
                                    .appendAll(List.of(Commands.addHost(
                                            fixture.log.getDirectory(), 1, keys, third.fingerprint, null)))
                                    .join();
                            return withCustomers(5);
                        },
                        asns(5))
                .join();

        assertThat(getLoggedFence()).isGreaterThanOrEqualTo(fence + FenceRaiser.EXCLUSION_INCREMENT);
    }

    /** The binding follows the copies, and only the sync that precedes the acknowledgement shows it. */
    @Test
    void copiesAreIncompleteIfTheirSyncShowsAFurtherHost() throws IOException {
        TestHost third = fixture.createHost();
        configureReplication(third);
        submitRequest(first, SecretsRequest.addHosts(List.of(getRecord(first), getRecord(second), getRecord(third))));
        first.fenceAppender = commands -> CompletableFuture.failedFuture(new IOException("the fence must stay"));
        LoggedNetwork beforeBinding = getLogged();
        fixture.log
                .appendAll(List.of(Commands.addHost(
                        beforeBinding.directory(), 1, fixture.networks.get(1).keys(), third.fingerprint, null)))
                .join();
        Prover prover = first.getProver(1);
        InSyncTracker tracker =
                new InSyncTracker(prover, new FormerHosts(first.dataDirectory), new FenceRaiser(prover), null);
        AtomicInteger syncCount = new AtomicInteger();
        Round round = new Round(null, null, first.fingerprint, 0, 0, null, syncCount::incrementAndGet, null);

        waitUntil(() -> {
            assertThat(tracker.pollCopies(beforeBinding, round)).isFalse();
            return syncCount.get() > 1;
        });
    }

    @Test
    void standbyThatJoinedWithoutItsCommitterGoesOnAlone() throws IOException {
        List<HostRecord> partners = List.of(getRecord(first), getRecord(second));
        TestHost third = fixture.createHost();
        configureReplication(third);
        RejoinFile.create(third.replication.identity(), getRecord(third), partners, 1)
                .save(third.replication.rejoinFile());
        submitRequest(first, SecretsRequest.addHosts(List.of(getRecord(first), getRecord(second), getRecord(third))));
        waitUntil(() -> second.getProver(1).getNetwork().secrets().findHostPosition(third.fingerprint) >= 0);
        first.stop();
        restartOn(third, null);
        second.stop();

        assertThatCode(third.group.getReadBarrier().awaitCurrent(third.getProver(1))::join)
                .doesNotThrowAnyException();
    }
}
