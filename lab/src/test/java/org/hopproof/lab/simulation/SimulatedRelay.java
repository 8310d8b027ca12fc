package org.hopproof.lab.simulation;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Deque;
import java.util.List;
import org.hopproof.lab.cluster.ProcessKind;
import org.hopproof.log.client.InMemoryLog;
import org.hopproof.log.directory.Commands;
import org.hopproof.net.HostRecord;
import org.hopproof.relay.Relay;
import org.hopproof.relay.link.QueueBudget;

/** A real shared {@link Relay}. It loses its bundles in a crash. */
final class SimulatedRelay extends SimulatedMachine {
    Relay relay;

    SimulatedRelay(Simulator simulator, InMemoryLog log, int index, Path parentDirectory) {
        super(simulator, log, ProcessKind.RELAY.formatName(index), parentDirectory);
        List<HostRecord> records = List.of(new HostRecord(address, identity.getFingerprint()));
        log.appendAll(List.of(Commands.addRelays(log.getDirectory(), log.getFederationKey(), records)))
                .join();
    }

    @Override
    void createProcess(Deque<AutoCloseable> resources) throws IOException {
        relay = new Relay(getTransport(), address, identity, () -> getView().directory(), QueueBudget.createDefault());
        resources.push(relay);
    }
}
