package org.hopproof.lab.simulation;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.hopproof.core.Labels;
import org.hopproof.core.proof.Proofs;
import org.hopproof.core.verdict.Reason;
import org.hopproof.lab.cluster.ProcessKind;
import org.hopproof.log.client.InMemoryLog;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.HostRoute;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.relay.link.QueueBudget;
import org.hopproof.transport.AnswerListener;
import org.hopproof.transport.AnswerWriter;
import org.hopproof.transport.Endpoint;
import org.hopproof.transport.Question;
import org.hopproof.transport.QuestionSender;
import org.hopproof.transport.Refusal;

/**
 * Three hosts restart one at a time, in virtual time, while the other two ask every network. Each network has a first host
 * and a standby. Endpoints and relays are real; a prover gives a fixed answer.
 */
public final class RestartSimulation {
    private static final int HOST_COUNT = 3;
    private static final int QUESTION_INTERVAL_MILLIS = 7;

    /** The length of each stage of a restart: stopped, running with provers that are not ready, and ready. */
    private static final int STAGE_MILLIS = 2_000;

    private static final int SEED = 1;

    private final Simulator simulator = new Simulator(SEED);
    private final InMemoryLog log = new InMemoryLog();
    private final List<NetworkKeys> keys = new ArrayList<>();
    private final List<Host> hosts = new ArrayList<>();
    private final List<SimulatedRelay> relays = new ArrayList<>();
    private final Map<String, Integer> maxLatencies = new TreeMap<>();
    private int openQuestionCount;

    private RestartSimulation(Path directory) {
        relays.add(new SimulatedRelay(simulator, log, 0, directory));
        relays.add(new SimulatedRelay(simulator, log, 1, directory));
        for (int index = 0; index < HOST_COUNT; index++) {
            hosts.add(new Host(index, directory));
            keys.add(NetworkKeys.generate());
            log.admit(List.of(keys.get(index).createAdmission(getAsn(index))));
        }
        for (int index = 0; index < HOST_COUNT; index++) {
            for (Host host : List.of(hosts.get(index), hosts.get((index + 1) % HOST_COUNT))) {
                log.appendAll(List.of(Commands.addHost(
                                log.getDirectory(),
                                getAsn(index),
                                keys.get(index),
                                host.identity.getFingerprint(),
                                null)))
                        .join();
            }
        }
    }

    /**
     * The entry point for {@link SimulationClassLoader}. Returns the longest latency in milliseconds of each outcome that
     * occurred: {@code answered}, a reason, or {@code lost}.
     *
     * @param resetsConnections false for a power loss, which the other hosts notice only by silence
     * @param pauseMillis the pause of the stopped host's standby, in the middle of that stage
     */
    public static Map<String, Integer> measureLatencies(boolean resetsConnections, int pauseMillis, Path directory) {
        SeededRandom.seedCurrentThread(~SEED);
        try {
            return new RestartSimulation(directory).restartHosts(resetsConnections, pauseMillis);
        } finally {
            SeededRandom.clearCurrentThread();
        }
    }

    /** As {@link #measureLatencies}, with one host stopped, while the others and the relays repeatedly pause together. */
    public static Map<String, Integer> measureGeneralPauses(int pauseMillis, Path directory) {
        SeededRandom.seedCurrentThread(~SEED);
        try {
            return new RestartSimulation(directory).pauseMachines(pauseMillis);
        } finally {
            SeededRandom.clearCurrentThread();
        }
    }

    private Map<String, Integer> pauseMachines(int pauseMillis) {
        List<SimulatedMachine> machines = new ArrayList<>(hosts);
        machines.addAll(relays);
        machines.forEach(SimulatedMachine::startProcess);
        simulator.advanceTime(STAGE_MILLIS);
        // Its networks then have no standby that could answer for a host that is wrongly taken for dead.
        Host stopped = hosts.get(0);
        stopped.crashProcess();
        machines.remove(stopped);
        for (int offsetMillis = 1; offsetMillis <= QUESTION_INTERVAL_MILLIS; offsetMillis++) {
            int startMillis = STAGE_MILLIS / 4 + offsetMillis;
            simulator.scheduleAction(startMillis, () -> machines.forEach(machine -> machine.isPaused = true));
            simulator.scheduleAction(
                    startMillis + pauseMillis, () -> machines.forEach(machine -> machine.isPaused = false));
            askNetworks(stopped, STAGE_MILLIS);
        }
        machines.forEach(SimulatedMachine::crashProcess);
        return maxLatencies;
    }

