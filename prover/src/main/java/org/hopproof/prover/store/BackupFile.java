package org.hopproof.prover.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.PBEKeySpec;
import javax.crypto.spec.SecretKeySpec;
import org.bouncycastle.util.Arrays;
import org.hopproof.core.BadInputException;
import org.hopproof.core.crypto.Secrets;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.net.DurableFiles;

/**
 * The container of a backup: a magic number, the format version, the SHA-256 of the rest, and the rest. That is a salt, a
 * nonce, and gzipped JSON under AES-256-GCM with a key from PBKDF2-HMAC-SHA256; in format 1 it is plain JSON. The checksum
 * distinguishes a damaged file from a wrong passphrase.
 */
public record BackupFile(int version, byte[] json) {
    public static final int CURRENT_VERSION = 5;

    private static final byte[] MAGIC = "HPBACKUP".getBytes(US_ASCII);
    private static final int CHECKSUM_OFFSET = MAGIC.length + 1;
    private static final int BODY_OFFSET = CHECKSUM_OFFSET + Sha256.LENGTH;
    private static final long MAX_FILE_LENGTH = 1L << 30;
    private static final int SALT_LENGTH = 16;
    private static final int NONCE_LENGTH = 12;
    private static final int PARAMETER_LENGTH = SALT_LENGTH + NONCE_LENGTH;
    private static final int ITERATION_COUNT = 600_000;
    private static final int KEY_BITS = 256;
    private static final int TAG_BITS = 128;

    /** Supplies the passphrase, if the file needs one. */
    @FunctionalInterface
    public interface PassphraseSource {
        String readPassphrase() throws IOException;
    }

    /** Returns whether {@code file} begins like a backup. */
    public static boolean hasMagic(Path file) throws IOException {
        if (Files.isDirectory(file)) {
            return false;
        }
        try (InputStream input = Files.newInputStream(file)) {
            return Arrays.areEqual(input.readNBytes(MAGIC.length), MAGIC);
        }
    }

    /** Raises {@link BadInputException} if {@code file} is not an intact backup, or the passphrase is wrong. */
    public static BackupFile load(Path file, PassphraseSource passphrase) throws IOException {
        if (!hasMagic(file) || Files.size(file) > MAX_FILE_LENGTH) {
            throw new BadInputException(file + " is not a hopproof backup");
        }
        byte[] bytes = Files.readAllBytes(file);
        byte[] body = Arrays.copyOfRange(bytes, Math.min(BODY_OFFSET, bytes.length), bytes.length);
        if (body.length < PARAMETER_LENGTH + TAG_BITS / Byte.SIZE
                || !Arrays.areEqual(Arrays.copyOfRange(bytes, CHECKSUM_OFFSET, BODY_OFFSET), Sha256.hash(body))) {
            throw new BadInputException(file + " is truncated or corrupt: its checksum does not match");
        }
        int version = bytes[MAGIC.length];
        if (version == 1 && body[0] == '{') {
            return new BackupFile(version, body);
        }
        if (version < 2 || version > CURRENT_VERSION) {
            throw new BadInputException(file + " has backup format " + version + "; expected 1 to " + CURRENT_VERSION);
        }
        try {
            byte[] compressed = createCipher(Cipher.DECRYPT_MODE, passphrase.readPassphrase(), body)
                    .doFinal(body, PARAMETER_LENGTH, body.length - PARAMETER_LENGTH);
            return new BackupFile(version, new GZIPInputStream(new ByteArrayInputStream(compressed)).readAllBytes());
        } catch (AEADBadTagException e) {
            throw new BadInputException("the passphrase does not open " + file, e);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot decrypt the backup", e);
        }
    }

    /** Writes the encrypted backup with mode 0600. */
    public void save(Path file, String passphrase) throws IOException {
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (OutputStream output = new GZIPOutputStream(compressed)) {
            output.write(json);
        }
        byte[] parameters = Secrets.generateBytes(PARAMETER_LENGTH);
        try {
            byte[] body = Arrays.concatenate(
                    parameters,
                    createCipher(Cipher.ENCRYPT_MODE, passphrase, parameters).doFinal(compressed.toByteArray()));
            DurableFiles.writeSecret(
                    file, Arrays.concatenate(MAGIC, new byte[] {(byte) version}, Sha256.hash(body), body));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot encrypt the backup", e);
        }
    }

    /** {@code parameters} begins with the salt and the nonce. */
    private static Cipher createCipher(int mode, String passphrase, byte[] parameters) throws GeneralSecurityException {
        PBEKeySpec spec = new PBEKeySpec(
                passphrase.toCharArray(), Arrays.copyOf(parameters, SALT_LENGTH), ITERATION_COUNT, KEY_BITS);
        byte[] key = SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
                .generateSecret(spec)
                .getEncoded();
        Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
        cipher.init(
                mode,
                new SecretKeySpec(key, "AES"),
                new GCMParameterSpec(TAG_BITS, parameters, SALT_LENGTH, NONCE_LENGTH));
        return cipher;
    }
}
