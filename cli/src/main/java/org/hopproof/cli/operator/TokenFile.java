package org.hopproof.cli.operator;

import static java.nio.file.attribute.PosixFilePermission.OTHERS_EXECUTE;
import static java.nio.file.attribute.PosixFilePermission.OTHERS_READ;
import static java.nio.file.attribute.PosixFilePermission.OTHERS_WRITE;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.UserPrincipal;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.hopproof.core.BadInputException;
import org.hopproof.net.DurableFiles;

/** Writes link tokens so that the router's user can read them, and nobody outside the file's owner and group can. */
final class TokenFile {
    private TokenFile() {}

    /**
     * Replaces {@code file} atomically, and returns its new attributes. An existing file keeps its owner, its group and
     * their permissions. What root creates, or takes the public read permission from, goes to the directory's owner.
     */
    static PosixFileAttributes writeTokens(Path file, byte[] content) throws IOException {
        PosixFileAttributes old = Files.exists(file) ? Files.readAttributes(file, PosixFileAttributes.class) : null;
        UserPrincipal directoryOwner =
                Files.getOwner(Objects.requireNonNull(file.toAbsolutePath().getParent()));
        DurableFiles.writeSecret(file, content, temporary -> {
            PosixFileAttributeView view = Files.getFileAttributeView(temporary, PosixFileAttributeView.class);
            UserPrincipal owner = old == null ? view.getOwner() : old.owner();
            if (isRoot(view.getOwner())
                    && isRoot(owner)
                    && (old == null || old.permissions().contains(OTHERS_READ))) {
                owner = directoryOwner;
            }
            try {
                view.setOwner(owner);
                if (old != null) {
                    Set<PosixFilePermission> permissions = new HashSet<>(old.permissions());
                    List.of(OTHERS_READ, OTHERS_WRITE, OTHERS_EXECUTE).forEach(permissions::remove);
                    view.setGroup(old.group());
                    view.setPermissions(permissions);
                }
            } catch (FileSystemException e) {
                throw new IOException(
                        file + " is unchanged, because its replacement cannot get its owner and group (" + e.getReason()
                                + "); run the command as " + owner.getName() + " or as root",
                        e);
            }
        });
        return Files.readAttributes(file, PosixFileAttributes.class);
    }

    /** The file is replaced by a rename, which must not remove a device such as /dev/stdout. */
    static void checkOutputFile(Path file) {
        if (Files.isSymbolicLink(file) || (Files.exists(file) && !Files.isRegularFile(file))) {
            throw new BadInputException("--output " + file + " is not a regular file");
        }
        Path directory = file.toAbsolutePath().getParent();
        if (directory == null || !Files.isDirectory(directory)) {
            throw new BadInputException("--output " + file + ": the directory " + directory + " does not exist");
        }
    }

    private static boolean isRoot(UserPrincipal user) {
        return user.getName().equals("root");
    }
}
