package org.hopproof.formats.mrt;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Set;
import org.hopproof.core.crypto.SecretHash;
import org.hopproof.core.path.Update;
import org.hopproof.formats.bgp.ByteReader;
import org.hopproof.formats.bgp.Family;
import org.hopproof.formats.bgp.MalformedMessageException;
import org.hopproof.formats.bgp.MessageHeader;
import org.hopproof.formats.bgp.PathIdDetector;
import org.hopproof.formats.bgp.RouteDecoder;
import org.hopproof.formats.bgp.UpdateEncoding;
import org.hopproof.formats.bgp.UpdateParser;
import org.hopproof.formats.text.PrefixText;
import org.hopproof.formats.text.SkippedInput;
import org.jspecify.annotations.Nullable;

/**
 * Reads the announced IPv4 and IPv6 unicast routes of an MRT stream (RFC 6396, with ADD-PATH from RFC 8050): received
 * updates and table dumps, in their current and their deprecated types. Whatever else it holds is counted as skipped.
 * Not thread-safe.
 */
public final class MrtReader {
    public static final int HEADER_LENGTH = 12;
    public static final int MAX_RECORD_LENGTH = 16 << 20;

    public static final int TABLE_DUMP = 12;
    public static final int TABLE_DUMP_V2 = 13;
    public static final int BGP4MP = 16;
    public static final int BGP4MP_ET = 17;

    private static final int BGP = 5;
    private static final int BGP4PLUS = 9;
    private static final int BGP4PLUS_01 = 10;
    private static final int BGP_UPDATE = 1;
    private static final int BGP4MP_ENTRY = 2;
    private static final int MAX_SESSION_COUNT = 1 << 16;

    /** The record types of RFC 6396 from BGP on. Lower ones are control records, and match other binary files. */
    private static final Set<Integer> RECORD_TYPES = Set.of(5, 6, 7, 8, 9, 10, 11, 12, 13, 16, 17, 32, 33, 48, 49);

    private static final UpdateEncoding AS2 = new UpdateEncoding(false, 0, false);
    private static final UpdateEncoding AS4 = new UpdateEncoding(true, 0, false);
    private static final UpdateEncoding AS2_ADD_PATH = new UpdateEncoding(false, Family.ALL_MASK, false);
    private static final UpdateEncoding AS4_ADD_PATH = new UpdateEncoding(true, Family.ALL_MASK, false);

    private final InputStream input;
    private final UpdateParser parser = new UpdateParser();
    private final ByteReader record = new ByteReader();
    private final ByteReader field = new ByteReader();
    private final Long2ObjectMap<PathIdDetector> detectorsBySession = new Long2ObjectOpenHashMap<>();
    private final SkippedInput skipped;
    private final TableEntries table;
    private byte[] bytes = new byte[1 << 16];
    private long recordNumber;
    private @Nullable String error;
    private boolean isInUpdate;
    private int peerAsn;
    private int localAsn;

    /** {@code input} should be buffered. */
    public MrtReader(InputStream input, SkippedInput skipped) {
        this.input = input;
        this.skipped = skipped;
        table = new TableEntries(record, skipped);
    }

    /** Returns whether {@code start}, the first bytes of a stream, holds a record type, which UTF-8 text cannot. */
    public static boolean matchesHeader(byte[] start) {
        int type = start.length < 6 ? 0 : ByteBuffer.wrap(start).getShort(4);
        return RECORD_TYPES.contains(type);
    }

    /**
     * Advances to the next route or malformed record, and returns false at the end of the stream.
     *
     * @throws EOFException if the stream ends inside a record
     * @throws IOException if a record's length is implausible, so that no later record can be located
     */
    public boolean nextRoute() throws IOException {
        try {
            while (!(isInUpdate && parser.nextAnnouncement())) {
                isInUpdate = false;
                if (table.hasEntry()) {
                    localAsn = 0;
                    peerAsn = table.readEntry(parser);
                    break;
                }
                if (!readHeader()) {
                    return false;
                }
                int typeAndSubtype = readBody();
                parseRecord(typeAndSubtype >>> 16, typeAndSubtype & 0xFFFF);
            }
            String attributeError = parser.getAttributeError();
            error = attributeError == null ? null : PrefixText.format(getRoute()) + ": " + attributeError;
        } catch (MalformedMessageException e) {
            error = e.getMessage();
        }
        return true;
    }

    /** Returns the ASN that must lead the current path if the session is eBGP, or 0 when there is none. */
    public int getPeerAsn() {
        return peerAsn == RouteDecoder.AS_TRANS || parser.hasConfederationSegment() ? 0 : peerAsn;
    }

    /** Returns the ASN of the recording router, or 0 when the record does not state it. */
    public int getLocalAsn() {
        return localAsn;
    }

    /** Returns the ASNs of the last peer index, or none. Callers must not modify them. */
    public int[] getTablePeerAsns() {
        return table.getPeerAsns();
    }

    /** Returns the current route, which is reused, and undefined when there is an {@link #getError error}. */
    public Update getRoute() {
        return parser.getRoute();
    }

    public @Nullable String getError() {
        return error;
    }

    /** Returns the number of the current record, counted from 1. */
    public long getRecordNumber() {
        return recordNumber;
    }

