package org.hopproof.prover.store;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.directory.Binary;

/**
 * The changes of a network's customers, as a last-writer-wins map that overrides the list in any commitment. They stay
 * out of the log, where their time would pair them with the customer's new epoch. Hosts that were cut off from each
 * other merge their maps, and so keep each other's changes. Immutable.
 *
 * @param stamps for each changed ASN, twice the time of its latest change, plus 1 if it is a customer
 */
public record CustomerEdits(Map<Integer, Long> stamps) {
    static final CustomerEdits NONE = new CustomerEdits(Map.of());

    private static boolean isCustomer(long stamp) {
        return (stamp & 1) != 0;
    }

    /** Returns {@code policy} with these changes; the same object if it already has them. */
    public Policy applyTo(Policy policy) {
        if (stamps.isEmpty()) {
            return policy;
        }
        int[] customers = IntStream.concat(
                        IntStream.of(policy.customers()).filter(asn -> !stamps.containsKey(asn)),
                        streamAsns().filter(asn -> isCustomer(stamps.getOrDefault(asn, 0L))))
                .sorted()
                .toArray();
        return Arrays.equals(customers, policy.customers())
                ? policy
                : new Policy(policy.asn(), policy.providers(), policy.peers(), customers);
    }

    /** Returns the edits that turn the customers of {@code base} into the sorted {@code customers}. */
    public CustomerEdits recordChange(Policy base, int[] customers, long wallMillis) {
        int[] before = applyTo(base).customers();
        Map<Integer, Long> changed = new HashMap<>(stamps);
        IntStream.concat(IntStream.of(before), IntStream.of(customers)).forEach(asn -> {
            boolean isCustomer = Arrays.binarySearch(customers, asn) >= 0;
            if (isCustomer != (Arrays.binarySearch(before, asn) >= 0)) {
                long millis = Math.max(wallMillis, stamps.getOrDefault(asn, 0L) / 2 + 1);
                changed.put(asn, 2 * millis + (isCustomer ? 1 : 0));
            }
        });
        return new CustomerEdits(changed);
    }

    /** Returns this object if {@code other} has nothing newer. */
    public CustomerEdits merge(CustomerEdits other) {
        Map<Integer, Long> merged = new HashMap<>(stamps);
        other.stamps.forEach((asn, stamp) -> merged.merge(asn, stamp, Math::max));
        return merged.equals(stamps) ? this : new CustomerEdits(merged);
    }

    private IntStream streamAsns() {
        return stamps.keySet().stream().mapToInt(Integer::intValue);
    }

    void writeTo(ByteBuf output) {
        output.writeInt(stamps.size());
        stamps.forEach((asn, stamp) -> output.writeInt(asn).writeLong(stamp));
    }

    static CustomerEdits readFrom(ByteBuf input) {
        Map<Integer, Long> stamps = new HashMap<>();
        for (int remaining = Binary.readCount(input); remaining > 0; remaining--) {
            stamps.put(input.readInt(), input.readLong());
        }
        return stamps.isEmpty() ? NONE : new CustomerEdits(stamps);
    }

    /** Omits the ASNs. */
    @Override
    public String toString() {
        return "CustomerEdits[]";
    }
}
