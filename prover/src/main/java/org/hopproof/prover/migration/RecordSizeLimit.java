package org.hopproof.prover.migration;

import java.util.function.Consumer;
import org.hopproof.core.BadInputException;
import org.hopproof.prover.state.StateCipher;
import org.hopproof.prover.state.WriteDraft;
import org.hopproof.prover.state.proto.EnforcementSettings;
import org.hopproof.prover.state.proto.ExemptionRule;
import org.hopproof.prover.state.proto.NetworkState;

/** Fits imported data into a record. Version 0.4.0 limited only the number of exemptions and the length of each comment. */
final class RecordSizeLimit {
    /** Leaves room for the first epoch's bundle and for the entries of the hosts. */
    private static final int MAX_IMPORT_LENGTH = StateCipher.MAX_LENGTH - (64 << 10);

    private static final int FIRST_COMMENT_LIMIT = 256;

    private RecordSizeLimit() {}

    /**
     * Returns {@code state} if it fits, and otherwise with truncated comments, which affect no route. Raises {@link
     * BadInputException} if it does not fit without any comment.
     */
    static NetworkState fitRecord(NetworkState state, Consumer<String> warnings) {
        if (StateCipher.computeLength(state) <= MAX_IMPORT_LENGTH) {
            return state;
        }
        int commentLimit = FIRST_COMMENT_LIMIT;
        NetworkState truncated = truncateComments(state, commentLimit);
        while (commentLimit > 0 && StateCipher.computeLength(truncated) > WriteDraft.MAX_OPERATOR_LENGTH) {
            commentLimit /= 2;
            truncated = truncateComments(state, commentLimit);
        }
        int length = StateCipher.computeLength(truncated);
        if (length > MAX_IMPORT_LENGTH) {
            throw new BadInputException("the imported record would have " + length + " bytes, past the limit of "
                    + MAX_IMPORT_LENGTH + "; stop this node, and delete exemptions from " + OldSettings.FILE_NAME
                    + " in its data directory");
        }
        warnings.accept(
                "the comments of exemptions are truncated to " + commentLimit + " characters to fit the record; "
                        + OldSettings.FILE_NAME + " among the old files has their full text");
        return truncated;
    }

    private static NetworkState truncateComments(NetworkState state, int maxCodePointCount) {
        EnforcementSettings.Builder settings =
                state.getEnforcement().toBuilder().clearExemptions();
        for (ExemptionRule rule : state.getEnforcement().getExemptionsList()) {
            int[] codePoints =
                    rule.getComment().codePoints().limit(maxCodePointCount).toArray();
            settings.addExemptions(rule.toBuilder().setComment(new String(codePoints, 0, codePoints.length)));
        }
        return state.toBuilder().setEnforcement(settings).build();
    }
}
