package org.hopproof.http.api;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import org.hopproof.core.Labels;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.formats.text.JsonValues;
import org.hopproof.formats.text.UpdateJson;
import org.hopproof.log.directory.Directory;
import org.hopproof.node.Host;
import org.hopproof.prover.store.Access;
import org.hopproof.verifier.watch.UndecidedScan;

/** Sums the undecided routes of one scan by reason, and by the non-members whose answers they lack. Thread-safe. */
final class UndecidedRoutes implements UndecidedScan.Listener {
    private static final int DEFAULT_LIMIT = 10;
    private static final int MAX_LIMIT = 5000;

    /** The counts of all running scans get this fraction of the heap. */
    private static final int HEAP_DIVISOR = 8;

    /** @param paths up to the request's limit, each with the prefix of one of its routes */
    record ReasonGroup(String reason, long routeCount, List<JsonNode> paths) {}

    /**
     * @param decidedRouteCount the routes whose every hop its answers alone would prove
     * @param routeCount the routes with an unproven hop that lacks its answer
     */
    record NonMember(long asn, long decidedRouteCount, long routeCount) {}

    record Report(
            long watchedRouteCount, long undecidedRouteCount, List<ReasonGroup> reasons, List<NonMember> nonMembers) {}

    private record Example(Update route, long routeCount, boolean isLeakProven) {}

    private static final class Group {
        final List<Example> examples = new ArrayList<>();
        long routeCount;
    }

    private final Directory directory;
    private final int limit;
    private final Map<Reason, Group> groups = new EnumMap<>(Reason.class);
    private final NonMemberCounts nonMembers;

    private UndecidedRoutes(Directory directory, int limit, Semaphore permits) {
        nonMembers = new NonMemberCounts(permits);
        this.directory = directory;
        this.limit = limit;
    }

    static Endpoint createEndpoint(Host host) {
        long asnCount = Runtime.getRuntime().maxMemory() / HEAP_DIVISOR / NonMemberCounts.BYTES_PER_ASN;
        Semaphore permits = new Semaphore((int) Math.min(Integer.MAX_VALUE, asnCount));
        return new Endpoint(HttpMethod.GET, "undecided", Access.ROUTER, request -> scanRoutes(host, request, permits));
    }

    private static CompletableFuture<Report> scanRoutes(Host host, ApiRequest request, Semaphore permits) {
        request.getQuery().checkNames("limit");
        UndecidedRoutes routes = new UndecidedRoutes(
                host.getMirror().getView().directory(),
                request.getQuery().getCount("limit", DEFAULT_LIMIT, MAX_LIMIT),
                permits);
        return request.getNode()
                .getWatchedTable()
                .scanUndecidedPaths(routes)
                .thenApplyAsync(routes::createReport)
                .whenComplete((report, failure) -> routes.releaseCounts());
    }

    private synchronized void releaseCounts() {
        nonMembers.releaseCounts();
    }

    @Override
    public synchronized void onUndecidedPath(Update route, long routeCount, Result result) {
        Group group = groups.computeIfAbsent(result.reason, unused -> new Group());
        group.routeCount += routeCount;
        if (group.examples.size() < limit) {
            group.examples.add(new Example(route.copy(), routeCount, result.leakProven));
        }
        Set<Integer> missingAsns = new HashSet<>();
        ResultAdvice.findMissingAnswers(result).forEach(missing -> missingAsns.add(missing.asn()));
        long decidedRouteCount = missingAsns.size() == 1 ? routeCount : 0;
        for (int asn : missingAsns) {
            if (!ResultAdvice.hasCommitment(directory, asn)) {
                nonMembers.addRoutes(asn, decidedRouteCount, routeCount);
            }
        }
    }

    private synchronized Report createReport(long watchedRouteCount) {
        if (nonMembers.isReleased()) {
            throw new CompletionException(
                    new ApiException(
                            HttpResponseStatus.SERVICE_UNAVAILABLE,
                            "the non-members of the running listings of undecided routes exceed their memory limit; request one listing at a time, or give the node more memory"));
        }
        List<ReasonGroup> reasons = groups.entrySet().stream()
                .map(entry -> new ReasonGroup(
                        Labels.format(entry.getKey()),
                        entry.getValue().routeCount,
                        entry.getValue().examples.stream()
                                .map(UndecidedRoutes::formatExample)
                                .toList()))
                .sorted(Comparator.comparingLong(ReasonGroup::routeCount).reversed())
                .toList();
        return new Report(
                watchedRouteCount,
                reasons.stream().mapToLong(ReasonGroup::routeCount).sum(),
                reasons,
                nonMembers.listHighest(limit));
    }

    private static JsonNode formatExample(Example example) {
        return JsonValues.buildObject(generator -> {
            UpdateJson.writeRouteFields(generator, example.route());
            generator.writeNumberField("route_count", example.routeCount());
            generator.writeBooleanField("leak_proven", example.isLeakProven());
        });
    }
}
