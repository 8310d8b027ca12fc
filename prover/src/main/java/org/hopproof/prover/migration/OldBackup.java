package org.hopproof.prover.migration;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.zip.GZIPInputStream;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.PBEKeySpec;
import javax.crypto.spec.SecretKeySpec;
import org.hopproof.core.BadInputException;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.Json;
import org.hopproof.prover.budget.BudgetSettings;
import org.jspecify.annotations.Nullable;

/**
 * A backup of formats 1 to 4. The file is a magic number, the format, the SHA-256 of the rest, and the rest. In format 1
 * that is JSON. Later it is a salt, a nonce, and gzipped JSON under AES-256-GCM with a key from PBKDF2-HMAC-SHA256.
 *
 * @param hostKey the host's PEM file; null in the backup of one network
 * @param files the configuration and the profiles, by the name of their role
 * @param configuredLimits null before format 4
 */
public record OldBackup(
        OldHost host,
        byte @Nullable [] hostKey,
        Map<String, byte[]> files,
        @Nullable BudgetSettings configuredLimits) {
    private static final byte[] MAGIC = "HPBACKUP".getBytes(US_ASCII);
    private static final int LAST_VERSION = 4;
    private static final int CHECKSUM_OFFSET = MAGIC.length + 1;
    private static final int BODY_OFFSET = CHECKSUM_OFFSET + Sha256.LENGTH;
    private static final long MAX_FILE_LENGTH = 1L << 30;
    private static final int SALT_LENGTH = 16;
    private static final int NONCE_LENGTH = 12;
    private static final int ITERATION_COUNT = 600_000;
    private static final int KEY_BITS = 256;
    private static final int TAG_BITS = 128;

    /** Supplies the passphrase, if the file needs one. */
    @FunctionalInterface
    public interface PassphraseSource {
        String readPassphrase() throws IOException;
    }

    private record Version1Body(
            byte @Nullable [] hostKey,
            List<OldNetwork.Version1Row> networks,
            List<OldCommitment.Version1Row> commitments) {}

    @JsonIgnoreProperties("moving_asns")
    private record Body(
            byte @Nullable [] hostKey,
            List<byte[]> networks,
            Map<String, byte[]> files,
            Map<String, byte[]> ledgerFiles,
            byte @Nullable [] sharedSettings,
            @Nullable List<OldRequest> requests,
            @Nullable BudgetSettings budgetSettings) {}

    /** Raises {@link BadInputException} if {@code file} is not an intact backup, or the passphrase is wrong. */
    public static OldBackup load(Path file, PassphraseSource passphrase) throws IOException {
        byte[] bytes =
                Files.isDirectory(file) || Files.size(file) > MAX_FILE_LENGTH ? new byte[0] : Files.readAllBytes(file);
        if (bytes.length < BODY_OFFSET + SALT_LENGTH + NONCE_LENGTH
                || !Arrays.equals(bytes, 0, MAGIC.length, MAGIC, 0, MAGIC.length)) {
            throw new BadInputException(file + " is not a hopproof backup");
        }
        byte[] body = Arrays.copyOfRange(bytes, BODY_OFFSET, bytes.length);
        if (!Arrays.equals(bytes, CHECKSUM_OFFSET, BODY_OFFSET, Sha256.hash(body), 0, Sha256.LENGTH)) {
            throw new BadInputException(file + " is truncated or corrupt: its checksum does not match");
        }
        int version = bytes[MAGIC.length];
        if (version == 1 && body[0] == '{') {
            Version1Body rows = Json.MAPPER.readValue(body, Version1Body.class);
            OldHost.Store store = new OldHost.Store(
                    OldHost.convertVersion1(rows.networks, rows.commitments), List.of(), Set.of(), Map.of());
            return new OldBackup(
                    new OldHost(readFingerprint(rows.hostKey), store, Map.of(), OldSettings.NONE, true),
                    rows.hostKey,
                    Map.of(),
                    null);
        }
        if (version < 2 || version > LAST_VERSION) {
            throw new BadInputException(file + " has backup format " + version + "; expected 1 to " + LAST_VERSION);
        }
        Body content = Json.MAPPER.readValue(
                new GZIPInputStream(new ByteArrayInputStream(decryptBody(file, body, passphrase.readPassphrase()))),
                Body.class);
        OldHost.Store store = new OldHost.Store(
                content.networks.stream()
                        .map(network -> OldNetwork.decode(network, version == 2))
                        .toList(),
                Objects.requireNonNullElse(content.requests, List.of()),
                Set.of(),
                Map.of());
        // Format 3 omits settings that its release already had.
        OldSettings settings = content.sharedSettings != null
                ? Json.MAPPER.readValue(content.sharedSettings, OldSettings.class)
                : version == 3 ? OldSettings.createLost(store.networks()) : OldSettings.NONE;
        return new OldBackup(
                new OldHost(readFingerprint(content.hostKey), store, content.ledgerFiles, settings, true),
                content.hostKey,
                content.files,
                content.budgetSettings);
    }

    private static byte[] decryptBody(Path file, byte[] body, String passphrase) {
        try {
            byte[] key = SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
                    .generateSecret(new PBEKeySpec(
                            passphrase.toCharArray(), Arrays.copyOf(body, SALT_LENGTH), ITERATION_COUNT, KEY_BITS))
                    .getEncoded();
            Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
            cipher.init(
                    Cipher.DECRYPT_MODE,
                    new SecretKeySpec(key, "AES"),
                    new GCMParameterSpec(TAG_BITS, body, SALT_LENGTH, NONCE_LENGTH));
            return cipher.doFinal(body, SALT_LENGTH + NONCE_LENGTH, body.length - SALT_LENGTH - NONCE_LENGTH);
        } catch (AEADBadTagException e) {
            throw new BadInputException("the passphrase does not open " + file, e);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot decrypt the backup", e);
        }
    }

    private static @Nullable Fingerprint readFingerprint(byte @Nullable [] pem) {
        if (pem == null) {
            return null;
        }
        int offset = Math.max(0, new String(pem, US_ASCII).indexOf("-----BEGIN CERTIFICATE"));
        try {
            return Fingerprint.of(CertificateFactory.getInstance("X.509")
                    .generateCertificate(new ByteArrayInputStream(pem, offset, pem.length - offset))
                    .getPublicKey());
        } catch (CertificateException e) {
            throw new BadInputException("the backup's host key has no readable certificate", e);
        }
    }
}
