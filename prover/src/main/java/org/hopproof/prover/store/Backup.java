package org.hopproof.prover.store;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.PBEKeySpec;
import javax.crypto.spec.SecretKeySpec;
import org.hopproof.core.BadInputException;
import org.hopproof.core.crypto.Secrets;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.net.Binary;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Json;
import org.hopproof.prover.budget.BudgetSettings;
import org.jspecify.annotations.Nullable;

/**
 * A node's networks, with its host key and its other files. The file is a magic number, the format version, the SHA-256
 * of the rest, and the rest. From version 2 on that is a salt, a nonce, and gzipped JSON under AES-256-GCM with a key from
 * PBKDF2-HMAC-SHA256. In version 1 it is plain JSON. The checksum distinguishes a damaged file from a wrong passphrase.
 *
 * @param hostKey the host's PEM file; absent from the backup of one network, since it speaks for the others too
 * @param files the configuration and the profiles, by the name of their role
 * @param ledgerFiles the budget ledger's files by name, or one network's import; the log shows whether they are still current
 * @param sharedSettings the encoded enforcement settings; absent before version 4
 * @param requests the changes that commands have queued in the store
 * @param movingAsns the networks that {@code move} has requested
 * @param budgetSettings the configured limits; absent before version 4
 */
public record Backup(
        byte @Nullable [] hostKey,
        List<StoredNetwork> networks,
        Map<String, byte[]> files,
        Map<String, byte[]> ledgerFiles,
        byte @Nullable [] sharedSettings,
        List<SecretsRequest.Queued> requests,
        Set<Integer> movingAsns,
        @Nullable BudgetSettings budgetSettings) {
    private static final byte[] MAGIC = {'H', 'P', 'B', 'A', 'C', 'K', 'U', 'P'};
    private static final byte FORMAT_VERSION = 4;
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

    private record Body(
            byte @Nullable [] hostKey,
            List<byte[]> networks,
            Map<String, byte[]> files,
            Map<String, byte[]> ledgerFiles,
            byte @Nullable [] sharedSettings,
            @Nullable List<StoredRequest> requests,
            @Nullable Set<Integer> movingAsns,
            @Nullable BudgetSettings budgetSettings) {}

    private record StoredRequest(int asn, long timeMillis, SecretsRequest.Kind kind, byte[] value) {
        static StoredRequest of(SecretsRequest.Queued queued) {
            return new StoredRequest(
                    queued.asn(),
                    queued.timeMillis(),
                    queued.request().kind(),
                    queued.request().value());
        }

        SecretsRequest.Queued toQueued() {
            return new SecretsRequest.Queued(asn, timeMillis, new SecretsRequest(kind, value));
        }
    }

    public Set<Integer> getAsns() {
        return networks.stream().map(StoredNetwork::asn).collect(Collectors.toSet());
    }

    /** Writes the encrypted backup with mode 0600. */
    public void save(Path file, String passphrase) throws IOException {
        List<byte[]> encoded = networks.stream()
                .map(network -> Binary.encode(network::writeTo))
                .toList();
        ByteArrayOutputStream plaintext = new ByteArrayOutputStream();
        List<StoredRequest> storedRequests =
                requests.stream().map(StoredRequest::of).toList();
        Json.MAPPER.writeValue(
                new GZIPOutputStream(plaintext),
                new Body(
                        hostKey,
                        encoded,
                        files,
                        ledgerFiles,
                        sharedSettings,
                        storedRequests,
                        movingAsns,
                        budgetSettings));
        byte[] parameters = Secrets.generateBytes(PARAMETER_LENGTH);
        byte[] ciphertext;
        try {
            ciphertext =
                    createCipher(Cipher.ENCRYPT_MODE, passphrase, parameters).doFinal(plaintext.toByteArray());
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot encrypt the backup", e);
        }
        byte[] body = ByteBuffer.allocate(PARAMETER_LENGTH + ciphertext.length)
                .put(parameters)
                .put(ciphertext)
                .array();
        DurableFiles.writeSecret(
                file,
                ByteBuffer.allocate(BODY_OFFSET + body.length)
                        .put(MAGIC)
                        .put(FORMAT_VERSION)
                        .put(Sha256.hash(body))
                        .put(body)
                        .array());
    }

    /** Raises {@link BadInputException} if {@code file} is not an intact backup, or the passphrase is wrong. */
    public static Backup load(Path file, PassphraseSource passphrase) throws IOException {
        byte[] bytes =
                Files.isDirectory(file) || Files.size(file) > MAX_FILE_LENGTH ? new byte[0] : Files.readAllBytes(file);
        if (bytes.length < BODY_OFFSET + PARAMETER_LENGTH
                || !Arrays.equals(bytes, 0, MAGIC.length, MAGIC, 0, MAGIC.length)) {
            throw new BadInputException(file + " is not a hopproof backup");
        }
        byte[] body = Arrays.copyOfRange(bytes, BODY_OFFSET, bytes.length);
        if (!Arrays.equals(bytes, CHECKSUM_OFFSET, BODY_OFFSET, Sha256.hash(body), 0, Sha256.LENGTH)) {
            throw new BadInputException(file + " is truncated or corrupt: its checksum does not match");
        }
        int version = bytes[MAGIC.length];
        if (version == 1 && body[0] == '{') {
            Version1Format rows = Json.MAPPER.readValue(body, Version1Format.class);
            return new Backup(
                    rows.hostKey(), rows.convertNetworks(), Map.of(), Map.of(), null, List.of(), Set.of(), null);
        }
        boolean isLegacy = version == 2;
        if (!isLegacy && version != 3) {
            Binary.requireVersion(file + ": backup format", version, FORMAT_VERSION);
        }
        byte[] plaintext;
        try {
            plaintext = createCipher(Cipher.DECRYPT_MODE, passphrase.readPassphrase(), body)
                    .doFinal(body, PARAMETER_LENGTH, body.length - PARAMETER_LENGTH);
        } catch (AEADBadTagException e) {
            throw new BadInputException("the passphrase does not open " + file, e);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot decrypt the backup", e);
        }
        Body content = Json.MAPPER.readValue(new GZIPInputStream(new ByteArrayInputStream(plaintext)), Body.class);
        return new Backup(
                content.hostKey(),
                content.networks().stream()
                        .map(network -> Binary.decode(network, input -> StoredNetwork.readFrom(input, isLegacy)))
                        .toList(),
                content.files(),
                content.ledgerFiles(),
                content.sharedSettings(),
                content.requests() == null
                        ? List.of()
                        : content.requests().stream()
                                .map(StoredRequest::toQueued)
                                .toList(),
                Objects.requireNonNullElse(content.movingAsns(), Set.of()),
                content.budgetSettings());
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
