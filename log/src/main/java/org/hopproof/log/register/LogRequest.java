package org.hopproof.log.register;

import java.util.List;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Outcome;
import org.hopproof.net.Fingerprint;

/** One client's request with verified signatures. A log entry is a list of them. */
public sealed interface LogRequest {
    /** Returns the commands that may enter a block. */
    List<Command> getCommands();

    /** Commands that apply or fail one by one. */
    record Append(List<Command> commands) implements LogRequest {
        @Override
        public List<Command> getCommands() {
            return commands;
        }
    }

    /** {@code sender} is the TLS key of the connection on which a replica received the transaction. */
    record Write(Fingerprint sender, Transaction transaction) implements LogRequest {
        @Override
        public List<Command> getCommands() {
            return transaction.commands();
        }
    }

    /** The result of a request, of the request's own kind. */
    sealed interface Result {}

    record AppendResult(List<Outcome> outcomes) implements Result {}

    record WriteResult(TransactionOutcome outcome) implements Result {}
}
