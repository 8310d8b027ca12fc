package org.hopproof.prover.state;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.hopproof.core.BadInputException;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.state.proto.BudgetConfig;
import org.hopproof.prover.state.proto.CredentialHashes;
import org.hopproof.prover.state.proto.NetworkState;
import org.hopproof.prover.state.proto.Writer;
import org.hopproof.prover.store.Access;
import org.jspecify.annotations.Nullable;

/** The changes of what grants access to a network: its keys, credentials, tokens, limits and blocks. */
public final class AccessChanges {
    public static final Duration MAX_OVERLAP = Duration.ofDays(365);
    public static final int MAX_BLOCKED_COUNT = 100_000;

    /** A rotation counts as a repetition if its overlap would end this close to the running one. */
    private static final Duration MAX_REPETITION_DELAY = Duration.ofHours(1);

    private AccessChanges() {}

    /** Replaces the network's keys. A recovery key that derives from them follows. */
    public static Change rotateKeys(NetworkKeys keys) {
        return Change.of((state, context) -> {
            if (States.getSigningSecret(keys).equals(States.getSigningSecret(States.getKeys(state)))) {
                return state;
            }
            NetworkState rotated = state.toBuilder()
                    .setKeys(state.getKeys().toBuilder()
                            .setSecret(ByteString.copyFrom(keys.toBytes()))
                            .addRetiredSigningSecrets(States.getSigningSecret(States.getKeys(state))))
                    .build();
            return state.getWritersList().stream().anyMatch(writer -> writer.getRole() == Writer.Role.DERIVED_RECOVERY)
                    ? HostChanges.deriveRecoveryKey(rotated)
                    : rotated;
        });
    }

    public static Change replaceCredential(Access access, String credential) {
        return replaceCredentialHash(access, States.hashCredential(credential));
    }

    public static Change replaceCredentialHash(Access access, ByteString hash) {
        return Change.of((state, context) -> {
            CredentialHashes.Builder hashes = state.getCredentials().toBuilder();
            return state.toBuilder()
                    .setCredentials(access == Access.ROUTER ? hashes.setRouter(hash) : hashes.setOperator(hash))
                    .build();
        });
    }

    /** Draws a new token key. Tokens under the key that it replaces work for {@code overlap}; older ones end now. */
    public static Change rotateTokenKey(Duration overlap) {
        if (overlap.isNegative() || overlap.compareTo(MAX_OVERLAP) > 0) {
            throw new BadInputException("overlap of " + overlap.toSeconds() + " s is outside the range 0 to "
                    + MAX_OVERLAP.toDays() + " days");
        }
        return Change.of((state, context) -> editBudget(
                state,
                budget -> budget.setPreviousTokenKey(overlap.isZero() ? ByteString.EMPTY : budget.getTokenKey())
                        .setOverlapEndMillis(overlap.isZero() ? 0 : context.wallMillis() + overlap.toMillis())
                        .setTokenKey(States.generateSecret(
                                context.random(), budget.getTokenKey().size()))));
    }

    /**
     * Like {@link #rotateTokenKey}, but ends no running overlap early unless {@code overlap} is 0. The rotation that began that
     * overlap may have failed and taken effect, and the routers then have only the previous tokens. So a repetition of it
     * changes nothing, and any other rotation is refused unless {@code isForced}.
     */
    public static Change rotateTokenKeyOnce(Duration overlap, boolean isForced) {
        Change rotation = rotateTokenKey(overlap);
        return Change.of((state, context) -> {
            long endMillis = state.getBudget().getOverlapEndMillis();
            if (overlap.isZero() || endMillis <= context.wallMillis()) {
                return rotation.update().apply(state, context);
            }
            long endDifferenceMillis = Math.abs(context.wallMillis() + overlap.toMillis() - endMillis);
            if (endDifferenceMillis <= Math.min(MAX_REPETITION_DELAY.toMillis(), overlap.toMillis() / 2)) {
                return state;
            }
            if (!isForced) {
                throw new BadInputException("the tokens from before the last rotation work until "
                        + Instant.ofEpochMilli(endMillis)
                        + ", and another rotation would end them at once. If every router has a newer export, repeat it"
                        + " with --force, or force=true in the API");
            }
            return rotation.update().apply(state, context);
        });
    }

    /** Overrides the configured limits; null returns to them. */
    public static Change setLimits(@Nullable BudgetSettings limits) {
        return Change.of((state, context) -> limits == null
                ? editBudget(state, BudgetConfig.Builder::clearLimitsOverride)
                : editBudget(state, budget -> budget.setLimitsOverride(States.toLimits(limits))));
    }

    /** Overrides the limits with {@code editor}'s result for those in the record, so that a concurrent change of others stays. */
    public static Change editLimits(UnaryOperator<BudgetSettings> editor) {
        return Change.of((state, context) ->
                setLimits(editor.apply(States.getLimits(state))).update().apply(state, context));
    }

    /** Refuses every question of {@code querier}, with or without a token, or ends that. */
    public static Change setBlocked(int querier, boolean isBlocked) {
        if (querier == 0) {
            throw new BadInputException("querier AS0 is not a network");
        }
        return Change.of((state, context) -> {
            List<Integer> blocked = state.getBudget().getBlockedQueriersList();
            List<Integer> updated = isBlocked
                    ? AsnLists.computeUnion(blocked, List.of(querier))
                    : AsnLists.computeDifference(AsnLists.toArray(blocked), new int[] {querier});
            if (isBlocked && updated.size() > MAX_BLOCKED_COUNT) {
                throw new BadInputException("the limit of " + MAX_BLOCKED_COUNT + " blocked queriers is reached");
            }
            return editBudget(state, budget -> budget.clearBlockedQueriers().addAllBlockedQueriers(updated));
        });
    }

    /** Ends every token and all questions without one. The other limits stay. */
    public static Change closeBudget() {
        return Change.of((state, context) -> editBudget(
                rotateTokenKey(Duration.ZERO).update().apply(state, context),
                budget -> budget.setLimitsOverride(
                        States.toLimits(States.getLimits(state)).toBuilder().setGuessLimit(0))));
    }

    private static NetworkState editBudget(NetworkState state, Consumer<BudgetConfig.Builder> editor) {
        BudgetConfig.Builder budget = state.getBudget().toBuilder();
        editor.accept(budget);
        return state.toBuilder().setBudget(budget).build();
    }
}
