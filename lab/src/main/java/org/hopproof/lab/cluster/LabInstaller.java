package org.hopproof.lab.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.Labels;
import org.hopproof.lab.cluster.Manifest.Launch;
import org.hopproof.lab.cluster.Provisioner.HostAddresses;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.TopologyFiles;
import org.hopproof.net.Address;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.FileTrees;

/** Fills a lab's directory, from a topology or from provisioned process directories. It starts nothing. */
record LabInstaller(LabFiles files, LabOptions options) {
    /** A smaller lab cannot offer the load that needs compiled code, and should start quickly. */
    private static final int MIN_FULL_WARM_UP_SIZE = 1_000;

    private static final int SHORT_WARM_UP_SECONDS = 3;

    private static final String LOOPBACK = "127.0.0.1";
    private static final int MAX_HOST_COUNT = 256;
    private static final int MAX_RELAY_COUNT = 64;

    /** Beside hosts, the relays together count on this share of the cores, half of it for their event loops. */
    private static final double RELAY_CORE_SHARE = 0.375;

    private static final int MAX_REPLICA_CORE_COUNT = 8;
    private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

    /** Checks the options and returns the number of ports that the lab needs. */
    static int countPorts(Topology topology, LabOptions options) {
        if (options.hostCount > MAX_HOST_COUNT) {
            throw new BadInputException(
                    "the host count " + options.hostCount + " exceeds a lab's limit of " + MAX_HOST_COUNT);
        }
        if (options.relayCount < 0 || options.relayCount > MAX_RELAY_COUNT) {
            throw new BadInputException(
                    "the relay count " + options.relayCount + " is outside a lab's range of 0 to " + MAX_RELAY_COUNT);
        }
        if (options.spansContinents
                && Math.min(options.relayCount, getHostCount(topology, options)) < Continent.values().length) {
            throw new BadInputException("five continents need at least 5 hosts and 5 relays, not "
                    + getHostCount(topology, options) + " and " + options.relayCount);
        }
        Provisioner.checkCounts(topology, getHostCount(topology, options), options.replicaCount, options.standbyCount);
        return 3 * getHostCount(topology, options) + options.replicaCount + options.relayCount;
    }

    private static int getHostCount(Topology topology, LabOptions options) {
        return options.hostCount != 0
                ? options.hostCount
                : Math.min(topology.getMemberCount(), Math.max(options.standbyCount + 1, CORE_COUNT >= 8 ? 4 : 2));
    }

    /** Deletes a stopped lab from the directory and keeps any other file in it. */
    void prepareDirectory() throws IOException {
        if (Files.exists(files.directory()) && !Files.isDirectory(files.directory())) {
            throw new BadInputException(files.directory() + " is not a directory");
        }
        DurableFiles.createSecretDirectory(files.directory());
        List<Path> entries;
        try (Stream<Path> children = Files.list(files.directory())) {
            entries = children.filter(path -> path.equals(files.getControlDirectory())
                            || ProcessKind.isProcessName(String.valueOf(path.getFileName())))
                    .toList();
        }
        if (!entries.isEmpty() && !files.hasMarker()) {
            throw new BadInputException(entries.get(0) + " exists and is not part of a lab; choose another directory");
        }
        if (!entries.isEmpty()
                && Stream.concat(files.readProcessIds().stream(), files.readOwner().stream())
                        .anyMatch(ProcessId::checkAlive)) {
            throw new BadInputException(
                    "a lab is running in " + files.directory() + "; stop it with 'hopproof lab down' first");
        }
        for (Path entry : entries) {
            FileTrees.delete(entry);
        }
        files.createControlDirectory();
    }

