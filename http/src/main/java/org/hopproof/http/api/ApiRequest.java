package org.hopproof.http.api;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationFeature;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.net.Json;
import org.hopproof.node.Node;
import org.hopproof.prover.ProverUnavailableException;
import org.hopproof.prover.state.Change;
import org.hopproof.prover.state.ChangeFailedException;
import org.hopproof.prover.state.StateDriver;
import org.hopproof.prover.state.StateStatus;
import org.hopproof.prover.state.StateView;
import org.hopproof.prover.state.States;
import org.hopproof.prover.state.proto.NetworkState;
import org.hopproof.prover.store.Access;

/** An authenticated request to one network, with its whole body. Immutable. */
public final class ApiRequest {
    /** The flag with which a read accepts the host's last record, and needs no sync with the log. */
    static final String ALLOW_OUTDATED = "allow_outdated";

    /** The flag with which a change proceeds although it is risky, or no relay has its bundle. */
    static final String FORCE = "force";

    /** The refusal of a change whose credential an earlier change has replaced. */
    static final class ReplacedCredentialException extends RuntimeException {
        private static final long serialVersionUID = 1;

        ReplacedCredentialException(int asn) {
            super("the credential is no longer valid for " + Asn.format(asn));
        }
    }

    private final Node node;
    private final Access access;
    private final Query query;
    private final byte[] body;
    private final String credential;
    private final Caller caller;

    ApiRequest(Node node, Access access, Query query, byte[] body, String credential, Caller caller) {
        this.node = node;
        this.access = access;
        this.query = query;
        this.body = body;
        this.credential = credential;
        this.caller = caller;
    }

    public Node getNode() {
        return node;
    }

    /** Returns what the presented credential grants. */
    public Access getAccess() {
        return access;
    }

    public Query getQuery() {
        return query;
    }

    public byte[] getBody() {
        return body;
    }

    /** Returns the network's record, or raises {@link ProverUnavailableException} if it is not the log's. */
    NetworkState getRecord() {
        StateView view = node.getProver().getView();
        NetworkState state = view.cached();
        boolean isLogged = view.status() == StateStatus.READY || view.status() == StateStatus.NO_POLICY;
        if (state == null || !(isLogged || query.getFlag(ALLOW_OUTDATED))) {
            throw node.getProver().createUnavailable();
        }
        return state;
    }

    /** Like {@link #getRecord}, but also raises if the record has no policy. */
    NetworkState getRecordWithPolicy() {
        NetworkState state = getRecord();
        if (!state.hasPolicy()) {
            throw node.getProver().createUnavailable();
        }
        return state;
    }

    /** Raises {@link ChangeFailedException} if the caller may have given up the request. */
    void checkCaller() {
        checkCaller(false);
    }

    private void checkCaller(boolean ignoresTimeout) {
        if (!caller.isConnected()) {
            throw new ChangeFailedException(node.getAsn(), "the client has closed its connection", false);
        }
        if (!ignoresTimeout && caller.hasTimedOut()) {
            throw new ChangeFailedException(
                    node.getAsn(),
                    "the request may have waited for " + StateDriver.CHANGE_TIMEOUT_SECONDS
                            + " s, as during a pause of this host; try again",
                    false);
        }
    }

    /**
     * Applies {@code change} only while the caller waits, and to a record that accepts this request's credential. It
     * completes off the driver's thread.
     */
    CompletableFuture<Change.Receipt> submitChange(Change change) {
        return submitChange(change, state -> false);
    }

    /**
     * For a change that follows a long check.
     *
     * @param isUnchanged whether a record has nothing to undo that is newer than a {@link #checkCaller}. The timeout does
     *     not apply to such a record
     */
    CompletableFuture<Change.Receipt> submitChange(Change change, Predicate<NetworkState> isUnchanged) {
        Change.Update checked = (state, context) -> {
            checkCaller(isUnchanged.test(state));
            if (States.authenticate(state, credential) != access) {
                throw new ReplacedCredentialException(node.getAsn());
            }
            return change.update().apply(state, context);
        };
        return node.getProver()
                .submitChange(new Change(change.kind(), checked, query.getFlag(FORCE)))
                .whenCompleteAsync((receipt, failure) -> {});
    }

    /** Maps the JSON body to {@code type}. Unknown or repeated fields, and an empty body, are bad input. */
    public <T> T readBody(Class<T> type) throws IOException {
        try {
            T value = Json.MAPPER
                    .readerFor(type)
                    .with(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
                    .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                    .readValue(body);
            if (value == null) {
                throw new BadInputException("request body: expected a JSON object, not null");
            }
            return value;
        } catch (JacksonException e) {
            throw new BadInputException("request body: " + Json.describeError(e), e);
        }
    }
}
