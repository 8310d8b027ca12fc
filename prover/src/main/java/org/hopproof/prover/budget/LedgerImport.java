package org.hopproof.prover.budget;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.core.path.Asn;
import org.hopproof.net.Fingerprint;
import org.hopproof.prover.budget.LedgerFiles.Content;
import org.jspecify.annotations.Nullable;

/**
 * One network's account from the ledger of {@code host}, which a restore leaves beside another ledger. It is current while
 * the log binds the network to that host, with no later checkpoint. The file is a CRC-32C, the fingerprint and an export.
 */
public record LedgerImport(Fingerprint host, byte[] export) {
    private static final String FILE_PREFIX = "import-";
    private static final int EXPORT_OFFSET = Integer.BYTES + Sha256.LENGTH;

    public static String getFileName(int asn) {
        return FILE_PREFIX + Asn.toLong(asn);
    }

    /**
     * Returns the content of the import of each of {@code asns} that the ledger of {@code host} in {@code directory} has,
     * by file name. An import that is still waiting there is passed on.
     */
    public static Map<String, byte[]> extractFiles(Path directory, Fingerprint host, Set<Integer> asns)
            throws IOException {
        Map<String, byte[]> files = new HashMap<>();
        Content content = LedgerFiles.recoverContent(directory);
        if (content != null) {
            content.entries().stream()
                    .filter(entry -> asns.contains(entry.network()))
                    .collect(Collectors.groupingBy(LedgerEntry::network))
                    .forEach((asn, entries) -> {
                        Account account = new Account(asn);
                        entries.forEach(account::apply);
                        List<LedgerEntry> snapshot = new ArrayList<>();
                        account.addSnapshotEntries(snapshot);
                        byte[] export =
                                LedgerExport.encode(new Content(content.timeMillis(), content.checkpoint(), snapshot));
                        files.put(getFileName(asn), new LedgerImport(host, export).encode());
                    });
        }
        for (int asn : asns) {
            LedgerImport waiting = load(directory, asn);
            if (waiting != null) {
                files.put(getFileName(asn), waiting.encode());
            }
        }
        return files;
    }

    /** Returns null if the file is missing or corrupt. */
    public static @Nullable LedgerImport load(Path directory, int asn) throws IOException {
        Path file = directory.resolve(getFileName(asn));
        byte[] bytes = Files.isRegularFile(file) ? Files.readAllBytes(file) : new byte[0];
        if (bytes.length < EXPORT_OFFSET || ByteBuffer.wrap(bytes).getInt() != computeChecksum(bytes)) {
            return null;
        }
        return new LedgerImport(
                Fingerprint.fromBytes(Arrays.copyOfRange(bytes, Integer.BYTES, EXPORT_OFFSET)),
                Arrays.copyOfRange(bytes, EXPORT_OFFSET, bytes.length));
    }

    private byte[] encode() {
        ByteBuffer buffer = ByteBuffer.allocate(EXPORT_OFFSET + export.length);
        buffer.putInt(0).put(host.toBytes()).put(export);
        return buffer.putInt(0, computeChecksum(buffer.array())).array();
    }

    private static int computeChecksum(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
        return (int) checksum.getValue();
    }
}
