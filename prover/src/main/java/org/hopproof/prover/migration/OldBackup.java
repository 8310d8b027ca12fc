package org.hopproof.prover.migration;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.hopproof.core.BadInputException;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.Json;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.store.BackupFile;
import org.jspecify.annotations.Nullable;

/**
 * The content of a backup of formats 1 to 4.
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

    /** {@code file} must have one of those formats. */
    public static OldBackup decode(BackupFile file) throws IOException {
        int version = file.version();
        if (version == 1) {
            Version1Body rows = Json.MAPPER.readValue(file.json(), Version1Body.class);
            OldHost.Store store = new OldHost.Store(
                    OldHost.convertVersion1(rows.networks, rows.commitments), List.of(), Set.of(), Map.of());
            return new OldBackup(
                    new OldHost(readFingerprint(rows.hostKey), store, Map.of(), OldSettings.NONE, true),
                    rows.hostKey,
                    Map.of(),
                    null);
        }
        Body content = Json.MAPPER.readValue(file.json(), Body.class);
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
