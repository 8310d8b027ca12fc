package org.hopproof.log.client;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.head.SyncResult;
import org.hopproof.log.register.CiphertextHash;
import org.hopproof.log.register.RegisterQuery;
import org.hopproof.log.register.RegisterRead;
import org.hopproof.log.register.RegisterSync;
import org.hopproof.log.wire.SyncRequest;

/**
 * One {@link RegisterClient#sync}. It asks with the digest first, and names the registers only if that differs. A long
 * response ends early, so it repeats the queries with the hashes that it has received until one response confirms them
 * all. Its steps run one at a time.
 */
final class RegisterReader {
    private final BiFunction<Directory, SyncRequest, CompletableFuture<SyncResult>> sender;
    private final List<RegisterQuery> queries;
    private final Map<Integer, RegisterRead> changes = new HashMap<>();

    RegisterReader(
            BiFunction<Directory, SyncRequest, CompletableFuture<SyncResult>> sender, List<RegisterQuery> queries) {
        this.sender = sender;
        this.queries = List.copyOf(queries);
    }

    /** A periodic read keeps the schedule that relays see, and a first one gets its snapshot from a relay, so both begin with a head read. */
    CompletableFuture<RegisterSync> readRegisters(Directory known, boolean isPeriodic) {
        CiphertextHash digest = CiphertextHash.ZERO;
        // The digest does not show that a record lists a host again, and a host without any has no verdict to lose.
        boolean areAllDenied = queries.stream().allMatch(query -> CiphertextHash.ZERO.equals(query.knownHash()));
        for (RegisterQuery query : queries) {
            if (query.knownHash() == null || areAllDenied) {
                return isPeriodic || known.getHeight() == 0
                        ? sender.apply(known, new SyncRequest(known.getHeight(), null, List.of(), isPeriodic))
                                .thenCompose(synced -> sendQueries(synced.directory()))
                        : sendQueries(known);
            }
            digest = digest.xor(query.knownHash());
        }
        return sendRequest(
                known, new SyncRequest(known.getHeight(), queries.isEmpty() ? null : digest, List.of(), isPeriodic));
    }

    private CompletableFuture<RegisterSync> sendQueries(Directory known) {
        List<RegisterQuery> current = queries.stream()
                .map(query -> {
                    // A register without a ciphertext is in every response in which it differs.
                    if (changes.get(query.asn()) instanceof RegisterRead.Present present) {
                        return new RegisterQuery(query.asn(), present.hash());
                    }
                    changes.remove(query.asn());
                    return query;
                })
                .toList();
        return sendRequest(known, new SyncRequest(known.getHeight(), null, current));
    }

    private CompletableFuture<RegisterSync> sendRequest(Directory known, SyncRequest request) {
        return sender.apply(known, request).thenCompose(synced -> {
            changes.putAll(synced.reads());
            return synced.isConfirmed()
                    ? CompletableFuture.completedFuture(new RegisterSync(synced.directory(), changes))
                    : sendQueries(synced.directory());
        });
    }
}
