package io.tenure.runtime;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.ByteString;
import io.tenure.runtime.alarms.AlarmTable;
import io.tenure.runtime.sql.Sweep;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The words of a row that is deleted from an FTS5 table must leave the object's stored rows. */
class DeletedWordsTest {
  private static final ByteString HEAD = ByteString.copyFrom(new byte[] {0x05});
  private static final String CHECK = "INSERT INTO t (t) VALUES ('integrity-check')";

  /** The state of one turn of the sweep. */
  private static final class Draft extends MemoryState {
    int readPages;
    Consumer<TurnState> demandedUpkeep;

    Draft(MemoryState stored) {
      entries.putAll(stored.entries);
      beforeGroupRead = () -> readPages++;
    }

    @Override
    public Error demandUpkeep(Consumer<TurnState> work) {
      demandedUpkeep = work;
      return new NotLoaded();
    }
  }

  private final SqlDesk desk = new SqlDesk();
  private int mostReadsInATurn;
  private int upkeeps;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "a | DELETE FROM t WHERE rowid = 2",
        "a | UPDATE t SET a = 'other' WHERE rowid = 2",
        "a | REPLACE INTO t (rowid, a) VALUES (2, 'other')",
        "a | ALTER TABLE t RENAME TO u; DELETE FROM u WHERE rowid = 2; ALTER TABLE u RENAME TO t",
        "a, prefix = 5 | DELETE FROM t WHERE rowid = 2",
        "a, detail = none | DELETE FROM t WHERE rowid = 2",
        "a, columnsize = 0 | DELETE FROM t WHERE rowid = 2",
        "a, content = '' | INSERT INTO t (t, rowid, a) VALUES ('delete', 2, 'secret')",
        "a, content = '', columnsize = 0 | INSERT INTO t (t, rowid, a) VALUES ('delete', 2, 'secret')"
      })
  void aRowIsDeleted_itsWordsAreErased(String definition, String deletion) {
    desk.execute("CREATE VIRTUAL TABLE t USING fts5(%s)".formatted(definition));
    desk.execute("INSERT INTO t (rowid, a) VALUES (1, 'kept'), (2, 'secret')");
    sweep();
    assertThat(isStored("secre")).isTrue();

    desk.execute(deletion);
    sweep();

    assertThat(isStored("secre")).isFalse();
    assertThat(desk.query(Long.class, "SELECT rowid FROM t('kept')")).containsExactly(1L);
    desk.execute(CHECK);
  }

  /** Such a table has another structure record, and needs SQLite 3.43. */
  @Test
  void aTableDeletesWithoutContent_itsWordsAreErased() {
    String create = "CREATE VIRTUAL TABLE t USING fts5(a, content = '', contentless_delete = 1)";
    assumeTrue(desk.attempt(sql -> sql.execute(create)) instanceof Outcome.Returned);
    desk.execute("INSERT INTO t (rowid, a) VALUES (1, 'kept')");
    for (long row = 2; row < 50; row++) {
      desk.execute("INSERT INTO t (rowid, a) VALUES (?, 'secret')", row);
      sweep();
      desk.execute("DELETE FROM t WHERE rowid = ?", row);
      sweep();

      assertThat(isStored("secret")).isFalse();
      assertThat(desk.query(Long.class, "SELECT rowid FROM t('kept OR secret')")).containsOnly(1L);
      desk.execute(CHECK);
    }
  }

  @Test
  void rowsAreOnlyAdded_noSweepIsDue() {
    desk.execute("CREATE VIRTUAL TABLE t USING fts5(a)");
    sweep();

    for (int i = 0; i < 50; i++) {
      desk.execute("CREATE VIRTUAL TABLE IF NOT EXISTS t USING fts5(a)");
      desk.execute("INSERT INTO t VALUES ('kept')");
    }

    assertThat(alarm()).isEmpty();
  }

  @Test
  void anEarlierReleaseHasDeletedARow_theNextWriteHasItsWordsErased() {
    desk.execute("CREATE VIRTUAL TABLE t USING fts5(a); CREATE TABLE other (a)");
    desk.execute("INSERT INTO t VALUES ('secret'); DELETE FROM t");
    desk.object.state.entries.compute(HEAD, (_, head) -> head.substring(0, 13));
    desk.object.state.entries.remove(AlarmTable.KEY);

    desk.execute("INSERT INTO other VALUES (1)");
    sweep();

    assertThat(isStored("secret")).isFalse();
  }

  @Test
  void aPassIsDueAndItsAlarmIsGone_theNextDeletionSetsItAgain() {
    desk.execute("CREATE VIRTUAL TABLE t USING fts5(a); INSERT INTO t VALUES ('secret')");
    desk.execute("INSERT INTO t (rowid, a) VALUES (2, 'first'); DELETE FROM t WHERE rowid = 2");
    desk.object.state.entries.remove(AlarmTable.KEY);

    desk.execute("DELETE FROM t");
    sweep();

    assertThat(isStored("secret")).isFalse();
  }

  /** SQLite 3.40 cannot read an index that has had its own command for this so often. */
  @Test
  void thereAreOverAThousandPasses_theIndexStaysSound() {
    desk.execute("CREATE VIRTUAL TABLE t USING fts5(a); INSERT INTO t VALUES ('kept')");
    for (int i = 0; i < 1100; i++) {
      desk.execute("INSERT INTO t (rowid, a) VALUES (2, 'secret'); DELETE FROM t WHERE rowid = 2");
      sweep();
    }

    assertThat(desk.query(Long.class, "SELECT rowid FROM t('kept')")).containsExactly(1L);
    assertThat(isStored("secret")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void turnsComeBetweenThoseOfALongPass_theIndexStaysRight_andEndsWithoutDeletedWords(long seed) {
    var random = new SplittableRandom(seed);
    var rows = new TreeSet<Long>();
    desk.execute("CREATE VIRTUAL TABLE t USING fts5(a); CREATE VIRTUAL TABLE u USING fts5(a)");
    desk.execute("INSERT INTO t (t, rank) VALUES ('usermerge', 9)");
    desk.execute(
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 8000)"
            + " INSERT INTO t SELECT hex(randomblob(100)) FROM n");
    int sweeps = 0;
    for (long row = 10_000; row < 10_300; row++) {
      desk.execute("INSERT INTO t (rowid, a) VALUES (?, ?)", row, "common " + wordOf(row));
      rows.add(row);
      if (random.nextInt(3) == 0) {
        long gone = rows.ceiling(random.nextLong(10_000, row + 1));
        desk.execute("DELETE FROM t WHERE rowid = ?", gone);
        rows.remove(gone);
      }
      sweeps += random.nextInt(4) == 0 && sweepOnce() ? 1 : 0;
      assertThat(desk.query(Long.class, "SELECT rowid FROM t('common')"))
          .containsExactlyElementsOf(rows);
    }
    sweep();

    assertThat(sweeps).isGreaterThan(20);
    desk.execute(CHECK);
    String stored = storedText();
    for (long row = 10_000; row < 10_300; row++) {
      if (!rows.contains(row)) {
        assertThat(stored.contains("x" + row + "x")).as("the word of row %d", row).isFalse();
      }
    }
    assertThat(desk.query(Long.class, "SELECT v FROM t_config WHERE k = 'usermerge'"))
        .containsExactly(9L);
  }

  /** FTS5 itself would merge any of these in one statement, since it writes so few leaves. */
  @ParameterizedTest
  @CsvSource({"8000, 50, false", "8000, 8000, true"})
  void nearlyAllRowsAreDeleted_noTurnReadsMuch_andOnlyTheLeastStepRunsAsUpkeep(
      int rows, int oneIn, boolean needsUpkeep) {
    desk.execute("CREATE VIRTUAL TABLE t USING fts5(a)");
    desk.execute("INSERT INTO t (t, rank) VALUES ('automerge', 0), ('crisismerge', 1000)");
    for (int from = 0; from < rows; from += 2000) {
      desk.execute(
          "WITH RECURSIVE n(i) AS (SELECT ? UNION ALL SELECT i + 1 FROM n LIMIT 2000)"
              + " INSERT INTO t (rowid, a) SELECT i, 'all ' || hex(randomblob(250)) FROM n",
          from);
    }
    desk.execute("INSERT INTO t (rowid, a) VALUES (-1, 'secret')");
    for (int end = 2000; end <= rows; end += 2000) {
      desk.execute("DELETE FROM t WHERE rowid < ? AND rowid % ? != 0", end, oneIn);
    }

    sweep();

    assertThat(mostReadsInATurn).isLessThan(1500);
    assertThat(upkeeps > 0).isEqualTo(needsUpkeep);
    assertThat(isStored("secret")).isFalse();
    assertThat(desk.query(Long.class, "SELECT rowid FROM t('all')")).hasSize(rows / oneIn);
    desk.execute(CHECK);
  }

  /** An index stores only what a word does not share with the one before. */
  private static String wordOf(long row) {
    return "w" + row + "x" + row + "x";
  }

  private void sweep() {
    for (int turns = 0; sweepOnce(); turns++) {
      assertThat(turns).isLessThan(1000);
    }
  }

  /** Rings the sweep's alarm at its time, and returns whether it was set. */
  private boolean sweepOnce() {
    Optional<AlarmTable.Entry> alarm = alarm();
    if (alarm.isPresent()) {
      var draft = new Draft(desk.object.state);
      AlarmTable.readFrom(draft).without(AlarmTable.SWEEP).writeTo(draft);
      Outcome outcome = Sweep.run(draft, alarm.get().nextMillis());
      mostReadsInATurn = Math.max(mostReadsInATurn, draft.readPages);
      if (draft.demandedUpkeep != null) {
        upkeeps++;
        draft.demandedUpkeep.accept(desk.object.state);
      } else {
        assertThat(outcome).isInstanceOf(Outcome.Returned.class);
        desk.object.state.entries.clear();
        desk.object.state.entries.putAll(draft.entries);
      }
    }
    return alarm.isPresent();
  }

  private Optional<AlarmTable.Entry> alarm() {
    return AlarmTable.readFrom(desk.object.state).find(AlarmTable.SWEEP);
  }

  private boolean isStored(String word) {
    return storedText().contains(word);
  }

  private String storedText() {
    return ByteString.copyFrom(desk.object.state.entries.values()).toString(ISO_8859_1);
  }
}
