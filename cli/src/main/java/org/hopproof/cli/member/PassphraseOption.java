package org.hopproof.cli.member;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.HexFormat;
import org.hopproof.core.BadInputException;
import org.hopproof.core.crypto.Secrets;
import org.hopproof.net.DurableFiles;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Selects the passphrase of a backup. */
final class PassphraseOption {
    private static final String DEFAULT_FILE_NAME = "backup.passphrase";
    private static final int RANDOM_LENGTH = 20;
    private static final int MAX_FILE_LENGTH = 4096;

    @Option(
            names = "--passphrase-file",
            paramLabel = "FILE",
            description = "A file with the backup's passphrase. Default: " + DEFAULT_FILE_NAME
                    + " beside the configuration, which a restore or the first backup creates.")
    private @Nullable Path passphraseFile;

    Path getFile(Path configFile) {
        return passphraseFile != null ? passphraseFile : configFile.resolveSibling(DEFAULT_FILE_NAME);
    }

    /** Returns whether it drew a passphrase. */
    boolean createDefaultIfMissing(Path configFile) throws IOException {
        return passphraseFile == null
                && saveDefaultIfMissing(configFile, HexFormat.of().formatHex(Secrets.generateBytes(RANDOM_LENGTH)));
    }

    /** Makes {@code passphrase} that of later backups, unless the node has one. Returns whether it did. */
    static boolean saveDefaultIfMissing(Path configFile, String passphrase) throws IOException {
        Path file = configFile.resolveSibling(DEFAULT_FILE_NAME);
        boolean isMissing = !Files.exists(file);
        if (isMissing) {
            DurableFiles.writeSecret(file, (passphrase + "\n").getBytes(UTF_8));
        }
        return isMissing;
    }

    /** Ignores what an editor may change: a byte order mark, surrounding white space and the Unicode normal form. */
    String readPassphrase(Path configFile) throws IOException {
        Path file = getFile(configFile);
        if (!Files.exists(file) || Files.isDirectory(file)) {
            throw new BadInputException("the backup's passphrase is not in " + file + "; give --passphrase-file");
        }
        String text;
        try {
            text = Files.size(file) > MAX_FILE_LENGTH ? "" : Files.readString(file);
        } catch (CharacterCodingException e) {
            throw new BadInputException(file + " is not UTF-8 text; save it as UTF-8", e);
        }
        String passphrase = Normalizer.normalize(text.replaceFirst("^\uFEFF", ""), Normalizer.Form.NFKC)
                .strip();
        if (passphrase.isEmpty() || passphrase.lines().count() > 1 || passphrase.indexOf(0) >= 0) {
            throw new BadInputException(
                    file + " must hold a passphrase: one line of UTF-8 text, of at most " + MAX_FILE_LENGTH + " bytes");
        }
        return passphrase;
    }
}
