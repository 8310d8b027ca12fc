package org.hopproof.lab.history.run;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import org.hopproof.lab.history.FaultKind;

/** Derives the faults of a run from its seed. Only the time that recovery takes differs between two runs of a seed. */
final class FaultSchedule {
    /** Longer than the 30 s of P4, by enough for changes to be acknowledged in the first seconds. */
    static final int LONG_MILLIS = 35_000;

    private static final int MIN_SHORT_MILLIS = 500;
    private static final int MAX_SHORT_MILLIS = 5_000;
    private static final Set<FaultKind> LONG_KINDS =
            EnumSet.of(FaultKind.LONG_PAUSE, FaultKind.LOG_PARTITION, FaultKind.WITHHOLDING_PROVER);
    private static final FaultKind[] REPLICA_KINDS = {
        FaultKind.KILL,
        FaultKind.PAUSE,
        FaultKind.PARTITION,
        FaultKind.ONE_WAY_PARTITION,
        FaultKind.DELAY,
        FaultKind.CLOCK_STEP,
        FaultKind.OLD_DISK,
        FaultKind.EMPTY_DISK
    };

    /** {@code seed} selects the replica, the direction and the size of the fault. */
    record Fault(FaultKind kind, int durationMillis, long seed) {}

    /**
     * A fault of one host, of one relay or of the whole log, with the faults that run at the same time.
     *
     * @param hostFaults further faults of the same host
     * @param replicaSequences each is played in order until the step's fault ends, on one replica at a time
     */
    record Step(Fault fault, int processIndex, List<Fault> hostFaults, List<List<Fault>> replicaSequences) {}

    private FaultSchedule() {}

    static List<Step> createSteps(FaultParameters parameters) {
        Random random = new Random(new SplittableRandom(parameters.seed).nextLong());
        List<Step> steps = new ArrayList<>();
        for (int round = 0; round < parameters.roundCount; round++) {
            List<FaultKind> kinds = new ArrayList<>(parameters.kinds);
            Collections.shuffle(kinds, random);
            kinds.forEach(kind -> steps.add(createStep(kind, parameters, random)));
        }
        return steps;
    }

    private static Step createStep(FaultKind kind, FaultParameters parameters, Random random) {
        Fault fault = createFault(kind, random);
        int processIndex = random.nextInt(kind.isRelayFault() ? parameters.lab.relayCount : parameters.lab.hostCount);
        // A wall clock that moves while its host is cut off must not extend the use of an epoch.
        List<Fault> hostFaults = kind == FaultKind.LOG_PARTITION
                ? List.of(new Fault(FaultKind.CLOCK_STEP, fault.durationMillis, random.nextLong()))
                : List.of();
        List<List<Fault>> sequences = new ArrayList<>();
        // A quarter of the short steps have a healthy log, so that no replica fault postpones their recovery limit.
        if (parameters.hasReplicaFaults && !kind.isLogFault() && (LONG_KINDS.contains(kind) || random.nextInt(4) > 0)) {
            for (int index = 0; index < parameters.lab.replicaCount / 2; index++) {
                sequences.add(
                        index == 0 && kind == FaultKind.LONG_PAUSE
                                ? List.of(createFault(FaultKind.LONG_PAUSE, random))
                                : createSequence(random));
            }
        }
        return new Step(fault, processIndex, hostFaults, sequences);
    }

    private static List<Fault> createSequence(Random random) {
        List<FaultKind> kinds = new ArrayList<>(Arrays.asList(REPLICA_KINDS));
        kinds.addAll(Arrays.asList(REPLICA_KINDS));
        Collections.shuffle(kinds, random);
        return kinds.stream().map(kind -> createFault(kind, random)).toList();
    }

    private static Fault createFault(FaultKind kind, Random random) {
        int durationMillis =
                LONG_KINDS.contains(kind) ? LONG_MILLIS : random.nextInt(MIN_SHORT_MILLIS, MAX_SHORT_MILLIS);
        return new Fault(kind, durationMillis, random.nextLong());
    }
}
