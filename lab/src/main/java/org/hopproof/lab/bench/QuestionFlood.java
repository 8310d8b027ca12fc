package org.hopproof.lab.bench;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Role;
import org.hopproof.lab.topology.RoutingGraph;
import org.hopproof.lab.topology.Shuffles;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.UpdatePlan;
import org.hopproof.lab.workload.Workload.Operation;

/**
 * Makes real verifiers ask distinct questions, with observer paths that each consist of one real link. Links are drawn
 * uniformly, so a network is asked in proportion to its neighbor count. The rate is in questions per second.
 */
final class QuestionFlood {
    private static final int MIN_VERIFIER_COUNT = 1_000;

    /** A path of one hop gives no hint of its direction, so a verifier asks both ends. */
    private static final int QUESTIONS_PER_LINK = 2;

    private record Link(int sender, int receiver) {}

    private QuestionFlood() {}

    static void run(BenchRun run) throws IOException {
        run.runCases((name, variant, rate) -> {
            int hotNetwork = run.findTopMember(policy -> policy.peers().length);
            Link[] links = variant.equals("hot-network")
                    ? listPeerings(run.planner.getGraph(), hotNetwork, peer -> true)
                            .toArray(Link[]::new)
                    : listLinks(run.planner.getGraph());
            if (links.length == 0) {
                throw new BadInputException("the topology has no link for the variant '" + variant + "'");
            }
            double seconds = run.parameters.getDurationSeconds();
            UpdatePlan plan = planFlood(run, links, rate * seconds);
            Phase phase = new Phase(run, name, List.of(Traffic.of("links", plan, Operation.VERIFY, seconds)));
            phase.sums.put("verifiers", plan.getVerifiers().count());
            return phase::run;
        });
    }

    private static Stream<Link> listPeerings(RoutingGraph graph, int network, IntPredicate peerFilter) {
        return IntStream.of(graph.getPeers(network)).filter(peerFilter).mapToObj(peer -> new Link(network, peer));
    }

    /** Lists each link once, mutual transit included. */
    private static Link[] listLinks(RoutingGraph graph) {
        return IntStream.range(0, graph.getSize())
                .boxed()
                .flatMap(network -> Stream.concat(
                        listPeerings(graph, network, peer -> peer > network),
                        IntStream.of(graph.getProviders(network))
                                .filter(provider -> provider > network || !graph.isProvider(network, provider))
                                .mapToObj(provider -> new Link(network, provider))))
                .toArray(Link[]::new);
    }

    /** Gives each verifier a window of one random order of the links, so that none of its questions repeats. */
    private static UpdatePlan planFlood(BenchRun run, Link[] links, double questionCount) {
        int[] order = IntStream.range(0, links.length).toArray();
        Shuffles.shufflePrefix(order, order.length, run.planner.createRandom(-1, 2));
        double questionsPerVerifier = QUESTIONS_PER_LINK * (double) links.length;
        int[] verifiers = run.takeRouters(
                (int) Math.max(MIN_VERIFIER_COUNT, Math.ceil(2 * questionCount / questionsPerVerifier)));
        int[] local = run.keepLocal(verifiers);
        int[] offsets = IntStream.of(local)
                .map(verifier -> run.planner.createRandom(verifier, -2).nextInt(links.length))
                .toArray();

        int[] plannedCounts = new int[local.length];
        double quota = questionCount / verifiers.length;
        IntArrayList updateVerifiers = new IntArrayList();
        IntArrayList updateLinks = new IntArrayList();
        for (int step = 0; step < Math.min(links.length, 2 * quota); step++) {
            for (int slot = 0; slot < local.length; slot++) {
                int linkIndex = order[(offsets[slot] + step) % links.length];
                Link link = links[linkIndex];
                if (plannedCounts[slot] < quota && link.sender != local[slot] && link.receiver != local[slot]) {
                    plannedCounts[slot] += QUESTIONS_PER_LINK;
                    updateVerifiers.add(local[slot]);
                    updateLinks.add(linkIndex);
                }
            }
        }
        Topology topology = run.topology;
        int[] prefixes = updateLinks
                .intStream()
                .map(linkIndex -> run.planner.getPrefixTable().getFirstPrefix(links[linkIndex].sender))
                .toArray();
        return new UpdatePlan(topology, updateVerifiers.toIntArray(), prefixes, (index, update) -> {
            Link link = links[updateLinks.getInt(index)];
            update.role = Role.OBSERVER;
            update.addAsn(topology.getAsn(link.receiver));
            update.addAsn(topology.getAsn(link.sender));
        });
    }
}
