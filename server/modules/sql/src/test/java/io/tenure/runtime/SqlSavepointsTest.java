package io.tenure.runtime;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.api.DurableObject;
import io.tenure.api.Rejected;
import io.tenure.api.Sql;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a query builder needs: savepoints, rows by position, and its generated migrations. */
class SqlSavepointsTest {
  public static final class Rebuilt extends DurableObject {
    public Rebuilt() {
      sql()
          .migrate(
              1,
              "CREATE TABLE p (id PRIMARY KEY); CREATE TABLE c (p REFERENCES p ON DELETE CASCADE)")
          .migrate(2, "INSERT INTO p VALUES (1); INSERT INTO c VALUES (1)")
          .migrate(
              3,
              """
              PRAGMA foreign_keys=OFF;--> statement-breakpoint
              CREATE TABLE n (id PRIMARY KEY, v); INSERT INTO n (id) SELECT id FROM p;
              PRAGMA foreign_keys=ON;--> statement-breakpoint
              DROP TABLE p; ALTER TABLE n RENAME TO p
              """);
    }

    public List<Long> children() {
      return sql().query(Long.class, "SELECT p FROM c");
    }
  }

  public static final class Undoing extends DurableObject {
    public Undoing() {
      sql().migrate(1, "SAVEPOINT s; CREATE TABLE t (v); ROLLBACK TO s");
    }

    public void touch() {
      sql().execute("SELECT 1");
    }
  }

  private final SqlDesk desk = new SqlDesk();

  SqlSavepointsTest() {
    desk.execute("CREATE TABLE t (v)");
  }

  @Test
  void innerWorkThrows_onlyItsStatementsAreUndone() {
    int result =
        desk.get(
            sql ->
                sql.savepoint(
                    () -> {
                      add(sql, "outer");
                      regret(sql, () -> sql.savepoint(() -> add(sql, "inner")));
                      sql.savepoint(() -> add(sql, "kept"));
                      return 7;
                    }));

    assertThat(result).isEqualTo(7);
    assertThat(values()).containsExactly("outer", "kept");
  }

  @Test
  void theFirstSavepointIsReleased_theTurnCanStillFail() {
    desk.failureOf(sql -> sql.execute("SAVEPOINT a; INSERT INTO t VALUES ('x'); RELEASE a; FAIL"));
    desk.execute("SAVEPOINT b; INSERT INTO t VALUES ('never released')");

    assertThat(values()).containsExactly("never released");
    assertThat(desk.failureOf(sql -> sql.execute("ROLLBACK TO b"))).contains("no such savepoint");
  }

  @Test
  void aReadOnlyCallHasASavepoint_itReads_butCannotWriteOrLeaveItBehind() {
    assertThat(desk.run("read", it -> it.database().execute("SAVEPOINT a; SELECT * FROM t")))
        .isInstanceOf(Outcome.Returned.class);
    assertThat(
            desk.run("read", it -> it.database().savepoint(() -> add(it.database(), "x")))
                .toString())
        .contains("may not change the database");
    assertThat(desk.failureOf(sql -> sql.execute("RELEASE a"))).contains("no such savepoint");
  }

  @Test
  void aTurnOnlyHasSavepoints_itCreatesNoDatabase() {
    var fresh = new SqlDesk();

    fresh.execute("SAVEPOINT a; SELECT 1; ROLLBACK TO a");

    assertThat(fresh.object.state.entries).isEmpty();
  }

  @Test
  void theWorkDeletesTheObject_theTurnFailsEvenIfItCatchesThat() {
    Outcome outcome =
        desk.run(
            "write",
            it ->
                assertThatThrownBy(() -> it.database().savepoint(it::delete))
                    .isInstanceOf(Violation.class));

    assertThat(outcome.toString()).contains("may not delete the object");
    assertThat(values()).isEmpty();
  }

  @Test
  void moreIsUndoneThanSqliteKeepsInMemory_noneOfItIsStored() {
    String fill =
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 1500) INSERT INTO t"
            + " SELECT replace(hex(zeroblob(500)), '00', ?) FROM n";
    desk.execute(fill, "former");
    desk.execute("DELETE FROM t WHERE rowid % 8 > 0");

    desk.get(
        sql -> {
          regret(sql, () -> List.of(1, 2).forEach(_ -> sql.execute(fill, "secret")));
          return sql.execute("INSERT INTO t VALUES ('after')");
        });

    assertThat(desk.query(String.class, "PRAGMA integrity_check")).containsExactly("ok");
    assertThat(values()).hasSize(188).endsWith("after");
    assertThat(desk.object.state.entries.values())
        .noneMatch(row -> row.toString(ISO_8859_1).contains("secret"));
  }

  @Test
  void aSettingOfFts5IsUndone_theNextTurnDoesNotHaveIt() {
    desk.execute("CREATE VIRTUAL TABLE f USING fts5(v); INSERT INTO f VALUES ('a'), ('b'), ('c')");
    String rank = "SELECT rank FROM f('a')";
    List<Double> before = desk.query(Double.class, rank);

    desk.execute(
        "SAVEPOINT s; INSERT INTO f (f, rank) VALUES ('rank', 'bm25(9)'); %s; ROLLBACK TO s"
            .formatted(rank));

    assertThat(desk.query(Double.class, rank)).isEqualTo(before);
  }

  @Test
  void manySavepointsInOneTurn_stayWithinItsMemory() {
    desk.get(
        sql ->
            sql.savepoint(
                () -> {
                  for (int i = 0; i < 20_000; i++) {
                    add(sql, "kept");
                    regret(sql, () -> add(sql, "undone"));
                  }
                  return 0;
                }));

    assertThat(values()).hasSize(20_000).containsOnly("kept");
  }

  @Test
  void columnsHaveOneName_arraysGiveThemAll() {
    Sql.Rows added = desk.get(sql -> sql.queryArrays("INSERT INTO t VALUES (?), (2.5)", "x"));
    Sql.Rows pairs =
        desk.get(sql -> sql.queryArrays("SELECT * FROM t a LEFT JOIN t b ON b.rowid > a.rowid"));

    assertThat(added).isEqualTo(new Sql.Rows(List.of(), List.of(), 2));
    assertThat(pairs.columns()).containsExactly("v", "v");
    assertThat(pairs.rows()).containsExactly(new Object[] {"x", 2.5}, new Object[] {2.5, null});
  }

  @Test
  void aGeneratedMigrationSwitchesForeignKeys_thatChangesNothing() {
    Outcome children = TestObject.of(Rebuilt.class).run("children");

    assertThat(((Outcome.Returned) children).json().toStringUtf8()).isEqualTo("[1]");
  }

  @Test
  void aMigrationHasASavepoint_itIsRefused() {
    assertThat(TestObject.of(Undoing.class).run("touch").toString()).contains("no savepoints");
  }

  private static void add(Sql sql, String value) {
    sql.execute("INSERT INTO t VALUES (?)", value);
  }

  private static void regret(Sql sql, Runnable work) {
    var regret = new Rejected("no");
    Runnable regretted =
        () -> {
          work.run();
          throw regret;
        };
    try {
      sql.savepoint(regretted);
    } catch (Rejected e) {
      assertThat(e).isSameAs(regret);
    }
  }

  private List<String> values() {
    return desk.query(String.class, "SELECT v FROM t ORDER BY rowid");
  }
}
