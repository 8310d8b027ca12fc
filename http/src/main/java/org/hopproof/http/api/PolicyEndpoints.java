package org.hopproof.http.api;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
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
import org.hopproof.prover.state.Change;
import org.hopproof.prover.state.PolicyChanges;
import org.hopproof.prover.state.StateStatus;
import org.hopproof.prover.state.States;
import org.hopproof.prover.state.proto.NetworkState;
import org.hopproof.prover.store.Access;
import org.hopproof.router.session.RouterStatus;
import org.hopproof.verifier.Verifier;
import org.hopproof.verifier.watch.RouteChange;
import org.jspecify.annotations.Nullable;

/** Reads and changes a network's policy. */
record PolicyEndpoints(NodeServices services) {
    private static final int DEFAULT_PREVIEW_COUNT = 100;
    private static final int MAX_PREVIEW_COUNT = 10_000;
    private static final String REFUSAL_FIELD = "refusal";
    private static final String EXPECTED_VERSION = "expected_version";

    /** Reports that a change has met a policy for which its check does not hold. */
    private static final class OutdatedCheckException extends RuntimeException {
        private static final long serialVersionUID = 1;

        final NetworkState state;

        OutdatedCheckException(NetworkState state) {
            super("the policy has changed to version " + state.getPolicy().getVersion() + " during the check");
            this.state = state;
        }
    }

    List<Endpoint> createEndpoints() {
        return List.of(
                new Endpoint(HttpMethod.GET, "policy", Access.OPERATOR, PolicyEndpoints::getPolicy),
                new Endpoint(HttpMethod.GET, "policy/history", Access.OPERATOR, PolicyEndpoints::listHistory),
                new Endpoint(HttpMethod.POST, "policy/rollback", Access.OPERATOR, this::rollBackPolicy),
                new Endpoint(HttpMethod.GET, "policy/suggestion", Access.OPERATOR, this::suggestPolicy),
                new Endpoint(HttpMethod.PUT, "policy", Access.OPERATOR, request -> changePolicy(request, true)),
                new Endpoint(HttpMethod.PATCH, "policy", Access.OPERATOR, request -> changePolicy(request, false)));
    }

    private static JsonNode getPolicy(ApiRequest request) {
        request.getQuery().checkNames(ApiRequest.ALLOW_OUTDATED);
        NetworkState state = request.getRecordWithPolicy();
        return PolicyJson.toJson(States.getPolicy(state))
                .put("epoch", state.getCommitment().getEpoch())
                .put("version", state.getPolicy().getVersion());
    }

    private static JsonNode listHistory(ApiRequest request) {
        request.getQuery().checkNames(ApiRequest.ALLOW_OUTDATED);
        ObjectNode history = Json.MAPPER
                .createObjectNode()
                .put("asn", Asn.toLong(request.getNode().getAsn()));
        ArrayNode versions = history.putArray("versions");
        for (PolicyChanges.PolicyVersion entry : PolicyChanges.listHistory(request.getRecord())) {
            ObjectNode version = versions.addObject()
                    .put("version", entry.version())
                    .put(
                            "changed",
                            entry.changedMillis() == 0
                                    ? null
                                    : Instant.ofEpochMilli(entry.changedMillis())
                                            .toString());
            for (PolicyList list : PolicyList.values()) {
                version.set(list.getFieldName(), JsonValues.toSortedArray(list.getAsns(entry.policy())));
            }
        }
        return history;
    }

    private CompletableFuture<ObjectNode> suggestPolicy(ApiRequest request) {
        request.getQuery().checkNames();
        Policy current = States.getPolicy(findBaseRecord(request));
        return PolicyAdvisor.create(request.getNode(), current, services).thenApply(advisor -> {
            Policy suggested = advisor.suggestPolicy();
            ObjectNode suggestion = Json.MAPPER.createObjectNode();
            suggestion.set("policy", PolicyJson.toJson(suggested));
            suggestion.set("changes", PolicyChange.compare(current, suggested).toJson());
            suggestion.set("absent_neighbors", JsonValues.toSortedArray(advisor.findAbsentNeighbors()));
            return suggestion.putPOJO("neighbors", advisor.listNeighbors());
        });
    }

    /** A host that lacks the log's commitment has no policy to compare with. */
    private static NetworkState findBaseRecord(ApiRequest request) {
        return request.getNode().getProver().getView().status() == StateStatus.COMMITMENT_LOST
                ? NetworkState.newBuilder().setAsn(request.getNode().getAsn()).build()
                : request.getRecord();
    }

