package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.runtime.Application;
import io.tenure.runtime.Environment;
import io.tenure.wire.Call;
import io.tenure.wire.Methods;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Migrations of databases that hold data, while the code changes and hosts are lost. */
class SqlMigrationTest {
  private static final String OBJECT = "shop/x";
  private static final String FIRST =
      "CREATE TABLE goods (id INTEGER PRIMARY KEY, price INTEGER, text TEXT)";
  private static final String DOUBLE = "UPDATE goods SET price = 2 * price";
  private static final String ENDLESS =
      "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i FROM n) ";
  private static final String TOTAL = "SELECT sum(price) FROM goods";

  /**
   * Its migrations come from its configuration, where "!" marks a breaking one, and "-" a
   * replacement.
   */
  public static final class Shop extends DurableObject {
    private final DurableMap<String> clerks = map("clerks", String.class);

    public Shop() {
      int version = 0;
      for (String script : config("migrations").lines().toList()) {
        if (script.startsWith("!")) {
          sql().migrateBreaking(++version, script.substring(1));
        } else if (script.startsWith("-")) {
          sql().withdrawMigration(++version, script.substring(1));
        } else {
          sql().migrate(++version, script);
        }
      }
    }

    public void fill(int rows) {
      sql()
          .execute(
              "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT ?)"
                  + " INSERT INTO goods (price, text) SELECT 1, i || hex(zeroblob(450)) FROM n",
              rows);
    }

    @ReadOnly
    public List<Object> read(String statement) {
      return sql().query(Object.class, statement);
    }

    public void execute(String statement) {
      sql().execute(statement);
    }

    public void executeIn(String name, String statement) {
      object(Shop.class, name).call(Shop::execute, statement);
    }

    public List<Object> check() {
      return read("PRAGMA quick_check");
    }

    public void fillOtherAndOwn(String name) {
      object(Shop.class, name).call(Shop::fill, 1);
      fill(1);
    }

    public void open() {
      emit("open");
    }

    public void close() {
      deleteObject();
    }

    public void closeWithAFarewell() {
      deleteObject();
      emit(sql().query(Long.class, "SELECT count(*) FROM goods"));
    }

    public void closeAndTidy() {
      deleteObject();
      clerks.remove("ann");
      var _ = sql().query(Long.class, "SELECT count(*) FROM goods");
    }

    public void readAndThrow(String statement) {
      throw new Rejected(read(statement).toString());
    }

    public void raisePrices() {
      sql().execute("UPDATE goods SET price = price + 1");
    }

    public void startAfresh() {
      deleteObject();
      fill(1);
    }

    public void fillAndThrow() {
      fill(1);
      throw new Rejected("no");
    }

    public void fillOtherAndThrow(String name) {
      object(Shop.class, name).call(Shop::fill, 1);
      throw new Rejected("no");
    }
  }

  private final Workbench bench = new Workbench(1, Shop.class);

  SqlMigrationTest() {
    deploy(FIRST);
  }

  @Test
  void aMigration_runsOnce_whateverBecomesOfTheCallThatMetIt() {
    fill(10);
    deploy(FIRST, DOUBLE);
    assertThat(read(TOTAL)).isEqualTo("[20]");
    deploy(FIRST, DOUBLE, DOUBLE);
    assertThat(bench.insist(OBJECT, "fillAndThrow", Map.of()).code()).isEqualTo(Code.REJECTED);
    deploy(FIRST, DOUBLE, DOUBLE, DOUBLE);
    assertThat(readAsOperator(TOTAL)).contains("[[40]]");
    assertThat(bench.insist("shop/y", "fillOtherAndThrow", Map.of("name", "x")).code())
        .isEqualTo(Code.REJECTED);

    assertThat(readAsOperator(TOTAL)).contains("[[80]]");
    assertThat(read(TOTAL)).isEqualTo("[80]");
  }

