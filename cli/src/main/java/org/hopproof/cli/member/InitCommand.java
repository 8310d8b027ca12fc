package org.hopproof.cli.member;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.core.policy.Policy;
import org.hopproof.daemon.NodeConfig;
import org.hopproof.formats.input.PolicyReader;
import org.hopproof.log.directory.Federation;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Identity;
import org.hopproof.prover.replication.RejoinFile;
import org.hopproof.prover.store.Access;
import org.hopproof.prover.store.NodeStore;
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
            long asn, String config, String admissionRequest, String routerProfile, String operatorProfile) {}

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
        checkDirectory(config);

        DurableFiles.createSecretDirectory(directory);
        if (!Files.exists(directory.resolve(config.federationFile))) {
            federation.save(directory.resolve(config.federationFile));
        }
        Path configFile = directory.resolve(NodeFiles.CONFIG_NAME);
        config.save(configFile);
        NodeFiles files = NodeFiles.load(configFile);
        NodeStore.create(files.getDataDirectory(), List.of(network.toStored(policy)));
        Identity.generate().save(files.getHostKeyFile());
        Path routerFile = files.getProfileFile(Access.ROUTER);
        Path operatorFile = files.getProfileFile(Access.OPERATOR);
        files.createProfile(asn, network.routerCredential()).save(routerFile);
        files.createProfile(asn, network.operatorCredential()).save(operatorFile);
        // Written last: a request exists only for keys that are on disk.
        Path admissionFile = directory.resolve(NodeFiles.ADMISSION_NAME);
        network.admission().save(admissionFile);

        report.printReport(
                new Report(
                        Asn.toLong(asn),
                        configFile.toString(),
                        admissionFile.toString(),
                        routerFile.toString(),
                        operatorFile.toString()),
                String.join(
                        "\n",
                        "Created the node of " + Asn.format(asn) + " in " + directory + ". Next:",
                        "  1. Send " + admissionFile + " to the federation operator. It holds public keys only.",
                        "  2. hopproof node --config " + configFile,
                        "  3. hopproof policy " + (policy == null ? "set FILE" : "show") + " --profile " + operatorFile,
                        "  4. hopproof backup --config " + configFile + " --output FILE",
                        "Routers use " + routerFile + ". Both profiles and " + files.getDataDirectory()
                                + " are secret."));
        return ExitCode.OK;
    }

    /**
     * A node that has ever started has a ledger, unless its data is elsewhere or not mounted. This command uses the default
     * data directory, and creates the host key before the profiles.
     */
    private boolean mayBeInterruptedInit(NodeConfig defaults) {
        NodeConfig existing;
        try {
            existing = NodeConfig.load(directory.resolve(NodeFiles.CONFIG_NAME));
        } catch (IOException | BadInputException e) {
            // The command writes this file atomically.
            return false;
        }
        NodeFiles files = new NodeFiles(existing);
        return existing.dataDirectory.equals(defaults.dataDirectory)
                && (Files.exists(files.getHostKeyFile()) || !Files.exists(files.getProfileFile(Access.ROUTER)))
                && Stream.of(
                                Path.of(NodeFiles.ADMISSION_NAME),
                                Path.of(RejoinFile.FILE_NAME),
                                files.getLedgerDirectory().toAbsolutePath())
                        .noneMatch(name -> Files.exists(directory.resolve(name)));
    }

    private void checkDirectory(NodeConfig config) throws IOException {
        if (mayBeInterruptedInit(config)) {
            throw new BadInputException(directory.resolve(NodeFiles.CONFIG_NAME) + " already exists, without "
                    + NodeFiles.ADMISSION_NAME
                    + "; if an interrupted 'init' left it, delete the files that it created in "
                    + directory + " and repeat the command; otherwise choose another --directory");
        }
        NodeFiles.checkUnused(directory, config);
        Path copy = directory.resolve(config.federationFile);
        if (Files.exists(copy) && Files.mismatch(copy, federationFile) >= 0) {
            throw new BadInputException(copy + " already exists and differs from " + federationFile);
        }
    }
}
