package org.hopproof.lab.collusion;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.hopproof.core.path.Role;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.policy.Relation;
import org.hopproof.gateway.http.ApiClient;
import org.hopproof.lab.collusion.CollusionReport.LockOut;
import org.hopproof.lab.collusion.CollusionReport.Outcome;
import org.hopproof.lab.collusion.CollusionReport.Share;
import org.hopproof.lab.topology.UpdatePlan;
import org.hopproof.node.budget.BudgetReport;
import org.hopproof.node.budget.BudgetSettings;
import org.hopproof.node.transport.Question;

/** Spends budgets in order to deny service, under the default settings. It leaves every budget of the lab spent. */
final class LockOutExperiment {
    /** The fewest members whose own limits always add up to the shared one. */
    private static final int COLLUDER_COUNT = 8;

    private static final int SUBJECT_COUNT = 64;

    private final Testbed testbed;
    private final HonestTraffic traffic;

    LockOutExperiment(Testbed testbed, HonestTraffic traffic) {
        this.testbed = testbed;
        this.traffic = traffic;
    }

    LockOut run() throws IOException {
        for (Target target : testbed.targets) {
            target.resetBudget(BudgetSettings.DEFAULT);
        }
        Outcome baseline = traffic.send(traffic.planRoutes(), false);

        Target hub = testbed.getHub();
        UpdatePlan forged = planForgedRoutes(hub);
        traffic.send(forged, false);
        String hubStatus = hub.operator().get("budget", BudgetReport.class).status();
        Outcome forgedWithoutTokens = traffic.send(traffic.planRoutesVia(hub), false);
        Outcome forgedWithTokens = traffic.send(traffic.planRoutesVia(hub), true);
        hub.resetBudget(BudgetSettings.DEFAULT);

        UpdatePlan established = traffic.planRoutes();
        Share providersLearned = spendBudgets(testbed.topology.getMemberPolicies());
        Outcome withoutTokens = traffic.send(traffic.planRoutes(), false);
        Outcome withTokens = traffic.send(traffic.planRoutes(), true);
        spendBudgets(establishPublicLinks(established));
        return new LockOut(
                baseline,
                forged.getSize(),
                hubStatus,
                forgedWithoutTokens,
                forgedWithTokens,
                COLLUDER_COUNT,
                providersLearned,
                withoutTokens,
                traffic.send(established, false),
                withTokens);
    }

    /** Plans paths on which the hub has neighbors that it does not have, as a route collector's feed could deliver. */
    private UpdatePlan planForgedRoutes(Target hub) {
        int[] relays = IntStream.of(testbed.members)
                .limit(COLLUDER_COUNT)
                .map(testbed.topology::findIndex)
                .toArray();
        int[] origins = IntStream.of(testbed.shuffleNonNeighbors(hub))
                .limit(SUBJECT_COUNT)
                .toArray();
        int[] verifiers = IntStream.range(0, origins.length)
                .map(index -> relays[index % relays.length])
                .toArray();
        return new UpdatePlan(testbed.topology, verifiers, new int[origins.length], (index, update) -> {
            update.role = Role.OBSERVER;
            update.addAsn(hub.getAsn());
            update.addAsn(origins[index]);
        });
    }

    /**
     * Resets the networks whose answers {@code plan} needs, and makes those of its links public that enough members'
     * tables contain. Returns those networks.
     */
    private List<Policy> establishPublicLinks(UpdatePlan plan) throws IOException {
        Map<Integer, Set<Integer>> subjectsByProver = new TreeMap<>();
        for (int index = 0; index < plan.getSize(); index++) {
            int[] hops = HonestTraffic.readHops(plan, index);
            for (int hop = 1; hop < hops.length; hop++) {
                addNeededAnswer(subjectsByProver, hops[hop - 1], hops[hop]);
                addNeededAnswer(subjectsByProver, hops[hop], hops[hop - 1]);
            }
        }
        for (Map.Entry<Integer, Set<Integer>> entry : subjectsByProver.entrySet()) {
            new ApiClient(testbed.lab.getProfile(entry.getKey())).post("budget/reset", null, BudgetReport.class);
            entry.getValue().forEach(subject -> testbed.replayTableQuestions(entry.getKey(), subject));
        }
        return subjectsByProver.keySet().stream().map(testbed::getPolicy).toList();
    }

    /** Only a leak needs a provider's answer about its customer, and leaks are too rare to make a link public. */
    private void addNeededAnswer(Map<Integer, Set<Integer>> subjectsByProver, int prover, int subject) {
        if (testbed.getPolicy(prover).getRelation(subject) != Relation.CUSTOMER) {
            subjectsByProver.computeIfAbsent(prover, key -> new TreeSet<>()).add(subject);
        }
    }

    /** Asks each network about the largest providers, then about small networks. Returns the provider links found. */
    private Share spendBudgets(List<Policy> policies) {
        int[] ranking = testbed.largestProviders;
        long learnedCount = 0;
        for (int step = 0; step < 2 * SUBJECT_COUNT; step++) {
            int subject = ranking[step < SUBJECT_COUNT ? step : ranking.length - step];
            List<Question> questions = new ArrayList<>();
            for (Policy policy : policies) {
                questions.add(
                        testbed.client.createQuestion(testbed.members[step % COLLUDER_COUNT], policy.asn(), subject));
            }
            learnedCount += testbed.client.askAll(questions, QuestionClient.DEFAULT_WINDOW).stream()
                    .filter(Coalition::isProvider)
                    .count();
        }
        return new Share(
                learnedCount,
                policies.stream().mapToLong(policy -> policy.providers().length).sum());
    }
}
