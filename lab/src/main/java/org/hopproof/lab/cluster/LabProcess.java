package org.hopproof.lab.cluster;

/** The main class of a lab's processes. */
public final class LabProcess {
    private LabProcess() {}
}
