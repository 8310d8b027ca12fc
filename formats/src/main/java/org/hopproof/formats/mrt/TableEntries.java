package org.hopproof.formats.mrt;

import org.hopproof.formats.bgp.ByteReader;
import org.hopproof.formats.bgp.Family;
import org.hopproof.formats.bgp.MalformedMessageException;
import org.hopproof.formats.bgp.Prefixes;
import org.hopproof.formats.bgp.UpdateParser;
import org.hopproof.formats.text.SkippedInput;
import org.jspecify.annotations.Nullable;

/** The routes of the current table record: TABLE_DUMP, TABLE_DUMP_V2 or BGP4MP_ENTRY. Not thread-safe. */
final class TableEntries {
    private static final int PEER_INDEX_TABLE = 1;
    private static final int RIB_IPV4_UNICAST = 2;
    private static final int RIB_IPV6_UNICAST = 4;
    private static final int RIB_GENERIC = 6;
    private static final int GEO_PEER_TABLE = 7;
    private static final int RIB_IPV4_UNICAST_ADDPATH = 8;
    private static final int RIB_IPV6_UNICAST_ADDPATH = 10;
    private static final int RIB_GENERIC_ADDPATH = 12;
    private static final int PEER_IPV6_FLAG = 1;
    private static final int PEER_AS4_FLAG = 2;
    private static final int TIME_LENGTH = 4;
    private static final int PATH_ID_LENGTH = 4;

    private final ByteReader record;
    private final SkippedInput skipped;
    private final ByteReader prefix = new ByteReader();
    private final ByteReader scratch = new ByteReader();
    private int[] peerAsns = {};
    private Family family = Family.IPV4;
    private int prefixLength;
    private int remainingCount;
    private boolean isVersion2;
    private int pathIdLength;
    private int peerAsn;

    /** @param record covers the unread part of each record in turn */
    TableEntries(ByteReader record, SkippedInput skipped) {
        this.record = record;
        this.skipped = skipped;
    }

    void startTableDump(int afi) {
        if (selectFamily(Family.find(afi, Family.UNICAST_SAFI))) {
            int addressLength = family.addressBitCount / 8;
            // The view and the sequence number.
            record.skip(4);
            record.readField("prefix", addressLength, prefix);
            prefixLength = Prefixes.readPrefixLength(record, family);
            // The status, the time and the peer's address.
            record.skip(1 + TIME_LENGTH + addressLength);
            startSingleEntry(record.readUnsignedShort());
        }
    }

    /** Starts a BGP4MP_ENTRY whose session header has been read. */
    void startBgp4mpEntry(int sessionPeerAsn) {
        // The view, the status and the time.
        record.skip(2 + 2 + TIME_LENGTH);
        if (selectFamily(Family.find(record.readUnsignedShort(), record.readUnsignedByte()))) {
            record.skip(record.readUnsignedByte());
            readPrefix();
            startSingleEntry(sessionPeerAsn);
        }
    }

    private void startSingleEntry(int entryPeerAsn) {
        peerAsn = entryPeerAsn;
        isVersion2 = false;
        remainingCount = 1;
    }

    void startTableDumpV2(int subtype) {
        if (subtype == PEER_INDEX_TABLE) {
            readPeerIndex();
            return;
        }
        if (subtype == GEO_PEER_TABLE) {
            return;
        }
        // The sequence number.
        record.skip(4);
        if (!selectFamily(
                switch (subtype) {
                    case RIB_IPV4_UNICAST, RIB_IPV4_UNICAST_ADDPATH -> Family.IPV4;
                    case RIB_IPV6_UNICAST, RIB_IPV6_UNICAST_ADDPATH -> Family.IPV6;
                    case RIB_GENERIC, RIB_GENERIC_ADDPATH ->
                        Family.find(record.readUnsignedShort(), record.readUnsignedByte());
                    default -> null;
                })) {
            return;
        }
        // The generic subtype has its path identifier before the prefix, the others in each entry (RFC 8050).
        record.skip(subtype == RIB_GENERIC_ADDPATH ? PATH_ID_LENGTH : 0);
        readPrefix();
        int entryCount = record.readUnsignedShort();
        pathIdLength = subtype == RIB_IPV4_UNICAST_ADDPATH || subtype == RIB_IPV6_UNICAST_ADDPATH ? PATH_ID_LENGTH : 0;
        if (!fillsRecord(entryCount)) {
            pathIdLength = PATH_ID_LENGTH - pathIdLength;
            if (!fillsRecord(entryCount)) {
                throw new MalformedMessageException("the " + entryCount + " entries do not fill the record, with or"
                        + " without ADD-PATH identifiers");
            }
        }
        isVersion2 = true;
        remainingCount = entryCount;
    }

    private boolean fillsRecord(int entryCount) {
        scratch.copyRange("table entries", record);
        int headerLength = 2 + TIME_LENGTH + pathIdLength;
        for (int index = 0; index < entryCount; index++) {
            if (scratch.getRemaining() < headerLength + 2) {
                return false;
            }
            scratch.skip(headerLength);
            int attributeLength = scratch.readUnsignedShort();
            if (attributeLength > scratch.getRemaining()) {
                return false;
            }
            scratch.skip(attributeLength);
        }
        return !scratch.hasRemaining();
    }

    private void readPeerIndex() {
        peerAsns = new int[0];
        // The collector's identifier and the view's name.
        record.skip(4);
        record.skip(record.readUnsignedShort());
        int[] asns = new int[record.readUnsignedShort()];
        for (int index = 0; index < asns.length; index++) {
            int flags = record.readUnsignedByte();
            record.skip(4 + ((flags & PEER_IPV6_FLAG) == 0 ? 4 : 16));
            asns[index] = record.readAsn((flags & PEER_AS4_FLAG) != 0);
        }
        peerAsns = asns;
    }

    private boolean selectFamily(@Nullable Family recordFamily) {
        if (recordFamily == null) {
            skipped.countItem(SkippedInput.OTHER_FAMILIES);
            return false;
        }
        family = recordFamily;
        return true;
    }

    private void readPrefix() {
        prefixLength = Prefixes.readPrefixLength(record, family);
        record.readField("prefix", Prefixes.getByteCount(prefixLength), prefix);
    }

    int[] getPeerAsns() {
        return peerAsns;
    }

    boolean hasEntry() {
        return remainingCount > 0;
    }

    /** Parses the next entry into the route of {@code parser} and returns its peer's ASN, or 0 if that is unknown. */
    int readEntry(UpdateParser parser) {
        remainingCount--;
        if (isVersion2) {
            int peerIndex = record.readUnsignedShort();
            peerAsn = peerIndex < peerAsns.length ? peerAsns[peerIndex] : 0;
            record.skip(TIME_LENGTH + pathIdLength);
        }
        parser.parseTableEntry(record.readField("path attributes", record.readUnsignedShort(), scratch), isVersion2);
        Prefixes.readAddress(scratch.copyRange("prefix", prefix), family, prefixLength, parser.getRoute());
        return peerAsn;
    }
}
