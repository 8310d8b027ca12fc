package org.hopproof.log.directory;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.hopproof.core.BadInputException;
import org.hopproof.core.proof.TreeShape;
import org.hopproof.net.Binary;
import org.jspecify.annotations.Nullable;

/**
 * Makes a list of ASNs the shape of new commitments.
 *
 * @param revision the revision of the {@link ShapeTable} that this follows, so that it cannot be replayed
 * @param encodedAsns as in {@link TreeShape#encodeAsns}
 */
record SetShape(int revision, byte[] encodedAsns) implements Operation {
    static final int TYPE = 22;

    @Override
    public boolean isInEffect(DirectoryEditor state) {
        return Arrays.equals(state.shapes.getCurrentShape().encodeAsns(), encodedAsns);
    }

    @Override
    public @Nullable String findConflict(DirectoryEditor state) {
        if (state.shapes.revision != revision) {
            return "the shape is at revision " + state.shapes.revision + ", not " + revision;
        }
        TreeShape shape;
        try {
            shape = ShapeTable.decodeShape(encodedAsns, state::findIndex);
        } catch (BadInputException e) {
            return e.getMessage();
        }
        TreeShape earlier = state.shapes.findShape(shape.getNumber());
        return earlier == null || Arrays.equals(earlier.encodeAsns(), encodedAsns)
                ? Conflicts.findTierConflict(shape, state.getSize())
                : "an earlier shape has the same number, " + shape.getNumber() + "; change the list";
    }

    @Override
    public void applyTo(DirectoryEditor state) {
        state.shapes = state.shapes.withCurrentShape(
                ShapeTable.decodeShape(encodedAsns, state::findIndex), state.listCitedShapes()::contains);
    }

    @Override
    public void writeTo(ByteBuf output) {
        Binary.writeBytes(output.writeByte(TYPE).writeInt(revision), encodedAsns);
    }
}
