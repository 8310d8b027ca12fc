package org.hopproof.benchmarks;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.IntStream;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.policy.Relation;
import org.hopproof.core.proof.Proofs;
import org.hopproof.core.proof.ShapeRanking;
import org.hopproof.core.proof.TreeShape;
import org.hopproof.formats.input.InputRecord;
import org.hopproof.formats.input.UpdateReader;
import org.hopproof.lab.topology.InternetTable;
import org.hopproof.lab.topology.RoutePlanner;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.TopologyFiles;
import org.hopproof.lab.topology.UpdatePlan;

/**
 * Prints the mean length of a full table's sealed answers under several shapes. The shapes come from the tables of five
 * random networks or from the as-rel file, and the lengths from the tables of other networks. A table needs the customer's
 * answer about each provider link, and both answers about a peering. Arguments: an as-rel file, a seed, and any
 * route tables, each of which gives a further shape.
 */
public final class ProofSizeBenchmark {
    private static final int TRAINING_TABLE_COUNT = 5;
    private static final int TEST_TABLE_COUNT = 20;

    private final Topology topology;
    private final RoutePlanner planner;

    private ProofSizeBenchmark(Topology topology, long seed) {
        this.topology = topology;
        planner = new RoutePlanner(topology, seed, 0);
    }

    public static void main(String[] arguments) throws IOException {
        long seed = Long.parseLong(arguments[1]);
        List<Path> tableFiles = Arrays.stream(arguments).skip(2).map(Path::of).toList();
        new ProofSizeBenchmark(TopologyFiles.readAsRel(Path.of(arguments[0])), seed)
                .printSizes(new Random(seed), tableFiles);
    }

    private void printSizes(Random random, List<Path> tableFiles) throws IOException {
        int[] verifiers = random.ints(0, topology.getSize())
                .filter(index -> topology.getPolicy(index).providers().length > 0)
                .distinct()
                .limit(TRAINING_TABLE_COUNT + TEST_TABLE_COUNT)
                .toArray();
        List<int[]> tables = Arrays.stream(verifiers, TRAINING_TABLE_COUNT, verifiers.length)
                .parallel()
                .mapToObj(this::findSubjects)
                .toList();
        printSize("no shape", new ShapeRanking(), tables);
        ShapeRanking ranking = new ShapeRanking();
        for (int index = 0; index < TRAINING_TABLE_COUNT; index++) {
            UpdatePlan table = planTable(verifiers[index]);
            Update update = new Update();
            for (int route = 0; route < table.getSize(); route++) {
                table.readUpdate(route, update);
                ranking.addPath(update.path, update.pathLength);
            }
            printSize("paths of " + (index + 1) + " tables", ranking, tables);
        }
        ShapeRanking linkRanking = new ShapeRanking();
        for (Policy policy : topology.getMemberPolicies()) {
            IntStream.of(policy.providers()).forEach(provider -> linkRanking.addProviderLink(provider, policy.asn()));
        }
        printSize("as-rel links", linkRanking, tables);
        for (Path file : tableFiles) {
            printSize(file.toString(), rankTableFile(file), tables);
        }
    }

    private static ShapeRanking rankTableFile(Path file) throws IOException {
        ShapeRanking ranking = new ShapeRanking();
        try (UpdateReader reader = UpdateReader.open(file)) {
            for (InputRecord record = new InputRecord(); reader.readRecord(record); ) {
                if (record.error == null && !record.update.hasAsSet) {
                    ranking.addPath(record.update.path, record.update.pathLength);
                }
            }
        }
        return ranking;
    }

    private UpdatePlan planTable(int verifier) {
        return new InternetTable(planner, verifier).planRoutes(false);
    }

    /** Returns the subject's directory index for each answer that the table of {@code verifier} needs. */
    private int[] findSubjects(int verifier) {
        LongSet answers = new LongOpenHashSet();
        planTable(verifier).collectLinks().forEach(link -> {
            addAnswer(answers, (int) (link >>> Integer.SIZE), (int) link);
            addAnswer(answers, (int) link, (int) (link >>> Integer.SIZE));
        });
        return answers.longStream().mapToInt(answer -> (int) answer).toArray();
    }

    private void addAnswer(LongSet answers, int prover, int subject) {
        if (topology.getPolicy(topology.findIndex(prover)).getRelation(subject) != Relation.CUSTOMER) {
            answers.add((long) prover << Integer.SIZE | topology.findIndex(subject));
        }
    }

    private void printSize(String name, ShapeRanking ranking, List<int[]> tables) {
        TreeShape shape =
                TreeShape.create(1, ranking.rankAsns(asn -> topology.findIndex(asn) >= 0), topology::findIndex);
        long[] tierCounts = new long[TreeShape.TIER_COUNT];
        long totalLength = 0;
        double maxMean = 0;
        for (int[] subjects : tables) {
            long length = 0;
            for (int subjectIndex : subjects) {
                int position = shape.findPosition(subjectIndex, topology.getSize());
                tierCounts[TreeShape.getTier(position)]++;
                length += Proofs.getLength(position);
            }
            totalLength += length;
            maxMean = Math.max(maxMean, (double) length / Math.max(1, subjects.length));
        }
        double answerCount = (double) Arrays.stream(tierCounts).sum();
        System.out.printf(
                Locale.ROOT,
                "%s: %.1f bytes, worst table %.1f; %.0f answers a table; tiers %s%n",
                name,
                totalLength / answerCount,
                maxMean,
                answerCount / tables.size(),
                Arrays.stream(tierCounts)
                        .mapToObj(count -> String.format(Locale.ROOT, "%.1f%%", 100 * count / answerCount))
                        .toList());
    }
}
