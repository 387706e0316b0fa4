package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.edge.Code;
import io.tenure.wire.Call;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An alarm has thrown after a call, and fresh reads would have it leave that call out. */
class FreshReadsTest {
  private static final String ORDER = "checkout/order";
  private static final String GIVEN_BACK = "checkout/seat takeBack";

  private final Workbench bench = new Workbench(1, Checkout.class);
  private final CallWatch calls = new CallWatch(bench.cluster.network);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "gives the seat back",
        "gives it back on any failure",
        "charges first",
        "has the desk give it back",
        "writes to the desk",
        "books at the desk",
        "tells the desk of a rejection",
        "has the desk give it back, and charges nothing"
      })
  void alarmGaveItsSeatBackAndTheWalletIsFilled_itChargesOnlyWithASeat(String way) {
    beginWithAnEmptyWallet(way);
    // A message that gives the seat back is never sent, since its turn is rolled back.
    assertThat(calls.returned()).containsAnyOf(GIVEN_BACK, "checkout/desk sendSeatBack");
    assertThat(count("seat")).isZero();

    setReadyAndWait("wallet", true);

    assertBookedWithCharges(way.endsWith("nothing") ? 0 : 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"goes by its own state", "goes by its own state, and charges nothing"})
  void alarmGaveItsSeatBackAndItsStateChanges_itTakesASeatAfresh(String way) {
    bench.call(ORDER, "setReady", Map.of("to", false));
    bench.call(ORDER, "begin", Map.of("way", way));
    bench.world.runFor(2500);
    assertThat(calls.returned()).contains(GIVEN_BACK);

    setReadyAndWait("order", true);

    assertBookedWithCharges(way.endsWith("nothing") ? 0 : 1);
  }

  @ParameterizedTest
  @CsvSource({
    "unless booked, 0",
    "unless booked, 20",
    "unless booked at the desk, 20",
    "closes the desk on a rejection, 20"
  })
  void alarmHasUndoneNothingAndTheWalletIsFilled_itChargesOnce(String way, long seconds) {
    beginWithAnEmptyWallet(way);
    bench.world.runFor(1000 * seconds);

    setReadyAndWait("wallet", true);

    assertThat(count("seat")).isOne();
    assertThat(count("wallet")).isOne();
    assertThat(status()).isEqualTo("booked");
  }

  @ParameterizedTest
  @ValueSource(strings = {"does not wait for the desk", "reports a slow desk"})
  void deskGaveTheSeatBackAndItsAnswerWasLost_theAlarmTakesASeatAfresh(String way) {
    bench.call(ORDER, "setReady", Map.of("to", false));
    loseTheDesksAnswers();
    bench.call(ORDER, "begin", Map.of("way", way));
    bench.world.runFor(700_000);
    assertThat(calls.returned()).contains(GIVEN_BACK);
    assertThat(count("seat")).isZero();

    while (bench.await(ORDER, "setReady", Map.of("to", true), "").code() != Code.OK) {
      bench.world.runFor(10_000);
    }
    bench.world.runFor(700_000);

    assertBookedWithCharges(0);
  }

  @Test
  void deskGaveTheSeatBackUnheardAndTheWalletIsFilled_itChargesWithASeat() {
    bench.call("checkout/wallet", "setReady", Map.of("to", false));
    bench.call(ORDER, "setReady", Map.of("to", true));
    loseTheDesksAnswers();
    bench.call(ORDER, "begin", Map.of("way", "hurries the desk on a rejection"));
    bench.world.runFor(10_000);
    assertThat(calls.returned()).contains(GIVEN_BACK);
    assertThat(count("seat")).isZero();

    setReadyAndWait("wallet", true);

    assertBookedWithCharges(1);
  }

  @Test
  void alarmCalledAnObjectTwiceAndTheWalletIsFilled_itTakesEffect() {
    beginWithAnEmptyWallet("tells the desk twice");
    setReadyAndWait("wallet", true);

    assertThat(status()).isEqualTo("booked");
    assertThat(count("wallet")).isOne();
  }

  @Test
  void calleeIsCancelledWhileTheAlarmFails_nothingIsCharged() {
    beginWithAnEmptyWallet("unless cancelled");
    assertThat(calls.returned()).contains("checkout/seat take");
    assertThat(count("seat")).isZero();

    setReadyAndWait("seat", false);
    setReadyAndWait("wallet", true);

    assertThat(count("wallet")).isZero();
    assertThat(count("seat")).isZero();
    assertThat(status()).isEqualTo("cancelled");
  }

  private void assertBookedWithCharges(long charges) {
    assertThat(status()).startsWith("booked");
    assertThat(count("seat")).isOne();
    assertThat(count("wallet")).isEqualTo(charges);
  }

  private void loseTheDesksAnswers() {
    bench.home = "c";
    bench.call("checkout/desk", "setReady", Map.of("to", true));
    Set<Long> ids = new HashSet<>();
    bench.cluster.network.loses =
        message -> {
          if (message instanceof Call call && call.getMethod().equals("giveSeatBack")) {
            ids.add(call.getId());
          }
          return message instanceof Reply reply
              && reply.getStatus() == Status.OK
              && ids.contains(reply.getId());
        };
  }

  private void beginWithAnEmptyWallet(String way) {
    bench.call("checkout/wallet", "setReady", Map.of("to", false));
    bench.call(ORDER, "begin", Map.of("way", way));
    bench.world.runFor(2500);
    assertThat(status()).isEqualTo("new");
  }

  private void setReadyAndWait(String name, boolean to) {
    bench.call("checkout/" + name, "setReady", Map.of("to", to));
    bench.world.runFor(90_000);
  }

  private long count(String name) {
    return bench.call("checkout/" + name, "count", Map.of()).asLong();
  }

  private String status() {
    return bench.call(ORDER, "status", Map.of()).asString();
  }
}
