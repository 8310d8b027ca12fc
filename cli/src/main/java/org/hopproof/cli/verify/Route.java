package org.hopproof.cli.verify;

import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Result;
import org.hopproof.gateway.client.VerifyClient;
import org.jspecify.annotations.Nullable;

/** One route of {@code verify}'s input. {@code number} is its line or MRT record, or 0 for the command line. */
final class Route {
    final long number;

    /** Null if the input could not be parsed. */
    final @Nullable Update update;

    /** Null if the route was refused without being sent. */
    final VerifyClient.@Nullable Request request;

    @Nullable
    Result result;

    Route(long number, VerifyClient.Request request) {
        this.number = number;
        this.request = request;
        update = request.update();
    }

    Route(long number, @Nullable Update update, Result refusal) {
        this.number = number;
        this.update = update;
        request = null;
        result = refusal;
    }

    Role getStatedRole() {
        return update == null ? Role.UNSPECIFIED : update.role;
    }
}
