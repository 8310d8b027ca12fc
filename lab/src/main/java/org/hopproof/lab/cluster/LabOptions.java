package org.hopproof.lab.cluster;

import java.util.List;
import java.util.function.Consumer;

/** How a {@link Lab} is started. Set the fields before {@link Lab#create}. Not thread-safe. */
public final class LabOptions {
    /** The number of host processes; 0 chooses it from the size of the topology and the machine. */
    public int hostCount;

    public int replicaCount = 3;

    /** The event loops of each host; 0 divides the machine's cores among the hosts. */
    public int hostThreadCount;

    /** Sets the switch of the same name on every host, for the control run of hub-change. */
    public boolean refreshAtOnce;

    /** Whether the processes outlive their creator once they are ready. Otherwise they exit when it does. */
    public boolean isDetached;

    /** A class whose {@code main} takes the arguments of {@link LabProcess#main}. */
    public String mainClass = LabProcess.class.getName();

    public String classPath = JvmOptions.getCurrentClassPath();

    /** Appended to {@link JvmOptions#createOptions} for every process. */
    public List<String> jvmOptions = List.of();

    /** Receives one line for each step of the start. */
    public Consumer<String> progress = line -> {};
}
