package org.hopproof.leaks.filter;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.hopproof.core.path.Update;
import org.hopproof.router.enforcement.EnforcedRouter;
import org.hopproof.router.enforcement.EnforcementRules;
import org.hopproof.router.enforcement.PrefixKey;
import org.hopproof.router.enforcement.RejectedRoute;
import org.hopproof.router.enforcement.RouterEnforcement;
import org.hopproof.router.facts.RouterInspection;

/** Stands for all filtering routers of a network: it passes on the rules, and reports their last inspections. */
record FilterReport(NetworkFilter filter) implements EnforcedRouter {
    @Override
    public CompletableFuture<Void> applyRules(EnforcementRules rules) {
        return filter.applyRules(rules);
    }

    @Override
    public List<RouterEnforcement> listStatuses() {
        return filter.getInspections().stream().map(RouterInspection::getStatus).toList();
    }

    @Override
    public CompletableFuture<List<RejectedRoute>> listRejectedRoutes(int firstIndex, int limit) {
        return CompletableFuture.supplyAsync(() -> {
            List<RejectedRoute> routes = new ArrayList<>();
            int skipCount = firstIndex;
            for (RouterInspection inspection : filter.getInspections()) {
                inspection
                        .streamRoutes()
                        .skip(skipCount)
                        .limit(limit - routes.size())
                        .forEach(route -> routes.add(inspection.createReport(route, firstIndex + routes.size())));
                RouterEnforcement status = inspection.getStatus();
                skipCount = Math.max(0, skipCount - status.leakCount() - status.exemptCount());
            }
            return routes;
        });
    }

    @Override
    public CompletableFuture<Map<Integer, RejectedRoute>> findRejectedRoutes(String session, List<Update> leaks) {
        return CompletableFuture.supplyAsync(() -> {
            Map<PrefixKey, List<Integer>> positionsByPrefix = IntStream.range(0, leaks.size())
                    .boxed()
                    .collect(Collectors.groupingBy(
                            position -> PrefixKey.create(leaks.get(position), leaks.get(position).prefixLength)));
            Map<Integer, RejectedRoute> found = new HashMap<>();
            for (RouterInspection inspection : filter.getInspections()) {
                inspection
                        .streamRoutes()
                        .filter(route -> route.group().session().equals(session))
                        .forEach(route -> {
                            for (int position : positionsByPrefix.getOrDefault(route.prefix(), List.of())) {
                                if (hasSamePath(route.group().route(), leaks.get(position))) {
                                    found.put(position, inspection.createReport(route, 0));
                                }
                            }
                        });
            }
            return found;
        });
    }

    private static boolean hasSamePath(Update first, Update second) {
        return first.role == second.role
                && Arrays.equals(first.path, 0, first.pathLength, second.path, 0, second.pathLength);
    }

    /** The leak tracker has the same routes, and is asked too. */
    @Override
    public CompletableFuture<Boolean> hasExemptRoute(EnforcementRules rules) {
        return CompletableFuture.completedFuture(false);
    }
}
