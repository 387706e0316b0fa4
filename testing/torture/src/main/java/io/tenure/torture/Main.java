package io.tenure.torture;

import io.tenure.testkit.PlantedBug;
import io.tenure.torture.fault.Fault;
import java.io.IOException;
import java.util.Locale;
import picocli.CommandLine;

/** Exits with 0 if every promise held, 1 if one was broken, and 2 if there is no verdict. */
public final class Main {
  static final int HELD = 0;
  static final int BROKEN = 1;
  static final int NO_VERDICT = 2;

  private Main() {}

  public static void main(String[] arguments) {
    System.exit(commandLine().execute(arguments));
  }

  static CommandLine commandLine() {
    return new CommandLine(new TortureCommand())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(Fault.class, name -> Fault.valueOf(constant(name)))
        .registerConverter(PlantedBug.class, name -> PlantedBug.valueOf(constant(name)))
        .setExecutionExceptionHandler(
            (error, command, _) -> {
              if (error instanceof IOException || error instanceof IllegalArgumentException) {
                command.getErr().println("tenure: " + error.getMessage());
              } else {
                error.printStackTrace(command.getErr());
              }
              return NO_VERDICT;
            });
  }

  private static String constant(String name) {
    return name.toUpperCase(Locale.ROOT).replace('-', '_');
  }
}
