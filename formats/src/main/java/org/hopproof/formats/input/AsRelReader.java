package org.hopproof.formats.input;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.core.policy.Policy;
import org.hopproof.formats.text.JsonValues;

/**
 * Reads CAIDA's as-rel format: {@code provider|customer|-1} and {@code peer|peer|0}. Tabs, commas, semicolons or spaces
 * may separate the columns. Further columns are ignored, and mutual transit is two {@code -1} lines. Not thread-safe.
 */
public final class AsRelReader {
    private static final Pattern SEPARATOR = Pattern.compile(" *[|,;\\t] *| +");

    private static final Pattern ASN_START = Pattern.compile("(?i)(?:AS)?\\d");
    private static final Pattern HEADER = Pattern.compile("(?i)<?provider[^|]*\\|<?customer.*");

    private record Neighbors(IntSet providers, IntSet peers, IntSet customers) {}

    private final Int2ObjectMap<Neighbors> neighborsByAsn = new Int2ObjectLinkedOpenHashMap<>();

    /** Returns the policy of every ASN in {@code file}, which may be compressed. */
    public static List<Policy> readPolicies(Path file) throws IOException {
        AsRelReader reader = new AsRelReader();
        TextLines.parseFile(file, reader::parseLine);
        return reader.getPolicies();
    }

    /** Adds the link of one line. Blank lines, comments and repeated links are ignored. */
    public void parseLine(String line) {
        String content = TextLines.removeComment(line).replace("\"", "");
        if (content.isEmpty()) {
            return;
        }
        String[] columns = SEPARATOR.split(content, 4);
        if (columns.length < 3) {
            throw new BadInputException("'" + JsonValues.abbreviate(content)
                    + "' is not a link; expected provider|customer|-1 or peer|peer|0");
        }
        if (neighborsByAsn.isEmpty()
                && !ASN_START.matcher(columns[0]).lookingAt()
                && !ASN_START.matcher(columns[1]).lookingAt()) {
            if (!HEADER.matcher(columns[0] + "|" + columns[1]).matches()) {
                throw new BadInputException(
                        "the header row '" + JsonValues.abbreviate(content)
                                + "' does not name provider and then customer; put the columns in that order, or delete the row");
            }
            return;
        }
        addLink(Asn.parse(columns[0]), Asn.parse(columns[1]), columns[2].strip());
    }

    private void addLink(int firstAsn, int secondAsn, String relationship) {
        boolean isPeering = relationship.equals("0");
        if (!isPeering && !relationship.equals("-1")) {
            throw new BadInputException("relationship '" + relationship + "' is neither -1 (transit) nor 0 (peering)");
        }
        if (firstAsn == 0 || secondAsn == 0) {
            throw new BadInputException("AS0 cannot have a link");
        }
        if (firstAsn == secondAsn) {
            throw new BadInputException(Asn.format(firstAsn) + " is linked to itself");
        }
        Neighbors first = getNeighbors(firstAsn);
        Neighbors second = getNeighbors(secondAsn);
        boolean hasTransit = first.providers.contains(secondAsn) || first.customers.contains(secondAsn);
        if (isPeering ? hasTransit : first.peers.contains(secondAsn)) {
            throw new BadInputException(
                    Asn.format(firstAsn) + " and " + Asn.format(secondAsn) + " have both a peering and a transit link");
        }
        (isPeering ? first.peers : first.customers).add(secondAsn);
        (isPeering ? second.peers : second.providers).add(firstAsn);
    }

    private Neighbors getNeighbors(int asn) {
        return neighborsByAsn.computeIfAbsent(
                asn, unused -> new Neighbors(new IntOpenHashSet(2), new IntOpenHashSet(2), new IntOpenHashSet(2)));
    }

    /** Returns the policies in order of each ASN's first occurrence. */
    public List<Policy> getPolicies() {
        return neighborsByAsn.int2ObjectEntrySet().stream()
                .map(entry -> new Policy(
                        entry.getIntKey(),
                        entry.getValue().providers.toIntArray(),
                        entry.getValue().peers.toIntArray(),
                        entry.getValue().customers.toIntArray()))
                .toList();
    }
}
