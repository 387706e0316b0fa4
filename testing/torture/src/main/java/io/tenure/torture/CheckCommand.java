package io.tenure.torture;

import io.tenure.torture.check.Verdict;
import io.tenure.torture.history.Entry;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "check", description = "Checks recorded histories, and writes their timelines.")
final class CheckCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Parameters(arity = "1..*", paramLabel = "DIR", description = "Folders with a history.jsonl.")
  List<Path> folders;

  @Override
  public Integer call() throws IOException {
    PrintWriter console = spec.commandLine().getOut();
    var total = new Verdict();
    for (Path folder : folders) {
      total.add(new Evidence(folder).judge());
    }
    total
        .longestWaitMicros()
        .forEach(
            (fault, micros) -> console.printf("%s: waited %s%n", fault, Entry.seconds(micros)));
    console.printf("%sPromises:%n%s", total.examples(), total.table());
    return total.passed() ? Main.HELD : Main.BROKEN;
  }
}
