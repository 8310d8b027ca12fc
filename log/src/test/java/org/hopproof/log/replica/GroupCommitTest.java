package org.hopproof.log.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Outcome;
import org.hopproof.log.register.LogRequest;
import org.hopproof.log.storage.RaftFile;
import org.hopproof.log.wire.Method;
import org.hopproof.net.rpc.RpcException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GroupCommitTest {
    @Test
    void proposalsThatArriveDuringAWriteShareABlock(@TempDir Path root) throws IOException {
        Semaphore disk = new Semaphore(1);
        RaftFile.Syncer syncer = channel -> {
            disk.acquireUninterruptibly();
            disk.release();
        };
        try (TestGroup group =
                new TestGroup(root, 1, new LogReplica.Internals(8192, RecoveryRule::decideSafely, syncer))) {
            List<Proposal> proposals = IntStream.rangeClosed(1, 100)
                    .mapToObj(asn -> Proposal.of(asn, List.of(new LogRequest.Append(group.createListing(asn)))))
                    .toList();
            disk.acquireUninterruptibly();
            var results = proposals.stream()
                    .map(group.getReplica(0).committer::sendProposal)
                    .toList();
            disk.release();

            assertThat(results)
                    .map(CompletableFuture::join)
                    .containsOnly(List.of(new LogRequest.AppendResult(List.of(Outcome.APPLIED))));
            Directory directory = group.readFrom(0);
            assertThat(directory.getSize()).isEqualTo(100);
            assertThat(directory.getHeight()).isLessThanOrEqualTo(GroupCommitter.MAX_UNCOMMITTED_COUNT + 1);
        }
    }
    /** The first request exceeds the limit of 1 byte per second for over an hour. */
    @Test
    void membersCommandIsRefusedWithTheCauseWhileTheOperatorAndPrivateWritesPass(@TempDir Path root)
            throws IOException {
        LogReplica.Internals limited =
                new LogReplica.Internals(8192, RecoveryRule::decideSafely, RaftFile.Syncer.FDATASYNC, index -> {}, 1);
        try (TestGroup group = new TestGroup(root, 1, limited)) {
            TestHost host = new TestHost(group, 101);
            Directory directory = host.client.sync().join();
            List<Command> commits = IntStream.rangeClosed(1, 101)
                    .mapToObj(asn -> Commands.commit(directory, asn, host.keys, 1, 101, new byte[32]))
                    .toList();
            host.client.appendAll(commits.subList(0, 100)).join();

            CompletableFuture<?> refused = new ReplicaSession(
                            group.getReplica(0), group.records.get(0).fingerprint())
                    .handleRequest(
                            Method.PROPOSE,
                            Proposal.of(2, List.of(new LogRequest.Append(commits.subList(100, 101))))
                                    .toBytes());
            group.listAsns(200, 200);
            host.writeRegisters(2, 2);

            assertThatThrownBy(refused::join)
                    .hasMessageContaining("1 bytes of commands per second")
                    .satisfies(failure ->
                            assertThat(RpcException.from(failure).getCode()).isEqualTo(RpcException.Code.OVERLOADED));
            assertThat(host.client.sync().join().getEpoch(100)).isZero();
        }
    }
}
