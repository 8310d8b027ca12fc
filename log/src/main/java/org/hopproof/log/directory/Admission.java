package org.hopproof.log.directory;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.net.Binary;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Json;

/** A network's ASN and public keys. As a file it is the admission request that a member sends to the federation. */
public record Admission(int asn, byte[] signingKey, byte[] agreementKey) {
    private record RequestFile(int version, long asn, byte[] signingKey, byte[] agreementKey) {}

    public Admission {
        if (asn == 0) {
            throw new BadInputException("asn is missing or 0; AS0 cannot be a member");
        }
        Binary.requireLength("signing_key", signingKey, SigningKey.KEY_LENGTH);
        Binary.requireLength("agreement_key", agreementKey, SigningKey.KEY_LENGTH);
    }

    public static Admission load(Path file) throws IOException {
        RequestFile request = Json.readFile(Json.MAPPER, file, RequestFile.class);
        try {
            Binary.requireVersion("admission request", request.version(), 1);
            return new Admission(Asn.fromLong(request.asn()), request.signingKey(), request.agreementKey());
        } catch (BadInputException e) {
            throw new BadInputException(file + ": " + e.getMessage(), e);
        }
    }

    public void save(Path file) throws IOException {
        RequestFile request = new RequestFile(1, Asn.toLong(asn), signingKey, agreementKey);
        DurableFiles.writePublic(
                file, Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(request));
    }

    boolean matchesMember(NetworkRecord network) {
        return network.isMember()
                && Arrays.equals(signingKey, network.signingKey())
                && Arrays.equals(agreementKey, network.agreementKey());
    }

    void writeTo(ByteBuf output) {
        output.writeInt(asn).writeBytes(signingKey).writeBytes(agreementKey);
    }

    static Admission readFrom(ByteBuf input) {
        return new Admission(
                input.readInt(),
                Binary.readFixed(input, SigningKey.KEY_LENGTH),
                Binary.readFixed(input, SigningKey.KEY_LENGTH));
    }
}
