package org.hopproof.cli.log;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.hopproof.core.BadInputException;
import org.hopproof.net.Binary;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Json;

/** The files that set up a federation with its replicas and relays. */
public final class SetupFiles {
    private record ReplicaFile(int version, HostRecord replica) {
        ReplicaFile {
            Binary.requireVersion("replica file", version, 1);
            if (replica == null) {
                throw new BadInputException("replica is missing; expected the replica.json that 'log init' wrote");
            }
        }
    }

    private record RelayFile(int version, HostRecord relay) {
        RelayFile {
            Binary.requireVersion("relay file", version, 1);
            if (relay == null) {
                throw new BadInputException("relay is missing; expected the relay.json that 'relay init' wrote");
            }
        }
    }

    private SetupFiles() {}

    /** Creates {@code directory} if necessary, and refuses if it holds a file with one of {@code names}. */
    public static void prepareDirectory(Path directory, String... names) throws IOException {
        if (Files.exists(directory) && !Files.isDirectory(directory)) {
            throw new BadInputException("--directory " + directory + " is not a directory");
        }
        for (String name : names) {
            if (Files.exists(directory.resolve(name))) {
                throw new BadInputException(directory.resolve(name) + " already exists; choose another --directory");
            }
        }
        DurableFiles.createSecretDirectory(directory);
    }

    static void saveReplica(Path file, HostRecord replica) throws IOException {
        DurableFiles.writePublic(
                file, Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(new ReplicaFile(1, replica)));
    }

    static HostRecord loadReplica(Path file) throws IOException {
        return Json.readFile(Json.MAPPER, file, ReplicaFile.class).replica();
    }

    /** Writes the public file that {@code federation add-relay} reads. */
    public static void saveRelay(Path file, HostRecord relay) throws IOException {
        DurableFiles.writePublic(
                file, Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(new RelayFile(1, relay)));
    }

    static HostRecord loadRelay(Path file) throws IOException {
        return Json.readFile(Json.MAPPER, file, RelayFile.class).relay();
    }
}
