package org.hopproof.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.hopproof.core.BadInputException;
import org.hopproof.router.tokens.RouteServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class RouteServerOptionTest {
    private static List<RouteServer> readRouteServers(String... values) throws IOException {
        String[] arguments =
                Stream.of(values).map(value -> "--route-server=" + value).toArray(String[]::new);
        return CommandLine.populateCommand(new RouteServerOption(), arguments).readRouteServers(64510);
    }

    @Test
    void eachServerHasOnlyItsOwnClients(@TempDir Path directory) throws IOException {
        String member = """
                {"asnum": %d, "connection_list": [{"ixp_id": 1, "vlan_list": [{"ipv4": {"routeserver": %b}}]}]}""";
        Path file = Files.writeString(
                directory.resolve("participants.json"),
                "{\"member_list\": "
                        + List.of(member.formatted(64510, true), member.formatted(7, true), member.formatted(8, false))
                        + "}");
        assertThat(readRouteServers("1=" + file, "1=9", "AS2=AS5, 4200000000", "3=none"))
                .containsExactly(
                        new RouteServer(1, Set.of(7L, 9L)),
                        new RouteServer(2, Set.of(5L, 4_200_000_000L)),
                        new RouteServer(3, Set.of()));
    }

    @ParameterizedTest
    @ValueSource(strings = {"64505", "64505=", "=1", "64505=1,x", "64505=4294967296", "64505=missing.json"})
    void aMalformedValueIsRefused(String value) {
        assertThatThrownBy(() -> readRouteServers(value))
                .isInstanceOf(BadInputException.class)
                .hasMessageStartingWith("--route-server '" + value + "': ");
    }
}