  @Test
  void aCallerHasToMigrate_itGivesUpItsLocksFirst() {
    fill(10);
    deploy(FIRST, DOUBLE);
    List<Boolean> verdicts = new ArrayList<>();
    bench.cluster.network.tap =
        message -> {
          if (message instanceof Call call && call.getMethod().equals(Methods.VERDICT)) {
            verdicts.add(call.getOrigin().getSignal().getIsCommitted());
          }
        };

    bench.call(OBJECT, "fillOtherAndOwn", Map.of("name", "y"));

    assertThat(read(TOTAL)).isEqualTo("[21]");
    assertThat(verdicts).startsWith(false).endsWith(true);
  }

  @ParameterizedTest
  @ValueSource(strings = {"read", "readAndThrow"})
  void anObjectExistsWithoutADatabase_itsFirstMigrationRunsOnce(String method) {
    deploy(FIRST + "; INSERT INTO goods (price) VALUES (random())");
    bench.call(OBJECT, "open", Map.of());

    Result first = bench.insist(OBJECT, method, Map.of("statement", TOTAL));
    bench.restartHosts();

    assertThat(first.value().toStringUtf8()).contains(read(TOTAL));
  }

  @Test
  void anObjectHasBeenDeleted_aReadDoesNotBringItBack() {
    fill(1);
    bench.call(OBJECT, "close", Map.of());

    assertThat(read("SELECT count(*) FROM goods")).isEqualTo("[0]");
    bench.restartHosts();
    assertThat(read("SELECT count(*) FROM goods")).isEqualTo("[0]");

    assertThat(readAsOperator(TOTAL)).contains("has no database");
  }

  @Test
  void aTurnDeletesItsObjectAndEmitsWhatItReads_itLeavesNoDatabase() {
    fill(1);
    bench.call(OBJECT, "closeWithAFarewell", Map.of());

    assertThat(readAsOperator(TOTAL)).contains("has no database");
  }

  @Test
  void aTurnDeletesItsObjectAndRemovesAnEntry_itLeavesNoDatabase() {
    fill(1);
    bench.call(OBJECT, "closeAndTidy", Map.of());

    assertThat(readAsOperator(TOTAL)).contains("has no database");
  }

  @Test
  void aReadOrAFailedCall_createsNoDatabase() {
    assertThat(read("SELECT count(*) FROM goods")).isEqualTo("[0]");
    assertThat(bench.insist(OBJECT, "fillAndThrow", Map.of()).code()).isEqualTo(Code.REJECTED);

    assertThat(readAsOperator(TOTAL)).contains("has no database");
  }

  @Test
  void olderCode_goesOn_unlessTheMigrationWasBreaking() {
    deploy(FIRST, "ALTER TABLE goods ADD COLUMN colour");
    fill(1);
    deploy(FIRST);
    fill(1);
    deploy(FIRST, "ALTER  TABLE goods ADD COLUMN colour", "!" + DOUBLE);
    assertThat(read(TOTAL)).isEqualTo("[4]");

    deploy(FIRST);
    assertThat(read(TOTAL)).contains("breaking migration 3");
    deploy(FIRST, "ALTER TABLE goods ADD COLUMN size", "!" + DOUBLE);
    assertThat(read(TOTAL)).contains("migration 2 is not the one that this database has had");
  }

