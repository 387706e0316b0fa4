package io.tenure.runtime.sql;

import java.util.regex.Pattern;

/**
 * Tells which of a connection's statements may reach SQLite's code for JSON. That code recurses as
 * deep as a path or a JSONB value is, and calls nothing meanwhile that could stop it.
 *
 * <p>SQL has no way to compute or escape a function's name. So a statement gets there only if its
 * text, or the schema's, has an arrow or a word that begins with "json".
 */
final class JsonUse {
  private static final Pattern JSON = Pattern.compile("(?i)->|json(?<!\\w....)");
  private static final Pattern DEFINITION = Pattern.compile("(?i)(create|alter)(?!\\w)");

  /** It stays set, since a rollback can bring back what was dropped. */
  private boolean isInSchema;

  boolean isInSchema() {
    return isInSchema;
  }

  void noteSchema(String definition) {
    isInSchema |= JSON.matcher(definition).find();
  }

  /** Must be asked before each statement, since that may add to the schema. */
  boolean isPossibleIn(String statement) {
    if (isInSchema) {
      return true;
    }
    boolean isNamed = mayMatch(statement) && JSON.matcher(statement).find();
    isInSchema = isNamed && DEFINITION.matcher(statement).find();
    return isNamed;
  }

  /** Spares most statements the search, which takes as long as a simple query. */
  private static boolean mayMatch(String text) {
    return text.indexOf('j') >= 0 || text.indexOf('J') >= 0 || text.contains("->");
  }
}
