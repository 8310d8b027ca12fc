package org.hopproof.cli.routers;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.hopproof.formats.bgp.ByteWriter;
import org.hopproof.formats.bgp.Family;
import org.hopproof.formats.bgp.MessageHeader;
import org.hopproof.formats.bgp.OpenMessage;

/** One BIRD in a namespace of its own that plays every {@link Neighbor}, with separate tables for each session. */
final class Neighbors implements AutoCloseable {
    private static final String CLIENT = "birdc -s neighbors.ctl ";
    private static final Pattern ROUTE_LINE = Pattern.compile("^([0-9a-f.:]+/\\d+)? +\\w+ \\[(\\w+) .*");

    private final Namespace namespace;
    private int routerCount;

    /** Set before {@link #start}: the peer of router 0 sends an off-link global next hop beside its link-local one. */
    boolean hasOffLinkNextHop;

    /** Set before {@link #start}: every session takes several paths, and the next hops of the other links. */
    boolean areRouteServerClients;

    Neighbors(Path directory) throws IOException {
        namespace = new Namespace(directory);
    }

    /** Links the next router, whose addresses are in 198.51.(100 + its index).0/24, to each neighbor. */
    void connectRouter(Namespace router) throws IOException {
        int routerIndex = routerCount++;
        for (Neighbor neighbor : Neighbor.values()) {
            String linkName = neighbor.getLinkName(routerIndex);
            router.connectTo(namespace, linkName);
            String script = "ip address add fe80::%1$d/64 dev %2$s";
            if (!neighbor.isLinkLocal()) {
                script +=
                        "; ip address add 198.51.10%3$d.%1$d/30 dev %2$s; ip address add 2001:db8:%3$d::%1$x/126 dev %2$s";
            }
            namespace.runScript(script.formatted(neighbor.hostNumber, linkName, routerIndex));
            router.runScript(script.formatted(neighbor.hostNumber + 1, linkName, routerIndex));
        }
    }

    void start() throws IOException {
        writeConfiguration(List.of());
        namespace.startProgram("neighbors", "bird -f -c neighbors.conf -s neighbors.ctl");
        namespace.waitForOutput(CLIENT + "show status", "up and running");
    }

    /** Replaces all announcements. Those that do not change are not sent again. */
    void setAnnouncements(Collection<Announcement> announcements) throws IOException {
        writeConfiguration(announcements);
        String output = namespace.runScript(CLIENT + "configure");
        if (!output.contains("Reconfigur")) {
            throw new IOException("the neighbors refused their configuration: " + output);
        }
    }

    private void writeConfiguration(Collection<Announcement> announcements) throws IOException {
        StringBuilder text = new StringBuilder("router id 1; log stderr all; protocol device {}\n");
        for (int routerIndex = 0; routerIndex < routerCount; routerIndex++) {
            for (Neighbor neighbor : Neighbor.values()) {
                appendSession(text, routerIndex, neighbor, announcements);
            }
        }
        namespace.writeFile("neighbors.conf", text.toString());
    }

    /** As a route server the session prepends nothing, so an announcement states its whole path. */
    private void appendSession(
            StringBuilder text, int routerIndex, Neighbor neighbor, Collection<Announcement> announcements) {
        String name = neighbor.getLinkName(routerIndex);
        if (neighbor.isLinkLocal()) {
            // FRR learns the address of an unnumbered neighbor from its router advertisements.
            text.append(
                    "protocol radv { interface \"%s\" { max ra interval 4; default lifetime 0; }; }\n".formatted(name));
        }
        StringBuilder channels = new StringBuilder();
        for (int version : List.of(4, 6)) {
            text.append("ipv%1$d table %2$s_%1$d;\nprotocol static %2$s_static%1$d { ipv%1$d { table %2$s_%1$d; };\n"
                    .formatted(version, name));
            announcements.stream()
                    .filter(route -> route.routerIndex() == routerIndex
                            && route.neighbor() == neighbor
                            && route.getIpVersion() == version)
                    .forEach(route -> text.append(route.formatStaticRoute()));
            text.append("}\n");
            String options = neighbor.isLinkLocal() && version == 4 ? "extended next hop;" : "";
            if (hasOffLinkNextHop && routerIndex == 0 && neighbor == Neighbor.PEER && version == 6) {
                options = "next hop address 2001:db8:99::1;";
            }
            options += areRouteServerClients ? "add paths rx; gateway recursive;" : "";
            channels.append(
                    "ipv%1$d { table %2$s_%1$d; import all; export where source = RTS_STATIC; next hop self; %3$s };"
                            .formatted(version, name, options));
        }
        String address = neighbor.isLinkLocal() ? "fe80::" : "198.51.10" + routerIndex + ".";
        text.append("""
                protocol bgp %1$s {
                  router id 198.51.10%2$d.%3$d; local %4$s%3$d as %5$d; neighbor %4$s%6$d%7$s as %9$d;
                  rs client; interpret communities off; connect delay time 1; connect retry time 1; error wait time 1, 1;
                  %8$s
                }
                """.formatted(
                        name,
                        routerIndex,
                        neighbor.hostNumber,
                        address,
                        neighbor.asn,
                        neighbor.hostNumber + 1,
                        neighbor.isLinkLocal() ? "%" + name : "",
                        channels,
                        neighbor.getRouterAsn()));
    }

    /** {@code command} is {@code restart}, {@code disable} or {@code enable}. */
    void controlSession(String command, int routerIndex, Neighbor neighbor) throws IOException {
        namespace.runScript(CLIENT + command + " " + neighbor.getLinkName(routerIndex));
    }

