package org.hopproof.log.directory;

import java.util.Set;
import org.hopproof.net.Fingerprint;
import org.jspecify.annotations.Nullable;

/**
 * What the log's blocks hold about a member, and its row in the directory does not. It covers the earlier admissions
 * whose keys the latest one continues, and so nothing from before the member generated unrelated keys.
 *
 * @param admissionRevision the {@link Directory#getAdmissionRevision} that this history belongs to
 * @param revokedSequence the last security sequence number that a revocation has reset, or 0
 * @param revokedCommitter the last committer that a revocation has unbound, or null
 * @param sequences every security sequence number that the member has appended
 * @param fence the member's fence at the end of this history
 * @param exclusionFence its fence after the last block with more than one round trip of {@link Commands#raiseFence}, by
 *     which a committer excludes a standby; or 0
 * @param takeoverFence its fence after the last block whose takeovers have left it with another committer, or 0
 */
public record NetworkHistory(
        int admissionRevision,
        long revokedSequence,
        @Nullable Fingerprint revokedCommitter,
        Set<Long> sequences,
        int fence,
        int exclusionFence,
        int takeoverFence) {}
