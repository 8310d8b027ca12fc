package org.hopproof.log.directory;

import org.hopproof.core.BadInputException;

/**
 * The federation's feature level, which the log holds. A release uses a new operation, record or message only once the
 * log shows the level that introduced it, so processes of different releases can run together during an upgrade. A
 * process that meets a higher level than it supports stops following the log, and says so.
 *
 * <p>Every log is at level 1 until an operation of {@link #OPERATION_TYPE} raises it. Snapshots state the level.
 */
final class FeatureLevel {
    /** The highest level of this release. */
    static final int SUPPORTED = 1;

    /** This type, followed by the new level (4 bytes), has the same encoding in every release. */
    static final int OPERATION_TYPE = 127;

    private FeatureLevel() {}

    static void requireSupported(int level) {
        if (level < 1 || level > SUPPORTED) {
            throw createFailure(level);
        }
    }

    static BadInputException createFailure(int level) {
        return new BadInputException("the log is at feature level " + level + ", and this release supports up to level "
                + SUPPORTED + "; upgrade this process");
    }
}
