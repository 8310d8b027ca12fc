package org.hopproof.lab.cluster;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.hopproof.daemon.NodeConfig;

/** How a {@link Lab} is started. Set the fields before {@link Lab#create}. Not thread-safe. */
public final class LabOptions {
    /** The number of host processes; 0 chooses 2, or 4 on a machine with 8 or more cores. */
    public int hostCount;

    public int replicaCount = 3;

    /** The further hosts of each network. */
    public int standbyCount;

    /** The number of relay processes; with 0 each host runs its own relay. */
    public int relayCount = 2;

    public boolean isSealing = true;

    /** Whether the processes are spread over the {@link Continent}s, with their round trips once the lab is ready. */
    public boolean spansContinents;

    /** The event loops of each host; 0 divides the machine's cores among the hosts. */
    public int hostThreadCount;

    /** If not 0, the last host is pinned to this many cores and sizes its heap as on a machine of its own. */
    public int dedicatedCoreCount;

    /** The memory of that host's machine for each of its cores. */
    public int dedicatedGibPerCore = 4;

    /** Whether hosts compile their hot path before they report ready. */
    public boolean hasWarmUp = true;

    /** Edits each host's configuration last, for example its budget. Called from several threads. */
    public BiConsumer<HostSpec, NodeConfig> hostConfigurer = (host, config) -> {};

    /** Whether the processes outlive their creator once they are ready. Otherwise they exit when it does. */
    public boolean isDetached;

    /** A class whose {@code main} takes the arguments of {@link LabProcess#main}. */
    public String mainClass = LabProcess.class.getName();

    public String classPath = JvmOptions.getCurrentClassPath();

    /** Appended to the default JVM options of every process. */
    public List<String> jvmOptions = List.of();

    /** Receives one line for each step of the start. */
    public Consumer<String> progress = line -> {};

    /** Returns options that start quickly on few cores and give up peak speed: for tests and the demo. */
    public static LabOptions createLightweight() {
        LabOptions options = new LabOptions();
        options.hostCount = 2;
        options.hostThreadCount = 2;
        options.hasWarmUp = false;
        options.jvmOptions = JvmOptions.QUICK_START;
        return options;
    }
}
