package org.hopproof.log.register;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.Outcome;
import org.hopproof.net.Fingerprint;

/**
 * The replicas' state machine with every ciphertext in memory, for simulations and tests. It does not verify the
 * signatures of commands or transactions. Not thread-safe.
 */
public final class RegisterLog {
    private final Map<CiphertextHash, byte[]> ciphertexts = new HashMap<>();
    private LogState state;

    public RegisterLog(Federation federation) {
        state = LogState.createEmpty(federation);
    }

    public LogState getState() {
        return state;
    }

    /** Returns to a result of {@link #getState}, as a forced recovery does. */
    public void rollBack(LogState earlier) {
        state = earlier;
    }

    /** Makes reads of {@code hash} fail until a transaction writes that ciphertext again. */
    public void loseCiphertext(CiphertextHash hash) {
        ciphertexts.remove(hash);
    }

    public LogEditor.Execution executeEntry(List<LogRequest> requests) {
        LogEditor editor = new LogEditor(state);
        LogEditor.Execution execution = editor.executeEntry(requests);
        execution.ciphertexts().forEach(ciphertext -> ciphertexts.put(ciphertext.hash(), ciphertext.bytes()));
        state = editor.build();
        return execution;
    }

    public List<Outcome> append(List<Command> commands) {
        return ((LogRequest.AppendResult) executeRequest(new LogRequest.Append(commands))).outcomes();
    }

    public TransactionOutcome submit(Fingerprint sender, Transaction transaction) {
        return ((LogRequest.WriteResult) executeRequest(new LogRequest.Write(sender, transaction))).outcome();
    }

    private LogRequest.Result executeRequest(LogRequest request) {
        return executeEntry(List.of(request)).results().get(0);
    }

    public RegisterSync sync(Fingerprint reader, List<RegisterQuery> queries) {
        Map<Integer, RegisterRead> changes = new HashMap<>();
        for (RegisterQuery query : queries) {
            // A reader that has a lost ciphertext is told too, so that it writes the record again.
            RegisterQuery effective =
                    ciphertexts.containsKey(query.knownHash()) ? query : new RegisterQuery(query.asn(), null);
            RegisterRead read = state.readRegister(reader, effective, register -> ciphertexts.get(register.hash()));
            if (read != null) {
                changes.put(query.asn(), read);
            }
        }
        return new RegisterSync(state.directory(), changes);
    }
}
