package org.hopproof.lab.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.hopproof.lab.topology.ShapeSample;
import org.hopproof.lab.topology.Topology;
import org.hopproof.log.client.LogClient;
import org.hopproof.log.client.RemoteLogClient;
import org.hopproof.log.directory.Admission;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.Outcome;
import org.hopproof.log.directory.SigningKey;
import org.hopproof.net.Binary;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Environment;
import org.hopproof.net.HostRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The federation operator's first step: list the relays and every ASN, set the shape, and admit every member. The commands are
 * signed at provisioning and kept, with the federation key, in the directory of the first log replica, whose process
 * appends them once the log is up.
 */
record Enrollment(ProcessDirectory directory) {
    private static final Logger LOGGER = LoggerFactory.getLogger(Enrollment.class);
    private static final int FORMAT_VERSION = 1;

    private Path getCommandFile() {
        return directory.path().resolve("enrollment.bin");
    }

    void write(
            Federation federation,
            SigningKey federationKey,
            Topology topology,
            List<HostSpec> hosts,
            List<HostRecord> relays)
            throws IOException {
        List<Admission> admissions = IntStream.of(topology.getMemberIndices())
                .parallel()
                .map(topology::getAsn)
                .mapToObj(asn -> hosts.get(topology.getHostIndex(asn, hosts.size()))
                        .deriveKeys(asn)
                        .createAdmission(asn))
                .toList();
        Directory empty = Directory.createEmpty(federation);
        List<Command> commands = new ArrayList<>();
        if (!relays.isEmpty()) {
            commands.add(Commands.addRelays(empty, federationKey, relays));
        }
        commands.addAll(Commands.listAsns(empty, federationKey, topology.getAsns()));
        commands.add(
                Commands.setShape(empty.applyCommands(commands), federationKey, ShapeSample.rankProviders(topology)));
        commands.addAll(Commands.admit(empty, federationKey, admissions));

        federationKey.save(directory.getFederationKeyFile());
        DurableFiles.writePublic(
                getCommandFile(),
                Binary.encode(
                        output -> Binary.writeList(output.writeByte(FORMAT_VERSION), commands, Command::writeTo)));
    }

    /** Appends the commands, if the directory has any, retrying until the log answers. It then deletes them. */
    void appendPending(Environment environment) throws IOException {
        if (!Files.exists(getCommandFile())) {
            return;
        }
        List<Command> commands = Binary.decode(Files.readAllBytes(getCommandFile()), input -> {
            Binary.requireVersion(getCommandFile().toString(), input.readUnsignedByte(), FORMAT_VERSION);
            return Binary.readList(input, Command::readFrom);
        });
        try (LogClient client = RemoteLogClient.createForOperator(
                Federation.load(directory.getFederationFile()),
                SigningKey.load(directory.getFederationKeyFile()),
                environment)) {
            Polling.waitUntil(
                    "the log to enroll the members", ProcessGroup.READY_TIMEOUT, () -> tryAppend(client, commands));
        }
        Files.delete(getCommandFile());
    }

    private static boolean tryAppend(LogClient client, List<Command> commands) throws IOException {
        try {
            Optional<Outcome> rejection = client.append(commands).join().stream()
                    .filter(outcome -> !outcome.isAccepted())
                    .findFirst();
            if (rejection.isPresent()) {
                throw new IOException(
                        "the log rejected the enrollment: " + rejection.get().message());
            }
            return true;
        } catch (CompletionException e) {
            LOGGER.info("retrying the enrollment: {}", e.getMessage());
            return false;
        }
    }
}
