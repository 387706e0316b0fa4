package io.tenure.bench;

import io.tenure.bench.check.WrongAnswer;
import io.tenure.bench.roofline.RooflineCommand;
import java.io.IOException;
import picocli.CommandLine;
import tools.jackson.core.JacksonException;

/** Exits with 0 for a scored run, 1 for a wrong answer, and 2 if no run could be made. */
public final class Main {
  static final int WRONG_ANSWER = 1;
  static final int NO_RUN = 2;

  private Main() {}

  public static void main(String[] arguments) {
    System.exit(commandLine().execute(arguments));
  }

  static CommandLine commandLine() {
    return new CommandLine(new BenchCommand())
        .addSubcommand(new RooflineCommand())
        // What follows --dev is the other command's options, many of which are ours too.
        .setAllowOptionsAsOptionParameters(true)
        .setExecutionExceptionHandler((failure, command, _) -> explain(failure, command));
  }

  private static int explain(Exception failure, CommandLine command) {
    switch (failure) {
      case IllegalArgumentException _, IllegalStateException _, JacksonException _ ->
          command.getErr().println("bench: " + failure.getMessage());
      case WrongAnswer _ -> command.getErr().println("bench: NO SCORE: " + failure.getMessage());
      case IOException _ -> command.getErr().println("bench: " + failure);
      default -> failure.printStackTrace(command.getErr());
    }
    return failure instanceof WrongAnswer ? WRONG_ANSWER : NO_RUN;
  }
}
