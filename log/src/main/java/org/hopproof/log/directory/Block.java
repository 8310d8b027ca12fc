package org.hopproof.log.directory;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.List;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.net.Binary;

/**
 * One link of the hash chain: the commands of a log entry that changed the state.
 *
 * @param head the chain's head after this block
 * @param operations the encoded list of operations
 * @param signatures their signatures, concatenated in the same order
 */
public record Block(ChainHead head, byte[] operations, byte[] signatures) {
    /** What a mirror needs of a block: it can extend the chain without receiving the signatures. */
    public record Delta(byte[] operations, byte[] signatureHash) {
        public List<Operation> decodeOperations() {
            return Binary.decode(operations, input -> Binary.readList(input, Operation::readFrom));
        }

        /** Returns the head after this block, without decoding it. */
        public ChainHead extendHead(ChainHead previous) {
            return previous.extend(operations, signatureHash);
        }

        public void writeTo(ByteBuf output) {
            Binary.writeBytes(output, operations);
            output.writeBytes(signatureHash);
        }

        public static Delta readFrom(ByteBuf input) {
            return new Delta(Binary.readBytes(input), Binary.readFixed(input, Sha256.LENGTH));
        }
    }

    static Block create(ChainHead previous, List<Command> commands) {
        byte[] operations = Binary.encode(output -> Binary.writeList(
                output, commands, (command, buffer) -> command.operation().writeTo(buffer)));
        byte[] signatures =
                Binary.encode(output -> commands.forEach(command -> output.writeBytes(command.signature())));
        return new Block(previous.extend(operations, Sha256.hash(signatures)), operations, signatures);
    }

    /** Returns whether this block's hash follows from its content and {@code previous}. */
    public boolean isSuccessorOf(ChainHead previous) {
        return head.equals(previous.extend(operations, Sha256.hash(signatures)));
    }

    public Delta toDelta() {
        return new Delta(operations, Sha256.hash(signatures));
    }

    /** Returns the signature of the operation at {@code position}; missing bytes read as zeros. */
    public byte[] getSignature(int position) {
        int offset = Math.min(position * SigningKey.SIGNATURE_LENGTH, signatures.length);
        return Arrays.copyOfRange(signatures, offset, offset + SigningKey.SIGNATURE_LENGTH);
    }

    public void writeTo(ByteBuf output) {
        head.writeTo(output);
        Binary.writeBytes(output, operations);
        Binary.writeBytes(output, signatures);
    }

    public static Block readFrom(ByteBuf input) {
        return new Block(ChainHead.readFrom(input), Binary.readBytes(input), Binary.readBytes(input));
    }
}
