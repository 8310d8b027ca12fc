package org.hopproof.http.api;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.Labels;
import org.hopproof.core.path.Asn;
import org.hopproof.core.policy.Policy;
import org.hopproof.formats.text.JsonValues;
import org.hopproof.formats.text.PolicyChange;
import org.hopproof.formats.text.PolicyJson;
import org.hopproof.formats.text.PolicyList;
import org.hopproof.formats.text.UpdateJson;
import org.hopproof.net.Json;
import org.hopproof.node.Node;
import org.hopproof.prover.CommittedPolicy;
import org.hopproof.prover.Prover;
import org.hopproof.prover.ProverStatus;
import org.hopproof.prover.store.Access;
import org.hopproof.verifier.Verifier;
import org.jspecify.annotations.Nullable;

/** Reads and changes a network's policy. */
record PolicyEndpoints(NodeServices services) {
    private static final int DEFAULT_PREVIEW_COUNT = 100;
    private static final int MAX_PREVIEW_COUNT = 10_000;
    private static final String REFUSAL_FIELD = "refusal";

    List<Endpoint> createEndpoints() {
        return List.of(
                new Endpoint(HttpMethod.GET, "policy", Access.OPERATOR, PolicyEndpoints::getPolicy),
                new Endpoint(HttpMethod.GET, "policy/suggestion", Access.OPERATOR, this::suggestPolicy),
                new Endpoint(HttpMethod.PUT, "policy", Access.OPERATOR, request -> changePolicy(request, true)),
                new Endpoint(HttpMethod.PATCH, "policy", Access.OPERATOR, request -> changePolicy(request, false)));
    }

    private static JsonNode getPolicy(ApiRequest request) {
        request.getQuery().checkNames();
        CommittedPolicy committed = request.getNode().getProver().getCurrent();
        return formatPolicy(committed.policy(), request).put("epoch", committed.getEpoch());
    }

    /** Names the hosts that may hold a change of customers that {@code policy} lacks, so that it is not written back. */
    private static ObjectNode formatPolicy(Policy policy, ApiRequest request) {
        ObjectNode object = PolicyJson.toJson(policy);
        request.getUnreachableHosts()
                .forEach(address ->
                        object.withArrayProperty(PolicyChange.UNREACHABLE_HOSTS).add(address.toString()));
        return object;
    }

    private CompletableFuture<ObjectNode> suggestPolicy(ApiRequest request) {
        request.getQuery().checkNames();
        Prover prover = request.getNode().getProver();
        Policy current = prover.getStatus().epoch() == 0 ? createEmptyPolicy(prover) : prover.getPolicy();
        return PolicyAdvisor.create(request.getNode(), current, services).thenApply(advisor -> {
            Policy suggested = advisor.suggestPolicy();
            ObjectNode suggestion = Json.MAPPER.createObjectNode();
            suggestion.set("policy", formatPolicy(suggested, request));
            suggestion.set("changes", PolicyChange.compare(current, suggested).toJson());
            suggestion.set("absent_neighbors", JsonValues.toSortedArray(advisor.findAbsentNeighbors()));
            return suggestion.putPOJO("neighbors", advisor.listNeighbors());
        });
    }

    private static Policy createEmptyPolicy(Prover prover) {
        return new Policy(prover.getAsn(), new int[0], new int[0], new int[0]);
    }

    private CompletableFuture<?> changePolicy(ApiRequest request, boolean isReplacement) throws IOException {
        Query query = request.getQuery();
        query.checkNames("dry_run", "force", "limit");
        Node node = request.getNode();
        PolicyChange change = PolicyChange.read(request.readBody(JsonNode.class), node.getAsn());
        if (isReplacement && !isComplete(change)) {
            throw new BadInputException("PUT needs providers, peers and customers; PATCH keeps the lists it omits");
        }
        int maxRouteCount = query.getCount("limit", DEFAULT_PREVIEW_COUNT, MAX_PREVIEW_COUNT);
        boolean isForced = query.getFlag("force");
        if (query.getFlag("dry_run")) {
            return previewChange(node, change, maxRouteCount);
        }
        if (isForced) {
            return commitChange(node.getProver(), change);
        }
        return previewChange(node, change, maxRouteCount)
                .<ApiResponse>thenCompose(preview -> preview.hasNonNull(REFUSAL_FIELD)
                        ? CompletableFuture.completedFuture(createRefusal(preview))
                        : commitChange(node.getProver(), change)
                                .thenApply(report -> ApiResponse.ofJson(HttpResponseStatus.OK, report)));
    }

    private static ApiResponse createRefusal(ObjectNode preview) {
        return ApiResponse.ofJson(
                HttpResponseStatus.CONFLICT,
                preview.put(
                        "error",
                        "nothing is changed: " + preview.get(REFUSAL_FIELD).asText()
                                + ". If that is intended, repeat the change with --force, or force=true in the API"));
    }

