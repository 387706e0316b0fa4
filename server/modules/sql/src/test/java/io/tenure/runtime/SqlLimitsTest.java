package io.tenure.runtime;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.Sql;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Statements that would harm the process or other objects. A failure here may end the JVM. */
class SqlLimitsTest {
  private static final String COUNT_TO =
      "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT ?) ";

  private final SqlDesk desk = new SqlDesk();

  SqlLimitsTest() {
    desk.execute(
        "CREATE TABLE t (v); INSERT INTO t VALUES (1); CREATE VIRTUAL TABLE f USING fts5(v); INSERT INTO f VALUES ('a')");
  }

  @AfterEach
  void theDatabaseStillWorks() {
    assertThat(desk.query(int.class, "SELECT v FROM t")).containsExactly(1);
  }

  @Test
  void columnsDefaultCountsTheConnectionsChanges_itIsRefusedWhenUsed() {
    String script = "CREATE TABLE d (n DEFAULT (total_changes())); INSERT INTO d DEFAULT VALUES";

    assertThat(desk.attempt(sql -> sql.execute(script)).toString())
        .contains("objects do not have this function");
  }

  @Test
  void whatReachesBeyondTheTurnOrTheObject_isRefused(@TempDir Path folder) {
    String file = "'" + folder.resolve("other") + "'";
    for (String statement :
        List.of(
            "ATTACH " + file + " AS other",
            "VACUUM INTO " + file,
            "VACUUM",
            "SELECT load_extension(" + file + ")",
            "BEGIN",
            "COMMIT",
            "END",
            "ROLLBACK",
            "RELEASE statement",
            "PRAGMA journal_mode = WAL",
            "PRAGMA foreign_keys = OFF",
            "PRAGMA writable_schema = ON",
            "PRAGMA hard_heap_limit = 1",
            "PRAGMA page_size = 512",
            "SELECT * FROM pragma_database_list",
            "SELECT * FROM sqlite_stmt",
            "SELECT total_changes()",
            "SELECT fts3_tokenizer('simple')",
            "PRAGMA temp.user_version = 7",
            "CREATE TEMP TABLE u (v)",
            "CREATE TABLE temp.u (v)",
            "CREATE TEMP VIEW t AS SELECT 2",
            "CREATE TEMP TRIGGER g AFTER INSERT ON t BEGIN SELECT 1; END",
            "CREATE TRIGGER temp.g AFTER INSERT ON t BEGIN SELECT 1; END",
            "CREATE VIRTUAL TABLE temp.u USING fts5(v)",
            "DELETE FROM f_data",
            "DELETE FROM sqlite_schema")) {
      assertThat(desk.attempt(sql -> sql.execute(statement)).toString())
          .as(statement)
          .contains("in: " + statement);
    }
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void ordinaryFeatures_areNotRefused() {
    desk.execute(
        """
        CREATE TABLE u (a, b) ; ALTER TABLE u RENAME TO w; ALTER TABLE w RENAME a TO c; ALTER TABLE w DROP b;
        CREATE VIRTUAL TABLE r USING rtree(id, low, high); INSERT INTO r VALUES (1, 2, 3);
        CREATE VIRTUAL TABLE words USING fts5vocab(f, row); SELECT * FROM words, json_each('[1]');
        ALTER TABLE f RENAME TO g; SELECT * FROM pragma_table_info('w'); ANALYZE; REINDEX; DROP TABLE g
        """);

    assertThat(desk.query(int.class, "SELECT id FROM r WHERE low < 2.5")).containsExactly(1);
  }

  @Test
  void rtreeIsCheckedBeforeAnyWrite_itWorks_andTheTurnIsStillOneTransaction() {
    desk.execute(
        "CREATE VIRTUAL TABLE r USING rtree(id, low, high); INSERT INTO r VALUES (1, 2, 3)");
    String check = "SELECT rtreecheck('r')";

    assertThat(desk.query(String.class, check)).containsExactly("ok");
    assertThat(desk.run("read", it -> it.database().execute(check)))
        .isInstanceOf(Outcome.Returned.class);
    for (String own : List.of("BEGIN", "END")) {
      assertThat(desk.failureOf(sql -> sql.execute(check + "; " + own)))
          .contains("the turn is the transaction");
    }
    String writeAndFail =
        check + "; INSERT INTO t VALUES (2); " + check + "; SELECT rtreecheck('none')";
    assertThat(desk.failureOf(sql -> sql.execute(writeAndFail))).contains("rtreecheck('none')");
    assertThat(desk.failureOf(sql -> sql.execute("SELECT rtreecheck('none')")))
        .contains("rtreecheck('none')");
    desk.execute(check + "; INSERT INTO r VALUES (2, 3, 4)");
    assertThat(desk.query(int.class, "SELECT id FROM r ORDER BY id")).containsExactly(1, 2);
  }

  @Test
  void memoryResultsAndWrites_areLimited() {
    String wide =
        IntStream.range(0, 100).mapToObj(_ -> "randomblob(2000000)").collect(joining(", "));

    assertThat(desk.failureOf(sql -> sql.execute("SELECT " + wide)))
        .contains("more memory than it may have");
    assertThat(desk.failureOf(sql -> sql.execute("SELECT randomblob(3000000)")))
        .contains("too big");
    assertThat(desk.failureOf(sql -> sql.query(int.class, COUNT_TO + "SELECT i FROM n", -1)))
        .contains("at most 32 MiB");
    assertThat(
            desk.failureOf(
                sql -> sql.execute(COUNT_TO + "INSERT INTO t SELECT zeroblob(9000) FROM n", -1)))
        .contains("at most 8192 pages");
    assertThat(
            desk.failureOf(
                sql ->
                    sql.execute(COUNT_TO + "INSERT INTO t SELECT randomblob(9000) FROM n", 2000)))
        .contains("more than 16 MiB");
  }

  @Test
  void aLargeSort_usesFiles_upToALimit() {
    String sort = COUNT_TO + "SELECT zeroblob(20000) || i FROM n ORDER BY -i";

    desk.execute(sort, 4000);
    assertThat(desk.failureOf(sql -> sql.execute(sort, -1))).contains("256 MiB of temporary files");
  }

  @Test
  void deepRecursion_failsTheTurn_andNotTheProcess() throws Exception {
    var checks =
        new FutureTask<Void>(
            () -> {
              assertThat(desk.failureOf(sql -> descend(sql, 0))).contains("StackOverflowError");
              for (int terms = 1000; terms < 400_000; terms += terms / 3) {
                String search = "a" + " NOT b".repeat(terms);
                assertThat(
                        desk.attempt(
                            sql -> sql.query(double.class, "SELECT rank FROM f(?)", search)))
                    .isNotNull();
              }
              desk.execute("CREATE VIEW v0 AS SELECT v FROM t");
              for (int depth = 0; depth < 1500; depth += 100) {
                desk.execute(
                    chainOf(depth, 100, "CREATE VIEW v%d AS SELECT DISTINCT v FROM v%d", ";"));
                String select = "SELECT v FROM v" + depth;
                assertThat(desk.attempt(sql -> sql.execute(select))).isNotNull();
              }
              String nested =
                  "WITH c0 AS(SELECT 1),"
                      + chainOf(0, 3000, "c%d AS(SELECT*FROM c%d)", ",")
                      + "SELECT*FROM c3000";
              assertThat(desk.failureOf(sql -> sql.execute(nested))).contains("nested too deeply");
            },
            null);
    new Thread(null, checks, "like a turn's", 4 << 20).start();
    checks.get();
  }

  private static String chainOf(int from, int count, String link, String separator) {
    return IntStream.range(from, from + count)
        .mapToObj(i -> link.formatted(i + 1, i))
        .collect(joining(separator));
  }

  private static int descend(Sql sql, int depth) {
    int next = sql.query(int.class, "SELECT v + ? FROM t", depth).getFirst();
    return next < 0 ? 0 : 1 + descend(sql, next);
  }
}
