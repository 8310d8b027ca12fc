package org.hopproof.daemon;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.hopproof.core.BadInputException;
import org.hopproof.http.api.HttpSettings;
import org.hopproof.leaks.LeakSettings;
import org.hopproof.leaks.aspa.AspaSettings;
import org.hopproof.log.directory.HostRoute;
import org.hopproof.net.Address;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Json;
import org.hopproof.net.TomlEditor;
import org.hopproof.prover.HostFiles;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.router.bgp.BgpSettings;
import org.hopproof.router.bmp.BmpSettings;
import org.hopproof.router.rtr.RtrSettings;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A host's configuration file (TOML). It holds no secret: see {@link HostFiles}.
 * Fields are public so that a launcher can fill them in; each starts at its default. Not thread-safe.
 */
@JsonIgnoreProperties({"verifier", "replication_listen"}) // Versions 0.1.0 and 0.4.0 wrote these.
public final class NodeConfig {
    public static final int DEFAULT_PEER_PORT = 8472;
    public static final int DEFAULT_STREAM_PORT = 8473;

    private static final int FORMAT_VERSION = 1;
    private static final int MAX_THREAD_COUNT = 256;

    public int version = FORMAT_VERSION;

    /** A relative path in a file is relative to that file's directory. */
    public String dataDirectory = "data";

    /** Where the host's keys are. Null for this file's directory, which outlasts a lost data directory. */
    public @Nullable String keyDirectory;

    public String federationFile = "federation.toml";

    /** One or two of the directory's relays, the preferred one first. Empty lets the host choose two near ones. */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    public List<Address> relays = List.of();

    /** Where this host's own relay listens, if the directory lists no shared relay or lists this host as one. */
    public Address peerListen = new Address("127.0.0.1", DEFAULT_PEER_PORT);

    /** The address that the host publishes for its own relay; null for {@link #peerListen}. */
    public @Nullable Address peerAddress;

    public Address streamListen = new Address("127.0.0.1", DEFAULT_STREAM_PORT);

    /** The number of event loops for verifiers and questions; 0 means three for every four processors. */
    public int threads;

    /** The longest time spent compiling the hot path before the host reports ready; 0 skips the warm-up. */
    public int warmUpSeconds = 25;

    public BudgetSettings budget = BudgetSettings.DEFAULT;
    public HttpSettings http = HttpSettings.of(new Address("127.0.0.1", HttpSettings.DEFAULT_PORT));
    public LeakSettings leaks = LeakSettings.DEFAULT;

    /** The source of public ASPA records for non-members; null for none. */
    public @Nullable AspaSettings aspa;

    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    public List<BgpSettings> bgp = List.of();

    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    public List<BmpSettings> bmp = List.of();

    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    public List<RtrSettings> rtr = List.of();

    private Path baseDirectory = Path.of("");

    /** Returns the defaults, for a node that has no configuration file and keeps all its files in {@code directory}. */
    public static NodeConfig createInDirectory(Path directory) {
        NodeConfig config = new NodeConfig();
        config.baseDirectory = directory.toAbsolutePath();
        config.dataDirectory = config.baseDirectory.toString();
        return config;
    }

    public static NodeConfig load(Path file) throws IOException {
        NodeConfig config = Json.readFile(Json.TOML, file, NodeConfig.class);
        if (Files.readString(file).replace("\uFEFF", "").isBlank()) {
            // A failed write leaves such a file, and the defaults would drop its privacy limits.
            throw new BadInputException(file + " is empty; restore it, or write 'version = 1' for the defaults");
        }
        if (Json.readFile(Json.TOML, file, JsonNode.class).path("budget").has(BudgetSettings.REMOVED_SETTING)) {
            LoggerFactory.getLogger(NodeConfig.class).warn("{}: {}", file, BudgetSettings.REMOVED_SETTING_WARNING);
        }
        config.baseDirectory = requireNonNull(file.toAbsolutePath().getParent());
        config.checkValues(file.toString());
        return config;
    }

    /** Rejects a value that is out of range. The message starts with {@code source}. */
    public void checkValues(String source) {
        checkRange(source, "version", version, FORMAT_VERSION, FORMAT_VERSION);
        checkRange(source, "threads", threads, 0, MAX_THREAD_COUNT);
        checkRange(source, "warm_up_seconds", warmUpSeconds, 0, 60);
        checkRange(source, "the number of relays", relays.size(), 0, HostRoute.MAX_RELAY_COUNT);
        if (peerAddress == null && isWildcard(peerListen)) {
            throw new BadInputException(source + ": peer_listen " + peerListen
                    + " is no address that other hosts can dial; set peer_address");
        }
    }

    private static boolean isWildcard(Address address) {
        return address.host().matches("[0.:]+");
    }

    private static void checkRange(String source, String field, int value, int min, int max) {
        if (value < min || value > max) {
            String expected = min == max ? String.valueOf(min) : "between " + min + " and " + max;
            throw new BadInputException(source + ": " + field + " " + value + " is not " + expected);
        }
    }

    public void save(Path file) throws IOException {
        writeFile(file, Json.TOML.writeValueAsBytes(this));
    }

    /** Sets {@link #budget}, and edits only the changed values in {@code file}. {@code limits} may drop no limit. */
    public void saveBudget(Path file, BudgetSettings limits) throws IOException {
        JsonNode previous = Json.TOML.valueToTree(budget);
        String text = Files.readString(file);
        for (Map.Entry<String, JsonNode> limit :
                Json.TOML.<JsonNode>valueToTree(limits).properties()) {
            if (!limit.getValue().equals(previous.get(limit.getKey()))) {
                text = TomlEditor.setValue(text, "budget", limit.getKey(), limit.getValue());
            }
        }
        writeFile(file, text.getBytes(StandardCharsets.UTF_8));
        budget = limits;
    }

    /** An existing {@code file} keeps its mode, because the webhook URL in it is a secret. */
    private static void writeFile(Path file, byte[] content) throws IOException {
        if (Files.exists(file)) {
            DurableFiles.writeSecret(
                    file,
                    content,
                    replacement -> Files.setPosixFilePermissions(replacement, Files.getPosixFilePermissions(file)));
        } else {
            DurableFiles.writePublic(file, content);
        }
    }

    /** Resolves a path that this configuration names. */
    public Path resolvePath(String path) {
        return baseDirectory.resolve(path);
    }

    public HostFiles resolveFiles() {
        return new HostFiles(
                keyDirectory == null ? baseDirectory : resolvePath(keyDirectory), resolvePath(dataDirectory));
    }

    public int resolveThreadCount() {
        int coreCount = Runtime.getRuntime().availableProcessors();
        // A loop that shares its core with a stream thread or the collector delays every path that crosses it.
        return threads > 0 ? threads : Math.min(MAX_THREAD_COUNT, coreCount - coreCount / 4);
    }
}
