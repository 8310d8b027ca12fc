package org.hopproof.prover.budget;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.LinkTokens;
import org.jspecify.annotations.Nullable;

/**
 * A network's link tokens as large communities ({@code a:b:c}). Secret: it lists every neighbor.
 *
 * @param overlapEnd when the tokens of the previous key stop working (RFC 3339), or null if none works
 */
public record LinkTokenList(long asn, @Nullable String overlapEnd, List<Link> links) {
    /**
     * The communities to attach to routes received from, and sent to, one neighbor. The second halves are null unless
     * the network's sealing is enabled.
     */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record Link(
            long neighbor,
            String importCommunity,
            String exportCommunity,
            @Nullable String importSecondCommunity,
            @Nullable String exportSecondCommunity) {}

    static LinkTokenList of(
            int asn, int[] neighbors, long[] firstHalves, long @Nullable [] secondHalves, long overlapEndMillis) {
        return new LinkTokenList(
                Asn.toLong(asn),
                overlapEndMillis == 0
                        ? null
                        : Instant.ofEpochSecond(overlapEndMillis / 1000).toString(),
                IntStream.range(0, neighbors.length)
                        .mapToObj(index -> new Link(
                                Asn.toLong(neighbors[index]),
                                formatCommunity(asn, LinkTokens.IMPORT_MARKER, firstHalves[index]),
                                formatCommunity(asn, LinkTokens.EXPORT_MARKER, firstHalves[index]),
                                secondHalves == null
                                        ? null
                                        : formatCommunity(asn, LinkTokens.IMPORT_SECOND_MARKER, secondHalves[index]),
                                secondHalves == null
                                        ? null
                                        : formatCommunity(asn, LinkTokens.EXPORT_SECOND_MARKER, secondHalves[index])))
                        .sorted(Comparator.comparingLong(Link::neighbor))
                        .toList());
    }

    private static String formatCommunity(int asn, int marker, long token) {
        return Integer.toUnsignedString(asn) + ":" + Integer.toUnsignedString(LinkTokens.getLocalData1(marker, token))
                + ":" + Integer.toUnsignedString(LinkTokens.getLocalData2(token));
    }

    /** Omits the links, so that they cannot reach a log file by accident. */
    @Override
    public String toString() {
        return "LinkTokenList[AS" + asn + "]";
    }
}
