package io.tenure.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tenure.api.Sql;
import io.tenure.api.SqlException;
import io.tenure.runtime.sql.PlainSqlite;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement that fails leaves nothing behind, and one that cannot be answered rightly fails. */
class SqlFailuresTest {
  private static final List<String> SCHEMA =
      List.of(
          "CREATE TABLE notes (id INTEGER PRIMARY KEY, slug TEXT UNIQUE, a TEXT, b TEXT)",
          "CREATE TABLE stock (id INTEGER PRIMARY KEY, sku TEXT, n INTEGER) STRICT",
          "CREATE UNIQUE INDEX by_sku ON stock (sku)",
          "CREATE TABLE counts (n INTEGER) STRICT",
          "CREATE TABLE inputs (v)",
          "CREATE TRIGGER counted AFTER INSERT ON inputs BEGIN INSERT INTO counts VALUES (new.v); END",
          "CREATE TABLE parts (stock INTEGER REFERENCES stock, CHECK (stock < 7))",
          "CREATE VIRTUAL TABLE words USING fts5(a, b UNINDEXED, c UNINDEXED)",
          "CREATE VIRTUAL TABLE boxes USING rtree(id, low, high)");

  /** Each # becomes a digit, and two of BIG are more than a row may have. */
  private static final List<String> STATEMENTS =
      List.of(
          "INSERT OR REPLACE INTO notes VALUES (#, 's#', 'a', 'b')",
          "INSERT OR REPLACE INTO notes VALUES (#, 's#', BIG, BIG)",
          "UPDATE notes SET a = iif(id > #, BIG, 'u#'), b = iif(id > 8, BIG, 'v') WHERE id < 2 OR id > 8",
          "INSERT OR IGNORE INTO notes (id) VALUES (1#), ('text')",
          "INSERT OR REPLACE INTO stock VALUES (#, 'k#', #)",
          "INSERT OR REPLACE INTO stock VALUES (#, 'k#', #.5)",
          "INSERT INTO stock VALUES (#, 'k#', #), (#, 'k#', #)",
          "UPDATE stock SET n = n * 1.5",
          "DELETE FROM stock WHERE id > #",
          "INSERT INTO counts VALUES (#), (# / 2.0)",
          "INSERT INTO inputs VALUES (# / 2.0)",
          "INSERT INTO counts SELECT b.value FROM json_each('[\"[#]\", \"[\"]') a, json_each(a.value) b",
          "INSERT INTO parts VALUES (#), (#)",
          "INSERT INTO words (rowid, a) VALUES (#, 'word w#')",
          "UPDATE words SET b = BIG, c = BIG WHERE rowid = #",
          "DELETE FROM words WHERE rowid = #",
          "INSERT OR REPLACE INTO boxes VALUES (#, #, #), (#, #, #)",
          "CREATE UNIQUE INDEX by_n ON stock (n)",
          "DROP INDEX by_n");

  private static final List<String> VIEWS =
      List.of(
          "SELECT json_array(id, slug, substr(a, 1, 2), length(a), length(b)) FROM notes ORDER BY id",
          "SELECT json_array(id, sku, n) FROM stock ORDER BY id",
          "SELECT n FROM counts",
          "SELECT v || '' FROM inputs",
          "SELECT stock FROM parts",
          "SELECT rowid || a FROM words('word') ORDER BY rowid",
          "SELECT json_array(id, low, high) FROM boxes ORDER BY id",
          "PRAGMA integrity_check");

  private final SqlDesk desk = new SqlDesk();

