package io.tenure.runtime;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tenure.api.Sql;
import io.tenure.api.SqlException;
import io.tenure.runtime.alarms.AlarmTable;
import io.tenure.runtime.sql.SqlKeys;
import io.tenure.runtime.sql.Sweep;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a turn deletes must leave the object's stored rows, and all else must stay. */
class SqlErasureTest {
  private static final Pattern MARK = Pattern.compile("<\\d{6}>");
  private static final String COUNT_TO =
      "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT ?) ";

  private final SqlDesk desk = new SqlDesk();
  private final SplittableRandom random = new SplittableRandom(1);
  private final TreeMap<Integer, String> expected = new TreeMap<>();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM t WHERE id = 2",
        "DELETE FROM t",
        "DROP TABLE t",
        "ALTER TABLE t DROP COLUMN a",
        "UPDATE t SET a = NULL",
        "UPDATE t SET a = 'xxxxxxxx'",
        "REPLACE INTO t VALUES (2, hex(zeroblob(2200)))"
      })
  void aValueIsRemoved_itsTextLeavesTheStoredPages(String removal) {
    for (int repeats : new int[] {1, 400, 600, 3000, 50_000}) {
      desk.execute("DROP TABLE IF EXISTS t; CREATE TABLE t (id INTEGER PRIMARY KEY, a TEXT)");
      desk.execute("INSERT INTO t VALUES (1, ''), (2, ?), (3, '')", "<123456>".repeat(repeats));
      assertThat(storedMarks()).containsExactly("<123456>");

      desk.execute(removal);

      assertThat(storedMarks()).as("%d repeats", repeats).isEmpty();
    }
  }

  @Test
  void aStepChangesALittleInManyPages_itLeavesTheRoomToItsTransactionButErasesOneRow() {
    desk.execute("CREATE TABLE t (a TEXT, b TEXT)");
    desk.execute(COUNT_TO + "INSERT INTO t SELECT 'unread', hex(randomblob(1500)) FROM n", 1000);
    desk.execute("INSERT INTO t VALUES ('', '<123456>')");
    desk.object.state.isStep = true;
    var before = desk.object.state.entries;

    desk.execute("UPDATE t SET a = 'opened'");

    assertThat(bytesWrittenSince(before)).isLessThan(128 << 10);
    desk.execute("DELETE FROM t WHERE rowid = 1001");
    assertThat(storedMarks()).isEmpty();
  }

  @Test
  void aStepDeletesHalfOfManyPages_itErasesNoMoreThanItMay() {
    desk.execute("CREATE TABLE t (a TEXT)");
    desk.execute(COUNT_TO + "INSERT INTO t SELECT hex(randomblob(900 + i % 2 * 200)) FROM n", 1000);
    desk.object.state.isStep = true;
    var before = desk.object.state.entries;

    desk.execute("DELETE FROM t WHERE rowid % 2 = 1");

    assertThat(bytesWrittenSince(before)).isLessThan(128 << 10);
  }

  private int bytesWrittenSince(Map<ByteString, ByteString> before) {
    return desk.object.state.entries.entrySet().stream()
        .filter(row -> !row.getValue().equals(before.get(row.getKey())))
        .mapToInt(row -> row.getValue().size())
        .sum();
  }

  @Test
  void freedPagesAreSlowToRead_theDeletionStillEndsWithinItsTime() {
    desk.execute("CREATE TABLE t (a BLOB)");
    desk.execute(COUNT_TO + "INSERT INTO t SELECT randomblob(4200) FROM n", 1000);
    var isSaving = new AtomicBoolean();
    var reads = new AtomicInteger();
    desk.object.state.beforeGroupRead =
        () -> {
          if (isSaving.get()) {
            reads.incrementAndGet();
            LockSupport.parkNanos(8_000_000);
          }
        };

    Outcome outcome =
        desk.attempt(
            sql -> {
              sql.execute("DELETE FROM t WHERE rowid % 2 = 0");
              isSaving.set(true);
            });

    assertThat(outcome).isInstanceOf(Outcome.Returned.class);
    assertThat(reads.get()).as("reads for 500 freed pages and the changed ones").isBetween(1, 400);
    desk.object.state.beforeGroupRead = () -> {};
    sweep();
    assertThat(desk.storedBytes()).isLessThan(500 * 4400);
  }

  @Test
  void aLongValueOnReusedPagesIsOverwrittenInPlace_whatTheyHeldDoesNotComeBack() {
    desk.execute("CREATE TABLE t (a TEXT)");
    desk.execute("INSERT INTO t VALUES (?)", "<123456>".repeat(3000));
    desk.execute("UPDATE t SET a = ?", "x".repeat(8400));

    desk.execute("UPDATE t SET a = ?", "x".repeat(8399) + "y");

    assertThat(storedMarks()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "WITHOUT ROWID"})
  void rowsOfAllSizesComeAndGo_exactlyThoseThatRemainAreStored(String kind) {
    desk.execute(
        "CREATE TABLE t (id INTEGER PRIMARY KEY, a TEXT) %s; CREATE INDEX i ON t (a)"
            .formatted(kind));
    for (int turn = 0; turn < 300; turn++) {
      assertThat(desk.attempt(this::changeAtRandom)).isInstanceOf(Outcome.Returned.class);

      assertThat(storedMarks()).isEqualTo(marksIn(expected.values().stream()));
      SqlDesk restored = restored();
      assertThat(restored.query(String.class, "PRAGMA integrity_check")).containsExactly("ok");
      assertThat(restored.query(String.class, "SELECT a FROM t ORDER BY id"))
          .isEqualTo(expected.values().stream().toList());
    }
  }

  private void changeAtRandom(Sql sql) {
    for (int left = random.nextInt(1, 20); left > 0; left--) {
      int id = random.nextInt(-300, 300);
      if (expected.containsKey(id)) {
        int end = id + random.nextInt(1, 8);
        sql.execute("DELETE FROM t WHERE id >= ? AND id < ?", id, end);
        expected.subMap(id, end).clear();
      } else {
        String mark = "<%06d>".formatted(random.nextInt(999_999));
        expected.put(id, mark.repeat(1 + random.nextInt(1 << random.nextInt(12))));
        sql.execute("INSERT INTO t VALUES (?, ?)", id, expected.get(id));
      }
      if (random.nextInt(200) == 0) {
        failAfterOutgrowingTheCache(sql);
      }
    }
  }

  /** SQLite has written pages by then whose cells point to pages that others will use. */
  private static void failAfterOutgrowingTheCache(Sql sql) {
    String insert = COUNT_TO + "INSERT INTO t SELECT 1000 + i % 300, ? FROM n";
    assertThatThrownBy(() -> sql.execute(insert, 301, "<999999>".repeat(530)))
        .isInstanceOf(SqlException.class);
  }

  @Test
  void aDeletionHasNoRoomToEraseItsRows_itSucceeds_andTheSweepErasesThem() {
    desk.execute("CREATE TABLE t (id INTEGER PRIMARY KEY, n, a TEXT)");
    String insert = COUNT_TO + "INSERT INTO t (n, a) SELECT 2, iif(i % 2, ?, ?) FROM n";
    for (int i = 0; i < 4; i++) {
      desk.execute(insert, 4000, "k".repeat(2300), "<123456>".repeat(210));
    }

    assertThat(desk.execute("DELETE FROM t WHERE id % 2 = 0")).isEqualTo(8000);

    sweep();
    assertThat(storedMarks()).isEmpty();
    assertThat(restored().query(String.class, "PRAGMA integrity_check")).containsExactly("ok");
  }

  @Test
  void aTurnFreesOver32MiBOfScatteredPages_allAreErased() {
    desk.execute(
        """
        CREATE TABLE t (a); CREATE TABLE kept (a);
        CREATE TRIGGER g AFTER INSERT ON t WHEN new.rowid % 8 = 0
        BEGIN INSERT INTO kept VALUES (zeroblob(3000)); END
        """);
    for (int i = 0; i < 3; i++) {
      desk.execute(COUNT_TO + "INSERT INTO t SELECT ? FROM n", 3000, "<123456>".repeat(300));
    }

    desk.execute("DROP TABLE t");

    sweep();
    assertThat(storedMarks()).isEmpty();
    assertThat(restored().query(String.class, "PRAGMA integrity_check")).containsExactly("ok");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "WITHOUT ROWID"})
  void stepsComeBetweenTheSweepsTurns_inTheEndExactlyTheRemainingRowsAreStored(String kind) {
    desk.execute(
        "CREATE TABLE t (id INTEGER PRIMARY KEY, a TEXT) %s; CREATE INDEX i ON t (a)"
            .formatted(kind));
    desk.execute("CREATE TABLE pad (a, b)");
    desk.execute(COUNT_TO + "INSERT INTO pad SELECT randomblob(8), randomblob(3000) FROM n", 40);
    desk.object.state.isStep = true;
    int sweeps = 0;
    for (int round = 0; round < 40; round++) {
      for (int turn = 0; turn < 4; turn++) {
        Outcome outcome =
            desk.attempt(
                sql -> {
                  // This uses up what a step may spend on erasing.
                  sql.execute("UPDATE pad SET a = randomblob(8)");
                  changeAtRandom(sql);
                  changeAtRandom(sql);
                });
        assertThat(outcome).isInstanceOf(Outcome.Returned.class);
        sweeps += random.nextBoolean() && sweepOnce() ? 1 : 0;
      }
      sweep();

      assertThat(storedMarks()).isEqualTo(marksIn(expected.values().stream()));
      SqlDesk restored = restored();
      assertThat(restored.query(String.class, "PRAGMA integrity_check")).containsExactly("ok");
      assertThat(restored.query(String.class, "SELECT a FROM t ORDER BY id"))
          .isEqualTo(expected.values().stream().toList());
    }
    assertThat(sweeps).isGreaterThan(20);
  }

  @Test
  void anOlderDatabaseHoldsDeletedData_itsNextWriteHasAllOfItSwept() {
    desk.execute("CREATE TABLE t (a); CREATE TABLE other (a)");
    desk.execute(COUNT_TO + "INSERT INTO t SELECT ? FROM n", 40, "<123456>".repeat(150));
    var before = desk.object.state.entries;
    desk.execute("DELETE FROM t WHERE rowid > 1; UPDATE t SET a = 'kept'");
    // The rows of the freed pages stay, and the head says nothing of a sweep.
    before.forEach(
        (key, value) -> {
          if (SqlKeys.isOfPage(key) && key.byteAt(key.size() - 1) == 0) {
            desk.object.state.entries.putIfAbsent(key, value);
          }
        });
    desk.object.state.entries.compute(ByteString.fromHex("05"), (_, head) -> head.substring(0, 12));
    assertThat(storedMarks()).isNotEmpty();

    desk.execute("INSERT INTO other VALUES (1)");

    sweep();
    assertThat(storedMarks()).isEmpty();
    assertThat(restored().query(String.class, "SELECT a FROM t")).containsExactly("kept");
    desk.execute("INSERT INTO other VALUES (2)");
    assertThat(sweepOnce()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "rtree(id, x0, x1)",
        "\"RTREE_I32\"(id, x0, x1)",
        "rtree(id, x0, x1, +note, +other)"
      })
  void entriesLeaveAnRtree_theirIdsLeaveItsNodes(String module) {
    desk.execute("CREATE VIRTUAL TABLE \"first \"\"name\" USING " + module);
    for (int i = 0; i < 300; i++) {
      desk.execute(
          "INSERT INTO \"first \"\"name\" (id, x0, x1) VALUES (?, ?, ?)", idOf(i), i, i + 1);
    }
    desk.execute(
        "DELETE FROM \"first \"\"name\" WHERE x0 >= 290; ALTER TABLE \"first \"\"name\" RENAME TO r");
    assertThat(storedMarks()).hasSize(290);

    for (int left = 280; left >= 0; left -= 70) {
      desk.execute("DELETE FROM r WHERE x0 >= ?", left);

      assertThat(storedMarks()).hasSize(left);
      assertThat(restored().query(String.class, "SELECT rtreecheck('r')")).containsExactly("ok");
      assertThat(desk.query(Integer.class, "SELECT count(*) FROM r WHERE x1 > 0"))
          .containsExactly(left);
    }
    assertThat(desk.failureOf(sql -> sql.execute("DELETE FROM r_node")))
        .contains("may not be modified");
  }

  /** A node has the id's eight bytes, which are a mark. */
  private static long idOf(int number) {
    return ByteBuffer.wrap("<%06d>".formatted(number).getBytes(ISO_8859_1)).getLong();
  }

  private void sweep() {
    for (int turns = 0; sweepOnce(); turns++) {
      assertThat(turns).isLessThan(10_000);
    }
  }

  /** Rings the sweep's alarm as a host would, and returns whether it was set. */
  private boolean sweepOnce() {
    AlarmTable alarms = AlarmTable.readFrom(desk.object.state);
    if (alarms.find(AlarmTable.SWEEP).isEmpty()) {
      return false;
    }
    alarms.without(AlarmTable.SWEEP).writeTo(desk.object.state);
    assertThat(Sweep.run(desk.object.state, /* nowMillis= */ 1))
        .isInstanceOf(Outcome.Returned.class);
    return true;
  }

  /** A copy of the stored rows under another stamp, so that no connection has its pages. */
  private SqlDesk restored() {
    var copy = new SqlDesk();
    copy.object.state.entries.putAll(desk.object.state.entries);
    byte[] stamp = new byte[Long.BYTES];
    ThreadLocalRandom.current().nextBytes(stamp);
    copy.object.state.entries.compute(
        ByteString.fromHex("05"),
        (_, head) -> ByteString.copyFrom(stamp).concat(head.substring(Long.BYTES)));
    return copy;
  }

  private Set<String> storedMarks() {
    return marksIn(desk.object.state.entries.values().stream().map(it -> it.toString(ISO_8859_1)));
  }

  private static Set<String> marksIn(Stream<String> texts) {
    return texts.flatMap(it -> MARK.matcher(it).results()).map(MatchResult::group).collect(toSet());
  }
}
