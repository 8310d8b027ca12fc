package org.hopproof.cli.log;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import org.hopproof.cli.member.ReportOptions;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.log.client.RemoteLogClient;
import org.hopproof.log.directory.Admission;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.HostRecord;
import org.hopproof.log.directory.SigningKey;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The federation operator's commands. */
@Command(name = "federation", description = "Creates a federation, lists ASNs, and admits and revokes members.")
public final class FederationCommand {
    private record Created(String federation, String key) {}

    private record Summary(int listedCount, int memberCount, int hostCount, String head, List<HostRecord> replicas) {
        static Summary of(Directory directory) {
            return new Summary(
                    directory.getSize(),
                    directory.getMemberCount(),
                    directory.getHostCount(),
                    directory.getHead().toString(),
                    directory.getFederation().replicas());
        }

        String describe() {
            return "The directory lists " + listedCount + " ASNs, of which " + memberCount + " are members.";
        }
    }

    private record Network(
            long asn,
            int index,
            boolean member,
            String signingKey,
            @Nullable HostRecord host,
            int epoch,
            int leafCount,
            String root) {}

    @Command(name = "create", description = "Creates the federation's private key and public file.")
    void createFederation(
            @Option(names = "--directory", required = true, paramLabel = "DIR", description = "Where to create them.")
                    Path directory,
            @Parameters(
                            arity = "1..*",
                            paramLabel = "REPLICA",
                            description = "Each replica's replica.json, from 'log init'. Use 3 or 5.")
                    List<Path> replicaFiles,
            @Mixin ReportOptions report)
            throws IOException {
        List<HostRecord> replicas = new ArrayList<>();
        for (Path file : replicaFiles) {
            replicas.add(SetupFiles.loadReplica(file));
        }
        SigningKey key = SigningKey.generate();
        Federation federation = Federation.of(key.getPublicKey(), replicas);
        SetupFiles.prepareDirectory(directory, OperatorOptions.KEY_NAME, OperatorOptions.FEDERATION_NAME);
        Path keyFile = directory.resolve(OperatorOptions.KEY_NAME);
        Path federationFile = directory.resolve(OperatorOptions.FEDERATION_NAME);
        key.save(keyFile);
        federation.save(federationFile);
        if (replicas.size() < 3) {
            report.printProgress("warning: with fewer than 3 replicas, the log survives no failure");
        }
        report.printReport(
                new Created(federationFile.toString(), keyFile.toString()),
                String.join(
                        "\n",
                        "Created the federation in " + directory + ". Keep " + keyFile
                                + " secret and back it up. Next:",
                        "  1. Copy " + federationFile + " into each replica's directory, and give it to the members.",
                        "  2. On each replica, once: hopproof log bootstrap --config DIR/log.toml",
                        "  3. On each replica: hopproof log --config DIR/log.toml"));
    }

    @Command(name = "list-asns", description = "Lists ASNs, so that policies can name them. Listing cannot be undone.")
    void listAsns(
            @Mixin OperatorOptions operator,
            @Option(
                            names = "--input",
                            paramLabel = "FILE",
                            description = "One ASN or range per line, or an as-rel file; may be compressed.")
                    @Nullable
                    Path input,
            @Parameters(paramLabel = "ASN", description = "ASNs, or ranges such as 64496-64511.") @Nullable
                    List<String> arguments,
            @Mixin ReportOptions report)
            throws IOException {
        AsnList list = new AsnList();
        if (input != null) {
            list.addFile(input);
        }
        if (arguments != null) {
            arguments.forEach(list::addLine);
        }
        if (list.toArray().length == 0) {
            throw new BadInputException("no ASN was given; name some, or an --input file that holds some");
        }
        try (RemoteLogClient client = operator.connect()) {
            Directory directory = client.sync().join();
            int[] added = Arrays.stream(list.toArray())
                    .filter(asn -> directory.findIndex(asn) < 0)
                    .toArray();
            client.appendAll(Commands.listAsns(directory, operator.loadKey(), added))
                    .join();
            printChange(report, client.sync(directory).join(), "Listed " + added.length + " new ASNs.");
        }
    }

