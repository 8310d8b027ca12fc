package org.hopproof.cli.log;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import org.hopproof.cli.member.ReportOptions;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.core.proof.TreeShape;
import org.hopproof.log.audit.KeyHistory;
import org.hopproof.log.client.MissingBlockException;
import org.hopproof.log.client.RemoteLogClient;
import org.hopproof.log.directory.Admission;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.HostRoute;
import org.hopproof.log.directory.RelayRecord;
import org.hopproof.log.directory.SigningKey;
import org.hopproof.net.Address;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The federation operator's commands. */
@Command(
        name = "federation",
        description = "Creates a federation, lists ASNs and relays, and admits and revokes members.",
        subcommands = ShapeCommand.class)
public final class FederationCommand {
    private record Created(String federation, String key) {}

    private record Relay(int index, Address address, Fingerprint fingerprint, boolean shared) {
        static List<Relay> listAll(Directory directory) {
            List<Relay> relays = new ArrayList<>();
            for (int index = 0; index < directory.getRelayCount(); index++) {
                RelayRecord relay = directory.findRelay(index);
                if (relay != null) {
                    relays.add(new Relay(index, relay.address(), relay.fingerprint(), relay.isShared()));
                }
            }
            return relays;
        }

        String describe() {
            return "\nrelay %-6d %s %s %s".formatted(index, address, fingerprint, shared ? "shared" : "unshared");
        }
    }

    /** A network's hosts are equal. The JSON keeps {@code committer} for the scripts of 0.4.0. */
    private record Host(
            int slot, boolean committer, @Nullable Address address, Fingerprint fingerprint, int[] relays) {
        static List<Host> listAll(Directory directory, int networkIndex) {
            List<Host> hosts = new ArrayList<>();
            for (int slot = 0; slot < Directory.SLOT_COUNT; slot++) {
                int hostIndex = directory.getHostIndex(networkIndex, slot);
                if (hostIndex >= 0) {
                    HostRoute route = directory.findHostRoute(hostIndex);
                    hosts.add(new Host(
                            slot,
                            slot == directory.getCommitterSlot(networkIndex),
                            directory.findHostAddress(hostIndex),
                            directory.getHostFingerprint(hostIndex),
                            route == null ? new int[0] : route.relayIndexes()));
                }
            }
            return hosts;
        }

        String describe() {
            return "host         %s, relays %s".formatted(fingerprint, Arrays.toString(relays));
        }
    }

