package io.tenure.admin;

import static io.tenure.admin.Contact.escaped;

import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The command line of {@code ./tenure sql}. */
@Command(
    name = "sql",
    sortOptions = false,
    description = "Runs a read-only statement in one object's database. The URL must be an edge's.",
    footer = {
      "",
      "Examples:",
      "  ./tenure sql tracker/web 'SELECT sql FROM sqlite_schema'",
      "  ./tenure sql tracker/web 'SELECT status, count(*) FROM issues GROUP BY 1'"
    })
public final class SqlCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "TYPE/NAME", description = "The object.")
  String object;

  @Parameters(index = "1", paramLabel = "STATEMENT", description = "One statement, in quotes.")
  String statement;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "The most rows, up to 1000. Default: 100.")
  int limit = 100;

  // Gives exact values, in a form that programs can parse. Off because people read the usual
  // output. Give it in scripts. See journal/sql.md.
  @Option(names = "--json", description = "Prints the answer as JSON.")
  boolean json;

  @Mixin private Contact contact;
  @Spec private CommandSpec command;

  @Override
  public Integer call() throws InterruptedException {
    if (!object.matches("(?s)[^/]+/.+")) {
      throw new ParameterException(command.commandLine(), "Name the object as TYPE/NAME.");
    }
    try {
      String answer =
          contact.send(
              "GET",
              "%s/sql?limit=%s&q=%s".formatted(Contact.pathOf(object), limit, escaped(statement)));
      System.out.println(json ? answer : tableOf(JsonMapper.shared().readTree(answer)));
      return 0;
    } catch (Contact.Failure e) {
      System.err.println("tenure sql: " + e.getMessage());
      return 1;
    }
  }

  private static String tableOf(JsonNode answer) {
    var table = new Columns(cellsOf(answer.path("columns")));
    answer.path("rows").forEach(row -> table.add(cellsOf(row), List.of()));
    return table.text()
        + (answer.path("more").asBoolean() ? "\nThere are more rows; see --limit." : "");
  }

  /** The texts are users' data, and must not steer the operator's terminal. */
  private static List<String> cellsOf(JsonNode row) {
    return row.valueStream()
        .map(
            value ->
                value.isString() ? value.asString() : value.isNull() ? "NULL" : value.toString())
        .map(text -> text.replaceAll("\\s+", " ").replaceAll("\\p{Cc}", "?"))
        .toList();
  }
}
