package org.hopproof.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.hopproof.core.BadInputException;
import org.jspecify.annotations.Nullable;

/** The field encodings of the stored and transmitted formats: big-endian integers, and a 32-bit length before each variable field. */
public final class Binary {
    private Binary() {}

    public static byte[] encode(Consumer<ByteBuf> writer) {
        ByteBuf output = Unpooled.buffer(128);
        writer.accept(output);
        return ByteBufUtil.getBytes(output);
    }

    /** Reads all of {@code bytes}; truncated input and trailing bytes raise {@link BadInputException}. */
    public static <T> T decode(byte[] bytes, Function<ByteBuf, T> reader) {
        return decode(Unpooled.wrappedBuffer(bytes), reader);
    }

    public static <T> T decode(ByteBuf input, Function<ByteBuf, T> reader) {
        try {
            T value = reader.apply(input);
            if (input.isReadable()) {
                throw new BadInputException("the record has " + input.readableBytes() + " trailing bytes");
            }
            return value;
        } catch (IndexOutOfBoundsException e) {
            throw new BadInputException("the record is truncated or holds an index that is out of range", e);
        }
    }

    /** Reads a length or an element count, which cannot exceed the remaining bytes. */
    public static int readCount(ByteBuf input) {
        int count = input.readInt();
        if (count < 0 || count > input.readableBytes()) {
            throw new BadInputException("count " + count + " exceeds the " + input.readableBytes() + " bytes left");
        }
        return count;
    }

    public static byte[] readFixed(ByteBuf input, int length) {
        byte[] bytes = new byte[length];
        input.readBytes(bytes);
        return bytes;
    }

    public static void writeBytes(ByteBuf output, byte[] bytes) {
        output.writeInt(bytes.length).writeBytes(bytes);
    }

    public static byte[] readBytes(ByteBuf input) {
        return readFixed(input, readCount(input));
    }

    public static void writeString(ByteBuf output, String text) {
        writeBytes(output, text.getBytes(UTF_8));
    }

    public static String readString(ByteBuf input) {
        return new String(readBytes(input), UTF_8);
    }

    public static Fingerprint readFingerprint(ByteBuf input) {
        return Fingerprint.fromBytes(readFixed(input, 32));
    }

    public static <E extends Enum<E>> E readEnum(ByteBuf input, Class<E> type) {
        int ordinal = input.readUnsignedByte();
        E[] constants = type.getEnumConstants();
        if (ordinal >= constants.length) {
            throw new BadInputException("unknown " + type.getSimpleName() + " code " + ordinal);
        }
        return constants[ordinal];
    }

    public static <T> void writeList(ByteBuf output, Collection<T> elements, BiConsumer<T, ByteBuf> writer) {
        output.writeInt(elements.size());
        elements.forEach(element -> writer.accept(element, output));
    }

    public static <T> List<T> readList(ByteBuf input, Function<ByteBuf, T> reader) {
        List<T> elements = new ArrayList<>();
        for (int remaining = readCount(input); remaining > 0; remaining--) {
            elements.add(reader.apply(input));
        }
        return elements;
    }

    public static <T> void writeOptional(ByteBuf output, @Nullable T value, BiConsumer<T, ByteBuf> writer) {
        output.writeBoolean(value != null);
        if (value != null) {
            writer.accept(value, output);
        }
    }

    public static <T> @Nullable T readOptional(ByteBuf input, Function<ByteBuf, T> reader) {
        return input.readBoolean() ? reader.apply(input) : null;
    }

    public static void requireLength(String field, byte[] value, int length) {
        if (value == null || value.length != length) {
            throw new BadInputException(field + " must be " + length + " bytes long");
        }
    }

    /** Checks the {@code version} field of a stored or transmitted format. */
    public static void requireVersion(String format, int version, int supportedVersion) {
        if (version != supportedVersion) {
            throw new BadInputException(
                    format + " version " + version + " is not supported; expected " + supportedVersion);
        }
    }
}
