package org.hopproof.lab.workload;

import org.hopproof.core.path.LinkTokens;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.lab.cluster.LinkToken;

/** The link tokens that the simulated routers are configured with. Implementations are thread-safe. */
@FunctionalInterface
public interface LinkTokenSource {
    LinkTokenSource NONE = (asn, neighborAsn) -> LinkToken.NONE;

    /** Returns the token that {@code asn} attaches for {@code neighborAsn}, or {@link LinkToken#NONE}. */
    LinkToken findLinkToken(int asn, int neighborAsn);

    /** Returns whether the routers of {@code asn} remove the large communities that they receive. */
    default boolean removesCommunities(int asn) {
        return false;
    }

    /** Adds the tokens that reach the verifier: for each hop, the sender's on export and the receiver's on import. */
    default void attachTokens(int verifierAsn, Update update) {
        int receiver = update.role == Role.OBSERVER ? 0 : verifierAsn;
        for (int position = 0; position < update.pathLength; position++) {
            int sender = update.path[position];
            if (sender != receiver && receiver != 0) {
                boolean isRemoved = removesCommunities(receiver);
                LinkToken exported = isRemoved ? LinkToken.NONE : findLinkToken(sender, receiver);
                LinkToken imported = findLinkToken(receiver, sender);
                LinkTokens.attachToken(update, sender, LinkTokens.EXPORT_MARKER, exported.firstHalf());
                LinkTokens.attachToken(update, sender, LinkTokens.EXPORT_SECOND_MARKER, exported.secondHalf());
                LinkTokens.attachToken(update, receiver, LinkTokens.IMPORT_MARKER, imported.firstHalf());
                LinkTokens.attachToken(update, receiver, LinkTokens.IMPORT_SECOND_MARKER, imported.secondHalf());
                if (isRemoved) {
                    return;
                }
            }
            receiver = sender;
        }
    }
}