    /** {@code command} is {@code disable}, which withdraws the session's IPv4 routes, or {@code enable}. */
    void controlRoutes(String command, int routerIndex, Neighbor neighbor) throws IOException {
        namespace.runScript(CLIENT + command + " " + neighbor.getLinkName(routerIndex) + "_static4");
    }

    /**
     * Replaces the session between {@code neighbor} and router 0 by one of GoBGP, which announces an IPv4 prefix with an
     * AS_SET in its path; BIRD cannot. Closing the result restores the session.
     */
    AutoCloseable announceAggregate(Neighbor neighbor, String prefix, String pathAfterNeighbor) throws IOException {
        controlSession("disable", 0, neighbor);
        namespace.writeFile("gobgp.toml", """
                global.config = { as = %1$d, router-id = "%2$s", port = -1 }
                [[neighbors]]
                config = { neighbor-address = "198.51.100.%3$d", peer-as = 64510 }
                timers.config = { connect-retry = 1 }
                """.formatted(neighbor.asn, neighbor.getAddress(0), neighbor.hostNumber + 1));
        String pid = namespace.startProgram("gobgpd", "gobgpd --pprof-disable -f gobgp.toml");
        namespace.waitForOutput("gobgp neighbor", "Establ");
        namespace.runScript("gobgp global rib add " + prefix + " aspath '" + pathAfterNeighbor + "'");
        return () -> {
            namespace.stopProgram(pid, "KILL");
            controlSession("enable", 0, neighbor);
        };
    }

    /**
     * Connects to router 0 as {@code neighbor}, whose own session must be disabled. The session offers graceful restart
     * for both families and hold time 0, and sends neither a route nor End-of-RIB.
     */
    void startIdleSession(Neighbor neighbor) throws IOException {
        OpenMessage open = new OpenMessage();
        open.asn = neighbor.asn;
        open.routerId = neighbor.hostNumber;
        open.families = Family.ALL_MASK;
        open.sendsEndOfRib = true;
        startRawSession(neighbor, open, new ByteWriter());
    }

    /** As {@link #startIdleSession}, but each connection sends {@code open} and then {@code updates}. */
    void startRawSession(Neighbor neighbor, OpenMessage open, ByteWriter updates) throws IOException {
        ByteWriter messages = new ByteWriter();
        open.write(messages);
        MessageHeader.finishMessage(messages, MessageHeader.startMessage(messages, MessageHeader.KEEPALIVE));
        HexFormat escapes = HexFormat.of().withPrefix("\\x");
        // FRR refuses an extended message that it reads before it has handled the OPEN. The loop then connects again.
        String name = "raw-" + neighbor.asn;
        namespace.writeFile(name + ".sh", """
                while sleep 0.5; do (exec 3<>/dev/tcp/198.51.100.%d/179; printf '%s' >&3; sleep 1; printf '%s' >&3; cat <&3 >/dev/null); done
                """.formatted(
                        neighbor.hostNumber + 1,
                        escapes.formatHex(messages.copyBytes()),
                        escapes.formatHex(updates.copyBytes())));
        namespace.startProgram(name, "bash " + name + ".sh");
    }

    /** Returns the AS path and the communities of each received route, by "prefix to session". */
    Map<String, String> readReceivedRoutes() throws IOException {
        Map<String, String> routes = new TreeMap<>();
        readAttributes(
                "as_path|community|large_community",
                (key, value) -> routes.merge(key, value, (first, second) -> (first + " " + second).strip()));
        return routes;
    }

    private void readAttributes(String namePattern, BiConsumer<String, String> consumer) throws IOException {
        Pattern attributeLine = Pattern.compile("\tBGP\\.(" + namePattern + "): (.*)");
        String prefix = "";
        String key = "";
        for (String line : namespace
                .runScript(CLIENT + "show route table all all where source = RTS_BGP")
                .split("\n", -1)) {
            Matcher route = ROUTE_LINE.matcher(line);
            Matcher attribute = attributeLine.matcher(line);
            if (route.matches()) {
                prefix = route.group(1) == null ? prefix : route.group(1);
                key = prefix + " to " + route.group(2);
            } else if (attribute.matches()) {
                consumer.accept(key, attribute.group(2).strip());
            }
        }
    }

    /** Returns the AS paths of the received routes, by "prefix to session". */
    Map<String, Set<String>> readReceivedPaths() throws IOException {
        Map<String, Set<String>> paths = new TreeMap<>();
        readAttributes(
                "as_path",
                (key, path) ->
                        paths.computeIfAbsent(key, unused -> new TreeSet<>()).add(path));
        return paths;
    }

    /** Returns the state of each session, and the sent and received routes of {@code prefixes}. */
    String readDiagnostics(List<String> prefixes) throws IOException {
        return namespace.runDiagnosticScripts(
                "neighbors",
                List.of(
                        CLIENT + "show protocols | grep BGP",
                        CLIENT + "show route table all" + BorderRouter.formatLineFilter(prefixes)));
    }

    /** Returns the announcements and withdrawals that all sessions have received since they were established. */
    long countReceivedUpdates() throws IOException {
        return sumCounters("as?????r?", "updates|withdraws");
    }

    /** Returns the withdrawals that the sessions of {@code neighbor} have received since they were established. */
    long countReceivedWithdrawals(Neighbor neighbor) throws IOException {
        return sumCounters("as" + neighbor.asn + "r?", "withdraws");
    }

    private long sumCounters(String sessionPattern, String counterPattern) throws IOException {
        return Pattern.compile("Import (?:" + counterPattern + "): +(\\d+)")
                .matcher(namespace.runScript(CLIENT + "show protocols all '\"" + sessionPattern + "\"'"))
                .results()
                .mapToLong(count -> Long.parseLong(count.group(1)))
                .sum();
    }

    @Override
    public void close() throws IOException {
        namespace.close();
    }
}
