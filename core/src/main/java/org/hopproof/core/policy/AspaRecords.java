package org.hopproof.core.policy;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.hopproof.core.verdict.Answer;
import org.jspecify.annotations.Nullable;

/** Public ASPA records: the providers that each customer has published in the RPKI. Immutable. */
public final class AspaRecords {
    public static final AspaRecords EMPTY = of(Map.of());

    private final Map<Integer, int[]> providersByCustomer = new HashMap<>();

    private AspaRecords() {}

    /** Copies the records. An empty array, or one that holds only AS 0, attests that the customer has no provider. */
    public static AspaRecords of(Map<Integer, int[]> providersByCustomer) {
        AspaRecords records = new AspaRecords();
        providersByCustomer.forEach((customer, providers) -> records.providersByCustomer.put(
                customer, IntStream.of(providers).sorted().distinct().toArray()));
        return records;
    }

    public int getSize() {
        return providersByCustomer.size();
    }

    /** Returns what the record of {@code customer} says about {@code subject}, or {@link Answer#NONE} without a record. */
    public Answer getAnswer(int customer, int subject) {
        int[] providers = providersByCustomer.get(customer);
        if (providers == null) {
            return Answer.NONE;
        }
        return Arrays.binarySearch(providers, subject) >= 0 ? Answer.PROVIDER : Answer.NOT_PROVIDER;
    }

    /** Returns the providers in the record of {@code customer}, without AS 0, or null without a record. */
    public int @Nullable [] findProviders(int customer) {
        int[] providers = providersByCustomer.get(customer);
        return providers == null
                ? null
                : IntStream.of(providers).filter(asn -> asn != 0).toArray();
    }

    /** Returns the customers whose record was added, removed or changed since {@code older}. */
    public int[] findChangedCustomers(AspaRecords older) {
        Set<Integer> customers = new HashSet<>(providersByCustomer.keySet());
        customers.addAll(older.providersByCustomer.keySet());
        return customers.stream()
                .filter(asn -> !Arrays.equals(providersByCustomer.get(asn), older.providersByCustomer.get(asn)))
                .mapToInt(Integer::intValue)
                .toArray();
    }
}
