package org.hopproof.formats.bgp;

/**
 * The properties of a BGP session that an UPDATE does not state itself.
 *
 * @param addPathFamilies the set of {@link Family families} whose prefixes carry a path identifier (RFC 7911)
 * @param isInternal whether the session is iBGP, where LOCAL_PREF and the route reflection attributes are meaningful
 */
public record UpdateEncoding(boolean hasFourByteAsns, int addPathFamilies, boolean isInternal) {}
