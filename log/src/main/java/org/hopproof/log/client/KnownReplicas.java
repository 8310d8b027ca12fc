package org.hopproof.log.client;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.net.HostRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicas that a client may use. A published list is only an intention, and its replicas may fail before they
 * vote. The earlier replicas therefore stay known until the voters are the published ones. Confined to the client's
 * thread, except where noted.
 */
final class KnownReplicas {
    private static final Logger LOGGER = LoggerFactory.getLogger(KnownReplicas.class);

    private volatile Federation federation;
    private volatile @Nullable Path federationFile;
    private Federation published;
    private int publishedRevision;

    /** Unlike {@link #federation}, it may exceed the limit on replicas, and hold two keys for one address. */
    private List<HostRecord> replicas;

    KnownReplicas(Federation initial) {
        federation = initial;
        published = initial;
        replicas = initial.replicas();
    }

    /** Thread-safe. */
    Federation getFederation() {
        return federation;
    }

    /** Thread-safe. */
    void setFederationFile(Path file) {
        federationFile = file;
    }

    List<HostRecord> getReplicas() {
        return replicas;
    }

    /** Returns whether replicas are known that the published list omits. */
    boolean isReplacementPending() {
        return !replicas.equals(published.replicas());
    }

    void recordDirectory(Directory directory) {
        if (directory.getReplicaRevision() > publishedRevision) {
            publishedRevision = directory.getReplicaRevision();
            published = directory.getFederation();
            replicas = Stream.concat(published.replicas().stream(), replicas.stream())
                    .distinct()
                    .toList();
            saveFederation(published.addReplicas(federation.replicas()));
        }
    }

    void recordVoters(List<HostRecord> voters) {
        if (Set.copyOf(voters).equals(Set.copyOf(published.replicas()))) {
            replicas = published.replicas();
            saveFederation(published);
        }
    }

    private void saveFederation(Federation next) {
        Path file = federationFile;
        if (file != null && !next.replicas().equals(federation.replicas())) {
            try {
                next.save(file);
            } catch (IOException e) {
                LOGGER.warn(
                        "the log's replicas have changed; update {}, which cannot be written: {}", file, e.toString());
            }
        }
        federation = next;
    }
}
