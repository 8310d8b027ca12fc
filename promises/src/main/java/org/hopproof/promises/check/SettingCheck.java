package org.hopproof.promises.check;

import java.util.List;
import org.hopproof.promises.check.Report.Promise;
import org.hopproof.promises.history.Event.LimitChange;
import org.hopproof.promises.history.Event.LimitRead;
import org.hopproof.promises.history.Topology;

/**
 * A read of an enforcement setting has every acknowledged change, and none that was not sent. One client for each network raises its limit
 * of unrouted prefixes, so the limit dates the record.
 */
final class SettingCheck {
    private SettingCheck() {}

    static void checkLimits(History history, Report report) {
        List<LimitChange> changes = history.selectEvents(LimitChange.class);
        int testedCount = 0;
        for (LimitRead read : history.selectEvents(LimitRead.class)) {
            int minLimit = 0;
            int maxLimit = Topology.FIRST_LIMIT - 1;
            for (LimitChange change : changes) {
                if (change.host().asn() == read.host().asn() && change.sentMs() <= read.receivedMs()) {
                    maxLimit = Math.max(maxLimit, change.limit());
                    if (change.acknowledged() && change.receivedMs() < read.sentMs()) {
                        minLimit = Math.max(minLimit, change.limit());
                    }
                }
            }
            testedCount += minLimit > 0 ? 1 : 0;
            if (read.limit() < minLimit || read.limit() > maxLimit) {
                report.addViolation(Promise.SETTING, "the limit is not from " + minLimit + " to " + maxLimit, read);
            }
        }
        report.addFigure(
                "%,d changes of an enforcement setting, %,d later reads".formatted(changes.size(), testedCount));
        if (testedCount == 0) {
            report.addViolation(Promise.COVERAGE, "no setting was read after a change", Promise.SETTING);
        }
    }
}