    private static CompletableFuture<ObjectNode> commitChange(Prover prover, PolicyChange change) {
        ProverStatus status = prover.getStatus();
        AtomicReference<Policy> base = new AtomicReference<>(findBasePolicy(prover, status, change));
        CompletableFuture<Integer> epoch = prover.computePolicy(
                () -> {
                    // An earlier change may have committed a policy since this one arrived.
                    Policy current = findBasePolicy(prover, prover.getStatus(), change);
                    base.set(current);
                    return change.apply(current);
                },
                status.epoch() == 0 ? null : findNamedCustomers(change));
        return epoch.thenApplyAsync(
                acknowledged -> createReport(requireNonNull(base.get()), change, acknowledged, false)
                        .put("replicated", prover.isReplicated()));
    }

    /** Returns null if {@code change} replaces the list. */
    private static int @Nullable [] findNamedCustomers(PolicyChange change) {
        PolicyList list = PolicyList.CUSTOMERS;
        return change.isReplaced(list)
                ? null
                : IntStream.concat(IntStream.of(change.getAdded(list)), IntStream.of(change.getRemoved(list)))
                        .filter(asn -> asn != 0)
                        .toArray();
    }

    private static boolean isComplete(PolicyChange change) {
        return Arrays.stream(PolicyList.values()).allMatch(change::isReplaced);
    }

    /**
     * Returns the policy to which {@code change} applies. A node that cannot read its policy takes only a change that
     * gives every list, unless it never had one: the omitted lists would be erased.
     */
    private static Policy findBasePolicy(Prover prover, ProverStatus status, PolicyChange change) {
        boolean isFirstPolicy = status.state() == ProverStatus.State.NO_POLICY;
        if (status.epoch() == 0 && (isFirstPolicy ? change.isReplaced(PolicyList.PROVIDERS) : isComplete(change))) {
            return createEmptyPolicy(prover);
        }
        if (isFirstPolicy) {
            throw new BadInputException(Asn.format(prover.getAsn())
                    + " has no policy to edit yet; the first one must set providers, if only to the empty list");
        }
        if (status.state() == ProverStatus.State.COMMITMENT_LOST) {
            throw new BadInputException(Asn.format(prover.getAsn())
                    + " has no readable policy to edit; set providers, peers and customers together");
        }
        return prover.getPolicy();
    }

    /** Returns the report of a dry run, which has a {@code refusal} if the change needs {@code force}. */
    private CompletableFuture<ObjectNode> previewChange(Node node, PolicyChange change, int maxRouteCount) {
        ProverStatus status = node.getProver().getStatus();
        Policy base = findBasePolicy(node.getProver(), status, change);
        Policy proposed = change.apply(base);
        return node.getVerifier()
                .previewPolicy(proposed, MAX_PREVIEW_COUNT)
                .thenCombineAsync(PolicyAdvisor.create(node, base, services), (preview, advisor) -> {
                    List<PolicyAdvisor.Exposure> exposures = advisor.findExposures(proposed);
                    ChangeCheck check = new ChangeCheck(
                            status.epoch() == 0 ? null : base,
                            proposed,
                            advisor,
                            preview,
                            services.getRouters(node.getAsn()));
                    return addPreview(createReport(base, change, status.epoch(), true), preview, maxRouteCount)
                            .put(REFUSAL_FIELD, check.findRefusal())
                            .put("exposed_route_group_count", exposures.size())
                            .putPOJO(
                                    "exposed_route_groups",
                                    exposures.subList(0, Math.min(maxRouteCount, exposures.size())));
                });
    }

    private static ObjectNode createReport(Policy base, PolicyChange change, int epoch, boolean isDryRun) {
        Policy changed = change.apply(base);
        ObjectNode report = Json.MAPPER
                .createObjectNode()
                .put("asn", Asn.toLong(base.asn()))
                .put("epoch", epoch)
                .put("dry_run", isDryRun);
        report.set("changes", PolicyChange.compare(base, changed).toJson());
        ObjectNode counts = report.putObject("counts");
        for (PolicyList list : PolicyList.values()) {
            counts.put(list.getFieldName(), list.getAsns(changed).length);
        }
        return report;
    }

    private static ObjectNode addPreview(ObjectNode report, Verifier.Preview preview, int maxRouteCount) {
        ArrayNode routes = report.put("watched_route_count", preview.watchedRouteCount())
                .put("changed_route_count", preview.changedRouteCount())
                .putArray("changed_routes");
        for (Verifier.RouteChange route :
                preview.changes().stream().limit(maxRouteCount).toList()) {
            routes.add(JsonValues.buildObject(generator -> {
                UpdateJson.writeRouteFields(generator, route.route());
                generator.writeStringField("before", Labels.format(route.before()));
                generator.writeStringField("after", Labels.format(route.after()));
            }));
        }
        return report;
    }
}
