package org.hopproof.log.directory;

import io.netty.buffer.ByteBuf;
import org.hopproof.net.Binary;

/**
 * A signed operation; {@link Commands} creates them. It carries its signer's public key, so that the signature is
 * verified once, on any thread and without state, and the state machine only compares keys.
 */
public record Command(Operation operation, byte[] signer, byte[] signature) {
    public static Command sign(Federation federation, SigningKey key, Operation operation) {
        byte[] signature =
                key.sign(SigningKey.Purpose.COMMAND, federation.publicKey(), Binary.encode(operation::writeTo));
        return new Command(operation, key.getPublicKey(), signature);
    }

    public boolean hasValidSignature(Federation federation) {
        return SigningKey.verify(
                SigningKey.Purpose.COMMAND,
                federation.publicKey(),
                Binary.encode(operation::writeTo),
                signer,
                signature);
    }

    public void writeTo(ByteBuf output) {
        operation.writeTo(output);
        output.writeBytes(signer).writeBytes(signature);
    }

    public static Command readFrom(ByteBuf input) {
        return new Command(
                Operation.readFrom(input),
                Binary.readFixed(input, SigningKey.KEY_LENGTH),
                Binary.readFixed(input, SigningKey.SIGNATURE_LENGTH));
    }
}
