package org.hopproof.promises.check;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.promises.check.Report.Promise;
import org.hopproof.promises.history.Event.Host;
import org.hopproof.promises.history.Event.MemberReport;
import org.hopproof.promises.history.Event.ReportRead;
import org.hopproof.promises.history.Topology;
import org.hopproof.promises.history.Topology.Network;
import org.jspecify.annotations.Nullable;

/**
 * A member's report follows from a watched route, and reaches only the networks that the manual names. A report outlasts its cause by up
 * to 100 s, which is more than the period of an optional provider, so such a link counts as both present and dropped.
 */
final class MemberReportCheck {
    private static final List<String> KINDS = List.of("accused", "customer", "neighbor", "origin");

    private record Delivery(int recipient, MemberReport report) {}

    private final History history;
    private final Report report;
    private final Set<Delivery> possibleDeliveries = new HashSet<>();

    MemberReportCheck(History history, Report report) {
        this.history = history;
        this.report = report;
        for (Network network : Topology.NETWORKS) {
            int asn = network.asn();
            network.optionalProviders().forEach(provider -> addDelivery(asn, "customer", provider, provider, null));
            List<List<Integer>> routes = Topology.listRoutes(asn);
            IntStream.range(0, routes.size()).forEach(routeId -> addDeliveries(routeId, routes.get(routeId)));
        }
    }

    /** Returns the neighbors that leak a route to {@code verifier} under all policies. */
    private static List<Integer> listPermanentLeakers(int verifier) {
        return Topology.listRoutes(verifier).stream()
                .filter(path -> path.size() == 3 && createOracles(path).allMatch(Oracle::isLeakProven))
                .map(path -> path.get(1))
                .distinct()
                .toList();
    }

    /** Returns an oracle for each combination of the path's networks that have dropped their optional providers. */
    private static Stream<Oracle> createOracles(List<Integer> path) {
        return IntStream.range(0, 1 << path.size())
                .mapToObj(mask -> new Oracle(
                        path,
                        (asn, subject) -> Oracle.getTrueAnswer(
                                asn,
                                subject,
                                Topology.getNetwork(asn).getProviders((mask >> path.indexOf(asn) & 1) == 0))));
    }

    private void addDeliveries(int routeId, List<Integer> path) {
        if (path.size() < 3) {
            return;
        }
        List<Integer> lastHops = path.subList(path.size() - 3, path.size());
        int source = lastHops.get(0);
        int accused = lastHops.get(1);
        int verifier = lastHops.get(2);
        if (createOracles(lastHops).anyMatch(Oracle::isLeakProven)) {
            String prefix = Topology.formatPrefix(routeId);
            addDelivery(accused, "accused", verifier, accused, prefix);
            if (isProviderOrPeer(accused, source) && isProviderOrPeer(accused, verifier)) {
                addDelivery(source, "neighbor", accused, accused, prefix);
                addDelivery(path.get(0), "origin", accused, accused, prefix);
            }
        }
    }

    private void addDelivery(int recipient, String kind, int sender, int accused, @Nullable String prefix) {
        possibleDeliveries.add(new Delivery(recipient, new MemberReport(kind, sender, accused, prefix)));
    }

    private static boolean isProviderOrPeer(int asn, int neighbor) {
        Network network = Topology.getNetwork(asn);
        return network.getProviders(true).contains(neighbor) || network.peers().contains(neighbor);
    }

    void checkReports() {
        Map<String, Integer> countsByKind = new TreeMap<>();
        Map<Host, ReportRead> lastReads = new HashMap<>();
        for (ReportRead read : history.selectEvents(ReportRead.class)) {
            lastReads.put(read.host(), read);
            for (MemberReport received : read.reports()) {
                countsByKind.merge(received.kind(), 1, Integer::sum);
                if (!possibleDeliveries.contains(new Delivery(read.host().asn(), received))) {
                    report.addViolation(
                            Promise.MEMBER_REPORT, "no route explains a report to " + read.host(), received);
                }
            }
        }
        history.load.hosts().forEach(host -> checkLastRead(host, lastReads.get(host)));
        report.addFigure("listed reports of members: " + countsByKind);
        if (!countsByKind.keySet().containsAll(KINDS)) {
            report.addViolation(Promise.COVERAGE, "a kind of report was never listed", countsByKind);
        }
    }

    /** A network ignores the accusations of a provider that it has dropped. */
    private void checkLastRead(Host host, @Nullable ReportRead read) {
        Network network = Topology.getNetwork(host.asn());
        Set<Integer> listedNeighbors = network.getNeighbors();
        listedNeighbors.removeAll(network.optionalProviders());
        for (int neighbor : listedNeighbors) {
            if (listPermanentLeakers(neighbor).contains(host.asn())
                    && (read == null
                            || read.reports().stream()
                                    .noneMatch(last -> last.kind().equals("accused") && last.sender() == neighbor))) {
                report.addViolation(Promise.MEMBER_REPORT, "at the end, AS" + neighbor + " has not accused", host);
            }
        }
    }
}
