package io.tenure.runtime.sql;

import java.util.Locale;
import java.util.Set;

/**
 * Refuses the statements that would reach outside the object, end its transaction, or leave
 * something on a connection, which serves other objects later.
 */
final class Authorizer {
  /** Other kinds of virtual table show or keep what belongs to the connection. */
  static final Set<String> MODULES =
      Set.of(
          "fts5",
          "fts5vocab",
          "rtree",
          "rtree_i32",
          "json_each",
          "json_tree",
          "jsonb_each",
          "jsonb_tree");

  private static final int DENY = 1;
  private static final int IGNORE = 2;
  private static final int INSERT = 18;
  private static final int PRAGMA = 19;
  private static final int TRANSACTION = 22;
  private static final int ATTACH = 24;
  private static final int DETACH = 25;
  private static final int FUNCTION = 31;
  private static final int SAVEPOINT = 32;

  private static final Set<String> PRAGMAS =
      Set.of(
          "foreign_key_check",
          "foreign_key_list",
          "index_info",
          "index_list",
          "index_xinfo",
          "integrity_check",
          "quick_check",
          "table_info",
          "table_list",
          "table_xinfo",
          "user_version");

  /** These may be read, but not set. FTS5 and R*Tree use the first two. */
  private static final Set<String> READABLE_PRAGMAS =
      Set.of("data_version", "page_size", "page_count", "freelist_count", "foreign_keys");

  /** Generated migrations set these. Foreign keys are checked at a migration's end in any case. */
  private static final Set<String> PRAGMAS_THAT_MIGRATIONS_IGNORE =
      Set.of("foreign_keys", "defer_foreign_keys");

  private static final Set<String> REFUSED_FUNCTIONS = Set.of("load_extension", "fts3_tokenizer");

  static final long CALLBACK =
      Native.pointerTo(
          (_, action, first, second, database, _) -> {
            Visit visit = Visit.current();
            try {
              Connection connection = visit.connection();
              if (connection.isTrusted()
                  || (action == TRANSACTION && connection.allowsSqlitesOwnTransaction())) {
                return Sqlite.OK;
              }
              boolean isInMigration = connection.isForMigration();
              if (isInMigration
                  && action == PRAGMA
                  && second != 0
                  && PRAGMAS_THAT_MIGRATIONS_IGNORE.contains(nameAt(first))) {
                return IGNORE;
              }
              String refusal = refusalOf((int) action, first, second, database, isInMigration);
              if (refusal == null) {
                return Sqlite.OK;
              }
              connection.explainNextError(refusal);
            } catch (Throwable thrown) {
              visit.fail(thrown);
            }
            return DENY;
          });

  private Authorizer() {}

  /** Null if the action is allowed. The other arguments point to texts, or are 0. */
  private static String refusalOf(
      int action, long first, long second, long database, boolean isInMigration) {
    if ((action == INSERT || action == PRAGMA)
        && database != 0
        && nameAt(database).equals("temp")) {
      return "an object has no temporary schema";
    }
    return switch (action) {
      case TRANSACTION ->
          "the turn is the transaction, so return to commit it, throw to roll it back, or use a"
              + " savepoint to undo a part";
      // A migration keeps no journal from which a part could be undone.
      case SAVEPOINT -> isInMigration ? "a migration has no savepoints" : null;
      case ATTACH, DETACH -> "an object has one database";
      case FUNCTION ->
          REFUSED_FUNCTIONS.contains(nameAt(second)) ? "objects do not have this function" : null;
      case PRAGMA ->
          PRAGMAS.contains(nameAt(first))
                  || (second == 0 && READABLE_PRAGMAS.contains(nameAt(first)))
              ? null
              : "objects may not use the pragma " + nameAt(first) + " in this way";
      default -> null;
    };
  }

  private static String nameAt(long address) {
    return Native.getString(address).toLowerCase(Locale.ROOT);
  }
}
