package org.hopproof.gateway.mrt;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.hopproof.core.path.Update;
import org.hopproof.gateway.bgp.message.ByteReader;
import org.hopproof.gateway.bgp.message.Family;
import org.hopproof.gateway.bgp.message.MalformedMessageException;
import org.hopproof.gateway.bgp.message.MessageHeader;
import org.hopproof.gateway.bgp.message.Prefixes;
import org.hopproof.gateway.bgp.message.UpdateEncoding;
import org.hopproof.gateway.bgp.message.UpdateParser;
import org.jspecify.annotations.Nullable;

/**
 * Reads the announced IPv4 and IPv6 unicast routes of an MRT stream (RFC 6396, with ADD-PATH from RFC 8050): BGP4MP
 * updates and both table dump versions. Withdrawals, state changes and other families are skipped. Not thread-safe.
 */
public final class MrtReader {
    public static final int HEADER_LENGTH = 12;
    public static final int MAX_RECORD_LENGTH = 16 << 20;

    public static final int TABLE_DUMP = 12;
    public static final int TABLE_DUMP_V2 = 13;
    public static final int BGP4MP = 16;
    public static final int BGP4MP_ET = 17;

    private static final int RIB_IPV4_UNICAST = 2;
    private static final int RIB_IPV6_UNICAST = 4;
    private static final int RIB_GENERIC = 6;
    private static final int RIB_IPV4_UNICAST_ADDPATH = 8;
    private static final int RIB_IPV6_UNICAST_ADDPATH = 10;

    private static final UpdateEncoding AS2 = new UpdateEncoding(false, 0, false);
    private static final UpdateEncoding AS4 = new UpdateEncoding(true, 0, false);
    private static final UpdateEncoding AS2_ADD_PATH = new UpdateEncoding(false, Family.ALL_MASK, false);
    private static final UpdateEncoding AS4_ADD_PATH = new UpdateEncoding(true, Family.ALL_MASK, false);

    private final InputStream input;
    private final UpdateParser parser = new UpdateParser();
    private final ByteReader record = new ByteReader();
    private final ByteReader field = new ByteReader();
    private final ByteReader tablePrefix = new ByteReader();
    private byte[] bytes = new byte[1 << 16];
    private long recordNumber;
    private @Nullable String error;

    private boolean isInUpdate;
    private Family tableFamily = Family.IPV4;
    private int tablePrefixLength;
    private int remainingEntryCount;
    private int entryHeaderLength;
    private boolean entriesHaveFourByteAsns;

    /** {@code input} should be buffered. */
    public MrtReader(InputStream input) {
        this.input = input;
    }

    /** Returns whether {@code start}, the first bytes of a stream, holds a record type that text cannot contain. */
    public static boolean matchesHeader(byte[] start) {
        int type = start.length < 6 ? 0 : ByteBuffer.wrap(start).getShort(4);
        return type == TABLE_DUMP || type == TABLE_DUMP_V2 || type == BGP4MP || type == BGP4MP_ET;
    }

    /**
     * Advances to the next route or malformed record, and returns false at the end of the stream.
     *
     * @throws EOFException if the stream ends inside a record
     * @throws MalformedMessageException if a record's length is implausible, so that no later record can be located
     */
    public boolean nextRoute() throws IOException {
        while (true) {
            if (isInUpdate && parser.nextAnnouncement()) {
                error = parser.getAttributeError();
                return true;
            }
            isInUpdate = false;
            int typeAndSubtype = 0;
            if (remainingEntryCount == 0) {
                if (!readHeader()) {
                    return false;
                }
                typeAndSubtype = readBody();
            }
            try {
                if (remainingEntryCount > 0) {
                    readTableEntry();
                    return true;
                }
                parseRecord(typeAndSubtype >>> 16, typeAndSubtype & 0xFFFF);
            } catch (MalformedMessageException e) {
                remainingEntryCount = 0;
                error = e.getMessage();
                return true;
            }
        }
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
            throw new MalformedMessageException(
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
            case TABLE_DUMP -> parseTableDump(Family.find(subtype, Family.UNICAST_SAFI));
            case TABLE_DUMP_V2 -> parseTableDumpV2(subtype);
            case BGP4MP -> parseMessage(subtype);
            case BGP4MP_ET -> {
                record.skip(4);
                parseMessage(subtype);
            }
            default -> {}
        }
    }

    private void parseMessage(int subtype) {
        // Subtypes 6, 7, 10 and 11 are the messages that the recording router sent.
        UpdateEncoding encoding = switch (subtype) {
            case 1, 6 -> AS2;
            case 4, 7 -> AS4;
            case 8, 10 -> AS2_ADD_PATH;
            case 9, 11 -> AS4_ADD_PATH;
            default -> null;
        };
        if (encoding == null) {
            return;
        }
        // The peer's ASN, the local ASN and the interface index precede the two addresses.
        record.skip((encoding.hasFourByteAsns() ? 8 : 4) + 2);
        int afi = record.readUnsignedShort();
        Family sessionFamily = Family.find(afi, Family.UNICAST_SAFI);
        if (sessionFamily == null) {
            throw new MalformedMessageException("BGP4MP address family " + afi + " is neither IPv4 nor IPv6");
        }
        record.skip(2 * sessionFamily.addressBitCount / 8);
        if (MessageHeader.readMessage(record, field) == MessageHeader.UPDATE) {
            parser.parseUpdate(field, encoding);
            isInUpdate = true;
        }
    }

    private void parseTableDump(@Nullable Family family) {
        if (family == null) {
            return;
        }
        int addressLength = family.addressBitCount / 8;
        record.skip(4);
        record.readField("prefix", addressLength, tablePrefix);
        tablePrefixLength = Prefixes.readPrefixLength(record, family);
        // The status, the time, the peer's address and its ASN precede the attributes.
        startTable(family, 1, 1 + 4 + addressLength + 2, false);
    }

    private void parseTableDumpV2(int subtype) {
        record.skip(4);
        Family family = switch (subtype) {
            case RIB_IPV4_UNICAST, RIB_IPV4_UNICAST_ADDPATH -> Family.IPV4;
            case RIB_IPV6_UNICAST, RIB_IPV6_UNICAST_ADDPATH -> Family.IPV6;
            case RIB_GENERIC -> Family.find(record.readUnsignedShort(), record.readUnsignedByte());
            default -> null;
        };
        if (family == null) {
            return;
        }
        tablePrefixLength = Prefixes.readPrefixLength(record, family);
        record.readField("prefix", Prefixes.getByteCount(tablePrefixLength), tablePrefix);
        // The peer index, the time and any path identifier precede an entry's attributes.
        startTable(family, record.readUnsignedShort(), 2 + 4 + (subtype >= RIB_IPV4_UNICAST_ADDPATH ? 4 : 0), true);
    }

    private void startTable(Family family, int entryCount, int headerLength, boolean hasFourByteAsns) {
        tableFamily = family;
        remainingEntryCount = entryCount;
        entryHeaderLength = headerLength;
        entriesHaveFourByteAsns = hasFourByteAsns;
    }

    private void readTableEntry() {
        remainingEntryCount--;
        record.skip(entryHeaderLength);
        parser.parseTableEntry(
                record.readField("path attributes", record.readUnsignedShort(), field), entriesHaveFourByteAsns);
        Prefixes.readAddress(field.copyRange("prefix", tablePrefix), tableFamily, tablePrefixLength, parser.getRoute());
        error = parser.getAttributeError();
    }
}
