package org.hopproof.prover.state;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** Set operations on the record's lists of ASNs, which are sorted as signed ints. */
public final class AsnLists {
    private AsnLists() {}

    public static int[] toArray(List<Integer> asns) {
        return asns.stream().mapToInt(Integer::intValue).toArray();
    }

    public static List<Integer> toList(int[] asns) {
        return IntStream.of(asns).boxed().toList();
    }

    static boolean contains(List<Integer> sorted, int asn) {
        return Collections.binarySearch(sorted, asn) >= 0;
    }

    /** The arguments may be in any order. */
    public static List<Integer> computeUnion(List<Integer> first, List<Integer> second) {
        return toList(IntStream.concat(IntStream.of(toArray(first)), IntStream.of(toArray(second)))
                .sorted()
                .distinct()
                .toArray());
    }

    static List<Integer> computeDifference(int[] first, int[] sortedSecond) {
        return IntStream.of(first)
                .filter(asn -> Arrays.binarySearch(sortedSecond, asn) < 0)
                .boxed()
                .toList();
    }

    static List<Integer> computeSymmetricDifference(List<Integer> first, List<Integer> second) {
        int[] firstArray = toArray(first);
        int[] secondArray = toArray(second);
        return computeUnion(computeDifference(firstArray, secondArray), computeDifference(secondArray, firstArray));
    }
}
