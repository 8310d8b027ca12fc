package org.hopproof.log.directory;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.core.proof.TreeShape;
import org.hopproof.net.Binary;
import org.jspecify.annotations.Nullable;

/**
 * The shapes that a commitment may have: the current one, the one before it, those that a root cited when the current
 * one was set, and {@link TreeShape#UNRANKED}. Immutable.
 *
 * <p>A shape's number is a hash of its list. A counter would give a second list the same number after a forced recovery
 * that lost the first, and a root would then have two leaves for one subject.
 */
final class ShapeTable {
    static final ShapeTable EMPTY = new ShapeTable(0, List.of(TreeShape.UNRANKED));

    /** How many times the current shape has changed. */
    final int revision;

    /** The newest first. */
    private final TreeShape[] shapes;

    private ShapeTable(int revision, List<TreeShape> shapes) {
        this.revision = revision;
        this.shapes = shapes.toArray(TreeShape[]::new);
    }

    /** Returns 0 for an empty list, and otherwise a positive number. */
    static int computeNumber(byte[] encodedAsns) {
        return encodedAsns.length == 0
                ? 0
                : Math.max(1, ByteBuffer.wrap(Sha256.hash(encodedAsns)).getInt() >>> 1);
    }

    static TreeShape decodeShape(byte[] encodedAsns, IntUnaryOperator indexByAsn) {
        return encodedAsns.length == 0
                ? TreeShape.UNRANKED
                : TreeShape.decode(computeNumber(encodedAsns), encodedAsns, indexByAsn);
    }

    TreeShape getCurrentShape() {
        return shapes[0];
    }

    @Nullable
    TreeShape findShape(int number) {
        return shapes[0].getNumber() == number ? shapes[0] : findOlderShape(number);
    }

    private @Nullable TreeShape findOlderShape(int number) {
        for (TreeShape shape : shapes) {
            if (shape.getNumber() == number) {
                return shape;
            }
        }
        return number == 0 ? TreeShape.UNRANKED : null;
    }

    boolean hasSameNumbers(ShapeTable other) {
        return Arrays.equals(shapes, other.shapes, Comparator.comparingInt(TreeShape::getNumber));
    }

    /** The previous shape stays for a commit from a mirror that lacks {@code current}. */
    ShapeTable withCurrentShape(TreeShape current, IntPredicate isCited) {
        List<TreeShape> retained = new ArrayList<>(List.of(current));
        for (int index = 0; index < shapes.length; index++) {
            int number = shapes[index].getNumber();
            if (number != current.getNumber() && (index == 0 || isCited.test(number))) {
                retained.add(shapes[index]);
            }
        }
        return new ShapeTable(revision + 1, retained);
    }

    void writeTo(ByteBuf output) {
        Binary.writeList(
                output.writeInt(revision),
                List.of(shapes),
                (shape, target) -> Binary.writeBytes(target, shape.encodeAsns()));
    }

    static ShapeTable readFrom(ByteBuf input, IntUnaryOperator indexByAsn) {
        int revision = input.readInt();
        List<TreeShape> shapes = Binary.readList(input, source -> decodeShape(Binary.readBytes(source), indexByAsn));
        return new ShapeTable(revision, shapes.isEmpty() ? List.of(TreeShape.UNRANKED) : shapes);
    }
}
