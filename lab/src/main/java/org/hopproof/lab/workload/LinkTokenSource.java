package org.hopproof.lab.workload;

import org.hopproof.core.path.LinkTokens;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;

/** The link tokens that the simulated routers are configured with. Implementations are thread-safe. */
@FunctionalInterface
public interface LinkTokenSource {
    LinkTokenSource NONE = (asn, neighborAsn) -> 0;

    /** Returns the token that {@code asn} attaches for {@code neighborAsn}, or 0 for none. */
    long getLinkToken(int asn, int neighborAsn);

    /** Adds two tokens for each hop of {@code update}: the sender's on export and the receiver's on import. */
    default void attachTokens(int verifierAsn, Update update) {
        int receiver = update.role == Role.OBSERVER ? 0 : verifierAsn;
        for (int position = 0; position < update.pathLength; position++) {
            int sender = update.path[position];
            if (sender != receiver && receiver != 0) {
                LinkTokens.attachToken(update, sender, LinkTokens.EXPORT_MARKER, getLinkToken(sender, receiver));
                LinkTokens.attachToken(update, receiver, LinkTokens.IMPORT_MARKER, getLinkToken(receiver, sender));
            }
            receiver = sender;
        }
    }
}
