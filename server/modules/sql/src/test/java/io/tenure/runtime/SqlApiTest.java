package io.tenure.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tenure.api.DurableObject;
import io.tenure.api.Json;
import io.tenure.api.Rejected;
import io.tenure.api.SqlException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class SqlApiTest {
  private static final String COUNT_TO =
      "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT ?) ";

  private record User(long id, String firstName) {}

  public static final class Cart extends DurableObject {
    public Cart() {
      sql().migrate(1, "CREATE TABLE items (name)");
    }

    public void add() {
      sql().execute("INSERT INTO items VALUES ('tea')");
    }

    public List<String> discard() {
      deleteObject();
      return sql().query(String.class, "SELECT name FROM items");
    }
  }

  private final SqlDesk desk = new SqlDesk();

  @Test
  void everyKindOfValue_comesBackWhole() {
    desk.execute("CREATE TABLE t (v)");
    for (Object value :
        List.of(
            Long.MIN_VALUE,
            7,
            (short) 3,
            (byte) -1,
            0.1,
            0.1f,
            Double.NEGATIVE_INFINITY,
            true,
            "",
            "a\0b é😀",
            new byte[0],
            new byte[] {0, -1},
            DayOfWeek.MONDAY,
            new UUID(1, 2),
            Instant.ofEpochSecond(5, 1),
            Instant.EPOCH,
            Instant.parse("9999-12-31T23:59:59.999999999Z"),
            LocalDate.of(2027, 1, 8),
            Json.parse("{\"a\":[1.10]}"),
            BigInteger.TEN)) {
      desk.execute("REPLACE INTO t (rowid, v) VALUES (1, ?)", value);

      assertThat((Object) desk.query(value.getClass(), "SELECT v FROM t").getFirst())
          .isEqualTo(value);
    }
    assertThat(desk.query(String.class, "SELECT ?", (Object[]) null)).containsOnlyNulls();
    assertThat(desk.query(Instant.class, "SELECT datetime(?)", Instant.EPOCH))
        .containsExactly(Instant.EPOCH);
  }

  @Test
  void aValueThatWouldChange_isRefused_andTheErrorNamesTheStatement() {
    for (Object value :
        List.of(
            Double.NaN,
            "\ud800",
            BigDecimal.ONE,
            BigInteger.TWO.pow(63),
            Instant.MAX,
            Instant.MIN,
            LocalDate.of(10_000, 1, 1),
            List.of(1),
            new byte[3 << 20])) {
      assertThat(desk.failureOf(sql -> sql.execute("SELECT ?", value)))
          .contains("value 1 ", "in: SELECT ?");
    }
    Map<String, Class<?>> misfits =
        Map.of(
            "1 << 40",
            int.class,
            "1.5",
            long.class,
            "NULL",
            long.class,
            "2",
            boolean.class,
            "'1'",
            long.class,
            "(1 << 53) + 1",
            double.class,
            "0.1",
            float.class,
            "'NO_DAY'",
            DayOfWeek.class,
            "CAST(x'ff' AS TEXT)",
            String.class,
            "1, 2",
            long.class);
    misfits.forEach(
        (column, type) ->
            assertThat(desk.failureOf(sql -> sql.query(type, "SELECT " + column)))
                .endsWith("in: SELECT " + column));
    assertThat(desk.failureOf(sql -> sql.execute("SELECT ?, ?", 1)))
        .contains("2 parameters, but got 1");
  }

  @Test
  void aRecord_takesItsColumnsByName() {
    assertThat(desk.query(User.class, "SELECT 'Ann' AS first_name, 0 AS other, 7 AS ID; -- done"))
        .containsExactly(new User(7, "Ann"));
    assertThat(desk.failureOf(sql -> sql.query(User.class, "SELECT 1 AS id WHERE false")))
        .contains("User.firstName needs");
    assertThat(desk.failureOf(sql -> sql.query(User.class, "SELECT 1 id, 2 id, '' firstName")))
        .contains("User.id needs");
  }

  @Test
  void severalStatements_runOnlyWithoutValues_andNoneIsDroppedSilently() {
    assertThat(
            desk.execute(
                "\uFEFFCREATE TABLE é (v);;\r\nINSERT INTO é VALUES (';'), (2); /* end */"))
        .isEqualTo(2);
    assertThat(desk.execute("CREATE INDEX i ON é (v)")).isZero();

    assertThat(desk.failureOf(sql -> sql.execute("SELECT ?; DELETE FROM é", 1)))
        .contains("several statements");
    assertThat(desk.failureOf(sql -> sql.execute("DELETE FROM é\0 WHERE false"))).contains("NUL");
  }

  @Test
  void aFailedStatement_mayBeCaught_butARollbackOfTheWholeTurnMayNot() {
    desk.execute("CREATE TABLE t (v UNIQUE)");
    SqlException caught =
        desk.get(
            sql -> {
              sql.execute("INSERT INTO t VALUES (1)");
              return catchThrowableOfType(
                  SqlException.class, () -> sql.execute("INSERT INTO t VALUES (2), (1)"));
            });
    String failure =
        desk.failureOf(
            sql -> {
              sql.execute("INSERT INTO t VALUES (3)");
              var _ =
                  catchThrowableOfType(
                      RuntimeException.class,
                      () -> sql.execute("INSERT OR ROLLBACK INTO t VALUES (1)"));
            });

    assertThat(caught.isConstraintViolation()).isTrue();
    assertThat(failure).contains("rolled back the whole turn");
    assertThat(desk.query(int.class, "SELECT v FROM t")).containsExactly(1);
  }

  @Test
  void aWriteWhoseResultDoesNotFit_failsTheTurn_evenIfThatIsCaught() {
    desk.execute("CREATE TABLE t (v)");
    for (String value : List.of("1 << 40", "CAST(x'ff' AS TEXT)")) {
      String insert = "INSERT INTO t VALUES (" + value + ") RETURNING v";

      String failure =
          desk.failureOf(
              sql -> {
                var _ =
                    catchThrowableOfType(
                        RuntimeException.class, () -> sql.query(int.class, insert));
              });

      assertThat(failure).endsWith("in: " + insert);
      assertThat(desk.query(int.class, "SELECT count(*) FROM t")).containsExactly(0);
    }
  }

  @Test
  void aDeferredConstraint_failsTheTurnAtItsEnd() {
    desk.execute(
        "CREATE TABLE t (id PRIMARY KEY, parent REFERENCES t DEFERRABLE INITIALLY DEFERRED)");

    assertThat(desk.failureOf(sql -> sql.execute("INSERT INTO t VALUES (1, 2)")))
        .contains("FOREIGN KEY");
    assertThat(desk.query(int.class, "SELECT id FROM t")).isEmpty();
  }

  @Test
  void aReadOnlyTurn_cannotWrite_evenIfItCatchesTheRefusal() {
    desk.execute("CREATE TABLE t (v)");

    Outcome outcome =
        desk.run(
            "read",
            it -> {
              var _ =
                  catchThrowableOfType(
                      RuntimeException.class,
                      () -> it.database().query(int.class, "INSERT INTO t VALUES (1) RETURNING v"));
            });

    assertThat(outcome.toString()).contains("may not change the database", "INSERT INTO t");
  }

  @Test
  void queryFirst_letsAWriteFinish() {
    desk.execute("CREATE TABLE t (v)");

    Optional<Integer> first =
        desk.get(sql -> sql.queryFirst(int.class, "INSERT INTO t VALUES (1), (2) RETURNING v"));

    assertThat(first).contains(1);
    assertThat(desk.query(int.class, "SELECT v FROM t")).containsExactly(1, 2);
  }

  @Test
  void deletingTheObject_dropsItsDatabaseAtOnce() {
    desk.execute("CREATE TABLE old (v)");

    desk.run(
        "write",
        it -> {
          it.database().execute("INSERT INTO old VALUES (1)");
          it.delete();
          it.database().execute("CREATE TABLE young (v)");
        });

    assertThat(desk.query(String.class, "SELECT name FROM sqlite_schema")).containsExactly("young");
  }

  @Test
  void aQueryAfterTheDeletion_doesNotBringTheObjectBack() {
    TestObject cart = TestObject.of(Cart.class);
    assertThat(cart.run("add")).isInstanceOf(Outcome.Returned.class);

    assertThat(cart.run("discard")).isInstanceOf(Outcome.Returned.class);

    assertThat(cart.state.entries).isEmpty();
  }

  @Test
  void objectsThatShareAConnection_seeNothingOfEachOther() {
    var other = new SqlDesk();
    for (SqlDesk each : List.of(desk, other)) {
      each.execute(
          "CREATE VIRTUAL TABLE t USING fts5(v); INSERT INTO t VALUES ('word'), ('a'), ('b')");
    }
    String rank = "SELECT rank FROM t('word')";
    List<Double> usual = other.query(double.class, rank);
    String reweigh = "INSERT INTO t (t, rank) VALUES ('rank', 'bm25(9)')";

    desk.execute("INSERT INTO t VALUES ('secret')");
    assertThat(other.query(int.class, "SELECT last_insert_rowid()")).containsExactly(0);
    assertThat(other.query(String.class, "SELECT v FROM t('secret')")).isEmpty();
    desk.attempt(
        sql -> {
          sql.execute(reweigh);
          throw new Rejected("no");
        });
    assertThat(other.query(double.class, rank)).isEqualTo(usual);
    desk.execute(reweigh);
    other.execute("INSERT INTO t (t, rank) VALUES ('automerge', 8)");
    assertThat(desk.query(double.class, rank)).isNotEqualTo(usual);
    assertThat(other.query(double.class, rank)).isEqualTo(usual);
  }

  @Test
  void anIndexedInsert_writesFewBytes() {
    desk.execute(
        "CREATE TABLE t (id INTEGER PRIMARY KEY, key TEXT, text TEXT); CREATE INDEX i ON t (key)");
    var random = new SplittableRandom(1);
    long bytes = 0;
    int inserts = 2000;
    for (int i = 0; i < inserts; i++) {
      var before = desk.object.state.entries;
      desk.execute(
          "INSERT INTO t (key, text) VALUES (?, ?)",
          Long.toHexString(random.nextLong()),
          "x".repeat(100));
      for (var row : desk.object.state.entries.entrySet()) {
        bytes +=
            row.getValue().equals(before.get(row.getKey()))
                ? 0
                : row.getKey().size() + row.getValue().size();
      }
    }

    assertThat(bytes / inserts).isBetween(130L, 1100L);
  }

  @Test
  void aLargeDeletion_removesItsPagesRows() {
    desk.execute("CREATE TABLE t (v)");
    String fill = COUNT_TO + "INSERT INTO t SELECT randomblob(1000) FROM n";
    desk.execute(fill, 10_000);

    desk.execute("DELETE FROM t WHERE rowid > 10");

    assertThat(desk.storedBytes()).isLessThan(500_000);
    desk.execute(fill, 10_000);
    assertThat(desk.query(String.class, "PRAGMA integrity_check")).containsExactly("ok");
  }
}
