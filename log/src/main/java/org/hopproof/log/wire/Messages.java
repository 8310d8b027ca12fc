package org.hopproof.log.wire;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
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

    /** Encodes {@code message} with {@code content} as its unset field {@code fieldNumber}. It does not copy {@code content}. */
    public static ByteBuf encodeWithField(MessageLite message, int fieldNumber, ByteBuf content) {
        int length = content.readableBytes();
        byte[] prefix = new byte
                [message.getSerializedSize()
                        + CodedOutputStream.computeTagSize(fieldNumber)
                        + CodedOutputStream.computeUInt32SizeNoTag(length)];
        CodedOutputStream output = CodedOutputStream.newInstance(prefix);
        try {
            message.writeTo(output);
            output.writeTag(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED);
            output.writeUInt32NoTag(length);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Unpooled.wrappedBuffer(Unpooled.wrappedBuffer(prefix), content);
    }

    static <E extends Enum<E>> E getConstant(Class<E> type, int ordinal) {
        E[] constants = type.getEnumConstants();
        if (ordinal < 0 || ordinal >= constants.length) {
            throw new BadInputException("unknown " + type.getSimpleName() + " code " + ordinal);
        }
        return constants[ordinal];
    }
}