    /** Returns the number of networks that seal. */
    int installTopology(Topology topology, PortBlock ports) throws IOException {
        int hostCount = getHostCount(topology, options);
        List<HostAddresses> hosts = Stream.generate(
                        () -> new HostAddresses(takeAddress(ports), takeAddress(ports), takeAddress(ports)))
                .limit(hostCount)
                .toList();
        List<Address> replicas = Stream.generate(() -> takeAddress(ports))
                .limit(options.replicaCount)
                .toList();
        List<Address> relays = Stream.generate(() -> takeAddress(ports))
                .limit(options.relayCount)
                .toList();
        TopologyFiles.writePolicies(topology, files.getTopologyFile());
        Provisioner provisioner = new Provisioner(
                files.directory(),
                topology,
                options.standbyCount,
                options.isSealing,
                null,
                (host, config) -> {
                    config.threads = options.hostThreadCount;
                    config.warmUpSeconds = !options.hasWarmUp
                            ? 0
                            : topology.getSize() < MIN_FULL_WARM_UP_SIZE ? SHORT_WARM_UP_SECONDS : config.warmUpSeconds;
                    options.hostConfigurer.accept(host, config);
                },
                relay -> relay.warmUpSeconds =
                        options.hasWarmUp && topology.getSize() >= MIN_FULL_WARM_UP_SIZE ? relay.warmUpSeconds : 0);
        FederationLayout layout = provisioner.provision(
                hosts,
                replicas,
                options.spansContinents
                        ? RelayPlan.of(relays, listContinentNames(relays.size()), listContinentNames(hostCount))
                        : RelayPlan.of(relays, hostCount));
        saveManifest(layout, layout.listProcessNames());
        return provisioner.countSealingNetworks(layout);
    }

    private static List<String> listContinentNames(int count) {
        return Continent.distribute(count).stream().map(Labels::format).toList();
    }

    private static Address takeAddress(PortBlock ports) {
        return new Address(LOOPBACK, ports.takePort());
    }

    void installCopies(FederationLayout layout, Path source, List<String> names) throws IOException {
        boolean isInstalled = Files.exists(files.getManifestFile());
        if (!isInstalled) {
            prepareDirectory();
        }
        for (String name : names) {
            ProcessDirectory original = new ProcessDirectory(source.resolve(name));
            ProcessDirectory copy = files.getProcessDirectory(name);
            if (!isInstalled) {
                FileTrees.copySecret(original.path(), copy.path());
            } else if (!Files.exists(copy.getIdentityFile())
                    || Files.mismatch(original.getIdentityFile(), copy.getIdentityFile()) >= 0) {
                throw new BadInputException(files.directory() + " holds the data of another deployment or machine");
            }
        }
        saveManifest(layout, names);
    }

    private static int countProcesses(List<String> names, ProcessKind kind) {
        return (int)
                names.stream().filter(name -> ProcessKind.ofName(name) == kind).count();
    }

    private void saveManifest(FederationLayout layout, List<String> names) throws IOException {
        int hostCount = countProcesses(names, ProcessKind.HOST);
        int relayCount = countProcesses(names, ProcessKind.RELAY);
        List<Launch> launches = new ArrayList<>();
        for (String name : names) {
            ProcessKind kind = ProcessKind.ofName(name);
            boolean isHost = kind == ProcessKind.HOST;
            int networkCount = isHost
                    ? files.getProcessDirectory(name).readHostSpec().asns().length * (1 + layout.standbyCount())
                    : 0;
            int coreCount = Math.max(
                    1,
                    switch (kind) {
                        case HOST -> CORE_COUNT / hostCount;
                        case LOG -> Math.min(MAX_REPLICA_CORE_COUNT, CORE_COUNT);
                        case RELAY -> (int) (CORE_COUNT * (hostCount > 0 ? RELAY_CORE_SHARE : 1)) / relayCount;
                    });
            List<String> command =
                    options.dedicatedCoreCount > 0 && name.equals(ProcessKind.HOST.formatName(hostCount - 1))
                            ? JvmOptions.createDedicatedCommand(options)
                            : JvmOptions.createCommand(
                                    kind, networkCount, layout.listedAsnCount(), coreCount, names.size() > 1, options);
            launches.add(new Launch(name, command, options.isDetached));
        }
        new Manifest(Manifest.FORMAT_VERSION, layout, launches).save(files);
    }
}
