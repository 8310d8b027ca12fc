package org.hopproof.router.bgp;

import org.jspecify.annotations.Nullable;

/**
 * Joins one router's sessions: the one that sends candidate routes and the one that receives verdicts, which may be the
 * same. A new session replaces the one that had its function. Runs on its listener's event loop only.
 */
final class RouterState {
    private @Nullable BgpSession candidateSession;
    private @Nullable CandidateRoutes routes;
    private @Nullable BgpSession verdictSession;
    private @Nullable VerdictSender sender;

    void setCandidateSession(BgpSession session, CandidateRoutes sessionRoutes) {
        if (candidateSession != null) {
            candidateSession.resetSession("a new session sends the router's candidate routes");
        }
        candidateSession = session;
        routes = sessionRoutes;
        routes.returnedRoutes.setSender(sender);
    }

    void setVerdictSession(BgpSession session, VerdictSender sessionSender) {
        if (verdictSession != null) {
            verdictSession.resetSession("a new session receives the router's verdicts");
        }
        verdictSession = session;
        sender = sessionSender;
        if (routes != null) {
            routes.returnedRoutes.setSender(sender);
        }
    }

    /** Without candidates the returned routes would go stale, so their session is reset and the router drops them. */
    void removeSession(BgpSession session) {
        if (session == verdictSession) {
            verdictSession = null;
            sender = null;
            if (routes != null) {
                routes.returnedRoutes.setSender(null);
            }
        }
        if (session == candidateSession && routes != null) {
            routes.returnedRoutes.close();
            routes = null;
            candidateSession = null;
            if (verdictSession != null) {
                verdictSession.resetSession("the router's session for candidate routes ended");
            }
        }
    }

    void sendQueuedRoutes() {
        if (routes != null) {
            routes.returnedRoutes.sendQueuedRoutes();
        }
    }

    void resendRoutes() {
        if (routes != null) {
            routes.returnedRoutes.resendRoutes();
        }
    }
}