  /** The oracle runs only the statements that succeeded, each in a transaction of its own. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void failuresOfEveryKindAreCaught_theDatabaseIsAsIfThoseStatementsHadNeverRun(int seed) {
    var random = new Random(seed);
    List<String> failed = new ArrayList<>();
    try (var oracle = new PlainSqlite()) {
      SCHEMA.forEach(desk::execute);
      SCHEMA.forEach(oracle::run);
      for (int turn = 0; turn < 40; turn++) {
        List<String> statements =
            random.ints(5, 0, STATEMENTS.size()).mapToObj(STATEMENTS::get).toList();
        List<String> filled = statements.stream().map(it -> fill(it, random)).toList();
        List<String> done =
            desk.get(sql -> filled.stream().filter(it -> reasonOf(sql, it).isEmpty()).toList());
        filled.stream().filter(it -> !done.contains(it)).forEach(failed::add);
        done.forEach(it -> assertThat(oracle.run(it)).as(it).isEqualTo("[]"));

        for (String view : VIEWS) {
          assertThat(desk.query(Object.class, view).toString())
              .as("%s after %s", view, filled)
              .isEqualTo(oracle.run(view));
        }
      }
    }
    assertThat(failed).hasSizeBetween(50, 150);
    desk.execute("INSERT INTO words (words) VALUES ('integrity-check')");
  }

  @Test
  void orFailKeepsEarlierRows_butOnlyForAConflict() {
    desk.execute("CREATE TABLE t (n INTEGER UNIQUE) STRICT");

    assertThat(reasonOf("INSERT OR FAIL INTO t VALUES (1), (2), (1), (3)")).contains("UNIQUE");
    assertThat(reasonOf("INSERT OR FAIL INTO t VALUES (4), ('five')")).contains("cannot store");
    assertThat(desk.query(Long.class, "SELECT n FROM t")).containsExactly(1L, 2L);
  }

  @Test
  void aNameInDoubleQuotesIsUnknown_theStatementFails() {
    desk.execute("CREATE TABLE mails (label TEXT); INSERT INTO mails VALUES ('saved')");

    assertThat(reasonOf("DELETE FROM mails WHERE \"folder\" <> 'saved'"))
        .contains("no such column");
    assertThat(reasonOf("CREATE INDEX i ON mails (\"folder\")")).contains("no such column");
    assertThat(desk.query(String.class, "SELECT \"label\" FROM mails")).containsExactly("saved");
  }

  @Test
  void formattedTextOutgrowsTheLimit_theStatementFails() {
    desk.execute("CREATE TABLE t (a TEXT); INSERT INTO t VALUES (hex(zeroblob(600000)))");

    assertThat(reasonOf("UPDATE t SET a = printf('%s %s', a, a)")).contains("too big");
    assertThat(reasonOf("UPDATE t SET a = printf('%3000000d', 1)")).contains("too big");
    assertThat(desk.query(Long.class, "SELECT length(a) FROM t")).containsExactly(1_200_000L);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "printf('%5.2f %s %q %d', 1.005, NULL, 'it''s', '7x')",
        "printf('')",
        "printf(NULL, 1)",
        "printf()",
        "json_set('{}', '$.a', '[1]', '$.b', json('[1]'), '$.c', 1.5, '$.d', NULL)",
        "json_array(json_insert('{\"a\":1}', '$.a', 2, '$.b.c', json_quote('x')))",
        "json_set(json_set('[]', '$[#]', json_set('{}', '$.a', json('true'))), '$[#]', 'é')",
        "json_set('{}', '$.a', json_array(9e999))",
        "json_set(NULL, '$.a', 1)"
      })
  void guardedFunctions_answerAsSqlitesOwn(String expression) {
    try (var oracle = new PlainSqlite()) {
      String query = "SELECT quote(" + expression + ")";
      assertThat(desk.query(Object.class, query).toString()).isEqualTo(oracle.run(query));
    }
  }

  @Test
  void guardedFunctions_passErrorsOn_andServeInASchema() {
    desk.execute("CREATE TABLE t (a, b AS (json_set(a, '$.n', 1)))");
    desk.execute("CREATE INDEX i ON t (printf('%s', b)); INSERT INTO t VALUES ('{}')");

    assertThat(reasonOf("INSERT INTO t VALUES ('{')")).contains("malformed JSON");
    assertThat(desk.query(String.class, "SELECT b FROM t")).containsExactly("{\"n\":1}");
  }

  @Test
  void anotherObjectHasSearchedItsOwnTable_aRankedSearchStillWorks() {
    String rank = "INSERT INTO pages (pages, rank) VALUES ('rank', ?)";
    String search = "SELECT title FROM pages WHERE pages MATCH ? ORDER BY rank, title";
    var other = new SqlDesk();
    for (SqlDesk each : List.of(desk, other)) {
      each.execute("CREATE VIRTUAL TABLE pages USING fts5(title, body)");
      each.execute(rank, "bm25(10, 1)");
      each.execute("INSERT INTO pages VALUES ('dogs', 'they chase cats'), ('cats', 'they purr')");
      each.execute("INSERT INTO pages VALUES ('fish', 'swim'), ('owls', 'hoot'), ('bees', 'hum')");
    }
    other.execute(rank, "bm25(5, 1)");
    other.execute(rank, "bm25(10, 1)");

    for (SqlDesk each : List.of(desk, other, desk, other)) {
      assertThat(each.query(String.class, search, "cats")).containsExactly("cats", "dogs");
    }
    assertThat(desk.query(String.class, "PRAGMA integrity_check")).containsExactly("ok");
  }

  @Test
  void aStatementHadNothingToDoInATurnThatFailed_itStillWorksLater() {
    String drop = "DROP TRIGGER IF EXISTS noted";
    desk.execute("CREATE TABLE t (a); CREATE TRIGGER noted AFTER INSERT ON t BEGIN SELECT 1; END");
    desk.failureOf(
        sql -> {
          sql.execute("DROP TRIGGER noted");
          sql.execute(drop);
          throw new IllegalStateException("undo it");
        });

    desk.execute(drop);

    assertThat(desk.query(String.class, "SELECT name FROM sqlite_schema")).containsExactly("t");
  }

  private static String fill(String statement, Random random) {
    return Pattern.compile("#")
        .matcher(statement.replace("BIG", "hex(zeroblob(600000))"))
        .replaceAll(_ -> String.valueOf(random.nextInt(10)));
  }

  private String reasonOf(String statement) {
    return desk.get(sql -> reasonOf(sql, statement));
  }

  /** Empty if the statement succeeds. */
  private static String reasonOf(Sql sql, String statement) {
    try {
      sql.execute(statement);
      return "";
    } catch (SqlException e) {
      return e.reason();
    }
  }