  @Test
  void whiteSpaceChangesWhatAMigrationMeans_itIsRefused() {
    String script = "ALTER TABLE goods /* it's new */ ADD label TEXT DEFAULT 'a b'";
    deploy(FIRST, script);
    fill(1);

    deploy(FIRST.replace(", ", ","), script.replace(" TEXT ", "\tTEXT  ").replace(" */", "*/"));
    assertThat(read(TOTAL)).isEqualTo("[1]");
    for (String other : List.of(script.replace("a b", "ab"), script.replace("l T", "lT"))) {
      deploy(FIRST, other);
      assertThat(read(TOTAL)).contains("migration 2 is not the one");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "'', '-', [10], [5]",
    "!, '-', [10], [5]",
    "'', -UPDATE goods SET price = 3, [10], [15]"
  })
  void aBadMigrationIsWithdrawn_whereItRanTheObjectServes_andElsewhereItNeverRuns(
      String kind, String withdrawal, String whereItRan, String elsewhere) {
    Map<String, String> total = Map.of("statement", TOTAL);
    fill(5);
    bench.insist("shop/dormant", "fill", Map.of("rows", 5));
    deploy(FIRST, kind + DOUBLE);
    assertThat(read(TOTAL)).isEqualTo("[10]");
    deploy(FIRST, DOUBLE + " WHERE 0");
    assertThat(read(TOTAL)).contains("withdrawMigration(2, script)").doesNotContain("Restore");

    deploy(FIRST, withdrawal, "ALTER TABLE goods ADD colour");

    assertThat(read(TOTAL + " WHERE colour IS NULL")).isEqualTo(whereItRan);
    assertThat(bench.call("shop/dormant", "read", total)).hasToString(elsewhere);
    assertThat(bench.call("shop/new", "read", total)).hasToString("[null]");
    deploy(FIRST, kind + DOUBLE);
    assertThat(bench.insist("shop/dormant", "read", total).value().toStringUtf8())
        .contains("migration 2 is not the one");
    deploy(FIRST, withdrawal, "ALTER TABLE goods ADD size");
    assertThat(read(TOTAL)).contains("migration 3 is not the one");
  }

  @Test
  void aMigrationHasLeftATextInDoubleQuotes_aTurnCanStillRenameAndDrop() {
    deploy(FIRST, "CREATE TABLE other (a, b AS (a || \"!\"), CHECK (a <> \"no\"))");
    fill(1);

    for (String statement :
        List.of(
            "ALTER TABLE goods RENAME price TO cents",
            "/* unused */ alter table goods DROP text",
            "ALTER TABLE goods ADD colour",
            "ALTER TABLE goods RENAME TO wares; INSERT INTO other VALUES ('a')")) {
      assertThat(execute(statement)).as(statement).isEqualTo("null");
    }

    assertThat(read("SELECT cents || b FROM wares, other")).isEqualTo("[\"1a!\"]");
    assertThat(
            execute(
                "ALTER TABLE wares RENAME cents TO price; DELETE FROM wares WHERE \"cents\" <> 1"))
        .contains("no such column");
    assertThat(execute("CREATE INDEX i ON wares (\"colour\"); ALTER TABLE wares DROP colour"))
        .contains("no such column");
    execute("CREATE VIEW v AS SELECT \"colour\" FROM wares; ALTER TABLE wares DROP colour");
    assertThat(read("SELECT * FROM v")).contains("no such column");
  }

  @Test
  void laterCodeNoLongerCallsAMigrationBreaking_olderCodeIsStillRefused() {
    deploy(FIRST, "!" + DOUBLE);
    fill(1);
    deploy(FIRST, DOUBLE, "ALTER TABLE goods ADD COLUMN colour");
    fill(1);

    deploy(FIRST);
    assertThat(read(TOTAL)).contains("breaking migration 2");
  }

  @Test
  void rebuildingATable_keepsTheRowsThatReferToIt_andBreakingAReferenceFails() {
    String orders =
        "CREATE TABLE orders (good REFERENCES goods ON DELETE CASCADE); INSERT INTO orders SELECT id FROM goods";
    String rebuild =
        "CREATE TABLE next (id INTEGER PRIMARY KEY); INSERT INTO next SELECT id FROM goods; DROP TABLE goods; ALTER TABLE next RENAME TO goods";
    fill(3);

    deploy(FIRST, orders, rebuild);
    assertThat(read("SELECT good FROM orders")).isEqualTo("[1,2,3]");
    deploy(FIRST, orders, rebuild, "DELETE FROM goods");
    assertThat(read("SELECT good FROM orders")).contains("a row of orders would refer");
  }

