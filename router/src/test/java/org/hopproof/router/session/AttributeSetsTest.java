package org.hopproof.router.session;

import static org.assertj.core.api.Assertions.assertThat;

import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.formats.bgp.UpdateScanner;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AttributeSetsTest {
    @ParameterizedTest
    @CsvSource({"PEER, 0, 7", "ROUTE_SERVER, 0, 0", "ROUTE_SERVER, 7, 7", "ROUTE_SERVER, 9, 9"})
    void neverTakesTheFirstAsForARouteServerThatIsNotStated(Role role, int statedAsn, int expectedAsn) {
        Update route = Update.of(role, 7, 8);
        route.neighborAsn = statedAsn;
        AttributeSets sets = new AttributeSets(id -> {}, byteCount -> {});
        assertThat(sets.getNeighborAsn(sets.addSet(new UpdateScanner(), 0, route, 0, 0)))
                .isEqualTo(expectedAsn);
    }
}
