package org.hopproof.cli.member;

import java.io.IOException;
import java.nio.file.Path;
import org.hopproof.cli.DaemonUser;
import picocli.CommandLine.Option;

/** Selects a node on this machine. Access to its files is the authority; no credential is needed. */
final class ConfigOption {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The node's configuration.")
    private Path configFile;

    Path getFile() {
        return configFile;
    }

    /** Loads the files for a command that may replace them. */
    NodeFiles loadFiles() throws IOException {
        NodeFiles files = loadFilesForReading();
        DaemonUser.checkCurrentUser(files.getHostFiles().locateIdentityFile());
        return files;
    }

    NodeFiles loadFilesForReading() throws IOException {
        return NodeFiles.load(configFile);
    }
}
