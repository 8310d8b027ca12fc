package org.hopproof.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.http.api.ApiClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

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
            description = "A node's address and credential, as written by 'init'. Default: $" + PROFILE_VARIABLE
                    + ". Repeat it for standbys: a command that only reads uses the first host that responds.")
    private List<Path> profileFiles = new ArrayList<>();

    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec;

    private final HostSelector selector =
            new HostSelector(warning -> spec.commandLine().getErr().println(warning));

    private @Nullable LabTarget lab;

    /** Returns the lab of {@code --lab}, or null when the target is a profile. */
    public @Nullable LabTarget findLab() throws IOException {
        if (labDirectory != null && !profileFiles.isEmpty()) {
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
            return findLab() == null ? loadProfileFiles().get(0).asn() : 0;
        }
        int asn = Asn.parse(asnText);
        if (asn == 0) {
            throw new BadInputException("--as " + asnText + ": AS0 runs no node");
        }
        return asn;
    }

    /** Returns the profile of the selected network's first host. A lab gives the operator credential. */
    public ClientProfile loadProfile() throws IOException {
        return loadProfiles(requireAsn()).get(0);
    }

    /** Returns the profiles of all given hosts of the selected network. */
    public List<ClientProfile> loadAllProfiles() throws IOException {
        return loadProfiles(requireAsn());
    }

    public int requireAsn() throws IOException {
        int asn = findAsn();
        if (asn == 0) {
            throw new BadInputException("--lab needs --as ASN to select a network");
        }
        return asn;
    }

    /** Returns the profile of the first host of {@code asn} that accepts a stream session and has the log. */
    public ClientProfile selectStreamProfile(int asn) throws IOException {
        return selector.selectStreamHost(loadProfiles(asn));
    }

    /** Returns a client of the first host. A change never moves to a standby by itself, since that would take over. */
    public ApiClient createClient() throws IOException {
        return new ApiClient(loadProfile());
    }

    /** Returns a client of the first host that responds, even if it is behind the log. */
    public ApiClient createStatusClient() throws IOException {
        return new ApiClient(selector.selectRespondingHttpHost(loadProfiles(requireAsn())));
    }

    /** Returns a client of the first host that responds and has the log, for requests that change nothing. */
    public ApiClient createReadClient() throws IOException {
        return new ApiClient(selector.selectHttpHost(loadProfiles(requireAsn())));
    }

    /** Returns the response to a GET from the first host that responds with another status than 503. */
    public <T> T readResource(String path, Class<T> responseType) throws IOException {
        return selector.readResource(loadProfiles(requireAsn()), path, responseType);
    }

    /** Returns the profiles of any member of the lab, or the profile files if they are those of {@code asn}. */
    private List<ClientProfile> loadProfiles(int asn) throws IOException {
        LabTarget openLab = findLab();
        List<ClientProfile> profiles = openLab == null ? loadProfileFiles() : openLab.getProfiles(asn);
        for (ClientProfile profile : profiles) {
            if (profile.asn() != asn) {
                throw new BadInputException(
                        "the profile is for " + Asn.format(profile.asn()) + ", not for " + Asn.format(asn));
            }
        }
        return profiles;
    }

    private List<ClientProfile> loadProfileFiles() throws IOException {
        List<ClientProfile> profiles = new ArrayList<>();
        for (Path file : profileFiles) {
            profiles.add(ClientProfile.load(file));
        }
        if (!profiles.isEmpty()) {
            return profiles;
        }
        String variable = System.getenv(PROFILE_VARIABLE);
        if (variable == null || variable.isEmpty()) {
            throw new BadInputException("give --lab DIR or --profile FILE, or set " + PROFILE_VARIABLE);
        }
        return List.of(ClientProfile.load(Path.of(variable)));
    }
}
