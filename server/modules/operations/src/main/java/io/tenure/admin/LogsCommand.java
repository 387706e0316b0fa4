package io.tenure.admin;

import io.tenure.admin.LogReader.Line;
import io.tenure.admin.LogReader.LogPage;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;

/** The command line of {@code ./tenure logs}. */
@Command(
    name = "logs",
    sortOptions = false,
    description =
        "Shows what one object's code has lately logged, on whichever hosts. With security on, the"
            + " URL must be a host's.",
    footer = {"", "Example:", "  ./tenure logs --follow chat/lobby"})
public final class LogsCommand implements Callable<Integer> {
  private static final Duration POLL = Duration.ofMillis(250);

  @Parameters(paramLabel = "TYPE/NAME", description = "The object.")
  String object;

  // Shows each line soon after it is written. Off so that the command ends. Give it while you
  // reproduce a fault. See journal/repairing-one-object.md.
  @Option(
      names = {"-f", "--follow"},
      description = "Goes on with new lines until it is stopped.")
  boolean follows;

  // Gives exact texts, in a form that programs can parse. Off because people read the usual
  // output. Give it in scripts. See journal/repairing-one-object.md.
  @Option(names = "--json", description = "Prints each line as a JSON object.")
  boolean json;

  @Mixin private Contact contact;
  @Spec private CommandSpec command;

  private String lastWarning = "";

  @Override
  public Integer call() throws InterruptedException {
    if (!object.matches("(?s)[^/]+/.+")) {
      throw new ParameterException(command.commandLine(), "Name the object as TYPE/NAME.");
    }
    LogPage page = null;
    do {
      try {
        String after = page == null ? "" : page.next();
        String answer = contact.send("GET", Contact.pathOf(object) + "/log?after=" + after);
        page = JsonMapper.shared().readValue(answer, LogPage.class);
        print(page);
        Thread.sleep(page.more() || !follows ? Duration.ZERO : POLL);
      } catch (Contact.Failure e) {
        warn(e.getMessage());
        if (page == null || !follows || !e.isPassing()) {
          return 1;
        }
        Thread.sleep(POLL);
      }
    } while ((follows || page.more()) && !System.out.checkError());
    return 0;
  }

  private void print(LogPage page) {
    if (page.dropped()) {
      warn("a host logs faster than it is read, so lines may be missing");
    } else if (!page.silentHosts().isEmpty()) {
      warn("no answer from " + String.join(", ", page.silentHosts()));
    } else {
      lastWarning = "";
    }
    for (Line line : page.lines()) {
      System.out.println(json ? JsonMapper.shared().writeValueAsString(line) : textOf(line));
    }
  }

  /** The texts are users' data, and must neither steer the terminal nor pass for further lines. */
  private static String textOf(Line line) {
    return "%s %s %s: %s"
        .formatted(
            line.time().truncatedTo(ChronoUnit.MILLIS),
            line.node(),
            line.method(),
            line.text().stripTrailing())
        .replaceAll("[\\p{Cc}&&[^\\n\\t]]", "?")
        .replace("\n", "\n  ");
  }

  private void warn(String warning) {
    if (!warning.equals(lastWarning)) {
      System.err.println("tenure logs: " + warning);
      lastWarning = warning;
    }
  }
}
