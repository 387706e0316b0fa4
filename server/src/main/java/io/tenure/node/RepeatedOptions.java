package io.tenure.node;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

/**
 * Finds values that a later one on the same command line has replaced. Every command refuses those
 * but {@code node}, whose command line may override its file of flags, and which logs them.
 */
final class RepeatedOptions {
  private RepeatedOptions() {}

  static void refuseIn(ParseResult command) {
    List<String> replaced = replacedIn(command);
    if (!replaced.isEmpty()) {
      throw new ParameterException(
          command.commandSpec().commandLine(), replaced.getFirst() + " may be given only once");
    }
  }

  /** Each is an option's name, with the key if it takes pairs. The values may be secrets. */
  static List<String> replacedIn(ParseResult command) {
    List<String> replaced = new ArrayList<>();
    for (OptionSpec option : command.matchedOptionsSet()) {
      List<String> given = option.stringValues();
      if (Map.class.isAssignableFrom(option.type())) {
        // Picocli lists keys and values in turn.
        Map<String, String> pairs = new HashMap<>();
        for (int i = 0; i + 1 < given.size(); i += 2) {
          String earlier = pairs.put(given.get(i), given.get(i + 1));
          if (earlier != null && !earlier.equals(given.get(i + 1))) {
            replaced.add(option.longestName() + " " + given.get(i));
          }
        }
      } else if (!option.isMultiValue() && given.stream().distinct().count() > 1) {
        replaced.add(option.longestName());
      }
    }
    return replaced;
  }
}
