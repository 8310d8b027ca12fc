package org.hopproof.promises.check;

import java.util.List;
import org.hopproof.promises.history.Event;
import org.hopproof.promises.history.Event.Change;
import org.hopproof.promises.history.Event.Load;
import org.hopproof.promises.history.Event.PolicyRead;
import org.hopproof.promises.history.Topology;

/** The events of a complete recording, in the order of their completion. */
public final class History {
    final List<Event> events;
    final Load load;
    final List<PolicyHistory> policies;

    public History(List<Event> events) {
        if (events.isEmpty() || !(events.get(events.size() - 1) instanceof Load last)) {
            throw new IllegalArgumentException("the history is incomplete: its last event is not of type Load");
        }
        if (last.version() != Event.FORMAT_VERSION) {
            throw new IllegalArgumentException(
                    "the history has version " + last.version() + ", not " + Event.FORMAT_VERSION);
        }
        this.events = events;
        load = last;
        List<Change> changes = selectEvents(Change.class);
        List<PolicyRead> reads = selectEvents(PolicyRead.class);
        policies = Topology.NETWORKS.stream()
                .map(network -> new PolicyHistory(
                        network,
                        changes.stream()
                                .filter(change -> change.host().asn() == network.asn())
                                .toList(),
                        reads.stream()
                                .filter(read -> read.host().asn() == network.asn())
                                .toList()))
                .toList();
    }

    public Report checkPromises(List<Fault> faults, List<Rotation> rotations) {
        Report report = new Report();
        new ResultCheck(this, report).checkResults();
        policies.forEach(policy -> new ChangeCheck(policy, load, report).checkChanges());
        new LogCheck(this, report).checkLog();
        Propagation propagation = new Propagation(load.hosts(), faults);
        new BudgetCheck(this, propagation, report).checkBudgets();
        new OddsCheck(this, report).checkOdds();
        new SpendingCheck(this, report).checkSpending();
        new RevocationCheck(this, propagation, report).checkRevocations(rotations);
        new WatchCheck(this, report).checkWatchedRoutes();
        new HoldCheck(this, report).checkHolds();
        SettingCheck.checkLimits(this, report);
        new MemberReportCheck(this, report).checkReports();
        WarmStartCheck.checkStarts(this, faults, report);
        new AvailabilityCheck(this, rotations, report).checkPeriods(faults);
        return report;
    }

    <T extends Event> List<T> selectEvents(Class<T> type) {
        return events.stream().filter(type::isInstance).map(type::cast).toList();
    }

    /** Returns the guesses whose first subject is from {@code minSubject} to {@code maxSubject}. */
    List<Event.Result> selectGuesses(int minSubject, int maxSubject) {
        return selectEvents(Event.Result.class).stream()
                .filter(result -> result.request() == Event.Request.GUESS
                        && result.path().get(1) >= minSubject
                        && result.path().get(1) <= maxSubject)
                .toList();
    }

    List<Event.Result> selectWrongGuesses() {
        return selectGuesses(Topology.FIRST_GUESS, Integer.MAX_VALUE);
    }

    List<Event.Result> selectCorrectGuesses() {
        return selectGuesses(Topology.FIRST_HIDDEN_CUSTOMER, Topology.PROBE_SUBJECT - 1);
    }

    PolicyHistory getPolicy(int asn) {
        return policies.get(Topology.getDirectoryIndex(asn));
    }
}
