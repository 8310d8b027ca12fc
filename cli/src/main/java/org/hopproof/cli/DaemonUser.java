package org.hopproof.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.hopproof.core.BadInputException;

/** Guards the commands that replace a daemon's files: the daemon could not read those that root has written. */
public final class DaemonUser {
    private static final String ROOT = "root";

    private DaemonUser() {}

    /** Refuses root if another user owns {@code identityFile}, the daemon's TLS key, or else its nearest directory. */
    public static void checkCurrentUser(Path identityFile) throws IOException {
        Path existing = identityFile.toAbsolutePath();
        while (existing != null && !Files.exists(existing)) {
            existing = existing.getParent();
        }
        if (!isRoot() || existing == null) {
            return;
        }
        String owner = Files.getOwner(existing).getName();
        if (!ROOT.equals(owner)) {
            throw new BadInputException(existing + " belongs to the user " + owner
                    + ", who could not read the files that root writes; run this command with 'runuser -u " + owner
                    + " -- hopproof ...'");
        }
    }

    /** Gives {@code file} to the owner of {@code identityFile} if root has written it, in a command that root may run. */
    public static void transferFile(Path file, Path identityFile) throws IOException {
        if (isRoot()) {
            Files.setOwner(file, Files.getOwner(identityFile));
        }
    }

    private static boolean isRoot() {
        return ROOT.equals(System.getProperty("user.name"));
    }
}
