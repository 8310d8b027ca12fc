package org.hopproof.cli.operator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.formats.text.PolicyList;
import picocli.CommandLine.Option;

/** The three neighbor lists as options. Each may be repeated, and takes ASNs separated by commas or spaces. */
final class ListOptions {
    @Option(
            names = {"--providers", "--provider"},
            arity = "1..*",
            paramLabel = "ASN",
            description = "Providers, separated by commas or spaces; 'none' is the empty list.")
    private List<String> providers = new ArrayList<>();

    @Option(
            names = {"--peers", "--peer"},
            arity = "1..*",
            paramLabel = "ASN",
            description = "Peers, likewise.")
    private List<String> peers = new ArrayList<>();

    @Option(
            names = {"--customers", "--customer"},
            arity = "1..*",
            paramLabel = "ASN",
            description = "Customers, likewise.")
    private List<String> customers = new ArrayList<>();

    /** As {@link #parseLists}, for lists that replace others: an empty argument, as from an unset variable, is an error. */
    Map<PolicyList, int[]> parseReplacements() {
        requireWords(PolicyList.PROVIDERS, providers);
        requireWords(PolicyList.PEERS, peers);
        requireWords(PolicyList.CUSTOMERS, customers);
        return parseLists();
    }

    private static void requireWords(PolicyList list, List<String> values) {
        if (values.stream().anyMatch(value -> value.matches("[,\\s]*"))) {
            throw new BadInputException(
                    "--" + list.getFieldName() + " has an empty argument; write 'none' for the empty list");
        }
    }

    /** Returns only the lists that the command line names. */
    Map<PolicyList, int[]> parseLists() {
        Map<PolicyList, int[]> lists = new EnumMap<>(PolicyList.class);
        putList(lists, PolicyList.PROVIDERS, providers);
        putList(lists, PolicyList.PEERS, peers);
        putList(lists, PolicyList.CUSTOMERS, customers);
        return lists;
    }

    private static void putList(Map<PolicyList, int[]> lists, PolicyList list, List<String> values) {
        if (values.isEmpty()) {
            return;
        }
        try {
            lists.put(
                    list,
                    Arrays.stream(String.join(",", values).split("[,\\s]+"))
                            .filter(word -> !word.isEmpty() && !word.equalsIgnoreCase("none"))
                            .mapToInt(Asn::parse)
                            .toArray());
        } catch (BadInputException e) {
            throw new BadInputException("--" + list.getFieldName() + ": " + e.getMessage(), e);
        }
    }
}
