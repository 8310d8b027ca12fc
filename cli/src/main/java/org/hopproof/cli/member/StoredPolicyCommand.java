package org.hopproof.cli.member;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.hopproof.cli.SecretOutput;
import org.hopproof.core.path.Asn;
import org.hopproof.core.policy.Policy;
import org.hopproof.formats.text.PolicyFile;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.StoredCommitment;
import org.hopproof.prover.store.StoredNetwork;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code policy show-stored} command. It reads only the store, so it works in every state of the node. */
@Command(
        name = "show-stored",
        description = "Prints the last policy in this node's store, which may be outdated, as a file for 'policy set'.")
public final class StoredPolicyCommand implements Callable<Integer> {
    /** {@code storedEpoch} is 0 for the policy of {@code init}. */
    private record Report(
            long asn, int storedEpoch, boolean mayBeOutdated, long[] providers, long[] peers, long[] customers) {}

    @Spec
    private CommandSpec spec;

    @Mixin
    private ConfigOption config;

    @Option(names = "--as", paramLabel = "ASN", description = "The network, if the node runs several.")
    private @Nullable String asnText;

    @Mixin
    private ReportOptions report;

    @Override
    public Integer call() throws IOException {
        try (NodeStore store = config.loadFiles().openStore()) {
            StoredNetwork network = NodeFiles.selectNetwork(store, asnText);
            Policy policy = network.findLatestPolicy();
            if (policy == null) {
                throw new IOException("the store holds no policy of " + Asn.format(network.asn()));
            }
            List<StoredCommitment> rows = network.commitments();
            int epoch = rows.isEmpty() ? 0 : rows.get(rows.size() - 1).epoch();
            SecretOutput.restrictFile(spec.commandLine());
            report.printReport(
                    new Report(
                            Asn.toLong(network.asn()),
                            epoch,
                            true,
                            convertAsns(policy.providers()),
                            convertAsns(policy.peers()),
                            convertAsns(policy.customers())),
                    "# This policy MAY BE OUTDATED. The store saved it for epoch " + epoch
                            + ", and the log was not consulted."
                            + "\n# It is secret. Check it, then apply it with 'hopproof policy set FILE'.\n"
                            + PolicyFile.format(policy).strip());
        }
        return ExitCode.OK;
    }

    private static long[] convertAsns(int[] asns) {
        return IntStream.of(asns).mapToLong(Asn::toLong).sorted().toArray();
    }
}