    @Command(name = "admit", description = "Admits members. Check first that each request comes from its ASN's holder.")
    void admitMembers(
            @Mixin OperatorOptions operator,
            @Parameters(
                            arity = "1..*",
                            paramLabel = "REQUEST",
                            description = "Each member's admission.json, from 'init'.")
                    List<Path> requestFiles,
            @Mixin ReportOptions report)
            throws IOException {
        List<Admission> admissions = new ArrayList<>();
        for (Path file : requestFiles) {
            admissions.add(Admission.load(file));
        }
        try (RemoteLogClient client = operator.connect()) {
            Directory directory = client.sync().join();
            client.appendAll(Commands.admit(directory, operator.loadKey(), admissions))
                    .join();
            String admitted =
                    admissions.size() == 1 ? Asn.format(admissions.get(0).asn()) : admissions.size() + " networks";
            printChange(report, client.sync(directory).join(), "Admitted " + admitted + ".");
        }
    }

    @Command(name = "revoke", description = "Removes a member's keys, host and commitment. Its ASN stays listed.")
    void revokeMember(
            @Mixin OperatorOptions operator,
            @Parameters(paramLabel = "ASN", description = "The member.") String asnText,
            @Mixin ReportOptions report)
            throws IOException {
        int asn = Asn.parse(asnText);
        try (RemoteLogClient client = operator.connect()) {
            Directory directory = client.sync().join();
            client.appendAll(List.of(Commands.revoke(directory, operator.loadKey(), asn)))
                    .join();
            printChange(report, client.sync(directory).join(), "Revoked " + Asn.format(asn) + ".");
        }
    }

    @Command(name = "show", description = "Shows the size of the directory, or one network's entry.")
    void showDirectory(
            @Mixin OperatorOptions operator,
            @Parameters(arity = "0..1", paramLabel = "ASN", description = "A listed network.") @Nullable String asnText,
            @Mixin ReportOptions report)
            throws IOException {
        int asn = asnText == null ? 0 : Asn.parse(asnText);
        try (RemoteLogClient client = operator.connect()) {
            Directory directory = client.sync().join();
            if (asnText == null) {
                printChange(report, directory, "The log is at " + directory.getHead() + ".");
            } else {
                printNetwork(report, directory, asn);
            }
        }
    }

    private static void printNetwork(ReportOptions report, Directory directory, int asn) {
        int index = directory.findIndex(asn);
        if (index < 0) {
            throw new BadInputException(Asn.format(asn) + " is not listed");
        }
        HostRecord host = directory.getHostIndex(index) < 0 ? null : directory.getHost(directory.getHostIndex(index));
        Network network = new Network(
                Asn.toLong(asn),
                index,
                directory.isMember(index),
                Base64.getEncoder().encodeToString(directory.getSigningKey(index)),
                host,
                directory.getEpoch(index),
                directory.getLeafCount(index),
                HexFormat.of().formatHex(directory.getRoot(index)));
        report.printReport(
                network,
                !network.member()
                        ? Asn.format(asn) + " is listed and is not a member."
                        : String.join(
                                "\n",
                                Asn.format(asn) + " is a member.",
                                "signing key  " + network.signingKey(),
                                "host         "
                                        + (host == null ? "none yet" : host.address() + " " + host.fingerprint()),
                                "commitment   "
                                        + (network.epoch() == 0
                                                ? "none yet"
                                                : "epoch " + network.epoch() + ", " + network.leafCount()
                                                        + " leaves, root " + network.root())));
    }

    private static void printChange(ReportOptions report, Directory directory, String change) {
        Summary summary = Summary.of(directory);
        report.printReport(summary, change + " " + summary.describe());
    }
}
