package org.hopproof.log.client;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import org.hopproof.log.directory.ChainHead;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.net.Binary;
import org.hopproof.net.CacheFile;
import org.jspecify.annotations.Nullable;

/** A host's saved directory, after which its first sync needs only the later blocks. Not thread-safe. */
public final class MirrorFile {
    private static final int VERSION = 1;

    private final CacheFile file;
    private final Federation federation;
    private @Nullable ChainHead savedHead;

    public MirrorFile(Path path, Federation federation) {
        file = new CacheFile(path, VERSION, federation.publicKey());
        this.federation = federation;
    }

    /** Returns null without a usable file. */
    public @Nullable Directory loadDirectory() {
        AtomicReference<Directory> loaded = new AtomicReference<>();
        file.read(input -> loaded.set(
                Binary.decode(input.readNBytes(input.readInt()), Directory.createEmpty(federation)::readSuccessor)));
        return loaded.get();
    }

    public void saveDirectory(Directory directory) {
        if (directory.getHead().equals(savedHead)) {
            return;
        }
        byte[] snapshot = Binary.encode(directory::writeTo);
        if (file.write(output -> {
            output.writeInt(snapshot.length);
            output.write(snapshot);
        })) {
            savedHead = directory.getHead();
        }
    }
}
