package org.hopproof.cli.operator;

import picocli.CommandLine.Option;

/** For a change that may commit a sealed epoch. */
final class ForceOption {
    @Option(names = "--force", description = "Commits even if no relay takes the new sealed answers.")
    private boolean isForced;

    /** {@code path} must have no query yet. */
    String appendTo(String path) {
        return isForced ? path + "?force=true" : path;
    }
}
