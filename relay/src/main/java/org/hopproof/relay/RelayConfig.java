package org.hopproof.relay;

import java.io.IOException;
import java.nio.file.Path;
import org.hopproof.core.BadInputException;
import org.hopproof.net.Address;
import org.hopproof.net.Binary;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Json;
import org.jspecify.annotations.Nullable;

/**
 * The configuration file of {@code hopproof relay} (TOML). Fields are public so that a launcher can fill them in; each
 * starts at its default. Not thread-safe.
 */
public final class RelayConfig {
    private static final int FORMAT_VERSION = 1;
    private static final int DEFAULT_PORT = 8472;
    private static final int MAX_THREAD_COUNT = 256;
    private static final int MAX_BUNDLE_MEMORY_MIB = 1 << 20;
    private static final int MAX_WARM_UP_SECONDS = 60;

    public int version = FORMAT_VERSION;

    /** The address to bind. The directory holds the one that others connect to. */
    public Address listen = new Address("127.0.0.1", DEFAULT_PORT);

    /** A relative path in a file is relative to that file's directory. */
    public String federationFile = "federation.toml";

    public String identityFile = "relay.pem";

    /** Holds a copy of the bundles, so that a restart need not fetch them again. */
    public String bundleDirectory = "data/bundles";

    /** The memory for bundles, or null to derive it from the directory and the machine. */
    public @Nullable Integer bundleMemoryMib;

    /** The address that serves Prometheus metrics, or null for none. */
    public @Nullable Address metricsListen;

    /** The number of event loops; 0 means one for every two processors, which leaves the kernel its share. */
    public int threads;

    /** The time spent compiling the forwarding code before the relay listens. */
    public int warmUpSeconds = 3;

    private Path baseDirectory = Path.of("");

    public static RelayConfig load(Path file) throws IOException {
        RelayConfig config = Json.readFile(Json.TOML, file, RelayConfig.class);
        config.baseDirectory = file.toAbsolutePath().resolveSibling("");
        Binary.requireVersion(file.toString(), config.version, FORMAT_VERSION);
        checkRange(file, "threads", config.threads, MAX_THREAD_COUNT);
        checkRange(file, "warm_up_seconds", config.warmUpSeconds, MAX_WARM_UP_SECONDS);
        if (config.bundleMemoryMib != null) {
            checkRange(file, "bundle_memory_mib", config.bundleMemoryMib, MAX_BUNDLE_MEMORY_MIB);
        }
        return config;
    }

    private static void checkRange(Path file, String field, int value, int max) {
        if (value < 0 || value > max) {
            throw new BadInputException(file + ": " + field + " " + value + " is not between 0 and " + max);
        }
    }

    public void save(Path file) throws IOException {
        DurableFiles.writePublic(file, Json.TOML.writeValueAsBytes(this));
    }

    Path resolvePath(String path) {
        return baseDirectory.resolve(path);
    }

    int resolveThreadCount() {
        return threads > 0 ? threads : Math.max(1, Runtime.getRuntime().availableProcessors() / 2);
    }
}
