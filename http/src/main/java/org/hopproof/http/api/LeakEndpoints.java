package org.hopproof.http.api;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.hopproof.core.BadInputException;
import org.hopproof.leaks.IncidentPage;
import org.hopproof.leaks.IncidentReport;
import org.hopproof.leaks.LeakEventLog;
import org.hopproof.leaks.LeakQuery;
import org.hopproof.leaks.LeakTracker;
import org.hopproof.leaks.Prefix;
import org.hopproof.leaks.RoutePage;
import org.hopproof.leaks.report.LeakReport;
import org.hopproof.node.Node;
import org.hopproof.prover.store.Access;
import org.hopproof.router.enforcement.Enforcement;
import org.jspecify.annotations.Nullable;

/** The watched routes that leak, their incidents and their events. Thread-safe. */
final class LeakEndpoints {
    private static final int DEFAULT_LIMIT = 100;
    private static final int MAX_ROUTE_LIMIT = 5000;
    private static final int MAX_INCIDENT_LIMIT = 1000;

    private final LeakTracker tracker;
    private final Enforcement enforcement;
    private final StreamLimit eventStreams = new StreamLimit(16, "event streams");

    LeakEndpoints(LeakTracker tracker, Enforcement enforcement) {
        this.enforcement = enforcement;
        this.tracker = tracker;
    }

    void addTo(Dispatcher dispatcher) {
        dispatcher.addEndpoint(new Endpoint(HttpMethod.GET, "leaks", Access.ROUTER, this::listRoutes));
        dispatcher.addEndpoint(new Endpoint(HttpMethod.GET, "incidents", Access.ROUTER, this::listIncidents));
        dispatcher.addEndpoint(new Endpoint(HttpMethod.GET, "incidents/evidence", Access.ROUTER, this::getEvidence));
        dispatcher.addEndpoint(new Endpoint(HttpMethod.GET, "reports", Access.OPERATOR, this::listReports));
        dispatcher.addOperation(HttpMethod.GET, "events", Access.ROUTER, this::openEvents);
    }

    private CompletableFuture<RoutePage> listRoutes(ApiRequest request) {
        request.getQuery().checkNames("incident", "leaker", "neighbor", "prefix", "cursor", "limit");
        int asn = request.getNode().getAsn();
        return tracker.listRoutes(asn, parseQuery(request.getQuery(), MAX_ROUTE_LIMIT))
                .thenComposeAsync(page -> page.addActions(enforcement.getRouters(asn)));
    }

    private CompletableFuture<IncidentPage> listIncidents(ApiRequest request) {
        request.getQuery()
                .checkNames("incident", "state", "open_first", "leaker", "neighbor", "prefix", "cursor", "limit");
        return tracker.listIncidents(
                request.getNode().getAsn(),
                parseQuery(request.getQuery(), MAX_INCIDENT_LIMIT),
                request.getQuery().getFlag("open_first"));
    }

    /** A report's sender may be a neighbor, so only the operator reads them. */
    private Map<String, List<LeakReport>> listReports(ApiRequest request) {
        request.getQuery().checkNames(ApiRequest.ALLOW_OUTDATED);
        return Map.of(
                "reports", tracker.getReports().listReports(request.getNode().getAsn()));
    }

    private ApiResponse getEvidence(ApiRequest request) throws IOException {
        request.getQuery().checkNames("incident");
        LeakQuery query = parseQuery(request.getQuery(), MAX_INCIDENT_LIMIT);
        if (query.incidentId() == 0) {
            throw new BadInputException("query parameter incident is missing; expected the id of an incident");
        }
        List<IncidentReport> incidents = tracker.listIncidents(request.getNode().getAsn(), query, false)
                .join()
                .incidents();
        byte[] evidence = incidents.isEmpty() ? null : tracker.findEvidence(incidents.get(0));
        if (evidence == null) {
            throw new ApiException(
                    HttpResponseStatus.NOT_FOUND, "no evidence of incident " + query.incidentId() + " is saved");
        }
        return new ApiResponse(HttpResponseStatus.OK, "application/json", evidence);
    }

    private static LeakQuery parseQuery(Query query, int maxLimit) {
        int limit = query.getCount("limit", DEFAULT_LIMIT, maxLimit);
        if (limit == 0) {
            throw new BadInputException("query parameter limit: 0 is not an integer from 1 to " + maxLimit);
        }
        return new LeakQuery(
                query.getCount("incident", 0, Integer.MAX_VALUE),
                query.getAsn("leaker"),
                query.getAsn("neighbor"),
                query.findValue("prefix", Prefix::parse),
                parseState(query.findText("state")),
                query.findText("cursor"),
                limit);
    }

    private static @Nullable Boolean parseState(@Nullable String state) {
        if (state != null && !state.equals("open") && !state.equals("ended")) {
            throw new BadInputException("query parameter state: '" + state + "' is not open or ended");
        }
        return state == null ? null : state.equals("open");
    }

    private Exchange openEvents(Node node, Access access, Query query, HttpConnection connection) throws ApiException {
        query.checkNames("recent", "follow");
        int recentCount = query.getCount("recent", 0, LeakEventLog.CAPACITY);
        boolean isFollowing = query.findText("follow") == null || query.getFlag("follow");
        LeakEventLog events = tracker.getEvents();
        LeakEventLog.Reader reader = events.openReader(node.getAsn(), recentCount, isFollowing);
        return new EventExchange(connection, events, reader, eventStreams.acquirePermit(node.getAsn()));
    }
}
