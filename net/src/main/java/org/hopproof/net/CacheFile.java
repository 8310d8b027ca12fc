package org.hopproof.net;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.hopproof.core.BadInputException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file of mode 0600 whose content can be fetched again, so that every failure is only logged. It is a version (4), the
 * federation's key, the content, and the CRC-32C of all that (4).
 */
public final class CacheFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(CacheFile.class);
    private static final int BUFFER_SIZE = 1 << 18;

    @FunctionalInterface
    public interface Reader {
        void readContent(DataInputStream input) throws IOException;
    }

    @FunctionalInterface
    public interface Writer {
        void writeContent(DataOutputStream output) throws IOException;
    }

    private final Path path;
    private final byte[] header;

    public CacheFile(Path path, int version, byte[] federationKey) {
        this.path = path;
        header = new byte[Integer.BYTES + federationKey.length];
        ByteBuffer.wrap(header).putInt(version).put(federationKey);
    }

    /** Calls {@code reader} only if the whole file is intact, and of this version and federation. Returns whether it succeeded. */
    public boolean read(Reader reader) {
        try {
            DurableFiles.deleteLeftovers(path);
            verifyChecksum();
            try (DataInputStream input = openInput()) {
                if (!Arrays.equals(input.readNBytes(header.length), header)) {
                    throw new IOException("it is of another version or federation");
                }
                reader.readContent(input);
                return true;
            }
        } catch (NoSuchFileException e) {
            return false;
        } catch (IOException | BadInputException e) {
            LOGGER.warn("starting without {}: {}", path, e.getMessage());
            return false;
        }
    }

    private DataInputStream openInput() throws IOException {
        InputStream raw = Files.newInputStream(path);
        return new DataInputStream(new BufferedInputStream(raw, BUFFER_SIZE));
    }

    private void verifyChecksum() throws IOException {
        long size = Files.size(path);
        CRC32C checksum = new CRC32C();
        byte[] buffer = new byte[BUFFER_SIZE];
        try (DataInputStream input = openInput()) {
            for (long remaining = size - Integer.BYTES; remaining > 0; remaining -= buffer.length) {
                int length = (int) Math.min(remaining, buffer.length);
                input.readFully(buffer, 0, length);
                checksum.update(buffer, 0, length);
            }
            if (size < Integer.BYTES || input.readInt() != (int) checksum.getValue()) {
                throw new IOException("it is damaged");
            }
        }
    }

    /** Replaces the file, and returns whether that succeeded. */
    public boolean write(Writer writer) {
        try {
            DurableFiles.streamSecret(path, raw -> writeFramed(raw, writer));
            return true;
        } catch (IOException e) {
            LOGGER.warn("cannot save {}, so the next start fetches more: {}", path, e.toString());
            return false;
        }
    }

    private void writeFramed(OutputStream raw, Writer writer) throws IOException {
        CheckedOutputStream checked = new CheckedOutputStream(raw, new CRC32C());
        DataOutputStream output = new DataOutputStream(new BufferedOutputStream(checked, BUFFER_SIZE));
        output.write(header);
        writer.writeContent(output);
        output.flush();
        output.writeInt((int) checked.getChecksum().getValue());
        output.flush();
    }
}
