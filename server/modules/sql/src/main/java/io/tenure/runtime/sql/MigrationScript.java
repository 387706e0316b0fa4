package io.tenure.runtime.sql;

import io.tenure.runtime.Violation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The text of one migration, and the ways to run it. */
record MigrationScript(String text, Migrations.Kind kind) {
  /**
   * Runs it. A deploy refuses a new script that takes a name for a text, but earlier ones must go
   * on working. So such a script fails only where it would put that text into a stored database in
   * place of a column's values.
   */
  void runOn(Connection connection, boolean isStored) {
    if (isSkipped()) {
      return;
    }
    connection.forEachIn(
        text,
        (statement, run) -> {
          if (isStored && statement.text.contains("\"")) {
            runUnlessItMisreads(statement, run, connection);
          } else {
            run.run();
          }
        });
  }

  private static void runUnlessItMisreads(
      Statement statement, Runnable run, Connection connection) {
    var names = new QuotedNames(statement.text);
    Optional<String> complaint =
        names.mayMisreadAColumn()
            ? connection.complaintAbout(names.strictInValues(statement.text))
            : Optional.empty();
    long changesBefore = connection.totalChanges();
    run.run();
    if (complaint.isPresent()
        && (connection.totalChanges() > changesBefore || names.fillsNewTable())) {
      throw new Violation(
          complaint.get()
              + ", and SQLite would save that name as a text. Declare the mended script with"
              + " withdrawMigration, and put texts in single quotes");
    }
  }

  /**
   * Makes its changes to the schema, and only compiles its other statements. Returns SQLite's
   * complaint about the first name that it takes for a text.
   */
  Optional<String> rehearseOn(Connection connection) {
    List<String> complaints = new ArrayList<>();
    if (!isSkipped()) {
      connection.forEachIn(
          text,
          (statement, run) -> {
            if (statement.text.contains("\"")) {
              connection
                  .complaintAbout(QuotedNames.strict(statement.text))
                  .ifPresent(complaints::add);
            }
            if (statement.changesSchema) {
              run.run();
            }
          });
    }
    return complaints.stream().findFirst();
  }

  private boolean isSkipped() {
    return kind == Migrations.Kind.REPLACEMENT && text.isBlank();
  }
}
