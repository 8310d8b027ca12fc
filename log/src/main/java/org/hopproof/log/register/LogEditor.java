package org.hopproof.log.register;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.hopproof.core.path.Asn;
import org.hopproof.log.directory.Admission;
import org.hopproof.log.directory.Block;
import org.hopproof.log.directory.ChainHead;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.DirectoryEditor;
import org.hopproof.log.directory.HostOperation;
import org.hopproof.log.directory.Operation;
import org.hopproof.log.directory.Outcome;
import org.hopproof.log.directory.RelayOperation;
import org.hopproof.log.register.TransactionOutcome.Status;
import org.hopproof.net.Fingerprint;
import org.jspecify.annotations.Nullable;

/**
 * Executes log entries on a {@link LogState} and builds the next one; the package comment has the rules. Deterministic;
 * confined to one thread, and unusable after {@link #build()}.
 */
public final class LogEditor {
    /**
     * What one entry did.
     *
     * @param results one for each request
     * @param block the commands that changed the directory, if any did
     * @param ciphertexts those of the accepted transactions, which the caller must store
     */
    public record Execution(
            List<LogRequest.Result> results, @Nullable Block block, List<Ciphertext> ciphertexts) {}

    public record Ciphertext(CiphertextHash hash, byte[] bytes) {}

    private final DirectoryEditor directory;
    private RegisterTable registers;

    public LogEditor(LogState base) {
        directory = new DirectoryEditor(base.directory());
        registers = base.registers();
    }

    public Execution executeEntry(List<LogRequest> requests) {
        List<LogRequest.Result> results = new ArrayList<>(requests.size());
        List<Ciphertext> ciphertexts = new ArrayList<>();
        for (LogRequest request : requests) {
            if (request instanceof LogRequest.Write write) {
                results.add(new LogRequest.WriteResult(
                        executeTransaction(write.sender(), write.transaction(), ciphertexts)));
            } else {
                results.add(new LogRequest.AppendResult(
                        request.getCommands().stream().map(this::executeCommand).toList()));
            }
        }
        return new Execution(results, directory.finishBlock(), ciphertexts);
    }

    private Outcome executeCommand(Command command) {
        Outcome outcome = directory.executeCommand(command, this::findRefusal);
        if (outcome.status() == Outcome.Status.APPLIED) {
            updateRegisters(command.operation());
        }
        return outcome;
    }

    /** Routes and unshared relays belong to a host, and can be changed only for a host that is bound. */
    private @Nullable String findRefusal(Operation operation) {
        int asn = operation.getSignerAsn();
        return registers.findRegister(asn) == null
                        || operation instanceof HostOperation.SetRoute
                        || operation instanceof RelayOperation
                ? null
                : Asn.format(asn) + " has a register, so only a transaction of one of its writers can make this change";
    }

    private TransactionOutcome executeTransaction(
            Fingerprint sender, Transaction transaction, List<Ciphertext> ciphertexts) {
        int asn = transaction.asn();
        Register current = registers.findRegister(asn);
        if (!LogState.hasAccess(current, directory.getSigningKey(asn), sender, transaction.grant())) {
            return createDenial(asn, sender);
        }
        CiphertextHash hash = transaction.computeHash();
        if (current != null && current.hash().equals(hash)) {
            // This restores a ciphertext that the replicas have lost.
            ciphertexts.add(new Ciphertext(hash, transaction.ciphertext()));
            return TransactionOutcome.DUPLICATE;
        }
        if (current == null
                ? transaction.expectedHash() != null
                : !current.hash().equals(transaction.expectedHash())) {
            return new TransactionOutcome(
                    Status.CONFLICT, "the register of " + Asn.format(asn) + " does not have the expected hash");
        }
        String rejection = executeCommands(sender, transaction);
        if (rejection != null) {
            return new TransactionOutcome(Status.REJECTED, rejection);
        }
        List<Fingerprint> subscribers = transaction.writers().fingerprints().stream()
                .filter(writer -> writer.equals(sender)
                        || directory.isBound(asn, writer)
                        || (current != null && current.subscribers().contains(writer)))
                .toList();
        registers = registers.withRegister(
                asn, new Register(asn, hash, transaction.writers(), subscribers, directory.getSigningKey(asn)));
        ciphertexts.add(new Ciphertext(hash, transaction.ciphertext()));
        return TransactionOutcome.APPLIED;
    }

    /** The message is the same whether or not the register exists. */
    public static TransactionOutcome createDenial(int asn, Fingerprint sender) {
        return new TransactionOutcome(
                Status.DENIED, Asn.format(asn) + " is no member, or key " + sender + " is not one of its writers");
    }

    /** Applies all of the transaction's commands and returns null, or applies none and returns the cause. */
    private @Nullable String executeCommands(Fingerprint sender, Transaction transaction) {
        for (Command command : transaction.commands()) {
            if (command.operation().getSignerAsn() != transaction.asn()) {
                return "a transaction of " + Asn.format(transaction.asn()) + " may hold only that network's commands";
            }
            if (!command.operation().isPermittedFrom(sender)) {
                return Operation.WRONG_SENDER_MESSAGE;
            }
        }
        return directory.executeAtomically(transaction.asn(), transaction.commands());
    }

    /** Applies a block whose entry is lost, as in a forced recovery. The registers keep their ciphertexts. */
    public void applyBlock(Block.Delta delta) {
        directory.applyBlock(delta, (position, operation, authorizedKey) -> updateRegisters(operation));
    }

    private void updateRegisters(Operation operation) {
        if (operation instanceof Operation.Admit admit) {
            admit.members().forEach(member -> admitMember(member.keys()));
        } else if (operation instanceof Operation.Revoke revoke) {
            Register register = registers.findRegister(revoke.asn());
            if (register != null) {
                // The digests of its hosts must change, since they may no longer read it.
                registers = registers.withRegister(revoke.asn(), register.withoutSubscribers());
            }
        } else if (operation instanceof Operation.RotateKeys rotation) {
            Register register = registers.findRegister(rotation.getSignerAsn());
            if (register != null) {
                registers = registers.withRegister(
                        register.asn(),
                        register.withSigningKey(rotation.change().keys().signingKey()));
            }
        }
    }

    private void admitMember(Admission keys) {
        Register register = registers.findRegister(keys.asn());
        if (register != null && !Arrays.equals(register.signingKey(), keys.signingKey())) {
            registers = registers.withRegister(keys.asn(), null);
        }
    }

    public ChainHead getHead() {
        return directory.getHead();
    }

    public boolean hasChangedReplicas() {
        return directory.hasChangedReplicas();
    }

    public LogState build() {
        return new LogState(directory.build(), registers);
    }
}
