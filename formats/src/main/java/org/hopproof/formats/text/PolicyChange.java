package org.hopproof.formats.text;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.EnumMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.core.policy.Policy;
import org.hopproof.net.Json;

/**
 * An edit of a policy. Each list is replaced, then shortened, then extended; a list that the change does not name
 * stays as it is. Applying a change twice gives the same policy, so a client may retry it. Not thread-safe.
 *
 * <p>JSON fields: {@code providers} replaces, {@code remove_providers} and {@code add_providers} edit, and likewise
 * for peers and customers.
 */
public final class PolicyChange {
    /** The field that marks a policy as read while other hosts of its network were unreachable. */
    private static final String UNREACHABLE_HOSTS = "unreachable_hosts";

    private static final int[] EMPTY = {};

    private final Map<PolicyList, int[]> replaced = new EnumMap<>(PolicyList.class);
    private final Map<PolicyList, int[]> removed = new EnumMap<>(PolicyList.class);
    private final Map<PolicyList, int[]> added = new EnumMap<>(PolicyList.class);

    /** Returns the change that replaces every list with that of {@code policy}. */
    public static PolicyChange replaceAll(Policy policy) {
        PolicyChange change = new PolicyChange();
        for (PolicyList list : PolicyList.values()) {
            change.set(list, list.getAsns(policy));
        }
        return change;
    }

    /** Returns the additions and removals that turn {@code before} into {@code after}. */
    public static PolicyChange compare(Policy before, Policy after) {
        PolicyChange change = new PolicyChange();
        for (PolicyList list : PolicyList.values()) {
            change.add(list, subtract(list.getAsns(after), list.getAsns(before)));
            change.remove(list, subtract(list.getAsns(before), list.getAsns(after)));
        }
        return change;
    }

    private static int[] subtract(int[] asns, int[] excluded) {
        IntSet excludedSet = new IntOpenHashSet(excluded);
        return IntStream.of(asns).filter(asn -> !excludedSet.contains(asn)).toArray();
    }

    public PolicyChange set(PolicyList list, int... asns) {
        replaced.put(list, asns);
        return this;
    }

    public PolicyChange add(PolicyList list, int... asns) {
        return extendEntry(added, list, asns);
    }

    public PolicyChange remove(PolicyList list, int... asns) {
        return extendEntry(removed, list, asns);
    }

    private PolicyChange extendEntry(Map<PolicyList, int[]> entries, PolicyList list, int[] asns) {
        if (asns.length > 0) {
            entries.merge(
                    list,
                    asns,
                    (first, second) -> IntStream.concat(IntStream.of(first), IntStream.of(second))
                            .toArray());
        }
        return this;
    }

    public int[] getAdded(PolicyList list) {
        return added.getOrDefault(list, EMPTY);
    }

    public int[] getRemoved(PolicyList list) {
        return removed.getOrDefault(list, EMPTY);
    }

    public boolean isReplaced(PolicyList list) {
        return replaced.containsKey(list);
    }

    public boolean isEmpty() {
        return replaced.isEmpty() && removed.isEmpty() && added.isEmpty();
    }

    /** @throws BadInputException if the resulting lists contradict each other */
    public Policy apply(Policy policy) {
        return new Policy(
                policy.asn(),
                applyToList(PolicyList.PROVIDERS, policy),
                applyToList(PolicyList.PEERS, policy),
                applyToList(PolicyList.CUSTOMERS, policy));
    }

    private int[] applyToList(PolicyList list, Policy policy) {
        IntArrayList asns =
                new IntArrayList(subtract(replaced.getOrDefault(list, list.getAsns(policy)), getRemoved(list)));
        asns.addElements(asns.size(), getAdded(list));
        return asns.toIntArray();
    }

    /**
     * Reads a change to the policy of {@code owner}. An unknown field is an error, because ignoring a misspelled
     * list would commit a policy that the operator did not intend.
     */
    public static PolicyChange read(JsonNode object, int owner) {
        if (!object.isObject()) {
            throw new BadInputException("expected an object with providers, peers or customers");
        }
        PolicyChange change = new PolicyChange();
        for (Map.Entry<String, JsonNode> field : object.properties()) {
            switch (field.getKey()) {
                case "asn" -> checkOwner(JsonValues.readAsn("asn", field.getValue()), owner);
                case "epoch",
                        "version",
                        "member" -> {} // Present in `policy show --json` and in a line of a policies file.
                case UNREACHABLE_HOSTS -> {
                    if (object.hasNonNull(PolicyList.CUSTOMERS.getFieldName())) {
                        throw new BadInputException("the policy was read while a host was unreachable, so setting its"
                                + " customers could undo a change made there; read it again once that host is back, or"
                                + " check customers and delete " + UNREACHABLE_HOSTS);
                    }
                }
                default -> change.readList(field.getKey(), field.getValue());
            }
        }
        return change;
    }

    private static void checkOwner(int asn, int owner) {
        if (asn != owner) {
            throw new BadInputException("the policy is for " + Asn.format(asn) + ", not for " + Asn.format(owner));
        }
    }

    private void readList(String field, JsonNode value) {
        for (PolicyList list : PolicyList.values()) {
            String name = list.getFieldName();
            if (field.equals(name)) {
                if (!value.isNull()) {
                    set(list, JsonValues.readAsns(field, value));
                }
                return;
            } else if (field.equals("add_" + name)) {
                add(list, JsonValues.readAsns(field, value));
                return;
            } else if (field.equals("remove_" + name)) {
                remove(list, JsonValues.readAsns(field, value));
                return;
            }
        }
        throw new BadInputException(
                "unknown field '" + JsonValues.abbreviate(field) + "'; the lists are providers, peers and customers");
    }

    public ObjectNode toJson() {
        ObjectNode object = Json.MAPPER.createObjectNode();
        putLists(object, "", replaced);
        putLists(object, "add_", added);
        putLists(object, "remove_", removed);
        return object;
    }

    private static void putLists(ObjectNode object, String fieldPrefix, Map<PolicyList, int[]> lists) {
        lists.forEach((list, asns) -> object.set(fieldPrefix + list.getFieldName(), JsonValues.toSortedArray(asns)));
    }
}
