package org.hopproof.formats.bgp;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.hopproof.core.crypto.SecretHash;
import org.hopproof.core.crypto.Secrets;
import org.hopproof.core.path.Update;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes an UPDATE's attributes without decoding them. It computes a keyed digest of 128 bits over all of them, except
 * for the prefixes that MP_REACH_NLRI and MP_UNREACH_NLRI carry. A receiver that has seen {@link UpdateParser} accept
 * attributes with that digest needs only the prefixes. It refers to the message's bytes. Not thread-safe.
 */
public final class UpdateScanner {
    /** The family and the length of the next hop. */
    private static final int REACH_HEADER_LENGTH = 4;

    private static final int PAIR_BYTES = 2 * Long.BYTES;
    private static final int BLOCK_BYTES = 1024;
    private static final byte[] BLOCK_KEY = Secrets.generateBytes(BLOCK_BYTES);
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

    private final PrefixList prefixes = new PrefixList();
    private final ByteReader attributes = new ByteReader();
    private boolean isIpv6;
    private boolean isMultiprotocol;

    /** Two {@link SecretHash} chains over the same words, from different states. */
    private long digestHigh;

    private long digestLow;

    /**
     * Scans the bytes after the message header, without advancing {@code body}. Returns whether the message announces one
     * list of prefixes of a {@link Family} and withdraws none. The digest is also set for any other message whose attributes
     * are well-formed.
     */
    public boolean scanUpdate(ByteReader body) {
        byte[] bytes = body.getBuffer();
        int end = body.getPosition() + body.getRemaining();
        if (body.getRemaining() < 2 * Short.BYTES) {
            return false;
        }
        int withdrawnLength = readShort(bytes, body.getPosition());
        int start = body.getPosition() + 2 * Short.BYTES + withdrawnLength;
        int attributeEnd = start > end ? start : start + readShort(bytes, start - Short.BYTES);
        if (attributeEnd > end) {
            return false;
        }
        attributes.copyRange("path attributes", body, start, attributeEnd - start);
        prefixes.input.copyRange("NLRI", body, attributeEnd, end - attributeEnd);
        isIpv6 = false;
        isMultiprotocol = false;
        return scanAttributes(bytes, start, attributeEnd) && withdrawnLength == 0 && prefixes.input.hasRemaining();
    }

    private boolean scanAttributes(byte[] bytes, int start, int end) {
        digestHigh = 0;
        digestLow = 1;
        boolean hasOneList = true;
        int unhashedStart = start;
        for (int offset = start; offset < end; ) {
            int valueStart = offset + ((bytes[offset] & AttributeType.Flags.EXTENDED_LENGTH) == 0 ? 3 : 4);
            if (valueStart > end) {
                return false;
            }
            int code = bytes[offset + 1];
            int valueEnd =
                    valueStart + (valueStart - offset == 3 ? bytes[offset + 2] & 0xFF : readShort(bytes, offset + 2));
            if (valueEnd > end) {
                return false;
            }
            if (code == AttributeType.MP_REACH_NLRI.code || code == AttributeType.MP_UNREACH_NLRI.code) {
                hashRange(bytes, unhashedStart, offset, bytes[offset] & ~AttributeType.Flags.EXTENDED_LENGTH & 0xFF);
                hasOneList &= code == AttributeType.MP_REACH_NLRI.code && scanReach(bytes, valueStart, valueEnd);
                unhashedStart = valueEnd;
            }
            offset = valueEnd;
        }
        hashRange(bytes, unhashedStart, end, -1);
        return hasOneList;
    }