    private boolean readHeader() throws IOException {
        int count = input.readNBytes(bytes, 0, HEADER_LENGTH);
        if (count == 0) {
            return false;
        }
        recordNumber++;
        checkComplete("header", count, HEADER_LENGTH);
        return true;
    }

    /** Reads the record that the header describes and returns its type and subtype, 16 bits each. */
    private int readBody() throws IOException {
        record.wrap("MRT header", bytes, HEADER_LENGTH).skip(4);
        int typeAndSubtype = record.readInt();
        int length = record.readInt();
        if (length < 0 || length > MAX_RECORD_LENGTH) {
            throw new IOException(
                    "record length " + Integer.toUnsignedString(length) + " exceeds the limit of " + MAX_RECORD_LENGTH);
        }
        if (length > bytes.length) {
            bytes = new byte[length];
        }
        checkComplete("body", input.readNBytes(bytes, 0, length), length);
        record.wrap("MRT record", bytes, length);
        return typeAndSubtype;
    }

    private static void checkComplete(String part, int actualLength, int expectedLength) throws EOFException {
        if (actualLength < expectedLength) {
            throw new EOFException(
                    "the record's " + part + " has " + actualLength + " of " + expectedLength + " bytes");
        }
    }

    private void parseRecord(int type, int subtype) {
        switch (type) {
            case BGP -> parseDeprecatedMessage(subtype, Family.IPV4);
            case BGP4PLUS, BGP4PLUS_01 -> parseDeprecatedMessage(subtype, Family.IPV6);
            case TABLE_DUMP -> table.startTableDump(subtype);
            case TABLE_DUMP_V2 -> table.startTableDumpV2(subtype);
            case BGP4MP -> parseBgp4mp(subtype);
            case BGP4MP_ET -> {
                record.skip(4);
                parseBgp4mp(subtype);
            }
            default ->
                skipped.countItem(
                        RECORD_TYPES.contains(type) ? "MRT records of type " + type : "MRT records of unknown types");
        }
    }

    /** These records name both ends and hold an UPDATE without its message header (RFC 6396, appendix B.2). */
    private void parseDeprecatedMessage(int subtype, Family sessionFamily) {
        if (subtype != BGP_UPDATE) {
            skipped.countItem("deprecated MRT records other than updates");
            return;
        }
        peerAsn = record.readUnsignedShort();
        record.skip(sessionFamily.addressBitCount / 8);
        localAsn = record.readUnsignedShort();
        record.skip(sessionFamily.addressBitCount / 8);
        startUpdate(record, AS2, null);
    }

    private void parseBgp4mp(int subtype) {
        switch (subtype) {
            case 0, 5 -> skipped.countItem(SkippedInput.SESSION_EVENTS);
            case 1 -> parseMessage(AS2);
            case 4 -> parseMessage(AS4);
            case 8 -> parseMessage(AS2_ADD_PATH);
            case 9 -> parseMessage(AS4_ADD_PATH);
            case 6, 7, 10, 11 -> skipped.countItem(SkippedInput.SENT_MESSAGES);
            case BGP4MP_ENTRY -> {
                readSession(false);
                table.startBgp4mpEntry(peerAsn);
            }
            default -> skipped.countItem("BGP4MP records of other subtypes");
        }
    }

    /** Reads the ASNs and addresses of both ends, and returns a hash of the addresses and the peer's ASN. */
    private long readSession(boolean hasFourByteAsns) {
        peerAsn = record.readAsn(hasFourByteAsns);
        localAsn = record.readAsn(hasFourByteAsns);
        // The interface index.
        record.skip(2);
        int afi = record.readUnsignedShort();
        Family sessionFamily = Family.find(afi, Family.UNICAST_SAFI);
        if (sessionFamily == null) {
            throw new MalformedMessageException("BGP4MP address family " + afi + " is neither IPv4 nor IPv6");
        }
        long hash = SecretHash.addWord(0, peerAsn);
        for (int bitCount = 0; bitCount < 2 * sessionFamily.addressBitCount; bitCount += Long.SIZE) {
            hash = SecretHash.addWord(hash, record.readLong());
        }
        return hash;
    }

    private void parseMessage(UpdateEncoding encoding) {
        long sessionHash = readSession(encoding.hasFourByteAsns());
        if (MessageHeader.readMessage(record, field) != MessageHeader.UPDATE) {
            skipped.countItem(SkippedInput.SESSION_EVENTS);
            return;
        }
        if (detectorsBySession.size() == MAX_SESSION_COUNT) {
            detectorsBySession.clear();
        }
        long key = SecretHash.addWord(sessionHash, encoding.addPathFamilies());
        startUpdate(field, encoding, detectorsBySession.computeIfAbsent(key, unused -> new PathIdDetector()));
    }

    private void startUpdate(ByteReader body, UpdateEncoding encoding, @Nullable PathIdDetector detector) {
        parser.parseUpdate(body, encoding, detector);
        while (parser.nextWithdrawal()) {
            skipped.countItem(SkippedInput.WITHDRAWALS);
        }
        if (parser.hasOtherFamily()) {
            skipped.countItem(SkippedInput.OTHER_FAMILIES);
        }
        isInUpdate = true;
    }
}