    private CompletableFuture<?> changePolicy(ApiRequest request, boolean isReplacement) throws IOException {
        request.getQuery().checkNames("dry_run", ApiRequest.FORCE, "limit", EXPECTED_VERSION);
        PolicyChange change = PolicyChange.read(
                request.readBody(JsonNode.class), request.getNode().getAsn());
        boolean isComplete = Arrays.stream(PolicyList.values()).allMatch(change::isReplaced);
        if (isReplacement && !isComplete) {
            throw new BadInputException("PUT needs providers, peers and customers; PATCH keeps the lists it omits");
        }
        return applyEdit(request, isComplete, state -> {
            if (!state.hasPolicy() && !change.isReplaced(PolicyList.PROVIDERS)) {
                throw new BadInputException(Asn.format(state.getAsn())
                        + " has no policy to edit yet; the first one must set providers, if only to the empty list");
            }
            return change.apply(States.getPolicy(state));
        });
    }

    private CompletableFuture<?> rollBackPolicy(ApiRequest request) {
        request.getQuery().checkNames("version", "dry_run", ApiRequest.FORCE, "limit", EXPECTED_VERSION);
        Long version = findVersion(request, "version");
        if (version == null) {
            throw new BadInputException("query parameter version is missing");
        }
        return applyEdit(request, false, state -> PolicyChanges.getEarlierPolicy(state, version));
    }

    private static @Nullable Long findVersion(ApiRequest request, String name) {
        return request.getQuery().findValue(name, text -> {
            if (!text.matches("\\d{1,18}")) {
                throw new BadInputException("'" + JsonValues.abbreviate(text) + "' is not a policy version");
            }
            return Long.valueOf(text);
        });
    }

    /**
     * Previews or commits the policy that {@code edit} derives from a record.
     *
     * @param isComplete whether {@code edit} gives all three lists, and so needs no readable policy
     */
    private CompletableFuture<?> applyEdit(
            ApiRequest request, boolean isComplete, Function<NetworkState, Policy> edit) {
        Query query = request.getQuery();
        int maxRouteCount = query.getCount("limit", DEFAULT_PREVIEW_COUNT, MAX_PREVIEW_COUNT);
        Long expectedVersion = findVersion(request, EXPECTED_VERSION);
        Function<NetworkState, Policy> checkedEdit = state -> {
            PolicyChanges.checkVersion(state, expectedVersion);
            return edit.apply(state);
        };
        if (!isComplete && request.getNode().getProver().getView().status() == StateStatus.COMMITMENT_LOST) {
            throw new BadInputException(Asn.format(request.getNode().getAsn())
                    + " has no readable policy to edit; set providers, peers and customers together");
        }
        boolean isDryRun = query.getFlag("dry_run");
        if (query.getFlag(ApiRequest.FORCE) && !isDryRun) {
            return commitEdit(request, isComplete, checkedEdit, state -> false);
        }
        NetworkState base = findBaseRecord(request);
        return isDryRun
                ? checkChange(request.getNode(), base, checkedEdit.apply(base), maxRouteCount)
                        .thenApply(check -> createPreviewReport(base, check, maxRouteCount))
                : checkAndCommit(request, base, isComplete, checkedEdit, maxRouteCount);
    }

    /** Commits {@code edit} only to a policy for which it has passed the check, which it repeats if need be. */
    private CompletableFuture<ApiResponse> checkAndCommit(
            ApiRequest request,
            NetworkState base,
            boolean isComplete,
            Function<NetworkState, Policy> edit,
            int maxRouteCount) {
        request.checkCaller();
        // The preview of a large table may outlast the timeout.
        Predicate<NetworkState> isUnchanged = state -> state.getPolicy().equals(base.getPolicy());
        boolean isCommitmentLost = request.getNode().getProver().getView().status() == StateStatus.COMMITMENT_LOST;
        return checkChange(request.getNode(), base, edit.apply(base), maxRouteCount)
                .thenCompose(check -> {
                    if (check.findRefusal() != null) {
                        return CompletableFuture.completedFuture(
                                createRefusal(createPreviewReport(base, check, maxRouteCount)));
                    }
                    Function<NetworkState, Policy> coveredEdit = state -> {
                        Policy policy = edit.apply(state);
                        if (!isCommitmentLost && !check.coversChange(findPolicy(state), policy)) {
                            throw new OutdatedCheckException(state);
                        }
                        return policy;
                    };
                    return commitEdit(request, isComplete, coveredEdit, isUnchanged)
                            .exceptionallyCompose(
                                    failure -> failure.getCause() instanceof OutdatedCheckException outdated
                                            ? checkAndCommit(request, outdated.state, isComplete, edit, maxRouteCount)
                                            : CompletableFuture.failedFuture(failure));
                });
    }

