package org.hopproof.lab.topology;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.io.OutputStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.core.policy.Policy;
import org.hopproof.formats.input.AsRelReader;
import org.hopproof.formats.input.TextLines;
import org.hopproof.formats.text.JsonLines;
import org.hopproof.formats.text.PolicyJson;

/** Reads and writes a {@link Topology} as CAIDA as-rel or as a policies file (JSON Lines). */
public final class TopologyFiles {
    private record PolicyLine(Policy policy, boolean isMember, boolean hasCustomers) {}

    private TopologyFiles() {}

    /** Reads an as-rel file. Every ASN in it is a member. */
    public static Topology readAsRel(Path file) throws IOException {
        return requireMember(file, new Topology(AsRelReader.readPolicies(file)));
    }

    /** Reads a policies file. Where a line omits {@code customers}, they are the networks that list it as provider. */
    public static Topology readPolicies(Path file) throws IOException {
        Map<Integer, PolicyLine> lines = new LinkedHashMap<>();
        TextLines.parseJsonFile(file, object -> {
            PolicyLine line = parsePolicyLine(object);
            if (lines.put(line.policy.asn(), line) != null) {
                throw new BadInputException(Asn.format(line.policy.asn()) + " already has a policy on an earlier line");
            }
        });
        Int2ObjectMap<IntList> derivedCustomers = deriveCustomers(lines.values());
        List<Policy> members = new ArrayList<>();
        List<Policy> nonMembers = new ArrayList<>();
        for (PolicyLine line : lines.values()) {
            Policy policy = line.policy;
            if (!line.hasCustomers) {
                IntList customers = derivedCustomers.getOrDefault(policy.asn(), IntList.of());
                policy = new Policy(policy.asn(), policy.providers(), policy.peers(), customers.toIntArray());
            }
            (line.isMember ? members : nonMembers).add(policy);
        }
        return requireMember(file, new Topology(members, nonMembers));
    }

    private static PolicyLine parsePolicyLine(ObjectNode object) {
        JsonNode member = object.path("member");
        if (object.hasNonNull("member") && !member.isBoolean()) {
            throw new BadInputException("member: " + member + " is neither true nor false");
        }
        boolean isMember = !member.isBoolean() || member.booleanValue();
        if (!isMember && !object.hasNonNull("providers")) {
            object.putArray("providers");
        }
        return new PolicyLine(PolicyJson.read(object), isMember, object.hasNonNull("customers"));
    }

    private static Int2ObjectMap<IntList> deriveCustomers(Collection<PolicyLine> lines) {
        Int2ObjectMap<IntList> customers = new Int2ObjectOpenHashMap<>();
        for (PolicyLine line : lines) {
            for (int provider : line.policy.providers()) {
                customers
                        .computeIfAbsent(provider, unused -> new IntArrayList())
                        .add(line.policy.asn());
            }
        }
        return customers;
    }

    private static Topology requireMember(Path file, Topology topology) {
        if (topology.getMemberCount() == 0) {
            throw new BadInputException(file + ": the file has no member network");
        }
        return topology;
    }

    /** Writes a file from which {@link #readPolicies} restores {@code topology} exactly. */
    public static void writePolicies(Topology topology, Path file) throws IOException {
        try (OutputStream output = Files.newOutputStream(file);
                JsonGenerator generator = JsonLines.createGenerator(output)) {
            generator.disable(JsonGenerator.Feature.FLUSH_PASSED_TO_STREAM);
            for (int index = 0; index < topology.getSize(); index++) {
                ObjectNode line = PolicyJson.toJson(topology.getPolicy(index));
                generator.writeTree(topology.isMember(index) ? line : line.put("member", false));
                JsonLines.endLine(generator);
            }
        }
    }

    /** Writes the links of {@code topology}. The format cannot hold membership or a one-sided peering. */
    public static void writeAsRel(Topology topology, Path file) throws IOException {
        RoutingGraph graph = new RoutingGraph(topology);
        try (Writer writer = Files.newBufferedWriter(file)) {
            writer.write("# provider|customer|-1 or peer|peer|0\n");
            for (int index = 0; index < topology.getSize(); index++) {
                String firstColumn = Asn.toLong(topology.getAsn(index)) + "|";
                for (int customer : graph.getCustomers(index)) {
                    writer.write(firstColumn + Asn.toLong(topology.getAsn(customer)) + "|-1\n");
                }
                for (int peer : graph.getPeers(index)) {
                    if (peer > index) {
                        writer.write(firstColumn + Asn.toLong(topology.getAsn(peer)) + "|0\n");
                    }
                }
            }
        }
    }
}
