package org.hopproof.relay.store;

import java.nio.ByteBuffer;
import java.util.List;
import org.hopproof.log.client.InMemoryLog;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.relay.bundle.Bundle;
import org.hopproof.relay.bundle.BundleWriter;

/** A network that commits invented roots, and has bundles of padding alone for them. */
public record Member(InMemoryLog log, int asn, NetworkKeys keys) {
    public static final int SEALED_LENGTH = 608;

    public byte[] createRoot(int epoch) {
        return ByteBuffer.allocate(32).putInt(asn).putInt(epoch).array();
    }

    public Bundle createBundle(int epoch, int entryCount) {
        return createBundle(epoch, createRoot(epoch), entryCount);
    }

    public Bundle createBundle(int epoch, byte[] root, int entryCount) {
        return new BundleWriter(asn, epoch, root, SEALED_LENGTH, entryCount)
                .buildBundle(root, keys.getSigner(), log.getFederation().publicKey());
    }

    public Bundle createExpiringBundle(int epoch, int entryCount, long expiryMillis) {
        return BundleWriter.createExpiring(asn, epoch, createRoot(epoch), SEALED_LENGTH, entryCount, expiryMillis)
                .buildBundle(new byte[1], keys.getSigner(), log.getFederation().publicKey());
    }

    public Command createCommit(int epoch) {
        return Commands.commit(
                log.getDirectory(), asn, keys, epoch, log.getDirectory().getSize(), createRoot(epoch));
    }

    public void commitEpoch(int epoch) {
        log.appendAll(List.of(createCommit(epoch))).join();
    }
}
