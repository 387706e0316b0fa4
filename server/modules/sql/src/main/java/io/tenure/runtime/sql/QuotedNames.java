package io.tenure.runtime.sql;

import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * In a migration SQLite takes an unknown name in double quotes for a text. It never does that with
 * backticks, so a statement relies on it if it no longer compiles with those.
 */
final class QuotedNames {
  private static final Set<String> VERBS_THAT_COPY = Set.of("INSERT", "REPLACE", "UPDATE", "WITH");
  private static final Set<String> WORDS_AFTER_CONDITION =
      Set.of("UNION", "EXCEPT", "INTERSECT", "DO");
  private static final int NO_CONDITION = Integer.MAX_VALUE;

  private final List<String> tokens;
  private final List<String> words;

  QuotedNames(String statement) {
    tokens = Tokens.of(statement).filter(it -> !Tokens.isComment(it)).toList();
    words = tokens.stream().map(it -> it.toUpperCase(Locale.ROOT)).toList();
  }

  /** Whether it can put a value into rows, and has a table whose column a quoted name may mean. */
  boolean mayMisreadAColumn() {
    String verb = words.stream().filter(it -> !it.equals(";")).findFirst().orElse("");
    return tokens.stream().anyMatch(QuotedNames::isQuoted)
        && (VERBS_THAT_COPY.contains(verb) || fillsNewTable())
        && (words.contains("FROM") || words.contains("UPDATE"));
  }

  /** As {@code CREATE TABLE … AS SELECT} does. */
  boolean fillsNewTable() {
    int create = words.indexOf("CREATE");
    return create >= 0 && words.indexOf("TABLE") == create + 1 && words.contains("SELECT");
  }

  /** The statement with backticks, except in its {@code WHERE} clauses, which only choose rows. */
  String strictInValues(String statement) {
    int[] depth = {0};
    int[] depthOfCondition = {NO_CONDITION};
    return Tokens.replace(
        statement,
        token -> {
          String word = token.toUpperCase(Locale.ROOT);
          depth[0] += word.equals("(") ? 1 : word.equals(")") ? -1 : 0;
          if (depth[0] < depthOfCondition[0]
              || (depth[0] == depthOfCondition[0] && WORDS_AFTER_CONDITION.contains(word))) {
            depthOfCondition[0] = word.equals("WHERE") ? depth[0] : NO_CONDITION;
          }
          return depthOfCondition[0] == NO_CONDITION ? withBackticks(token) : token;
        });
  }

  static String strict(String statement) {
    return Tokens.replace(statement, QuotedNames::withBackticks);
  }

  private static String withBackticks(String token) {
    if (!isQuoted(token)) {
      return token;
    }
    String name = token.substring(1, token.length() - 1).replace("\"\"", "\"");
    return " `" + name.replace("`", "``") + "` ";
  }

  private static boolean isQuoted(String token) {
    return token.length() > 1 && token.startsWith("\"");
  }
}
