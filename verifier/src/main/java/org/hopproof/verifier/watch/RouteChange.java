package org.hopproof.verifier.watch;

import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Verdict;

/** A watched route whose verdict or rejection a proposed policy would change. Routers reject a proven or held leak. */
public record RouteChange(Update route, Verdict before, Verdict after, boolean isLeakBefore, boolean isLeakAfter) {}
