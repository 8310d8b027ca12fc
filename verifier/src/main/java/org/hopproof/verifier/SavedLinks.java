package org.hopproof.verifier;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.hopproof.log.directory.Directory;
import org.hopproof.net.CacheFile;
import org.hopproof.verifier.cache.AnswerCache;
import org.hopproof.verifier.cache.LinkCodec;
import org.hopproof.verifier.fetch.LogReader;
import org.hopproof.verifier.fetch.Querier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file in which a host keeps its verifiers' answers and tokens across a restart. It is a sequence of chunks, each with its
 * network's ASN (4) and its length (4), which an ASN of 0 ends. A network gets only its own chunks. One thread at a time
 * may call it, and that is no event loop.
 */
public final class SavedLinks {
    private static final Logger LOGGER = LoggerFactory.getLogger(SavedLinks.class);
    private static final int VERSION = 1;

    private final CacheFile file;
    private final VerifierGroup group;
    private final Map<Integer, NetworkVerifier> verifiersByAsn;
    private final Set<NetworkVerifier> restoredVerifiers = new HashSet<>();
    private long savedOutcomeCount;
    private int restoredCount;

    public SavedLinks(Path path, VerifierGroup group, Collection<NetworkVerifier> verifiers) {
        file = new CacheFile(
                path,
                VERSION,
                group.viewSupplier.get().directory().getFederation().publicKey());
        this.group = group;
        verifiersByAsn = verifiers.stream().collect(Collectors.toMap(verifier -> verifier.asn, Function.identity()));
    }

    /** Fills the caches. The mirror must have synced. Without a usable file they stay empty. */
    public void restoreLinks() {
        if (file.read(this::readChunks)) {
            LOGGER.info("restored {} answers that are still current", restoredCount);
        }
        savedOutcomeCount = countOutcomes();
    }

    private void readChunks(DataInputStream input) throws IOException {
        byte[] chunk = new byte[LinkCodec.MAX_CHUNK_LENGTH];
        for (int asn = input.readInt(); asn != 0; asn = input.readInt()) {
            int length = input.readInt();
            input.readFully(chunk, 0, length);
            NetworkVerifier verifier = verifiersByAsn.get(asn);
            if (verifier != null) {
                restoredVerifiers.add(verifier);
                AnswerCache cache = verifier.getOrCreateCache();
                cache.recordUse(LogReader.toMillis(group.clock.getMonotonicNanos()));
                restoredCount += LinkCodec.decodeLinks(chunk, length, getDirectory(), cache);
            }
        }
    }

    /** Starts to fetch the restored answers that are outdated and need a live question. The relays must be connected. */
    public void refreshLinks() {
        for (NetworkVerifier verifier : restoredVerifiers) {
            VerifierLoop loop = group.getLoop(verifier.getEventLoop());
            loop.pipeline
                    .createRefresher(loop.eventLoop, new Querier(verifier.asn, verifier.getOrCreateCache(), null))
                    .start();
        }
    }

    /** Replaces the file, unless no question has had an outcome since it was last read or written. */
    public void saveLinks() {
        long outcomeCount = countOutcomes();
        if (outcomeCount != savedOutcomeCount && file.write(this::writeChunks)) {
            savedOutcomeCount = outcomeCount;
        }
    }

    private void writeChunks(DataOutputStream output) throws IOException {
        for (NetworkVerifier verifier : verifiersByAsn.values()) {
            if (!verifier.isCold()) {
                LinkCodec.encodeLinks(verifier.getOrCreateCache(), this::getDirectory, (bytes, length) -> {
                    output.writeInt(verifier.asn);
                    output.writeInt(length);
                    output.write(bytes, 0, length);
                });
            }
        }
        output.writeInt(0);
    }

    private long countOutcomes() {
        return verifiersByAsn.values().stream()
                .mapToLong(verifier ->
                        verifier.isCold() ? 0 : verifier.getOrCreateCache().getOutcomeCount())
                .sum();
    }

    private Directory getDirectory() {
        return group.viewSupplier.get().directory();
    }
}
