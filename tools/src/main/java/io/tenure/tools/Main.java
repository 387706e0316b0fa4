package io.tenure.tools;

import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** Runs one of the commands. */
@Command(
    name = "tenure",
    subcommands = {NewCommand.class, CallCommand.class, WatchCommand.class})
public final class Main {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean wantsHelp;

  private Main() {}

  public static void main(String[] arguments) {
    // The JVM has put U+FFFD for bytes that it could not decode, so two names could have become
    // one.
    if (String.join("", arguments).contains("\ufffd")) {
      System.err.println(
          "tenure: an argument is not valid text in this locale; set LC_ALL to suit it");
      System.exit(CommandLine.ExitCode.USAGE);
    }
    System.exit(new CommandLine(new Main()).setExpandAtFiles(false).execute(arguments));
  }
}
