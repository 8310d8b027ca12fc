package org.hopproof.prover.store;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.hopproof.core.policy.Policy;
import org.hopproof.net.Binary;

/**
 * The changes of a network's customers, as a last-writer-wins map that overrides the list in any commitment. They stay
 * out of the log, where their time would pair them with the customer's new epoch. Hosts merge their maps, which
 * hold only changes that the {@link InSyncSet} has confirmed or the log has accepted. Immutable.
 *
 * <p>The time of a change is logical: the {@linkplain #computeTerm term}, then the epoch, then a count. No clock orders changes.
 *
 * @param versions for each changed ASN, twice the time of its latest change, plus 1 if it is a customer. The version of AS0
 *     marks the latest replacement of the whole list, which voids all earlier versions. That of the network's own ASN,
 *     which is never a customer, marks the latest change of any kind
 */
public record CustomerEdits(Map<Integer, Long> versions) {
    public static final CustomerEdits NONE = new CustomerEdits(Map.of());

    /** The key whose version marks a replacement of the whole list. */
    public static final int WHOLE_LIST = 0;

    /** For each position in a network's list of hosts, a reserved ASN; see {@link #markOrigin}. */
    private static final int[] ORIGIN_ASNS = {23_456, 65_535, -1};

    private static final int FENCE_SHIFT = 42;

    /** Above the wall time in milliseconds that version 0.3.0 puts below the fence. */
    private static final long LOGICAL_TIME_FLAG = 1L << 41;

    private static final int EPOCH_SHIFT = 17;
    private static final long MAX_EPOCH = (1 << 24) - 2;
    private static final long MAX_FENCE = (1 << 20) - 1;

    /** A forced recovery that loses this many takeovers may leave later changes with an earlier time. */
    private static final int TERMS_PER_GENERATION = 1 << 12;

    /**
     * Returns the term of a change under {@code fence}. A forced recovery lowers the fence, but raises the log's
     * {@code generation}, so the term of every later change is above those of the lost fences. In generation 0 the term is
     * the fence, as in version 0.3.0.
     */
    public static int computeTerm(int generation, int fence) {
        return (int) Math.min((long) generation * TERMS_PER_GENERATION + fence, MAX_FENCE);
    }

    private static boolean isCustomer(long version) {
        return (version & 1) != 0;
    }

    /** Returns {@code policy} with these changes; the same object if it already has them. */
    public Policy applyTo(Policy policy) {
        if (versions.isEmpty()) {
            return policy;
        }
        long minVersion = getVersion(WHOLE_LIST);
        int[] customers = IntStream.concat(
                        IntStream.of(policy.customers()).filter(asn -> minVersion == 0 && !versions.containsKey(asn)),
                        streamAsns().filter(asn -> isCustomer(getVersion(asn)) && getVersion(asn) > minVersion))
                .sorted()
                .toArray();
        return Arrays.equals(customers, policy.customers())
                ? policy
                : new Policy(policy.asn(), policy.providers(), policy.peers(), customers);
    }

    private long getVersion(int asn) {
        return versions.getOrDefault(asn, 0L);
    }

    /** Returns the time of the latest change, or 0. */
    public long getLatestTime() {
        return versions.values().stream()
                .mapToLong(version -> version / 2)
                .max()
                .orElse(0);
    }

    /** Returns whether every change has a term below those of {@code generation}. */
    public boolean precedesGeneration(int generation) {
        return getLatestTime() >>> FENCE_SHIFT < computeTerm(generation, 0);
    }

    /** Returns a lower bound of the committer's fence at the latest change, or 0. */
    int getLatestFence() {
        return (int) (getLatestTime() >>> FENCE_SHIFT) % TERMS_PER_GENERATION;
    }

