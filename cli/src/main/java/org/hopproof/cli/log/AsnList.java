package org.hopproof.cli.log;

import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.io.IOException;
import java.nio.file.Path;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.formats.input.TextLines;
import org.hopproof.log.directory.Directory;

/** Collects distinct ASNs from lines that each hold one ASN, a range such as {@code 64496-64511}, or an as-rel link. */
final class AsnList {
    private final IntLinkedOpenHashSet asns = new IntLinkedOpenHashSet();

    void addFile(Path file) throws IOException {
        TextLines.parseFile(file, this::addLine);
    }

    void addLine(String line) {
        String content = TextLines.removeComment(line);
        String[] columns = content.split("\\|", -1);
        String[] bounds = content.split("-", -1);
        if (columns.length >= 3) {
            addAsn(Asn.parse(columns[0]));
            addAsn(Asn.parse(columns[1]));
        } else if (bounds.length == 2 && !bounds[0].isBlank()) {
            long first = Asn.toLong(Asn.parse(bounds[0]));
            long last = Asn.toLong(Asn.parse(bounds[1]));
            if (first > last) {
                throw new BadInputException("range '" + content + "' ends before it starts");
            }
            for (long asn = first; asn <= last; asn++) {
                addAsn(Asn.fromLong(asn));
            }
        } else {
            addAsn(Asn.parse(content));
        }
    }

    private void addAsn(int asn) {
        if (asn == 0) {
            throw new BadInputException("AS0 cannot be listed");
        }
        if (asns.add(asn) && asns.size() > Directory.MAX_SIZE) {
            throw new BadInputException("the directory holds at most " + Directory.MAX_SIZE + " ASNs");
        }
    }

    int[] toArray() {
        return asns.toIntArray();
    }
}
