package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.edge.Code;
import io.tenure.wire.Call;
import io.tenure.wire.Reply;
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

  private final Workbench bench = new Workbench(1, Checkout.class);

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
    assertThat(count("seat")).isZero();

    setReadyAndWait("wallet", true);

    long seats = count("seat");
    assertThat(count("wallet")).isEqualTo(seats);
    assertThat(seats).isEqualTo(status().equals("new") ? 0 : 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"goes by its own state", "goes by its own state, and charges nothing"})
  void alarmGaveItsSeatBackAndItsStateChanges_itDoesNotBelieveInTheSeat(String way) {
    bench.call(ORDER, "setReady", Map.of("to", false));
    bench.call(ORDER, "begin", Map.of("way", way));
    bench.world.runFor(2500);

    setReadyAndWait("order", true);

    assertThat(count("seat")).isZero();
    assertThat(count("wallet")).isZero();
    assertThat(status()).isEqualTo("new");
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
  void deskGaveTheSeatBackAndItsAnswerWasLost_theAlarmDoesNotBelieveInTheSeat(String way) {
    bench.call(ORDER, "setReady", Map.of("to", false));
    loseTheDesksAnswers();
    bench.call(ORDER, "begin", Map.of("way", way));
    bench.world.runFor(700_000);
    assertThat(count("seat")).isZero();

    while (bench.await(ORDER, "setReady", Map.of("to", true), "").code() != Code.OK) {
      bench.world.runFor(10_000);
    }
    bench.world.runFor(700_000);

    assertThat(status()).isEqualTo("new");
  }

  @Test
  void deskGaveTheSeatBackUnheardAndTheWalletIsFilled_nothingIsCharged() {
    bench.call("checkout/wallet", "setReady", Map.of("to", false));
    bench.call(ORDER, "setReady", Map.of("to", true));
    loseTheDesksAnswers();
    bench.call(ORDER, "begin", Map.of("way", "hurries the desk on a rejection"));
    bench.world.runFor(10_000);
    assertThat(count("seat")).isZero();

    setReadyAndWait("wallet", true);

    assertThat(count("wallet")).isZero();
    assertThat(status()).isEqualTo("new");
  }

  /** Expected to fail: see journal/bugs/alarm-believes-in-a-call-that-it-took-back.md. */
  @Test
  void alarmCalledAnObjectTwiceAndTheWalletIsFilled_itTakesEffect_expectedToFail() {
    beginWithAnEmptyWallet("tells the desk twice");

    setReadyAndWait("wallet", true);

    String status = status();
    assertThatThrownBy(() -> assertThat(status).isEqualTo("booked"))
        .isInstanceOf(AssertionError.class);
  }

  /** Expected to fail: see journal/bugs/alarm-never-sees-its-callee-change.md. */
  @Test
  void calleeIsCancelledWhileTheAlarmFails_nothingIsCharged_expectedToFail() {
    beginWithAnEmptyWallet("unless cancelled");
    assertThat(count("seat")).isOne();

    setReadyAndWait("seat", false);
    setReadyAndWait("wallet", true);

    long charges = count("wallet");
    assertThatThrownBy(() -> assertThat(charges).isZero()).isInstanceOf(AssertionError.class);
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
              && reply.getFirstClockReadingsCount() > 0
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
