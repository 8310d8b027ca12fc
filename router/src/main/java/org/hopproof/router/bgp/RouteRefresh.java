package org.hopproof.router.bgp;

import org.hopproof.formats.bgp.ByteWriter;
import org.hopproof.formats.bgp.Family;
import org.hopproof.formats.bgp.MessageHeader;

/** The ROUTE-REFRESH message and its subtypes (RFC 7313). */
final class RouteRefresh {
    static final int REQUEST = 0;
    static final int BEGIN = 1;
    static final int END = 2;

    private RouteRefresh() {}

    static void writeMessage(ByteWriter output, Family family, int subtype) {
        int startIndex = MessageHeader.startMessage(output, MessageHeader.ROUTE_REFRESH);
        output.writeShort(family.afi).writeByte(subtype).writeByte(Family.UNICAST_SAFI);
        MessageHeader.finishMessage(output, startIndex);
    }
}
