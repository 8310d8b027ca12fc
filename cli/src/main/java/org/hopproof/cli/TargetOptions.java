package org.hopproof.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.gateway.http.ApiClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Selects the node that a client command talks to: a network of a lab, or a production node by its profile. */
public final class TargetOptions {
    private static final String PROFILE_VARIABLE = "HOPPROOF_PROFILE";

    @Option(names = "--lab", paramLabel = "DIR", description = "A lab directory, as given to 'lab up'.")
    private @Nullable Path labDirectory;

    @Option(names = "--as", paramLabel = "ASN", description = "The network to act as. A profile names its own.")
    private @Nullable String asnText;

    @Option(
            names = "--profile",
            paramLabel = "FILE",
            description = "A node's address and credential, as written by 'init'. Default: $" + PROFILE_VARIABLE + ".")
    private @Nullable Path profileFile;

    private @Nullable LabTarget lab;

    /** Returns the lab of {@code --lab}, or null when the target is a profile. */
    public @Nullable LabTarget findLab() throws IOException {
        if (labDirectory != null && profileFile != null) {
            throw new BadInputException("--lab and --profile exclude each other");
        }
        if (lab == null && labDirectory != null) {
            lab = LabExtension.findInstalled()
                    .orElseThrow(() ->
                            new BadInputException("--lab needs the archive's lab directory, which is not installed"))
                    .openLab(labDirectory);
        }
        return lab;
    }

    /** Returns the ASN of {@code --as}, else that of the profile, else 0. */
    public int findAsn() throws IOException {
        if (asnText == null) {
            return findLab() == null ? loadProfileFile().asn() : 0;
        }
        int asn = Asn.parse(asnText);
        if (asn == 0) {
            throw new BadInputException("--as " + asnText + ": AS0 runs no node");
        }
        return asn;
    }

    /** Returns the profile of the selected network. A lab gives the operator credential. */
    public ClientProfile loadProfile() throws IOException {
        int asn = findAsn();
        if (asn == 0) {
            throw new BadInputException("--lab needs --as ASN to select a network");
        }
        return loadProfile(asn);
    }

    /** Returns the profile of any member of the lab, or the profile file if it is that of {@code asn}. */
    public ClientProfile loadProfile(int asn) throws IOException {
        LabTarget openLab = findLab();
        ClientProfile profile = openLab == null ? loadProfileFile() : openLab.getProfile(asn);
        if (profile.asn() != asn) {
            throw new BadInputException(
                    "the profile is for " + Asn.format(profile.asn()) + ", not for " + Asn.format(asn));
        }
        return profile;
    }

    public ApiClient createClient() throws IOException {
        return new ApiClient(loadProfile());
    }

    private ClientProfile loadProfileFile() throws IOException {
        if (profileFile != null) {
            return ClientProfile.load(profileFile);
        }
        String variable = System.getenv(PROFILE_VARIABLE);
        if (variable == null || variable.isEmpty()) {
            throw new BadInputException("give --lab DIR or --profile FILE, or set " + PROFILE_VARIABLE);
        }
        return ClientProfile.load(Path.of(variable));
    }
}