    private static @Nullable Policy findPolicy(NetworkState state) {
        return state.hasPolicy() ? States.getPolicy(state) : null;
    }

    private static ApiResponse createRefusal(ObjectNode preview) {
        return ApiResponse.ofJson(
                HttpResponseStatus.CONFLICT,
                preview.put(
                        "error",
                        "nothing is changed: " + preview.get(REFUSAL_FIELD).asText()
                                + ". If that is intended, repeat the change with --force, or force=true in the API"));
    }

    private static CompletableFuture<ApiResponse> commitEdit(
            ApiRequest request,
            boolean isComplete,
            Function<NetworkState, Policy> edit,
            Predicate<NetworkState> isUnchanged) {
        // An update runs again if another write gets in first. The last run gives the report.
        AtomicReference<@Nullable ObjectNode> report = new AtomicReference<>();
        Change.Update update = (state, context) -> {
            Policy policy = edit.apply(state);
            report.set(createReport(state, policy, false));
            return PolicyChanges.replacePolicy(state, policy, context.wallMillis());
        };
        return request.submitChange(
                        new Change(isComplete ? Change.Kind.WHOLE_POLICY : Change.Kind.ORDINARY, update, false),
                        isUnchanged)
                .thenApply(receipt -> ApiResponse.ofJson(
                        HttpResponseStatus.OK,
                        requireNonNull(report.get())
                                .put("epoch", receipt.epoch())
                                .put("version", receipt.policyVersion())
                                .put("replicated", true)));
    }

    private CompletableFuture<ChangeCheck> checkChange(
            Node node, NetworkState state, Policy proposed, int maxRouteCount) {
        // A table that is complete after a scan may have been incomplete during it.
        List<RouterStatus> earlierRouters = services.getRouters(node.getAsn());
        return node.getVerifier()
                .previewPolicy(proposed, maxRouteCount)
                .thenCombineAsync(
                        PolicyAdvisor.create(node, States.getPolicy(state), services),
                        (preview, advisor) -> new ChangeCheck(
                                findPolicy(state),
                                proposed,
                                advisor,
                                preview,
                                Stream.concat(earlierRouters.stream(), services.getRouters(node.getAsn()).stream())
                                        .toList()));
    }

    /** Returns the report of a dry run, which has a {@code refusal} if the change needs {@code force}. */
    private static ObjectNode createPreviewReport(NetworkState state, ChangeCheck check, int maxRouteCount) {
        List<PolicyAdvisor.Exposure> exposures = check.advisor().findExposures(check.proposed());
        return addPreview(createReport(state, check.proposed(), true), check.preview())
                .put(REFUSAL_FIELD, check.findRefusal())
                .put("exposed_route_group_count", exposures.size())
                .putPOJO("exposed_route_groups", exposures.subList(0, Math.min(maxRouteCount, exposures.size())));
    }

    private static ObjectNode createReport(NetworkState state, Policy changed, boolean isDryRun) {
        Policy base = States.getPolicy(state);
        ObjectNode report = Json.MAPPER
                .createObjectNode()
                .put("asn", Asn.toLong(base.asn()))
                .put("epoch", state.getCommitment().getEpoch())
                .put("version", state.getPolicy().getVersion())
                .put("dry_run", isDryRun);
        report.set("changes", PolicyChange.compare(base, changed).toJson());
        ObjectNode counts = report.putObject("counts");
        for (PolicyList list : PolicyList.values()) {
            counts.put(list.getFieldName(), list.getAsns(changed).length);
        }
        return report;
    }

    private static ObjectNode addPreview(ObjectNode report, Verifier.Preview preview) {
        ArrayNode routes = report.put("watched_route_count", preview.watchedRouteCount())
                .put("changed_route_count", preview.changedRouteCount())
                .putArray("changed_routes");
        for (RouteChange route : preview.changes()) {
            routes.add(JsonValues.buildObject(generator -> {
                UpdateJson.writeRouteFields(generator, route.route());
                generator.writeStringField("before", Labels.format(route.before()));
                generator.writeStringField("after", Labels.format(route.after()));
                generator.writeBooleanField("leak_before", route.isLeakBefore());
                generator.writeBooleanField("leak_after", route.isLeakAfter());
            }));
        }
        return report;
    }
}