    private static int getAsn(int hostIndex) {
        return 1 + hostIndex;
    }

    private Map<String, Integer> restartHosts(boolean resetsConnections, int pauseMillis) {
        hosts.forEach(SimulatedMachine::startProcess);
        relays.forEach(SimulatedMachine::startProcess);
        simulator.advanceTime(STAGE_MILLIS);
        for (Host host : hosts) {
            Host standby = hosts.get((host.index + 1) % HOST_COUNT);
            askNetworks(host, STAGE_MILLIS / 2);
            host.resetsConnectionsOnCrash = resetsConnections;
            host.crashProcess();
            simulator.scheduleAction(STAGE_MILLIS / 2, () -> standby.isPaused = true);
            simulator.scheduleAction(STAGE_MILLIS / 2 + pauseMillis, () -> standby.isPaused = false);
            askNetworks(host, STAGE_MILLIS);
            host.isReady = false;
            host.startProcess();
            askNetworks(host, STAGE_MILLIS);
            host.isReady = true;
            askNetworks(host, STAGE_MILLIS);
            simulator.advanceTime(STAGE_MILLIS);
        }
        if (openQuestionCount > 0) {
            maxLatencies.put("lost", STAGE_MILLIS);
        }
        hosts.forEach(SimulatedMachine::crashProcess);
        relays.forEach(SimulatedMachine::crashProcess);
        return maxLatencies;
    }

    private void askNetworks(Host restartingHost, int durationMillis) {
        for (int millis = 0; millis < durationMillis; millis += QUESTION_INTERVAL_MILLIS) {
            for (Host querier : hosts) {
                if (!querier.equals(restartingHost) && querier.isResponsive()) {
                    hosts.forEach(prover -> querier.sendQuestion(getAsn(prover.index)));
                }
            }
            simulator.advanceTime(QUESTION_INTERVAL_MILLIS);
        }
    }

    /** A question's tag is the time at which it was asked. */
    private final class Host extends SimulatedMachine implements AnswerListener {
        final int index;
        boolean isReady = true;
        private EventLoop eventLoop;
        private QuestionSender sender;

        Host(int index, Path directory) {
            super(
                    RestartSimulation.this.simulator,
                    RestartSimulation.this.log,
                    ProcessKind.HOST.formatName(index),
                    directory);
            this.index = index;
        }

        @Override
        void createProcess(Deque<AutoCloseable> resources) throws IOException {
            List<EventLoop> eventLoops = getTransport().getEventLoops();
            Endpoint endpoint = new Endpoint(
                    getTransport(), eventLoops, identity, () -> getView().directory(), QueueBudget.createDefault());
            endpoint.startMonitor();
            endpoint.setHandler(this::answerQuestion);
            eventLoop = eventLoops.get(index % eventLoops.size());
            sender = endpoint.createSender(eventLoop, this);
            HostRoute route = new HostRoute(endpoint.getMessageKey(), new int[] {index % 2, (index + 1) % 2});
            log.appendAll(List.of(Commands.setHostRoute(
                            log.getDirectory(), getAsn(index), keys.get(index), identity.getFingerprint(), route)))
                    .join();
            syncLog();
        }

        private void answerQuestion(Question question, AnswerWriter writer) {
            if (isReady) {
                byte[] opening = new byte[Proofs.getPaddedLength(1)];
                writer.writeAnswer(question.id, 0, new byte[PEER_FIELDS_LENGTH], opening, 0, opening.length);
            } else {
                writer.writeRefusal(question.id, Refusal.UNAVAILABLE);
            }
        }

        void sendQuestion(int prover) {
            Question question = new Question();
            question.querier = getAsn(index);
            question.prover = prover;
            int tag = simulator.getNowMillis();
            openQuestionCount++;
            eventLoop.execute(() -> {
                Directory directory = getView().directory();
                Reason reason = sender.sendQuestion(directory, directory.findIndex(prover), question, tag);
                if (reason != Reason.NONE) {
                    onFailure(tag, reason);
                }
            });
        }

        @Override
        public void onAnswer(int tag, long answerToken, byte[] bytes, int offset, int openingLength) {
            recordOutcome(tag, "answered");
        }

        @Override
        public void onFailure(int tag, Reason reason) {
            recordOutcome(tag, Labels.format(reason));
        }

        private void recordOutcome(int tag, String outcome) {
            openQuestionCount--;
            maxLatencies.merge(outcome, simulator.getNowMillis() - tag, Math::max);
        }
    }
}
