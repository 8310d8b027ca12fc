package org.hopproof.log.wire;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.hopproof.core.BadInputException;

/** What the codecs of the log's protobuf messages share. Invalid input raises {@link BadInputException}. */
public final class Messages {
    private Messages() {}

    /** Consumes all of {@code input}. */
    public static <T> T parseMessage(Parser<T> parser, ByteBuf input) {
        try {
            return parser.parseFrom(input.readSlice(input.readableBytes()).nioBuffer());
        } catch (InvalidProtocolBufferException e) {
            throw new BadInputException("the message is invalid: " + e.getMessage(), e);
        }
    }

    public static <T> T parseMessage(Parser<T> parser, byte[] input) {
        return parseMessage(parser, Unpooled.wrappedBuffer(input));
    }

    /** Does not copy {@code bytes}, which must not change afterwards. */
    public static ByteString wrapBytes(byte[] bytes) {
        return UnsafeByteOperations.unsafeWrap(bytes);
    }

    /** Does not copy a buffer that has an array, whose bytes must not change afterwards. */
    public static ByteString wrapBuffer(ByteBuf bytes) {
        return UnsafeByteOperations.unsafeWrap(bytes.nioBuffer());
    }

    static <E extends Enum<E>> E getConstant(Class<E> type, int ordinal) {
        E[] constants = type.getEnumConstants();
        if (ordinal < 0 || ordinal >= constants.length) {
            throw new BadInputException("unknown " + type.getSimpleName() + " code " + ordinal);
        }
        return constants[ordinal];
    }
}
