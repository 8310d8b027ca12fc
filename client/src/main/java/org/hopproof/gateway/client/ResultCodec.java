package org.hopproof.gateway.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.hopproof.core.crypto.Sha256.INT;
import static org.hopproof.core.crypto.Sha256.LONG;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.ArrayList;
import java.util.List;
import org.hopproof.core.verdict.Evidence;
import org.hopproof.core.verdict.HopType;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;

/** The wire form of a {@link Result}. Neither direction allocates unless there is a detail text or evidence. */
public final class ResultCodec {
    private static final int HEAD_LENGTH = 6;
    private static final int HOP_LENGTH = 9;
    private static final int DETAIL_FLAG = 1;
    private static final int EVIDENCE_FLAG = 2;
    private static final int LEAK_PROVEN_FLAG = 4;
    private static final int LACKS_TOKEN_FLAG = 8;
    private static final int ASPA_FLAG = 16;
    private static final int LEAK_HELD_FLAG = 32;

    /** A frame's header and three ids. */
    private static final int MAX_PREFIX_LENGTH = 20;

    private static final int MAX_DETAIL_CHARACTERS = 1024;
    private static final Verdict[] VERDICTS = Verdict.values();
    private static final Reason[] REASONS = Reason.values();
    private static final int HOP_CODE_LIMIT = HopType.values().length << 4;

    private ResultCodec() {}

    /** Appends {@code result} in the newest version. */
    public static void writeResult(ByteBuf output, Result result) {
        byte[] bytes = getStagingArray(result);
        output.writeBytes(bytes, 0, putFixedPart(bytes, 0, Frames.VERSION, result));
        writeVariablePart(output, result);
    }

    /** Appends a RESULT, ROUTE_RESULT or VERDICT_CHANGE frame, with those of the three ids that its type has. */
    public static void writeFrame(
            ByteBuf output, int version, int type, int sessionId, int requestId, long routeId, Result result) {
        byte[] bytes = getStagingArray(result);
        int length = putFrame(bytes, 0, version, type, sessionId, requestId, routeId, result);
        output.writeBytes(bytes, 0, length);
        if (hasVariablePart(result)) {
            int start = output.writerIndex() - length;
            writeVariablePart(output, result);
            Frames.endFrame(output, start, type);
        }
    }

    /** Returns whether {@code result} has a detail text or evidence, which only {@link #writeFrame} writes. */
    public static boolean hasVariablePart(Result result) {
        return result.detail != null || !result.evidence.isEmpty();
    }

    /** Returns the most bytes that {@link #putFrame} writes for {@code result}. */
    public static int getMaxFixedLength(Result result) {
        return MAX_PREFIX_LENGTH + HEAD_LENGTH + getHopsLength(result.hopCount, true);
    }

    /** Like {@link #writeFrame}, without the variable part, into {@code bytes} at {@code start}. Returns the frame's end. */
    public static int putFrame(
            byte[] bytes, int start, int version, int type, int sessionId, int requestId, long routeId, Result result) {
        INT.set(bytes, start + Frames.HEADER_LENGTH, sessionId);
        int offset = start + Frames.HEADER_LENGTH + Integer.BYTES;
        if (type != Frames.VERDICT_CHANGE) {
            INT.set(bytes, offset, requestId);
            offset += Integer.BYTES;
        }
        if (type != Frames.RESULT) {
            LONG.set(bytes, offset, routeId);
            offset += Long.BYTES;
        }
        int end = putFixedPart(bytes, offset, version, result);
        INT.set(bytes, start, type << 24 | (end - start - Frames.HEADER_LENGTH));
        return end;
    }

    private static byte[] getStagingArray(Result result) {
        return StagingArray.getArray(getMaxFixedLength(result));
    }

    private static int getHopsLength(int hopCount, boolean hasAspaAnswers) {
        return hopCount == 0 ? 0 : Integer.BYTES + hopCount * (Integer.BYTES + HOP_LENGTH + (hasAspaAnswers ? 1 : 0));
    }

    /** Writes everything before the detail text, and returns the offset after it. */
    private static int putFixedPart(byte[] bytes, int start, int version, Result result) {
        int flags = (result.detail == null ? 0 : DETAIL_FLAG) | (result.evidence.isEmpty() ? 0 : EVIDENCE_FLAG);
        Reason reason = result.reason;
        if (version > 1) {
            flags |= (result.leakProven ? LEAK_PROVEN_FLAG : 0)
                    | (result.leakHeld ? LEAK_HELD_FLAG : 0)
                    | (result.lacksLinkToken ? LACKS_TOKEN_FLAG : 0)
                    | (result.hasAspaAnswers ? ASPA_FLAG : 0);
        } else if (reason == Reason.NEIGHBOR_UNLISTED) {
            reason = Reason.ROLE_CONFLICT;
        }
        int hopCount = result.hopCount;
        INT.set(
                bytes,
                start,
                result.verdict.ordinal() << 24 | reason.ordinal() << 16 | result.rampCheck.ordinal() << 8 | flags);
        bytes[start + 4] = (byte) (hopCount >> 8);
        bytes[start + 5] = (byte) hopCount;
        int offset = StagingArray.putInts(bytes, start + HEAD_LENGTH, result.asns, hopCount == 0 ? 0 : hopCount + 1);
        for (int hop = 0; hop < hopCount; hop++, offset += HOP_LENGTH) {
            // An epoch without an answer is undefined in the reused result, and is sent as 0.
            byte code = result.hopCodes[hop];
            bytes[offset] = code;
            INT.set(bytes, offset + 1, (code & 0x3) == 0 ? 0 : result.getSenderEpoch(hop));
            INT.set(bytes, offset + 5, (code & 0xC) == 0 ? 0 : result.getReceiverEpoch(hop));
        }
        for (int hop = 0; (flags & ASPA_FLAG) != 0 && hop < hopCount; hop++) {
            bytes[offset++] = (byte) result.getAspaCode(hop);
        }
        return offset;
    }

