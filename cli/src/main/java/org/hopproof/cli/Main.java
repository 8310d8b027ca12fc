package org.hopproof.cli;

import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.hopproof.cli.operator.BudgetCommand;
import org.hopproof.cli.operator.ConflictCommand;
import org.hopproof.cli.operator.EnforcementCommand;
import org.hopproof.cli.operator.EventsCommand;
import org.hopproof.cli.operator.IncidentsCommand;
import org.hopproof.cli.operator.PolicyCommand;
import org.hopproof.cli.operator.RoutesCommand;
import org.hopproof.cli.operator.SealingCommand;
import org.hopproof.cli.operator.StatusCommand;
import org.hopproof.cli.operator.TokensCommand;
import org.hopproof.core.BadInputException;
import org.hopproof.log.client.LogMirror;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ScopeType;

/** The entry point. Exit status: 0 done, 1 failed, 2 bad input. */
@Command(
        name = "hopproof",
        description = "Verifies AS paths for route leaks against secret, committed policies.",
        version = "hopproof 0.6.0",
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT)
public final class Main {
    private static final List<Class<?>> COMMANDS = List.of(
            PolicyCommand.class,
            BudgetCommand.class,
            TokensCommand.class,
            SealingCommand.class,
            EnforcementCommand.class,
            ConflictCommand.class,
            StatusCommand.class,
            RoutesCommand.class,
            IncidentsCommand.class,
            EventsCommand.class,
            org.hopproof.cli.member.InitCommand.class,
            org.hopproof.cli.member.BackupCommand.class,
            org.hopproof.cli.member.RestoreCommand.class,
            org.hopproof.cli.member.MoveCommand.class,
            org.hopproof.cli.member.RotateCommand.class,
            org.hopproof.cli.member.StandbyCommand.class,
            org.hopproof.cli.member.RecoveryKeyCommand.class,
            CommandLine.HelpCommand.class,
            org.hopproof.cli.verify.VerifyCommand.class,
            org.hopproof.cli.node.NodeCommand.class,
            org.hopproof.cli.node.ReloadCommand.class,
            org.hopproof.cli.log.LogCommand.class,
            org.hopproof.cli.relay.RelayCommand.class,
            org.hopproof.cli.log.FederationCommand.class,
            org.hopproof.cli.audit.AuditCommand.class);

    /** They try keys that the log may refuse, and report a failed sync themselves. */
    private static final Set<String> RECORD_COMMANDS =
            Set.of("backup", "restore", "move", "rotate", "standby", "recovery-key");

    private Main() {}

    public static void main(String[] arguments) {
        String name = arguments.length == 0 ? "" : arguments[0];
        if (RECORD_COMMANDS.contains(name)) {
            System.setProperty("org.slf4j.simpleLogger.log." + LogMirror.class.getName(), "error");
        }
        CommandLine commandLine = createCommandLine(name);
        try {
            NativeLibraryDirectory.checkUsable();
        } catch (IOException e) {
            System.exit(reportFailure(e, commandLine));
        }
        System.exit(checkOutput(commandLine.execute(arguments), commandLine, System.out));
    }

    /** Returns the exit status. Neither the command's writer nor {@code standardOutput} raises a failed write. */
    private static int checkOutput(int status, CommandLine commandLine, PrintStream standardOutput) {
        if (status == ExitCode.OK && (commandLine.getOut().checkError() || standardOutput.checkError())) {
            return reportFailure(
                    new IOException("cannot write to the standard output, which is incomplete"), commandLine);
        }
        return status;
    }

    static CommandLine createCommandLine() {
        return createCommandLine("");
    }

    /** Builds only the subcommand {@code name}, since all of them take a third of a node's start. Help needs all. */
    private static CommandLine createCommandLine(String name) {
        CommandLine root = new CommandLine(new Main());
        COMMANDS.stream()
                .filter(type -> !name.equals("help")
                        && type.getAnnotation(Command.class).name().equals(name))
                .forEach(root::addSubcommand);
        if (root.getSubcommands().isEmpty()) {
            COMMANDS.forEach(root::addSubcommand);
            LabExtension.findInstalled().ifPresent(lab -> lab.getCommands().forEach(root::addSubcommand));
        }
        return root.setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionExceptionHandler(
                        (exception, commandLine, parsed) -> reportFailure(exception, commandLine));
    }

    private static int reportFailure(Throwable failure, CommandLine commandLine) {
        boolean isWrapper = failure instanceof CompletionException
                || failure instanceof ExecutionException
                || failure instanceof UncheckedIOException;
        if (isWrapper && failure.getCause() != null) {
            return reportFailure(failure.getCause(), commandLine);
        }
        if (failure instanceof NoSuchFileException || failure instanceof AccessDeniedException) {
            String cause = failure instanceof NoSuchFileException ? "no such file: " : "permission denied: ";
            commandLine.getErr().println("error: " + cause + failure.getMessage());
            return ExitCode.USAGE;
        }
        if (failure instanceof InterruptedException) {
            commandLine.getErr().println("error: interrupted; a change may still take effect");
            return ExitCode.SOFTWARE;
        }
        if (failure instanceof BadInputException || failure instanceof IOException) {
            commandLine.getErr().println("error: " + failure.getMessage());
            return failure instanceof BadInputException ? ExitCode.USAGE : ExitCode.SOFTWARE;
        }
        failure.printStackTrace(commandLine.getErr());
        return ExitCode.SOFTWARE;
    }
}
