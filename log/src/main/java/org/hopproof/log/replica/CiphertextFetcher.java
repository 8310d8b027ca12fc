package org.hopproof.log.replica;

import com.google.protobuf.ByteString;
import io.microraft.model.log.SnapshotChunk;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.hopproof.log.proto.LogProto;
import org.hopproof.log.register.CiphertextHash;
import org.hopproof.log.register.LostRegisters;
import org.hopproof.log.register.Register;
import org.hopproof.log.register.RegisterQuery;
import org.hopproof.log.register.RegisterTable;
import org.hopproof.log.storage.CiphertextStore;
import org.hopproof.log.storage.DeferredSnapshot;
import org.hopproof.log.wire.Messages;
import org.hopproof.log.wire.Method;
import org.hopproof.log.wire.RegisterCodec;
import org.hopproof.log.wire.SnapshotCodec;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;

/**
 * Copies ciphertexts between replicas; their hashes check them. Methods block. Thread-safe.
 *
 * <p>A snapshot replaces the entries that hold its ciphertexts. A replica therefore stores them before it accepts the
 * snapshot, which keeps each on a majority of the disks.
 */
final class CiphertextFetcher {
    private static final int MAX_QUERY_COUNT = 2048;
    private static final int TARGET_RESPONSE_LENGTH = 4 << 20;

    private final Fingerprint self;
    private final PeerConnections peers;
    private final CiphertextStore store;
    private final DirectoryFeed feed;

    CiphertextFetcher(Fingerprint self, PeerConnections peers, CiphertextStore store, DirectoryFeed feed) {
        this.feed = feed;
        this.self = self;
        this.peers = peers;
        this.store = store;
    }

    /**
     * Stores the ciphertexts of {@code snapshot}, and returns whether it may be accepted. Those that {@code source} does not
     * deliver come from the other voters. One that it lacks too is not required, so that its loss affects only its register.
     */
    boolean fetchSnapshotCiphertexts(SnapshotChunk snapshot, HostRecord source) throws IOException {
        List<Register> registers = SnapshotCodec.decodeRegisters(DeferredSnapshot.getBytes(snapshot.getOperation()));
        boolean isAnswered = fetchCiphertexts(store.markRegisters(registers), source);
        if (!store.markRegisters(registers).isEmpty()) {
            for (HostRecord other : peers.readOtherVoters(source, self).keySet()) {
                fetchCiphertexts(store.markRegisters(registers), other);
            }
        }
        store.flush();
        return isAnswered || store.markRegisters(registers).isEmpty();
    }

    /** Returns the lost ciphertexts that no later write has replaced. */
    List<CiphertextStore.Key> listMissing() {
        RegisterTable registers = feed.getState().registers();
        return store.listMissing().stream()
                .filter(key -> {
                    Register register = registers.findRegister(key.asn());
                    return register != null && register.hash().equals(key.hash());
                })
                .toList();
    }

    /** Fetches what a damaged disk has lost, from those {@code replicas} that answer, and tells the feed what is still missing. */
    void repairStore(List<HostRecord> replicas) throws IOException {
        for (HostRecord replica : replicas) {
            if (!replica.fingerprint().equals(self)) {
                fetchCiphertexts(listMissing(), replica);
            }
        }
        RegisterTable registers = feed.getState().registers();
        feed.lostRegisters = LostRegisters.of(listMissing().stream()
                .map(key -> registers.findRegister(key.asn()))
                .filter(Objects::nonNull)
                .toList());
    }

    /** Returns whether {@code source} has answered for each of {@code keys}. The next request overlaps with each flush. */
    private boolean fetchCiphertexts(List<CiphertextStore.Key> keys, HostRecord source) throws IOException {
        for (int start = 0; start < keys.size(); ) {
            CompletableFuture<LogProto.CiphertextResponse> pending =
                    requestCiphertexts(keys.subList(start, Math.min(keys.size(), start + MAX_QUERY_COUNT)), source);
            store.flush();
            LogProto.CiphertextResponse response = PeerConnections.awaitFetch(pending);
            if (response == null) {
                return false;
            }
            for (ByteString ciphertext : response.getCiphertextsList()) {
                CiphertextStore.Key key = keys.get(start++);
                byte[] bytes = ciphertext.toByteArray();
                if (CiphertextHash.of(key.asn(), bytes).equals(key.hash())) {
                    store.addCiphertext(key.hash(), bytes);
                }
            }
        }
        return true;
    }

    private CompletableFuture<LogProto.CiphertextResponse> requestCiphertexts(
            List<CiphertextStore.Key> keys, HostRecord source) {
        LogProto.CiphertextRequest.Builder request = LogProto.CiphertextRequest.newBuilder();
        keys.forEach(key -> request.addQueries(RegisterCodec.encodeQuery(new RegisterQuery(key.asn(), key.hash()))));
        return peers.getConnection(source, PeerConnections.Traffic.FETCH)
                .call(
                        Method.READ_CIPHERTEXTS,
                        request.build().toByteArray(),
                        input -> Messages.parseMessage(LogProto.CiphertextResponse.parser(), input));
    }

    /** Returns the response to another replica's {@link Method#READ_CIPHERTEXTS}. */
    ByteBuf serveRequest(byte[] payload) {
        LogProto.CiphertextResponse.Builder response = LogProto.CiphertextResponse.newBuilder();
        int length = 0;
        for (LogProto.RegisterQuery query : Messages.parseMessage(LogProto.CiphertextRequest.parser(), payload)
                .getQueriesList()) {
            byte[] bytes = Objects.requireNonNullElse(
                    store.findCiphertext(query.getAsn(), RegisterCodec.decodeHash(query.getHash())), new byte[0]);
            response.addCiphertexts(Messages.wrapBytes(bytes));
            length += bytes.length;
            if (length > TARGET_RESPONSE_LENGTH) {
                break;
            }
        }
        return Unpooled.wrappedBuffer(response.build().toByteArray());
    }
}
