package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.Alarm;
import io.tenure.api.CallFailed;
import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.ObjectRef;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import io.tenure.wire.Call;
import io.tenure.wire.Formats;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An alarm's independent callee makes independent calls of its own. */
class AlarmsCalleeTest {
  public static final class Office extends DurableObject {
    private final Cell<Long> count = cell("count", 0L);

    public void begin(String way, long millis) {
      setAlarm(way, Instant.ofEpochMilli(millis));
    }

    @Override
    protected void onAlarm(Alarm alarm) {
      var office = at("office").independently();
      switch (alarm.name()) {
        case "invoice" -> office.call(Office::invoice);
        case "try to pay" -> require(office.call(Office::tryToPay));
        case "try to audit" -> require(office.call(Office::tryToAudit));
        case "named" -> at("office").independently("pay").call(Office::payAndShip);
        case "unnamed" -> office.call(Office::payAndShip);
        case "throws early" -> {
          require(at("gate").call(Office::count) != 1);
          office.call(Office::payAndShip);
        }
        case "polls" -> {
          at("audit").independently().call(Office::add, (long) alarm.attempt());
          require(office.call(Office::poll));
        }
        case "older" -> lockTwoAndThenOne();
        case "declined" -> at("office").independently("pay").call(Office::debit);
        case "declined below" -> office.call(Office::payByDebit);
        case "charges, declined" -> at("office").independently("pay").call(Office::chargeAndDebit);
        case "conflict", "conflict, named" -> {
          boolean isOpen = office.call(Office::poll);
          at("one").call(Office::add, 1L);
          long seen = at("audit").call(Office::count);
          at("audit").independently().call(Office::book, seen);
          if (seen == 0 && alarm.name().endsWith("named")) {
            at("card").independently("charge").call(Office::add, 1L);
          }
          at("two").call(Office::add, 1L);
          require(isOpen);
        }
        default -> throw new IllegalArgumentException(alarm.name());
      }
      add(1);
    }

    public void invoice() {
      at("ledger").independently().call(Office::book, count.update(it -> it + 1));
      at("card").independently("charge").call(Office::add, 1L);
    }

    public void book(long number) {
      add(1);
    }

    public boolean tryToPay() {
      try {
        at("card").independently("charge").call(Office::add, -1L);
        return true;
      } catch (Rejected _) {
        return false;
      }
    }

    public boolean tryToAudit() {
      try {
        at("audit").independently().within(Duration.ofSeconds(1)).call(Office::add, 1L);
        return true;
      } catch (CallFailed _) {
        return false;
      }
    }

    public void payAndShip() {
      at("card").independently("charge").call(Office::add, 1L);
      at("stock").within(Duration.ofSeconds(4)).call(Office::count);
    }

    public void debit() {
      if (!at("bank").independently().call(Office::poll)) {
        throw new Rejected("declined");
      }
    }

    public void payByDebit() {
      at("card").independently("pay").call(Office::debit);
    }

    public void chargeAndDebit() {
      at("broker").independently().call(Office::payAndShip);
      debit();
    }

    private void lockTwoAndThenOne() {
      at("two").call(Office::add, 1L);
      try {
        at("stock").within(Duration.ofSeconds(5)).call(Office::count);
      } catch (CallFailed _) {
        // The call only passes the time.
      }
      at("one").call(Office::add, 1L);
    }

    public boolean poll() {
      return count.get() > 0;
    }

    @SuppressWarnings("DoNotCallSuggester")
    public void exhaust() {
      throw new OutOfMemoryError();
    }

    public void add(long amount) {
      if (count.update(it -> it + amount) < 0) {
        throw new Rejected("declined");
      }
    }

    @ReadOnly
    public long count() {
      return count.get();
    }

    private static void require(boolean isSo) {
      if (!isSo) {
        throw new IllegalStateException("not yet");
      }
    }

    private ObjectRef<Office> at(String name) {
      return object(Office.class, name);
    }
  }

  private final Workbench bench = new Workbench(1, Office.class);

  @Test
  void manyCallItAtOnce_eachUnnamedCallBeforeItsNamedOneAppliesOnce() {
    long millis = bench.nowMillis() + 20_000;
    for (int i = 0; i < 5; i++) {
      bench.call("office/x" + i, "begin", Map.of("way", "invoice", "millis", millis));
    }
    bench.world.runFor(100_000);

    assertThat(countOf("card")).isEqualTo(5);
    assertThat(countOf("ledger")).isEqualTo(5);
  }

