package org.hopproof.cli.member;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.core.policy.Policy;
import org.hopproof.daemon.NodeConfig;
import org.hopproof.formats.input.PolicyReader;
import org.hopproof.log.directory.Federation;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Identity;
import org.hopproof.prover.HostFiles;
import org.hopproof.prover.state.AccessFile;
import org.hopproof.prover.state.NetworkOrigin;
import org.hopproof.prover.state.StateCache;
import org.hopproof.prover.state.WriterKey;
import org.hopproof.prover.state.proto.NetworkState;
import org.hopproof.prover.state.proto.Writer;
import org.hopproof.prover.store.Access;
import org.hopproof.prover.store.Provisioning;
import org.hopproof.prover.store.Provisioning.ProvisionedNetwork;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code init} command. It contacts nothing and overwrites nothing. */
@Command(name = "init", description = "Creates a member's keys, credentials, configuration and admission request.")
public final class InitCommand implements Callable<Integer> {
    private record Report(
            long asn,
            String config,
            String admissionRequest,
            String routerProfile,
            String operatorProfile,
            String recoveryKey) {}

    @Option(
            names = {"--as", "--asn"},
            required = true,
            paramLabel = "ASN",
            description = "The member's ASN.")
    private String asnText;

    @Option(names = "--federation", required = true, paramLabel = "FILE", description = "The federation's public file.")
    private Path federationFile;

    @Option(
            names = "--directory",
            required = true,
            paramLabel = "DIR",
            description = "Where to create the node's files.")
    private Path directory;

    @Option(
            names = "--policy",
            paramLabel = "FILE",
            description = "A policy file to commit after the admission. Default: none until 'policy set'.")
    private @Nullable Path policyFile;

    @Mixin
    private ListenOptions listenOptions;

    @Mixin
    private ReportOptions report;

    @Override
    public Integer call() throws IOException {
        int asn = Asn.parse(asnText);
        ProvisionedNetwork network = Provisioning.generateNetwork(asn);
        Federation federation = Federation.load(federationFile);
        Policy policy = policyFile == null
                ? null
                : PolicyReader.readPolicyFile(policyFile, asn)
                        .apply(new Policy(asn, new int[0], new int[0], new int[0]));
        NodeConfig config = new NodeConfig();
        listenOptions.applyTo(config);
        // It is renamed last: a request exists only for keys that are on disk, and until then the command can be
        // repeated.
        PendingFile admission = new PendingFile(directory.resolve(HostFiles.ADMISSION_FILE_NAME));
        checkDirectory(config, admission.exists());

        DurableFiles.createSecretDirectory(directory);
        network.admission().save(admission.getPath());
        if (!Files.exists(directory.resolve(config.federationFile))) {
            federation.save(directory.resolve(config.federationFile));
        }
        Path configFile = directory.resolve(NodeFiles.CONFIG_NAME);
        config.save(configFile);
        NodeFiles files = NodeFiles.load(configFile);
        DurableFiles.createSecretDirectory(files.getDataDirectory());
        saveKeys(files, network.createRecord(policy));
        Path routerFile = files.getProfileFile(Access.ROUTER);
        Path operatorFile = files.getProfileFile(Access.OPERATOR);
        files.createProfile(asn, network.routerCredential()).save(routerFile);
        files.createProfile(asn, network.operatorCredential()).save(operatorFile);
        admission.commit();
        Path admissionFile = admission.target();

        report.printReport(
                new Report(
                        Asn.toLong(asn),
                        configFile.toString(),
                        admissionFile.toString(),
                        routerFile.toString(),
                        operatorFile.toString(),
                        files.getRecoveryKeyFile().toString()),
                String.join(
                        "\n",
                        "Created the node of " + Asn.format(asn) + " in " + directory + ". Next:",
                        "  1. Send " + admissionFile + " to the federation operator. It holds public keys only.",
                        "  2. hopproof node --config " + configFile,
                        "  3. hopproof policy " + (policy == null ? "set FILE" : "show") + " --profile " + operatorFile,
                        "  4. hopproof backup --config " + configFile + " --output FILE",
                        "  5. Move " + files.getRecoveryKeyFile() + " off this machine. It alone restores the network.",
                        "Routers use " + routerFile + ". The profiles and the keys in " + directory + " are secret."));
        return ExitCode.OK;
    }

    private static void saveKeys(NodeFiles files, NetworkState state) throws IOException {
        Identity hostKey = Identity.generate();
        AccessFile recoveryKey = AccessFile.generateKey(List.of(new NetworkOrigin.Created(state)));
        NetworkState firstRecord = state.toBuilder()
                .addWriters(new WriterKey(hostKey).toWriter(Writer.Role.HOST))
                .addWriters(new WriterKey(recoveryKey.deriveIdentity()).toWriter(Writer.Role.RECOVERY))
                .build();
        hostKey.save(files.getHostFiles().getIdentityFile());
        recoveryKey.save(files.getRecoveryKeyFile());
        AccessFile.createForHost(List.of(AccessFile.Network.ofNew(firstRecord)))
                .save(files.getHostFiles().getAccessFile());
    }

    /** The files of an interrupted command may be replaced, unless a node has run on them. */
    private void checkDirectory(NodeConfig config, boolean wasInterrupted) throws IOException {
        if (!wasInterrupted
                || Files.exists(directory.resolve(config.dataDirectory).resolve(StateCache.FILE_NAME))) {
            NodeFiles.checkUnused(directory);
        }
        Path copy = directory.resolve(config.federationFile);
        if (Files.exists(copy) && Files.mismatch(copy, federationFile) >= 0) {
            throw new BadInputException(copy + " already exists and differs from " + federationFile);
        }
    }
}
