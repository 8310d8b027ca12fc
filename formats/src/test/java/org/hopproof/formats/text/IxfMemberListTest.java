package org.hopproof.formats.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.StringReader;
import org.hopproof.core.BadInputException;
import org.junit.jupiter.api.Test;

/** The owner is AS1. */
class IxfMemberListTest {
    private static final String VLAN = "{'ipv4': {'routeserver': true}}";

    private static String formatMember(int asn, String type, String vlans) {
        return "{'asnum': %d, 'member_type': '%s', 'connection_list': [{'ixp_id': 1, 'vlan_list': [%s]}]}"
                .formatted(asn, type, vlans);
    }

    private static String formatExport(String... members) {
        return "{'member_list': [" + formatMember(1, "peering", VLAN) + "," + String.join(",", members) + "]}\n";
    }

    private static int[] readPeers(String text) throws IOException {
        return IxfMemberList.readRouteServerPeers(new StringReader(text.replace('\'', '"')), 1);
    }

    @Test
    void readsEveryExportOfAStream() throws IOException {
        String first = formatExport(formatMember(2, "peering", VLAN));
        assertThat(readPeers(first + formatExport(formatMember(3, "peering", VLAN)) + first))
                .containsExactly(2, 3);
        assertThatThrownBy(() -> readPeers(first + "<html>")).isInstanceOf(BadInputException.class);
    }

    @Test
    void readsANestedListOfVlansAndRefusesAnUnknownForm() throws IOException {
        assertThat(readPeers(formatExport(formatMember(2, "peering", "[" + VLAN + "]"))))
                .containsExactly(2);
        assertThatThrownBy(() -> readPeers(formatExport(formatMember(2, "peering", "'vlan 7'"))))
                .hasMessageContainingAll("vlan_list", "vlan 7");
    }

    @Test
    void omitsTheRouteServerOfEachSchema() throws IOException {
        assertThat(readPeers(formatExport(
                        formatMember(2, "peering", "{'ipv4': {'routeserver': true, 'service_type': []}}"),
                        formatMember(3, "routeserver", VLAN),
                        formatMember(4, "other", "{'ipv4': {'routeserver': true, 'service_type': ['ixrouteserver']}}"),
                        formatMember(5, "other", "{'ipv4': {'routeserver': true, 'services': [{}]}}"))))
                .containsExactly(2);
    }
}