    /** Returns whether MP_REACH_NLRI has the only list of announced prefixes so far. */
    private boolean scanReach(byte[] bytes, int start, int end) {
        if (end - start < REACH_HEADER_LENGTH) {
            return false;
        }
        Family family = Family.find(readShort(bytes, start), bytes[start + 2] & 0xFF);
        // A reserved byte follows the next hop.
        int listStart = start + REACH_HEADER_LENGTH + (bytes[start + 3] & 0xFF) + 1;
        if (family == null || listStart > end) {
            return false;
        }
        hashRange(bytes, start, listStart, -2);
        boolean isOnlyList = !isMultiprotocol && !prefixes.input.hasRemaining();
        prefixes.input.copyRange("NLRI", attributes, listStart, end - listStart);
        isIpv6 = family == Family.IPV6;
        isMultiprotocol = true;
        return isOnlyList;
    }

    /** The length and {@code tag} precede the bytes, so that different sequences of ranges have different words. */
    private void hashRange(byte[] bytes, int start, int end, int tag) {
        addWord((long) tag << Integer.SIZE | (end - start));
        if (end - start < PAIR_BYTES) {
            long word = 0;
            for (int offset = start; offset < end; offset++) {
                word = word << Byte.SIZE | Byte.toUnsignedLong(bytes[offset]);
                if (offset == end - 1 || offset == start + Long.BYTES - 1) {
                    addWord(word);
                }
            }
            return;
        }
        for (int blockStart = start; blockStart < end; blockStart += BLOCK_BYTES) {
            hashBlock(bytes, blockStart, Math.min(end, blockStart + BLOCK_BYTES));
        }
    }

    /**
     * Compresses a block to 128 bits with NH, the universal hash of UMAC (RFC 4418), whose multiplications do not wait for each
     * other. An incomplete last pair of words starts earlier, so the range must have {@link #PAIR_BYTES} before {@code end}.
     */
    private void hashBlock(byte[] bytes, int start, int end) {
        long lowSum = 0;
        long highSum = 0;
        for (int keyOffset = 0; keyOffset < end - start; keyOffset += PAIR_BYTES) {
            int offset = Math.min(start + keyOffset, end - PAIR_BYTES);
            long first = (long) WORD.get(bytes, offset) + (long) WORD.get(BLOCK_KEY, keyOffset);
            long second =
                    (long) WORD.get(bytes, offset + Long.BYTES) + (long) WORD.get(BLOCK_KEY, keyOffset + Long.BYTES);
            lowSum += first * second;
            highSum += Math.multiplyHigh(first, second);
        }
        addWord(lowSum);
        addWord(highSum);
    }

    private void addWord(long word) {
        digestHigh = SecretHash.addWord(digestHigh, word);
        digestLow = SecretHash.addWord(digestLow, word);
    }

    private static int readShort(byte[] bytes, int offset) {
        return (bytes[offset] & 0xFF) << Byte.SIZE | (bytes[offset + 1] & 0xFF);
    }

    public long getDigestHigh() {
        return digestHigh;
    }

    public long getDigestLow() {
        return digestLow;
    }

    /** This and the following methods require that {@link #scanUpdate} has returned true. */
    public Family getFamily() {
        return isIpv6 ? Family.IPV6 : Family.IPV4;
    }

    /** Returns whether the prefixes are in MP_REACH_NLRI. */
    public boolean isMultiprotocol() {
        return isMultiprotocol;
    }

    /** Sets the prefix of {@code target} to the first one as {@code encoding} declares it. Returns false if that is malformed. */
    public boolean peekPrefix(UpdateEncoding encoding, Update target) {
        return prefixes.peekPrefix(getFamily(), encoding, target);
    }

    /**
     * Returns the announced prefixes. With a {@code detector}, they decide whether they have path identifiers.
     *
     * @throws MalformedMessageException if they cannot be determined
     */
    public PrefixList openPrefixes(UpdateEncoding encoding, @Nullable PathIdDetector detector) {
        prefixes.check(getFamily(), encoding, detector);
        return prefixes;
    }

    /** Has {@code parser} decode the attributes, which must be well-formed with 4-byte ASNs. Consumes them. */
    public void parseAttributes(UpdateParser parser) {
        parser.parseTableEntry(attributes, true);
    }
}