    private static void writeVariablePart(ByteBuf output, Result result) {
        String detail = result.detail;
        if (detail != null) {
            writeBlock(
                    output,
                    detail.substring(0, Math.min(detail.length(), MAX_DETAIL_CHARACTERS))
                            .getBytes(UTF_8));
        }
        if (!result.evidence.isEmpty()) {
            writeEvidence(output, result.evidence);
        }
    }

    private static void writeEvidence(ByteBuf output, List<Evidence> proofs) {
        output.writeShort(proofs.size());
        for (Evidence proof : proofs) {
            byte[] peerKey = proof.peerKey();
            output.writeInt(proof.asn()).writeInt(proof.epoch()).writeInt(proof.subject());
            writeBlock(output, proof.opening());
            writeBlock(output, peerKey == null ? new byte[0] : peerKey);
        }
    }

    private static void writeBlock(ByteBuf output, byte[] block) {
        output.writeShort(block.length).writeBytes(block);
    }

    /** Decodes the bytes from the reader index to {@code end}; throws a runtime exception if they are malformed. */
    public static void readResult(ByteBuf input, int end, Result result) {
        int start = input.readerIndex();
        readResult(StagingArray.copyRange(input.readerIndex(end), start, end), 0, end - start, result);
    }

    /** Decodes {@code bytes} from {@code start} to {@code end}; throws a runtime exception if they are malformed. */
    static void readResult(byte[] bytes, int start, int end, Result result) {
        checkEnd(start + HEAD_LENGTH <= end);
        int head = (int) INT.get(bytes, start);
        int hopCount = (int) INT.get(bytes, start + 2) & 0xFFFF;
        int hopsEnd = start + HEAD_LENGTH + getHopsLength(hopCount, (head & ASPA_FLAG) != 0);
        boolean hasVariablePart = (head & (DETAIL_FLAG | EVIDENCE_FLAG)) != 0;
        checkEnd(hasVariablePart ? hopsEnd < end : hopsEnd == end);
        result.reset(hopCount);
        result.verdict = decodeConstant(VERDICTS, "verdict", head >>> 24);
        result.reason = decodeConstant(REASONS, "reason", head >> 16 & 0xFF);
        result.rampCheck = decodeConstant(VERDICTS, "ramp_check", head >> 8 & 0xFF);
        result.leakProven = (head & LEAK_PROVEN_FLAG) != 0;
        result.leakHeld = (head & LEAK_HELD_FLAG) != 0;
        result.lacksLinkToken = (head & LACKS_TOKEN_FLAG) != 0;
        readHops(bytes, start + HEAD_LENGTH, hopsEnd, result);
        if (hasVariablePart) {
            readVariablePart(Unpooled.wrappedBuffer(bytes).setIndex(hopsEnd, end), head, result);
        }
    }

    private static void readVariablePart(ByteBuf input, int head, Result result) {
        if ((head & DETAIL_FLAG) != 0) {
            result.detail = new String(readBlock(input), UTF_8);
        }
        if ((head & EVIDENCE_FLAG) != 0) {
            result.evidence = readEvidence(input);
        }
        checkEnd(!input.isReadable());
    }

    private static void checkEnd(boolean matchesFrame) {
        if (!matchesFrame) {
            throw new CorruptedFrameException("a result does not end where its frame ends");
        }
    }

    private static void readHops(byte[] bytes, int start, int end, Result result) {
        int hopCount = result.hopCount;
        int offset = start;
        for (int index = 0; hopCount > 0 && index <= hopCount; index++, offset += Integer.BYTES) {
            result.asns[index] = (int) INT.get(bytes, offset);
        }
        for (int hop = 0; hop < hopCount; hop++, offset += HOP_LENGTH) {
            int code = bytes[offset] & 0xFF;
            if (code >= HOP_CODE_LIMIT) {
                throw new CorruptedFrameException("hop type " + (code >> 4) + " is undefined");
            }
            result.hopCodes[hop] = (byte) code;
            result.epochs[2 * hop] = (int) INT.get(bytes, offset + 1);
            result.epochs[2 * hop + 1] = (int) INT.get(bytes, offset + 5);
        }
        for (int hop = 0; offset < end; hop++) {
            result.setAspaCode(hop, bytes[offset++] & 0xF);
        }
    }

    private static <E> E decodeConstant(E[] constants, String field, int value) {
        if (value >= constants.length) {
            throw new CorruptedFrameException(field + " " + value + " is undefined");
        }
        return constants[value];
    }

    private static List<Evidence> readEvidence(ByteBuf input) {
        List<Evidence> proofs = new ArrayList<>();
        for (int count = input.readUnsignedShort(); count > 0; count--) {
            int asn = input.readInt();
            int epoch = input.readInt();
            int subject = input.readInt();
            byte[] opening = readBlock(input);
            byte[] peerKey = readBlock(input);
            proofs.add(new Evidence(asn, epoch, subject, opening, peerKey.length == 0 ? null : peerKey));
        }
        return proofs;
    }

    private static byte[] readBlock(ByteBuf input) {
        return ByteBufUtil.getBytes(input.readSlice(input.readUnsignedShort()));
    }
}
