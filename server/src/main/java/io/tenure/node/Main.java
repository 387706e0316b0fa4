package io.tenure.node;

import io.tenure.admin.ClusterIdCommand;
import io.tenure.admin.DeadLettersCommand;
import io.tenure.admin.DrainCommand;
import io.tenure.admin.EraseCommand;
import io.tenure.admin.InitCommand;
import io.tenure.admin.JurisdictionCommand;
import io.tenure.admin.LogsCommand;
import io.tenure.admin.MoveSharesCommand;
import io.tenure.admin.RemoveCommand;
import io.tenure.admin.SqlCommand;
import io.tenure.admin.StatusCommand;
import io.tenure.admin.VouchCommand;
import io.tenure.backup.BackupCommand;
import io.tenure.backup.RestoreCommand;
import io.tenure.backup.open.ChangesCommand;
import io.tenure.backup.open.ExportCommand;
import io.tenure.backup.open.ImportCommand;
import io.tenure.code.command.DeployCommand;
import io.tenure.dev.DevCommand;
import io.tenure.host.lease.IdleRelease;
import io.tenure.security.certificates.CertCommand;
import io.tenure.security.tokens.TokenCommand;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.RunLast;

@Command(name = "tenure")
public final class Main {
  private static final List<Class<?>> COMMANDS =
      List.of(
          DevCommand.class,
          NodeCommand.class,
          InitCommand.class,
          ClusterIdCommand.class,
          StatusCommand.class,
          DeployCommand.class,
          DrainCommand.class,
          RemoveCommand.class,
          MoveSharesCommand.class,
          JurisdictionCommand.class,
          EraseCommand.class,
          VouchCommand.class,
          DeadLettersCommand.class,
          SqlCommand.class,
          LogsCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          ChangesCommand.class,
          ExportCommand.class,
          ImportCommand.class,
          CheckValuesCommand.class,
          CertCommand.class,
          TokenCommand.class);

  final boolean ownsProcess;

  private Main(boolean ownsProcess) {
    this.ownsProcess = ownsProcess;
  }

  public static void main(String[] args) {
    Uptime.begin();
    new Main(/* ownsProcess= */ true).runAndExit(args);
  }

  /** For a simulation that runs many nodes in one JVM. No host watches that process for its end. */
  public static void runInSharedProcess(String[] args) {
    new Main(/* ownsProcess= */ false).runAndExit(args);
  }

  private void runAndExit(String[] args) {
    // Reading the flags takes several times as long as the JVM's own start.
    if (args.length > 0 && args[0].equals("node")) {
      Signals.ignoreHangUp();
      EarlyStop.enable();
      if (ownsProcess) {
        BackgroundThreads.start();
      }
    }
    int exitCode;
    try {
      exitCode = run(args);
    } finally {
      EarlyStop.disable();
    }
    System.exit(exitCode);
  }

  private static int execute(ParseResult parsed) {
    ParseResult command = parsed.asCommandLineList().getLast().getParseResult();
    if (!(command.commandSpec().userObject() instanceof NodeCommand)) {
      RepeatedOptions.refuseIn(command);
    }
    return new RunLast().execute(parsed);
  }

  /** Reading every command's options would take a tenth of a node's start. */
  private CommandLine commandsFor(String[] args) {
    String first = args.length > 0 ? args[0] : "";
    List<Class<?>> named =
        COMMANDS.stream()
            .filter(it -> it.getAnnotation(Command.class).name().equals(first))
            .toList();
    var commands = new CommandLine(this);
    (named.isEmpty() ? COMMANDS : named).forEach(commands::addSubcommand);
    return commands;
  }

  private int run(String[] args) {
    // The JVM has put U+FFFD for bytes that it could not decode, so two names could have become
    // one.
    if (String.join("", args).contains("\ufffd")) {
      System.err.println(
          "tenure: an argument is not valid text in this locale; set LC_ALL to suit it");
      return CommandLine.ExitCode.USAGE;
    }
    var commands =
        commandsFor(args)
            .registerConverter(Duration.class, Durations::parse)
            .registerConverter(IdleRelease.class, Durations::parseIdleRelease)
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setOverwrittenOptionsAllowed(true)
            .setExecutionStrategy(Main::execute)
            .setParameterExceptionHandler(
                (mistake, _) -> {
                  String command = mistake.getCommandLine().getCommandSpec().qualifiedName();
                  System.err.printf("%s: %s (see --help)%n", command, mistake.getMessage());
                  return CommandLine.ExitCode.USAGE;
                });
    try {
      return commands.setExpandAtFiles(false).execute(FlagFiles.expand(args));
    } catch (IOException e) {
      System.err.println("tenure: cannot read a file of flags: " + e);
      return CommandLine.ExitCode.USAGE;
    }
  }
}
