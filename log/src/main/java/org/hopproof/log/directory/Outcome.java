package org.hopproof.log.directory;

import io.netty.buffer.ByteBuf;
import org.hopproof.net.Binary;

/** What the log did with one command. {@code message} gives the cause of a rejection and is otherwise empty. */
public record Outcome(Status status, String message) {
    public enum Status {
        APPLIED,
        /** The command's effect was already in the log, as after a retry. */
        DUPLICATE,
        REJECTED
    }

    public static final Outcome APPLIED = new Outcome(Status.APPLIED, "");
    public static final Outcome DUPLICATE = new Outcome(Status.DUPLICATE, "");

    public static Outcome reject(String message) {
        return new Outcome(Status.REJECTED, message);
    }

    /** Returns whether the command's effect is on a majority of the replicas. */
    public boolean isAccepted() {
        return status != Status.REJECTED;
    }

    public void writeTo(ByteBuf output) {
        output.writeByte(status.ordinal());
        if (status == Status.REJECTED) {
            Binary.writeString(output, message);
        }
    }

    public static Outcome readFrom(ByteBuf input) {
        return switch (Binary.readEnum(input, Status.class)) {
            case APPLIED -> APPLIED;
            case DUPLICATE -> DUPLICATE;
            case REJECTED -> reject(Binary.readString(input));
        };
    }
}
