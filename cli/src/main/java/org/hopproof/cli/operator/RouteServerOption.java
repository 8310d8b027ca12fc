package org.hopproof.cli.operator;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.formats.input.PolicyReader;
import org.hopproof.router.tokens.RouteServer;
import picocli.CommandLine.Option;

/** The clients of each transparent route server, as the operator states them. */
final class RouteServerOption {
    @Option(
            names = "--route-server",
            paramLabel = "ASN=CLIENTS",
            description =
                    "Also attaches the tokens of these clients to the routes from a transparent route server:"
                            + " ASNs separated by commas, 'none', or the file of its exchange's IX-F member export. Repeatable.")
    private List<String> values = new ArrayList<>();

    boolean isPresent() {
        return !values.isEmpty();
    }

    /** Several values for one server add up. {@code owner} selects the exchanges of an IX-F export. */
    List<RouteServer> readRouteServers(int owner) throws IOException {
        Map<Long, Set<Long>> clientsByServer = new TreeMap<>();
        for (String value : values) {
            String[] parts = value.split("=", 2);
            try {
                if (parts.length < 2 || parts[1].isBlank()) {
                    throw new BadInputException("expected ASN=CLIENTS, such as 64505=64501,64504 or 64505=none");
                }
                Set<Long> clients =
                        clientsByServer.computeIfAbsent(Asn.toLong(Asn.parse(parts[0])), asn -> new HashSet<>());
                Arrays.stream(readClients(parts[1], owner))
                        .mapToObj(Asn::toLong)
                        .forEach(clients::add);
            } catch (BadInputException e) {
                throw new BadInputException("--route-server '" + value + "': " + e.getMessage(), e);
            }
        }
        return clientsByServer.entrySet().stream()
                .map(entry -> new RouteServer(entry.getKey(), entry.getValue()))
                .toList();
    }

    private static int[] readClients(String text, int owner) throws IOException {
        if (text.equalsIgnoreCase("none")) {
            return new int[0];
        }
        if (text.matches("(?i)[as\\d.,\\s]+")) {
            return Arrays.stream(text.split("[,\\s]+"))
                    .filter(word -> !word.isEmpty())
                    .mapToInt(Asn::parse)
                    .toArray();
        }
        if (!Files.exists(Path.of(text))) {
            throw new BadInputException("CLIENTS is neither a list of ASNs nor an existing file");
        }
        return PolicyReader.readRouteServerPeers(Path.of(text), owner);
    }
}
