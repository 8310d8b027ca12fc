package org.hopproof.prover.replication;

import org.hopproof.prover.store.StoredNetwork.Format;

/** Sets the state of a {@link Partner} for tests in other packages. */
public final class TestPartners {
    private TestPartners() {}

    /** Records that the host ran version 0.3.0 when it was last heard. */
    public static void markOlderFormat(Partner partner) {
        partner.setFormat(Format.RELEASE_0_3);
    }
}
