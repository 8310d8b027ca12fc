package org.hopproof.lab.workload;

import org.hopproof.core.verdict.Result;

/** Sees the results of one run on one driver thread. It must not block. The result is reused after the call. */
@FunctionalInterface
public interface ResultInspector {
    ResultInspector NONE = (index, result, latencyNanos) -> {};

    /** Called once for each update but a withdrawal. {@code latencyNanos} counts from the scheduled time. */
    void onResult(int index, Result result, long latencyNanos);
}
