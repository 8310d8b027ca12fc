package org.hopproof.log.directory;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The checks that a batch of commands passes before it is replicated. Immutable. */
public final class VerifiedBatch {
    private static final Outcome BAD_SIGNATURE = Outcome.reject("the signature is invalid for this federation");

    private final List<Command> commands;
    private final List<Outcome> outcomes;

    private VerifiedBatch(List<Command> commands, List<Outcome> outcomes) {
        this.commands = commands;
        this.outcomes = outcomes;
    }

    /** Verifies the signatures in parallel. {@code findRefusal} returns a further cause of rejection, or null. */
    public static VerifiedBatch verifyCommands(
            Federation federation, List<Command> commands, Function<Command, @Nullable String> findRefusal) {
        return new VerifiedBatch(
                commands,
                commands.parallelStream()
                        .map(command -> {
                            String refusal = findRefusal.apply(command);
                            if (refusal != null) {
                                return Outcome.reject(refusal);
                            }
                            return command.hasValidSignature(federation) ? Outcome.APPLIED : BAD_SIGNATURE;
                        })
                        .toList());
    }

    public List<Command> getCommands() {
        return commands;
    }

    public List<Command> getValidCommands() {
        return IntStream.range(0, commands.size())
                .filter(index -> outcomes.get(index).isAccepted())
                .mapToObj(commands::get)
                .toList();
    }

    /** Returns the outcomes of the whole batch, given those of {@link #getValidCommands()}. */
    public List<Outcome> mergeOutcomes(List<Outcome> executed) {
        Iterator<Outcome> iterator = executed.iterator();
        List<Outcome> merged = new ArrayList<>(outcomes.size());
        for (Outcome outcome : outcomes) {
            merged.add(outcome.isAccepted() ? iterator.next() : outcome);
        }
        return merged;
    }
}
