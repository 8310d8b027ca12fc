package org.hopproof.formats.bgp;

import java.util.List;
import org.hopproof.core.path.Role;

/** The role numbers of RFC 9234. */
public final class PeeringRoles {
    private static final List<Role> ROLES =
            List.of(Role.PROVIDER, Role.ROUTE_SERVER, Role.ROUTE_SERVER_CLIENT, Role.CUSTOMER, Role.PEER);

    private PeeringRoles() {}

    /** Returns {@link Role#UNSPECIFIED} for an unassigned number. */
    public static Role decodeRole(int number) {
        return number >= 0 && number < ROLES.size() ? ROLES.get(number) : Role.UNSPECIFIED;
    }

    /** Returns -1 for a role that has no number. */
    public static int encodeRole(Role role) {
        return ROLES.indexOf(role);
    }

    /** Returns the role at the other end of a session. */
    public static Role getOpposite(Role role) {
        return switch (role) {
            case PROVIDER -> Role.CUSTOMER;
            case CUSTOMER -> Role.PROVIDER;
            case ROUTE_SERVER -> Role.ROUTE_SERVER_CLIENT;
            case ROUTE_SERVER_CLIENT -> Role.ROUTE_SERVER;
            case PEER, OBSERVER, UNSPECIFIED -> role;
        };
    }
}
