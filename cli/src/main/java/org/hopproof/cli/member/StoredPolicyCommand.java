package org.hopproof.cli.member;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.hopproof.cli.SecretOutput;
import org.hopproof.core.path.Asn;
import org.hopproof.core.policy.Policy;
import org.hopproof.formats.text.PolicyFile;
import org.hopproof.prover.state.NetworkOrigin;
import org.hopproof.prover.state.StateCache;
import org.hopproof.prover.state.States;
import org.hopproof.prover.state.proto.NetworkState;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The {@code policy show-stored} command. It reads only files, so it works in every state of the node. */
@Command(
        name = "show-stored",
        description =
                "Prints the last policy that this node has stored, which may be outdated, as a file for 'policy set'.")
public final class StoredPolicyCommand implements Callable<Integer> {
    /** {@code storedEpoch} is 0 for the policy of {@code init}. */
    private record Report(
            long asn,
            int storedEpoch,
            long storedVersion,
            boolean mayBeOutdated,
            long[] providers,
            long[] peers,
            long[] customers) {}

    @Spec
    private CommandSpec spec;

    @Mixin
    private ConfigOption config;

    @Mixin
    private NetworkOption network;

    @Mixin
    private ReportOptions report;

    @Override
    public Integer call() throws IOException {
        NodeFiles files = config.loadFilesForReading();
        NetworkOrigin origin = files.selectNetwork(network.asnText);
        NetworkState state = files.decryptRecords(
                        files.loadIdentity(), List.of(origin), StateCache.readCiphertexts(files.getDataDirectory()))
                .getOrDefault(origin.asn(), origin.findInitialRecord());
        if (state == null || !state.hasPolicy()) {
            throw new IOException("this node has stored no policy of " + Asn.format(origin.asn()));
        }
        Policy policy = States.getPolicy(state);
        int epoch = state.getCommitment().getEpoch();
        SecretOutput.restrictFile(spec.commandLine());
        report.printReport(
                new Report(
                        Asn.toLong(origin.asn()),
                        epoch,
                        state.getPolicy().getVersion(),
                        true,
                        convertAsns(policy.providers()),
                        convertAsns(policy.peers()),
                        convertAsns(policy.customers())),
                "# This policy MAY BE OUTDATED. The node saved it for epoch " + epoch
                        + ", and the log was not consulted."
                        + "\n# It is secret. Check it, then apply it with 'hopproof policy set FILE'.\n"
                        + PolicyFile.format(policy).strip());
        return ExitCode.OK;
    }

    private static long[] convertAsns(int[] asns) {
        return IntStream.of(asns).mapToLong(Asn::toLong).sorted().toArray();
    }
}
