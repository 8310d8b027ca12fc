package org.hopproof.prover.budget;

import java.util.concurrent.CompletableFuture;
import org.hopproof.core.commitment.PeerClaims.Release;
import org.hopproof.transport.Refusal;
import org.jspecify.annotations.Nullable;

/** What {@link Budget#admit} decided about one question. Each thread reuses one instance; not thread-safe. */
public final class Admission {
    public record Grant(Release release, long answerToken, boolean allowsLookupToken) {}

    /** Why the question is refused, or null. */
    public @Nullable Refusal refusal;

    /** If not null, no reply may be sent before it completes; if it fails, the reply is {@code UNAVAILABLE}. */
    public @Nullable CompletableFuture<?> checkpoint;

    /** Whether the question is undecided, and must be submitted again after {@link #checkpoint}. */
    public boolean isPostponed;

    public Release release = Release.NONE;
    public long answerToken;

    /** Whether the question's token is from before a rotation. It then earns no lookup token, which would outlast it. */
    boolean hasPreviousKey;

    final Tokens tokens = new Tokens();
    final KeyedHash hash = new KeyedHash();

    /** Returns a copy of what an admitted question's answer may hold. */
    public Grant getGrant() {
        return new Grant(release, answerToken, !hasPreviousKey);
    }

    void clear() {
        hasPreviousKey = false;
        refusal = null;
        checkpoint = null;
        isPostponed = false;
    }

    boolean isAdmitted() {
        return refusal == null && !isPostponed;
    }
}
