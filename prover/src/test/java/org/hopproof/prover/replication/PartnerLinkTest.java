package org.hopproof.prover.replication;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.hopproof.net.Binary;
import org.hopproof.net.Clock;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.net.TestAddresses;
import org.hopproof.net.Transport;
import org.hopproof.net.rpc.RpcClient;
import org.hopproof.net.rpc.RpcServer;
import org.hopproof.prover.budget.Budget;
import org.hopproof.prover.budget.BudgetGroup;
import org.hopproof.prover.budget.BudgetReport.Status;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.budget.BudgetSpec;
import org.hopproof.prover.budget.BudgetState;
import org.hopproof.prover.store.StoredNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartnerLinkTest {
    private static final int ASN = 1;

    /** After the export's header, and the type and network of its first entry. */
    private static final int SHARE_OFFSET = 1 + 2 * Long.BYTES + Integer.BYTES + 1 + Integer.BYTES;

    /** The test's thread runs them, in place of the replicator's. */
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

    @TempDir
    private Path root;

    @Test
    void replacementBesideVersion030InheritsIfItJoinsBeforeTheRemoval() throws IOException {
        Identity committer = Identity.generate();
        Identity replacement = Identity.generate();
        Fingerprint local = replacement.getFingerprint();
        HostRecord record = new HostRecord(TestAddresses.reserveAddress(), committer.getFingerprint());
        List<Fingerprint> hosts =
                List.of(record.fingerprint(), Identity.generate().getFingerprint(), local);
        LegacyHost legacyHost = new LegacyHost(exportLegacyLedger());
        Partner partner = new Partner(record, () -> {});
        try (Transport transport = new Transport("link", 1, Transport.Interceptor.NONE);
                BudgetGroup budgets = openBudgets("replacement", true);
                PartnerLink link = new PartnerLink(
                        partner,
                        new RpcClient(transport, replacement, record, null),
                        new NewHost(),
                        tasks::add,
                        () -> {})) {
            RpcServer.listen(
                    transport,
                    transport.getNextEventLoop(),
                    record.address(),
                    committer,
                    HostMethod.class,
                    client -> legacyHost);
            Budget budget = budgets.getBudget(ASN);
            budget.assignShare(local, hosts, hosts);
            pollLink(link, budgets, partner::isUp);
            assertThat(budget.createReport().parseStatus()).isEqualTo(Status.LEDGER_LOST);

            budget.assignShare(local, hosts, List.of(record.fingerprint(), local));
            pollLink(link, budgets, () -> budget.createReport().parseStatus() == Status.OPEN);

            int callCount = legacyHost.callCount.get();
            pollLink(link, budgets, () -> legacyHost.callCount.get() > callCount + 1);
            assertThat(legacyHost.ledgerRequestCount).hasValue(2);
        }
    }

    private void pollLink(PartnerLink link, BudgetGroup budgets, BooleanSupplier condition) {
        waitUntil(() -> {
            for (Runnable task; (task = tasks.poll()) != null; ) {
                task.run();
            }
            link.callIfDue(1, () -> 0, budgets);
            return condition.getAsBoolean();
        });
    }

    private BudgetGroup openBudgets(String name, boolean hasCommitment) throws IOException {
        BudgetSpec spec =
                new BudgetSpec(ASN, BudgetSettings.DEFAULT, BudgetState.derive(new byte[] {1}), hasCommitment);
        return BudgetGroup.open(
                root.resolve(name), Clock.SYSTEM, List.of(spec), 0, (asn, update) -> completedFuture(null));
    }

    /** Version 0.3.0 exports no share. */
    private byte[] exportLegacyLedger() throws IOException {
        try (BudgetGroup budgets = openBudgets("committer", false)) {
            return ByteBuffer.wrap(budgets.exportLedger(asn -> true))
                    .putInt(SHARE_OFFSET, 0)
                    .array();
        }
    }

    /** Sends its ledger only on request, since it does not change. */
    private static final class LegacyHost implements RpcServer.Session<HostMethod> {
        final AtomicInteger callCount = new AtomicInteger();
        final AtomicInteger ledgerRequestCount = new AtomicInteger();
        private final byte[] ledger;

        LegacyHost(byte[] ledger) {
            this.ledger = ledger;
        }

        @Override
        public RpcServer.Access getAccess() {
            return RpcServer.Access.REPLICA;
        }

        @Override
        public CompletableFuture<ByteBuf> handleRequest(HostMethod method, byte[] payload) {
            boolean needsLedgers =
                    Binary.decode(payload, Messages.Request::readFrom).needsLedgers();
            ledgerRequestCount.addAndGet(needsLedgers ? 1 : 0);
            callCount.incrementAndGet();
            Messages.Response response = new Messages.Response(2, null, needsLedgers ? ledger : null);
            return completedFuture(Unpooled.wrappedBuffer(Binary.encode(response::writeTo)));
        }

        @Override
        public void closeSession() {}
    }

    /** A host that has never paid a charge, and has no network to copy. */
    private static final class NewHost implements Replicator.Local {
        @Override
        public boolean hasLoggedLedger() {
            return false;
        }

        @Override
        public void handleProgress() {}

        @Override
        public StoredNetwork getNetwork(int asn) {
            throw new UnsupportedOperationException();
        }

        @Override
        public int getNetworkCount() {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean isOutdated() {
            throw new UnsupportedOperationException();
        }

        @Override
        public BudgetGroup findBudgets() {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<Void> mergeCopies(Fingerprint sender, List<StoredNetwork> copies) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<Boolean> applyChange(CustomerChange change) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<?> grantHandover(int asn, int fence) {
            throw new UnsupportedOperationException();
        }
    }
}