  @Test
  void aSmallChangeToEveryPageIsRepeated_foldingTheirChainsFailsNoTurn() {
    desk.execute("CREATE TABLE t (day INTEGER, text)");
    for (int i = 0; i < 4; i++) {
      desk.execute(
          "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 950)"
              + " INSERT INTO t SELECT 2, hex(zeroblob(1950)) FROM n");
    }

    for (int day = 0; day < 27; day++) {
      desk.execute("UPDATE t SET day = day + 1");
    }

    assertThat(desk.query(Integer.class, "SELECT DISTINCT day FROM t")).containsExactly(29);
    assertThat(desk.object.state.entries.size()).isLessThan(6 * 3800);
  }

  @Test
  void aConflictUnderOrFailComesThroughAView_theEarlierRowsStay() {
    desk.execute(
        "CREATE TABLE t (a UNIQUE); CREATE VIEW v AS SELECT a FROM t; CREATE TRIGGER passed"
            + " INSTEAD OF INSERT ON v BEGIN INSERT INTO t VALUES (new.a); END");

    for (String insert :
        List.of("INSERT INTO v VALUES (7), (7)", "INSERT OR FAIL INTO v VALUES (1), (2), (1)")) {
      assertThat(desk.<Throwable>get(sql -> catchThrowable(() -> sql.execute(insert))))
          .hasMessageContaining("UNIQUE");
    }

    assertThat(desk.query(Integer.class, "SELECT a FROM t")).containsExactly(1, 2);
  }
}