  @Test
  void aMigrationBeyondATurnsLimits_isAllOrNothing() {
    for (int i = 0; i < 4; i++) {
      fill(5000);
    }
    String index = "CREATE INDEX by_text ON goods (text)";

    deploy(FIRST, DOUBLE, index, "CREATE UNIQUE INDEX by_price ON goods (price)");
    assertThat(read(TOTAL)).contains("migration 4 failed", "UNIQUE", "by_price");
    deploy(FIRST);
    fill(1);
    assertThat(read(TOTAL)).isEqualTo("[20001]");

    deploy(FIRST, DOUBLE, index);
    double before = commits();
    bench.send(OBJECT, "read", Map.of("statement", "SELECT 1"), "", _ -> {});
    while (commits() < before + 5) {
      bench.world.runFor(1);
    }
    deploy(FIRST);
    fill(1);
    assertThat(read(TOTAL)).isEqualTo("[20002]");

    deploy(FIRST, DOUBLE, index);
    fill(1);
    bench.restartHosts();
    assertThat(read(TOTAL)).isEqualTo("[40005]");
    assertThat(read("SELECT count(*) FROM goods INDEXED BY by_text WHERE text > '9'"))
        .isEqualTo("[444]");
    assertThat(bench.insist(OBJECT, "check", Map.of()).value().toStringUtf8())
        .isEqualTo("[\"ok\"]");
  }

  @Test
  void aLargeMigrationHasStagedEveryPage_aSmallChangeToEachStillFitsInATurn() {
    for (int i = 0; i < 4; i++) {
      fill(5000);
    }
    deploy(FIRST, DOUBLE);
    assertThat(read(TOTAL)).isEqualTo("[40000]");

    for (int price = 3; price <= 4; price++) {
      assertThat(bench.insist(OBJECT, "raisePrices", Map.of()).code()).isEqualTo(Code.OK);
      bench.restartHosts();
      assertThat(read(TOTAL)).isEqualTo("[%d]", 20_000 * price);
    }
  }

