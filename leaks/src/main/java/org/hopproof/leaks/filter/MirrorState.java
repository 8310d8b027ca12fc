package org.hopproof.leaks.filter;

import java.util.concurrent.TimeUnit;
import org.hopproof.core.policy.AspaRecords;
import org.hopproof.core.verdict.Answer;
import org.hopproof.log.client.LogView;
import org.hopproof.log.directory.Directory;
import org.hopproof.node.Host;
import org.hopproof.router.facts.Fact;
import org.hopproof.router.facts.FactTable;
import org.hopproof.router.facts.LeakProof;

/** A host's mirror and public records at one time. */
record MirrorState(Directory directory, AspaRecords records, boolean isUsable, long ageMillis)
        implements FactTable.LogState {
    static MirrorState read(Host host) {
        LogView view = host.getMirror().getView();
        return new MirrorState(
                view.directory(),
                host.getAspaRecords(),
                view.isUsable(host.getClock()),
                view.getAgeMillis(host.getClock()));
    }

    @Override
    public long getAgeNanos() {
        return TimeUnit.MILLISECONDS.toNanos(ageMillis);
    }

    @Override
    public boolean isCurrent(Fact fact, int epoch) {
        int index = directory.findIndex(fact.subject());
        return epoch == (index < 0 ? LeakProof.PUBLIC_RECORD : directory.getEpoch(index))
                && (epoch != LeakProof.PUBLIC_RECORD
                        || records.getAnswer(fact.subject(), fact.candidate()) == Answer.NOT_PROVIDER);
    }
}
