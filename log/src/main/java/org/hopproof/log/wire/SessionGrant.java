package org.hopproof.log.wire;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.function.Supplier;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.SigningKey;
import org.hopproof.net.Binary;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.rpc.RpcClient;

/**
 * Permission for one TLS key to use the log, signed by member {@code asn}, or by the federation key if {@code asn} is
 * 0. It is useless without that TLS key, and lapses when the signer is revoked or rotates its keys.
 */
public record SessionGrant(int asn, byte[] signer, byte[] signature) {
    public static SessionGrant sign(Federation federation, int asn, SigningKey key, Fingerprint client) {
        return new SessionGrant(
                asn,
                key.getPublicKey(),
                key.sign(SigningKey.Purpose.SESSION, federation.publicKey(), client.toBytes()));
    }

    public boolean hasValidSignature(Federation federation, Fingerprint client) {
        return SigningKey.verify(
                SigningKey.Purpose.SESSION, federation.publicKey(), client.toBytes(), signer, signature);
    }

    public boolean isFromOperator(Federation federation) {
        return Arrays.equals(signer, federation.publicKey());
    }

    public boolean isFromMember(Directory directory) {
        return directory.isCurrentKey(asn, signer);
    }

    public void writeTo(ByteBuf output) {
        output.writeInt(asn).writeBytes(signer).writeBytes(signature);
    }

    public static SessionGrant readFrom(ByteBuf input) {
        return new SessionGrant(
                input.readInt(),
                Binary.readFixed(input, SigningKey.KEY_LENGTH),
                Binary.readFixed(input, SigningKey.SIGNATURE_LENGTH));
    }

    /** Returns the request that opens each connection with a new one of {@code grants}. */
    public static RpcClient.Hello createHello(Enum<?> method, Supplier<SessionGrant> grants) {
        return new RpcClient.Hello(method, () -> Binary.encode(grants.get()::writeTo));
    }
}
