package org.hopproof.benchmarks;

import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.TopologyGenerator;
import org.hopproof.lab.topology.UpdatePlan;

/** Prints the providers and paths of {@link WarmVerdictBenchmark} as decimal numbers, for openbgpd/driver.c. */
public final class TableExport {
    private static final int NETWORK_COUNT = 40_000;

    private TableExport() {}

    public static void main(String[] arguments) {
        Topology topology = TopologyGenerator.generate(NETWORK_COUNT, 1);
        PrintWriter output = new PrintWriter(System.out, false, StandardCharsets.US_ASCII);
        // OpenBGPD takes the records in descending order.
        List<Policy> policies = topology.getMemberPolicies().stream()
                .sorted(Comparator.comparingLong(policy -> -Integer.toUnsignedLong(policy.asn())))
                .toList();
        output.println(policies.size());
        output.println(policies.stream()
                .mapToInt(policy -> getProviders(policy).length)
                .sum());
        for (Policy policy : policies) {
            output.println(Integer.toUnsignedString(policy.asn()));
            printAsns(output, getProviders(policy));
        }
        UpdatePlan table = WarmVerdictBenchmark.planTable(topology);
        Update update = new Update();
        output.println(table.getSize());
        for (int index = 0; index < table.getSize(); index++) {
            table.readUpdate(index, update);
            printAsns(output, Arrays.copyOf(update.path, update.pathLength));
        }
        output.flush();
    }

    /** Returns the providers in unsigned order. AS0 stands for none. */
    private static int[] getProviders(Policy policy) {
        return policy.providers().length == 0
                ? new int[1]
                : Arrays.stream(policy.providers())
                        .mapToLong(Integer::toUnsignedLong)
                        .sorted()
                        .mapToInt(asn -> (int) asn)
                        .toArray();
    }

    private static void printAsns(PrintWriter output, int[] asns) {
        output.println(asns.length);
        Arrays.stream(asns).mapToObj(Integer::toUnsignedString).forEach(output::println);
    }
}
