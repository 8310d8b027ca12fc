package org.hopproof.promises.client;

import static org.hopproof.promises.client.Tasks.getTimeMs;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.hopproof.promises.history.Event;

/** Runs {@code federation show} with a federation file that lists one replica, at a priority that spares the routers. */
record LogReader(int replica, Path launcher, Path federationFile, Path keyFile, Consumer<Event> history) {

    static List<LogReader> createAll(Path launcher, Path directory, Consumer<Event> history) throws IOException {
        TomlMapper toml = new TomlMapper();
        JsonNode federation = toml.readTree(directory.resolve("federation.toml").toFile());
        List<LogReader> readers = new ArrayList<>();
        for (JsonNode replica : federation.path("replicas")) {
            ObjectNode copy = federation.deepCopy();
            copy.putArray("replicas").add(replica);
            Path file = directory.resolve("replica-" + readers.size() + ".toml");
            toml.writeValue(file.toFile(), copy);
            readers.add(new LogReader(readers.size(), launcher, file, directory.resolve("federation.key"), history));
        }
        return readers;
    }

    boolean readCommitment(int asn) throws IOException, InterruptedException {
        ProcessBuilder command = new ProcessBuilder(
                        "nice",
                        "-n",
                        "19",
                        launcher.toString(),
                        "federation",
                        "show",
                        "--json",
                        "--federation",
                        federationFile.toString(),
                        "--key",
                        keyFile.toString(),
                        Integer.toString(asn))
                .redirectError(ProcessBuilder.Redirect.DISCARD);
        command.environment().put("HOPPROOF_JAVA_OPTIONS", "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC");
        long sentMs = getTimeMs();
        Process process = command.start();
        try {
            if (process.waitFor() != 0) {
                return false;
            }
            JsonNode entry = new ObjectMapper().readTree(process.getInputStream());
            history.accept(new Event.LogRead(
                    replica,
                    asn,
                    sentMs,
                    getTimeMs(),
                    entry.path("epoch").asInt(),
                    StreamCodec.abbreviateRoot(entry.path("root").asText()),
                    entry.path("signing_key").asText()));
            return true;
        } finally {
            process.destroyForcibly();
        }
    }
}
