package org.hopproof.promises.check;

import java.util.List;
import org.hopproof.promises.check.Report.Promise;
import org.hopproof.promises.history.Event.Host;
import org.hopproof.promises.history.Event.LimitChange;
import org.hopproof.promises.history.Event.LimitRead;
import org.hopproof.promises.history.Event.ReportRead;
import org.hopproof.promises.history.Topology;
import org.junit.jupiter.api.Test;

class ReportAndSettingTest extends HistoryFixture {
    @Test
    void rejectsAnAccusationForAValleyFreeRoute() {
        addReport(64503, "accused", 64501, List.of(64505, 64503, 64501));
        assertViolation("no route explains", Promise.MEMBER_REPORT);
    }

    @Test
    void rejectsAReportThatNamesTheVerifierToTheOrigin() {
        addReport(64501, "origin", 64502, LEAK_PATH);
        assertViolation("no route explains", Promise.MEMBER_REPORT);
    }

    @Test
    void rejectsAForwardToACustomerThatOmitsTheAccused() {
        addReport(64505, "neighbor", 64504, List.of(64505, 64504, 64502));
        assertViolation("no route explains", Promise.MEMBER_REPORT);
    }

    @Test
    void rejectsAReportOfAProviderThatIsAlwaysListed() {
        addReport(64505, "customer", 64503, null);
        assertViolation("no route explains", Promise.MEMBER_REPORT);
    }

    @Test
    void rejectsAMissingAccusation() {
        events.add(new ReportRead(new Host(64507, 0), END_MS + 2, END_MS + 3, List.of()));
        assertViolation("AS64502 has not accused", Promise.MEMBER_REPORT);
    }

    @Test
    void rejectsAReadThatLacksAnAcknowledgedLimit() {
        events.add(new LimitChange(STANDBY, 30_000, 30_010, Topology.FIRST_LIMIT + 1, true));
        events.add(new LimitRead(HOST, 30_011, 30_012, Topology.FIRST_LIMIT));
        assertViolations(Promise.SETTING);
    }

    @Test
    void rejectsALimitThatWasNotYetSent() {
        events.add(new LimitRead(HOST, 29_000, 29_001, Topology.FIRST_LIMIT + 1));
        events.add(new LimitChange(STANDBY, 30_000, 30_010, Topology.FIRST_LIMIT + 1, true));
        assertViolations(Promise.SETTING);
    }

    @Test
    void acceptsEitherOutcomeOfAFailedChange() {
        events.add(new LimitChange(STANDBY, 30_000, 30_010, Topology.FIRST_LIMIT + 1, false));
        events.add(new LimitRead(HOST, 31_000, 31_001, Topology.FIRST_LIMIT));
        events.add(new LimitRead(HOST, 32_000, 32_001, Topology.FIRST_LIMIT + 1));
        assertViolations();
    }
}