    private record Summary(
            int listedCount,
            int memberCount,
            int hostCount,
            int shape,
            String head,
            List<HostRecord> replicas,
            List<Relay> relays) {
        static Summary of(Directory directory) {
            return new Summary(
                    directory.getSize(),
                    directory.getMemberCount(),
                    directory.getHostCount(),
                    directory.getCurrentShape().getNumber(),
                    directory.getHead().toString(),
                    directory.getFederation().replicas(),
                    Relay.listAll(directory));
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
            @Nullable Host host,
            List<Host> hosts,
            int epoch,
            @Nullable Integer shape,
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
            @Option(
                            names = "--allow-replaced-keys",
                            description =
                                    "Admits keys that the network has replaced, for a host in the state keys_lost.")
                    boolean allowsReplacedKeys,
            @Mixin ReportOptions report)
            throws IOException {
        List<Admission> admissions = new ArrayList<>();
        for (Path file : requestFiles) {
            admissions.add(Admission.load(file));
        }
        try (RemoteLogClient client = operator.connect()) {
            Directory directory = client.sync().join();
            if (!allowsReplacedKeys) {
                checkKeys(client, directory, admissions, report);
            }
            client.appendAll(Commands.admit(directory, operator.loadKey(), admissions))
                    .join();
            String admitted =
                    admissions.size() == 1 ? Asn.format(admissions.get(0).asn()) : admissions.size() + " networks";
            printChange(report, client.sync(directory).join(), "Admitted " + admitted + ".");
        }
    }

    /** Other keys than a revoked network's last delete its record, and every removed host has the replaced ones. */
    private static void checkKeys(
            RemoteLogClient client, Directory directory, List<Admission> admissions, ReportOptions report)
            throws IOException {
        Set<Integer> revokedAsns = admissions.stream()
                .map(Admission::asn)
                .filter(asn -> {
                    int index = directory.findIndex(asn);
                    return index >= 0 && !directory.isMember(index) && directory.getAdmissionRevision(index) > 0;
                })
                .collect(Collectors.toSet());
        KeyHistory history;
        try {
            history = KeyHistory.readHistory(client, directory.getHeight(), revokedAsns);
        } catch (CompletionException e) {
            if (e.getCause() instanceof MissingBlockException missing) {
                throw new IOException(missing.getMessage() + ", so it is unknown whether the network has replaced these"
                        + " keys; once the member confirms that they are its present ones, give --allow-replaced-keys");
            }
            throw e;
        }
        for (Admission admission : admissions) {
            if (history.isReplaced(admission)) {
                throw new BadInputException("the request of " + Asn.format(admission.asn())
                        + " has keys that the network has since replaced. Admitting them would delete its record, and"
                        + " let a removed host take it; ask for the present admission.json of one of its hosts. If"
                        + " that is this request, the later keys are lost: give --allow-replaced-keys");
            }
        }
        admissions.stream()
                .filter(history::hasOtherLastKeys)
                .forEach(admission -> report.printProgress("warning: " + Asn.format(admission.asn())
                        + " gets new keys, so the log deletes the record of its earlier ones"));
    }

    @Command(name = "revoke", description = "Removes a member's keys, host and commitment. Its ASN stays listed.")
    void revokeMember(
            @Mixin OperatorOptions operator,
            @Parameters(paramLabel = "ASN", description = "The member.") String asnText,
            @Mixin ReportOptions report)
            throws IOException {
        int asn = Asn.parse(asnText);
        Directory changed = operator.appendCommands((directory, key) -> List.of(Commands.revoke(directory, key, asn)));
        printChange(report, changed, "Revoked " + Asn.format(asn) + ".");
    }

    @Command(name = "add-relay", description = "Lists shared relays, or gives listed ones a new address.")
    void addRelays(
            @Mixin OperatorOptions operator,
            @Parameters(
                            arity = "1..*",
                            paramLabel = "RELAY",
                            description = "Each relay's relay.json, from 'relay init'.")
                    List<Path> relayFiles,
            @Mixin ReportOptions report)
            throws IOException {
        List<HostRecord> relays = new ArrayList<>();
        for (Path file : relayFiles) {
            relays.add(SetupFiles.loadRelay(file));
        }
        Directory changed =
                operator.appendCommands((directory, key) -> List.of(Commands.addRelays(directory, key, relays)));
        printRelays(report, changed, "Listed " + relays.size() + (relays.size() == 1 ? " relay." : " relays."));
    }

    @Command(name = "remove-relay", description = "Removes a relay. Its hosts move to other relays.")
    void removeRelay(
            @Mixin OperatorOptions operator,
            @Parameters(
                            paramLabel = "RELAY",
                            description = "Its address or fingerprint, as 'federation show' prints it.")
                    String name,
            @Mixin ReportOptions report)
            throws IOException {
        try (RemoteLogClient client = operator.connect()) {
            Directory directory = client.sync().join();
            List<Relay> matches = Relay.listAll(directory).stream()
                    .filter(relay -> name.strip()
                                    .equalsIgnoreCase(relay.address().toString())
                            || name.strip().equalsIgnoreCase(relay.fingerprint().hex()))
                    .toList();
            if (matches.size() != 1) {
                throw new BadInputException(matches.size() + " relays have the address or fingerprint '" + name
                        + "'; name one by the fingerprint that 'federation show' prints");
            }
            client.appendAll(List.of(Commands.removeRelay(
                            directory, operator.loadKey(), matches.get(0).fingerprint())))
                    .join();
            printRelays(
                    report,
                    client.sync(directory).join(),
                    "Removed relay " + matches.get(0).address() + ".");
        }
    }

    @Command(name = "show", description = "Shows the size of the directory and its relays, or one network's entry.")
    void showDirectory(
            @Mixin OperatorOptions operator,
            @Parameters(arity = "0..1", paramLabel = "ASN", description = "A listed network.") @Nullable String asnText,
            @Mixin ReportOptions report)
            throws IOException {
        int asn = asnText == null ? 0 : Asn.parse(asnText);
        try (RemoteLogClient client = operator.connect()) {
            Directory directory = client.sync().join();
            if (asnText == null) {
                printRelays(report, directory, "The log is at " + directory.getHead() + ".");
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
        List<Host> hosts = Host.listAll(directory, index);
        TreeShape shape = directory.findRootShape(index);
        Network network = new Network(
                Asn.toLong(asn),
                index,
                directory.isMember(index),
                Base64.getEncoder().encodeToString(directory.getSigningKey(index)),
                hosts.stream().filter(Host::committer).findFirst().orElse(null),
                hosts,
                directory.getRoot(index).length == 0 ? 0 : directory.getLastEpoch(index),
                shape == null ? null : shape.getNumber(),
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
                                hosts.isEmpty()
                                        ? "host         none yet"
                                        : hosts.stream().map(Host::describe).collect(Collectors.joining("\n")),
                                "commitment   "
                                        + (network.epoch() == 0
                                                ? "none yet"
                                                : "epoch " + network.epoch() + ", " + network.leafCount()
                                                        + " leaves, root " + network.root()
                                                        + (shape == null
                                                                ? "; of format 1, which proves nothing until the member has upgraded"
                                                                : ", shape " + shape.getNumber()))));
    }

    private static void printChange(ReportOptions report, Directory directory, String change) {
        Summary summary = Summary.of(directory);
        report.printReport(summary, change + " " + summary.describe());
    }

    private static void printRelays(ReportOptions report, Directory directory, String change) {
        Summary summary = Summary.of(directory);
        String relays = summary.relays().stream().map(Relay::describe).collect(Collectors.joining());
        report.printReport(summary, change + " " + summary.describe() + relays);
    }
}