  @Test
  void itsNamedCallIsRejected_andItReturns_theAlarmStartsAfresh() {
    begin("try to pay");
    add("card");
    bench.world.runFor(200_000);

    assertThat(countOf("x")).isOne();
    assertThat(countOf("card")).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"named", "unnamed"})
  void itIsQuarantinedWhileHalfDone_itsNamedCallAppliesOnce(String way) {
    loseCallsTo("stock");
    begin(way);
    assertThat(countOf("card")).isOne();
    String refusal = "";
    for (int i = 0; i < 20 && !refusal.contains("quarantine"); i++) {
      refusal = bench.await("office/office", "exhaust", Map.of(), "").value().toStringUtf8();
    }
    assertThat(refusal).contains("quarantine");
    loseCallsTo("nobody");
    bench.world.runFor(600_000);

    assertThat(countOf("x")).isOne();
    assertThat(countOf("card")).isOne();
  }

  @Test
  void itNeverAnswers_andTheNextAttemptThrowsBeforeTheCall_itsNamedCallAppliesOnce() {
    loseCallsTo("stock");
    begin("throws early");
    assertThat(countOf("card")).isOne();
    add("gate");
    loseCallsTo("nobody");
    bench.restartHosts();
    bench.world.runFor(30_000);
    add("gate");
    bench.world.runFor(400_000);

    assertThat(countOf("x")).isOne();
    assertThat(countOf("card")).isOne();
  }

  @Test
  void aPollTimesOutForAWhile_theAlarmStartsAfreshOnceThatIsAnswered() {
    loseCallsTo("office");
    begin("polls");
    bench.restartHosts();
    bench.world.runFor(30_000);
    loseCallsTo("nobody");
    bench.world.runFor(100_000);
    add("office");
    bench.world.runFor(600_000);

    assertThat(countOf("x")).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"declined", "declined below"})
  void aNamedCallIsRejectedAfterAnUnnamedOneOfItsOwn_theAlarmStartsAfresh(String way) {
    begin(way);
    add("bank");
    bench.world.runFor(200_000);

    assertThat(countOf("x")).isOne();
  }

  @Test
  void aNamedCallIsRejectedAfterItHasLedToANamedOne_thatAppliesOnce() {
    begin("charges, declined");
    bench.world.runFor(200_000);

    assertThat(countOf("card")).isOne();
  }

  @Test
  void anOlderTurnAbortsItAfterACallThatItNeverRepeats_theAlarmStartsAfresh() {
    abortOnce("conflict");

    assertThat(countOf("x")).isOne();
  }

  @Test
  void anOlderTurnAbortsItAfterANamedCallThatItNeverRepeats_theAlarmKeepsItsKeys() {
    abortOnce("conflict, named");

    assertThat(countOf("card")).isOne();
    assertThat(countOf("x")).isZero();
  }

  /** It should succeed. See journal/bugs/alarm-is-stuck-without-any-fault.md. */
  @Test
  void itGotItsKeyBeforeTheUpgrade_andANamedCallIsDeclined_theAlarmStartsAfresh_expectedToFail() {
    bench.cluster.setFormat(Formats.SIXTH - 1, bench.cluster.network.nodes.values());
    begin("declined");
    bench.upgradeFrom(Formats.SIXTH - 1);
    bench.world.runFor(10_000);
    add("bank");
    bench.world.runFor(200_000);

    assertThat(countOf("x")).isZero();
  }

  private void abortOnce(String way) {
    loseCallsTo("stock");
    bench.call("office/older", "begin", Map.of("way", "older", "millis", 0));
    bench.world.runFor(1000);
    begin(way);
    assertThat(countOf("audit")).isOne();
    bench.world.runFor(20_000);
    assertThat(countOf("older")).isOne();
    add("office");
    bench.world.runFor(200_000);
  }

  /** It should succeed, as no call has a name. See journal/bugs/barred-callee-books-twice.md. */
  @Test
  void itCatchesTheTimeoutOfAnUnnamedCall_theAlarmStartsAfresh_expectedToFail() {
    loseCallsTo("audit");
    begin("try to audit");
    bench.world.runFor(10_000);
    loseCallsTo("nobody");
    bench.world.runFor(200_000);

    assertThat(countOf("x")).isZero();
  }

  private void begin(String way) {
    bench.call("office/x", "begin", Map.of("way", way, "millis", 0));
    bench.world.runFor(2500);
  }

  private void loseCallsTo(String name) {
    bench.cluster.network.loses =
        message -> message instanceof Call it && it.getObject().equals("office/" + name);
  }

  private void add(String name) {
    bench.call("office/" + name, "add", Map.of("amount", 1));
  }

  private long countOf(String name) {
    return bench.call("office/" + name, "count", Map.of()).asLong();
  }
}
