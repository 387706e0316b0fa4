package io.tenure.runtime.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.DurableObject;
import io.tenure.runtime.Application;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.TestObject;
import io.tenure.runtime.Ticket;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

/**
 * A turn writes 13 MB with SQL while a heap of 128 MiB fills up. The heap is only a number here,
 * and the turn's own thread looks at the budget in the watchdog's place, so nothing depends on
 * timing.
 */
class LargeSqlTurnTest {
  private static final long HEAP_BYTES = 128 << 20;
  private static final ScopedValue<Runnable> AFTER_WRITING = ScopedValue.newInstance();

  public static final class Importer extends DurableObject {
    byte[] hoard;

    public void load(int rows, int hoardedBytes) {
      sql().execute("CREATE TABLE IF NOT EXISTS t (v)");
      sql()
          .execute(
              "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT ?)"
                  + " INSERT INTO t SELECT randomblob(9000) FROM n",
              rows);
      hoard = new byte[hoardedBytes];
      AFTER_WRITING.orElse(() -> {}).run();
    }
  }

  private final TestObject importer =
      new TestObject(Application.of(Importer.class).type("importer").orElseThrow());
  private long usedBytes;
  private Outcome ownOutcome;

  /** A first call loads the classes, which takes memory too. */
  LargeSqlTurnTest() {
    assertThat(importer.run("load", "{'rows':300,'hoardedBytes':0}"))
        .isEqualTo(TestObject.returned("null"));
  }

  @Test
  void onlyItsPagesTakeMemory_itIsStoppedWithoutAStrike() throws Exception {
    assertThat(runInFullHeap(0))
        .isEqualTo(new Outcome.Failed("importer.load was stopped: its host is short of memory"));
  }

  @Test
  void itsCodeHoardsAsWell_itEarnsAStrike() throws Exception {
    assertThat(runInFullHeap(10 << 20)).isInstanceOf(Outcome.Harmed.class);
  }

  /** If it went on, it would pass for code that cannot be stopped, and be quarantined at once. */
  @Test
  void itIsStoppedAfterItsLastStatement_itDoesNotTurnItsPagesIntoRows() throws Exception {
    var _ = runInFullHeap(0);

    assertThat(ownOutcome).isInstanceOf(Outcome.Failed.class);
  }

  private Outcome runInFullHeap(int hoardedBytes) throws Exception {
    String arguments = "{'rows':1500,'hoardedBytes':" + hoardedBytes + "}";
    var turn =
        new TurnExecution(
            "importer.load",
            Ticket.PLAIN,
            () -> importer.run("load", arguments),
            _ -> {},
            () -> {});
    var task =
        new FutureTask<Outcome>(
            () -> {
              turn.assignToThisThread();
              var budget =
                  new TurnBudget(
                      turn,
                      Duration.ofSeconds(5),
                      /* watched= */ null,
                      HEAP_BYTES,
                      () -> usedBytes);
              Runnable look =
                  () -> {
                    usedBytes = HEAP_BYTES;
                    var _ = budget.charge(0, 0, /* closing= */ false);
                  };
              ownOutcome = ScopedValue.where(AFTER_WRITING, look).call(turn::runCode);
              return turn.end(ownOutcome);
            });
    new TurnThread("turn", task).start();
    return task.get();
  }
}
