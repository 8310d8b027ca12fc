package org.hopproof.router.enforcement;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.hopproof.core.Labels;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.Update;
import org.hopproof.formats.text.PrefixText;
import org.jspecify.annotations.Nullable;

/**
 * A route of a BGP router whose verdict rejects it, and what the session does about it.
 *
 * @param index the route's position in the router's listing, which it keeps until it is withdrawn
 * @param cause {@code leak}, {@code as_set} or, for any other malformed path, {@code malformed_path}
 * @param leakHeld whether the leak is no longer proven, and the node holds its rejection while the log is stale
 * @param leaker null unless exactly one network leaked the route
 * @param exemption the id of the exemption that covers the route
 * @param isUnrouted whether the prefix has only rejected routes, and no covering one
 */
public record RejectedRoute(
        String router,
        @JsonIgnore int index,
        String prefix,
        List<Long> asPath,
        long neighbor,
        String cause,
        boolean leakHeld,
        @Nullable Long leaker,
        Action action,
        @Nullable String exemption,
        boolean isUnrouted) {
    /** Only {@link #REJECTED} says that the route is out of use. */
    public enum Action {
        REJECTED,
        WOULD_REJECT,
        EXEMPT,
        OVER_LIMIT,

        /** The import filter denies it, and the router shows only its routes as received. */
        UNCONFIRMED,

        /** The import filter denies it, but the router shows it as accepted. */
        STILL_IN_USE,

        /** The import filter has no room for its pattern, or for the routes that it would wrongly deny. */
        NOT_IN_FILTER;

        @JsonValue
        public String getLabel() {
            return Labels.format(this);
        }
    }

    /** {@code leaker} is 0 if there is not exactly one. */
    public static RejectedRoute create(
            String router,
            int index,
            Update route,
            boolean isLeak,
            boolean isHeld,
            int leaker,
            Action action,
            @Nullable Exemption exemption,
            boolean isUnrouted) {
        return new RejectedRoute(
                router,
                index,
                Objects.requireNonNull(PrefixText.format(route)),
                Arrays.stream(route.path, 0, route.pathLength)
                        .mapToObj(Asn::toLong)
                        .toList(),
                Asn.toLong(Exemption.getNeighbor(route)),
                isLeak ? "leak" : route.hasAsSet ? "as_set" : "malformed_path",
                isHeld,
                leaker == 0 ? null : Asn.toLong(leaker),
                action,
                exemption == null ? null : exemption.id(),
                isUnrouted);
    }
}
