package org.hopproof.cli.log;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiFunction;
import org.hopproof.log.client.RemoteLogClient;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.SigningKey;
import org.hopproof.net.Environment;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The federation operator's files. */
final class OperatorOptions {
    static final String FEDERATION_NAME = "federation.toml";
    static final String KEY_NAME = "federation.key";

    @Option(names = "--federation", required = true, paramLabel = "FILE", description = "The federation's public file.")
    Path federationFile;

    @Option(
            names = "--key",
            paramLabel = "FILE",
            description = "The federation's private key. Default: " + KEY_NAME + " beside the public file.")
    private @Nullable Path keyFile;

    SigningKey loadKey() throws IOException {
        Federation federation = Federation.load(federationFile);
        SigningKey key = SigningKey.load(keyFile != null ? keyFile : federationFile.resolveSibling(KEY_NAME));
        federation.requireKey(key);
        return key;
    }

    RemoteLogClient connect() throws IOException {
        return RemoteLogClient.createForOperator(Federation.load(federationFile), loadKey(), Environment.SYSTEM);
    }

    /** Appends the commands that {@code createCommands} signs for the current directory, and returns the new directory. */
    Directory appendCommands(BiFunction<Directory, SigningKey, List<Command>> createCommands) throws IOException {
        try (RemoteLogClient client = connect()) {
            Directory directory = client.sync().join();
            client.appendAll(createCommands.apply(directory, loadKey())).join();
            return client.sync(directory).join();
        }
    }
}
