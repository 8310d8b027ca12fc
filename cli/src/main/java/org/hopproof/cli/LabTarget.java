package org.hopproof.cli;

import java.nio.file.Path;
import java.util.List;
import org.hopproof.core.path.Update;
import org.hopproof.gateway.client.ClientProfile;

/** A lab directory as a client command uses it. */
public interface LabTarget {
    Path getDirectory();

    /** Returns the operator's profiles of the member {@code asn}: for its first host, then for its standbys. */
    List<ClientProfile> getProfiles(int asn);

    /** Returns the ASN of any one member. */
    int getAnyMember();

    /** Adds to {@code update} the link tokens that the routers of its real links would have attached. */
    void attachLinkTokens(int verifierAsn, Update update);
}