    /**
     * Returns these edits with the change from the customers of {@code before} to those of {@code after}.
     *
     * @param namedAsns recorded even if they do not differ, since another host may have changed them; may include {@link #WHOLE_LIST}
     * @param epoch the epoch in which the change takes effect
     */
    public CustomerEdits recordChange(Policy before, Policy after, IntStream namedAsns, int term, int epoch) {
        long time = Math.max(
                Math.min(term, MAX_FENCE) << FENCE_SHIFT
                        | LOGICAL_TIME_FLAG
                        | Math.min(epoch, MAX_EPOCH) << EPOCH_SHIFT,
                getLatestTime() + 1);
        IntStream differing = IntStream.concat(IntStream.of(before.customers()), IntStream.of(after.customers()))
                .filter(asn -> hasCustomer(before, asn) != hasCustomer(after, asn));
        Map<Integer, Long> changed = new HashMap<>(versions);
        IntStream.concat(IntStream.of(after.asn()), IntStream.concat(differing, namedAsns))
                .forEach(asn -> changed.put(asn, 2 * time + (hasCustomer(after, asn) ? 1 : 0)));
        return new CustomerEdits(changed);
    }

    /**
     * Like {@link #recordChange}, for a change that gives the whole list.
     *
     * @param isUpgraded whether all hosts understand {@link #WHOLE_LIST}
     */
    public CustomerEdits recordReplacement(Policy before, Policy after, boolean isUpgraded, int term, int epoch) {
        IntStream namedAsns = IntStream.concat(
                IntStream.of(after.customers()), isUpgraded ? IntStream.of(WHOLE_LIST) : IntStream.empty());
        return recordChange(before, after, namedAsns, term, epoch);
    }

    /**
     * Returns these edits with their latest change also recorded for an ASN that only the host at {@code hostPosition}
     * names. Beside a host of version 0.3.0, or if a forced recovery has not exceeded the lost generation, a lost change
     * of another host may have a later time for all other ASNs, and would seem to {@linkplain #includes include} this change.
     *
     * @param after the policy after the change, which decides whether that ASN is a customer, as for any other
     * @param hostPosition -1 without a standby
     */
    public CustomerEdits markOrigin(Policy after, int hostPosition) {
        if (hostPosition < 0) {
            return this;
        }
        int asn = ORIGIN_ASNS[hostPosition];
        return merge(new CustomerEdits(Map.of(asn, 2 * getLatestTime() + (hasCustomer(after, asn) ? 1 : 0))));
    }

    private static boolean hasCustomer(Policy policy, int asn) {
        return Arrays.binarySearch(policy.customers(), asn) >= 0;
    }

    /** Merges the edits of a host of version 0.2.0, whose times lack the fence, so that no replacement voids them. */
    public CustomerEdits mergeLegacy(CustomerEdits other) {
        Map<Integer, Long> raised = new HashMap<>(other.versions);
        raised.replaceAll((asn, version) ->
                version > getVersion(asn) ? Math.max(version, getVersion(WHOLE_LIST) + (version & 1)) : version);
        return merge(new CustomerEdits(raised));
    }

    /** Returns whether {@code other} has nothing newer. */
    public boolean includes(CustomerEdits other) {
        return other.versions.entrySet().stream().allMatch(entry -> entry.getValue() <= getVersion(entry.getKey()));
    }

    /** Returns this object if it {@link #includes} {@code other}. */
    public CustomerEdits merge(CustomerEdits other) {
        if (includes(other)) {
            return this;
        }
        Map<Integer, Long> merged = new HashMap<>(versions);
        other.versions.forEach((asn, version) -> merged.merge(asn, version, Math::max));
        return new CustomerEdits(merged);
    }

    private IntStream streamAsns() {
        return versions.keySet().stream().mapToInt(Integer::intValue);
    }

    public void writeTo(ByteBuf output) {
        output.writeInt(versions.size());
        versions.forEach((asn, version) -> output.writeInt(asn).writeLong(version));
    }

    public static CustomerEdits readFrom(ByteBuf input) {
        Map<Integer, Long> versions = new HashMap<>();
        for (int remaining = Binary.readCount(input); remaining > 0; remaining--) {
            versions.put(input.readInt(), input.readLong());
        }
        return versions.isEmpty() ? NONE : new CustomerEdits(versions);
    }

    /** Omits the ASNs. */
    @Override
    public String toString() {
        return "CustomerEdits[]";
    }
}