  @Test
  void aLargeMigrationRewritesEveryPage_theDatabaseKeepsItsSize() {
    for (int i = 0; i < 4; i++) {
      fill(5000);
    }
    double bytesBefore = storedBytes();

    deploy(FIRST, DOUBLE);
    assertThat(read(TOTAL)).isEqualTo("[40000]");
    bench.world.runFor(60_000);

    assertThat(storedBytes() / bytesBefore).isBetween(0.9, 1.1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLargeMigrationFailsOrLosesItsHost_itsCopiesGoWithoutAnotherCall(boolean losesItsHost) {
    for (int i = 0; i < 4; i++) {
      fill(5000);
    }
    double bytesBefore = storedBytes();
    deploy(FIRST, DOUBLE, "CREATE UNIQUE INDEX by_price ON goods (price)");

    double before = commits();
    bench.send(OBJECT, "read", Map.of("statement", "SELECT 1"), "", _ -> {});
    while (commits() < before + 5) {
      bench.world.runFor(1);
    }
    assertThat(storedBytes() / bytesBefore).isGreaterThan(1.2);
    if (losesItsHost) {
      deploy(FIRST);
    }
    bench.world.runFor(60_000);

    assertThat(storedBytes() / bytesBefore).isBetween(0.9, 1.05);
    deploy(FIRST);
    assertThat(read(TOTAL)).isEqualTo("[20000]");
    assertThat(read("PRAGMA integrity_check")).isEqualTo("[\"ok\"]");
  }

  @Test
  void aCalleeDeletesMoreThanItMayErase_theRestGoesWithoutAnotherCall() {
    fill(4000);
    double bytesBefore = storedBytes();

    bench.call(
        "shop/y",
        "executeIn",
        Map.of("name", "x", "statement", "UPDATE goods SET text = substr(text, 1, 8)"));
    bench.restartHosts();
    bench.world.runFor(60_000);

    assertThat(storedBytes() / bytesBefore).isLessThan(0.1);
    assertThat(read("PRAGMA integrity_check")).isEqualTo("[\"ok\"]");
  }

  @Test
  void aMigrationWritesMoreThanATurnMay_onlyAWriteCreatesANewObject() {
    deploy(
        FIRST,
        ENDLESS
            + "INSERT INTO goods (price, text) SELECT 1, hex(zeroblob(500)) FROM n LIMIT 19000");
    assertThat(read(TOTAL)).isEqualTo("[19000]");
    assertThat(bench.insist(OBJECT, "fillAndThrow", Map.of()).code()).isEqualTo(Code.REJECTED);
    assertThat(readAsOperator(TOTAL)).contains("has no database");

    fill(1);

    bench.restartHosts();
    assertThat(read(TOTAL)).isEqualTo("[19001]");
    assertThat(read("PRAGMA integrity_check")).isEqualTo("[\"ok\"]");
  }

  @Test
  void aTurnDeletesItsObjectAndWritesAgain_largeMigrationsArePartOfThatTurn() {
    deploy(
        FIRST,
        ENDLESS + "INSERT INTO goods (price, text) SELECT 1, hex(zeroblob(500)) FROM n LIMIT 9000");
    fill(5);

    assertThat(bench.insist(OBJECT, "startAfresh", Map.of()).code()).isEqualTo(Code.OK);

    assertThat(read(TOTAL)).isEqualTo("[9001]");
  }

  /** Expected to fail: see journal/bugs/large-migration-shuts-out-new-objects.md. */
  @Test
  void aMigrationWritesOver32MiB_aNewObjectWorks_expectedToFail() {
    deploy(FIRST, ENDLESS + "INSERT INTO goods (text) SELECT zeroblob(100000) FROM n LIMIT 400");

    assertThat(bench.insist(OBJECT, "fill", Map.of("rows", 1)).value().toStringUtf8())
        .contains("at most 8192 pages");
  }

  @Test
  void aMigrationThatInsertsWithoutEnd_fails() {
    fill(1);

    deploy(FIRST, ENDLESS + "INSERT INTO goods (text) SELECT zeroblob(100000) FROM n");

    assertThat(read(TOTAL)).contains("may grow a database to 10 times");
  }

  @Test
  void aMigrationThatComputesWithoutEnd_letsItsObjectGo() {
    fill(1);
    bench.cluster.fixedTurnNanos = 200_000_000;
    var earlierCode = bench.cluster.otherTypes;
    deploy(FIRST, ENDLESS + "SELECT count(*) FROM n");
    bench.send(OBJECT, "read", Map.of("statement", TOTAL), "", _ -> {});
    bench.world.runFor(2000);

    bench.cluster.otherTypes = earlierCode;
    bench.cluster.laneOf(bench.cluster.edges.getFirst()).move(OBJECT, "c", _ -> {});

    assertThat(read(TOTAL)).isEqualTo("[1]");
  }

  private void deploy(String... scripts) {
    bench.cluster.otherTypes =
        Application.of(Environment.of(Map.of("migrations", String.join("\n", scripts))), Shop.class)
            ::type;
    bench.restartHosts();
  }

  private void fill(int rows) {
    assertThat(bench.insist(OBJECT, "fill", Map.of("rows", rows)).value().toStringUtf8())
        .isEqualTo("null");
  }

  private String read(String statement) {
    return bench.insist(OBJECT, "read", Map.of("statement", statement)).value().toStringUtf8();
  }

  private String execute(String statement) {
    return bench.insist(OBJECT, "execute", Map.of("statement", statement)).value().toStringUtf8();
  }

  private String readAsOperator(String statement) {
    return bench
        .insist(OBJECT, Methods.QUERY_DATABASE, Map.of("sql", statement, "limit", 9))
        .value()
        .toStringUtf8();
  }

  private long storedBytes() {
    return bench.cluster.groups.stream().mapToLong(SimGroup::storedBytes).sum();
  }

  private double commits() {
    return bench.cluster.meters.counter("tenure.host.commits").count();
  }
}
