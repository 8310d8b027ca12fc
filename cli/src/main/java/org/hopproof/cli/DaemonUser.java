package org.hopproof.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.hopproof.core.BadInputException;

/** Guards the commands that replace a daemon's files: the daemon could not read those that root has written. */
public final class DaemonUser {
    private static final String ROOT = "root";

    private DaemonUser() {}

    /** Refuses root if another user owns {@code identityFile}, the daemon's TLS key. */
    public static void checkCurrentUser(Path identityFile) throws IOException {
        if (!ROOT.equals(System.getProperty("user.name")) || !Files.exists(identityFile)) {
            return;
        }
        String owner = Files.getOwner(identityFile).getName();
        if (!ROOT.equals(owner)) {
            throw new BadInputException(identityFile + " belongs to the user " + owner
                    + ", who could not read the files that root writes; run this command with 'runuser -u " + owner
                    + " -- hopproof ...'");
        }
    }
}
