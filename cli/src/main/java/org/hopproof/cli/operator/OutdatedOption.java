package org.hopproof.cli.operator;

import picocli.CommandLine.Option;

/** For a read of a network's record. */
final class OutdatedOption {
    @Option(names = "--allow-outdated", description = "Reads the host's last record, which needs no log.")
    private boolean isAllowed;

    boolean isAllowed() {
        return isAllowed;
    }

    /** {@code path} must have no query yet. */
    String appendTo(String path) {
        return isAllowed ? path + "?allow_outdated=true" : path;
    }
}
