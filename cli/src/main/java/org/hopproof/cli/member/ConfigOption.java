package org.hopproof.cli.member;

import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** Selects a node on this machine. Access to its files is the authority; no credential is needed. */
final class ConfigOption {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The node's configuration.")
    private Path configFile;

    Path getFile() {
        return configFile;
    }

    NodeFiles loadFiles() throws IOException {
        return NodeFiles.load(configFile);
    }
}
