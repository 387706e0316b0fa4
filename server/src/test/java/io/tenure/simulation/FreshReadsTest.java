package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An alarm has thrown after a call, and fresh reads would have it leave that call out. */
class FreshReadsTest {
  private static final String ORDER = "checkout/order";

  private final Workbench bench = new Workbench(1, Checkout.class);

  @ParameterizedTest
  @ValueSource(strings = {"gives the seat back", "gives it back on any failure", "charges first"})
  void alarmGaveItsSeatBackAndTheWalletIsFilled_itChargesOnlyWithASeat(String way) {
    beginWithAnEmptyWallet(way);
    assertThat(count("seat")).isZero();

    setReadyAndWait("wallet", true);

    long seats = count("seat");
    assertThat(count("wallet")).isEqualTo(seats);
    assertThat(seats).isEqualTo(status().equals("new") ? 0 : 1);
  }

  /** Expected to fail: see journal/alarm-believes-in-a-call-that-it-took-back.md. */
  @Test
  void anotherObjectGaveTheSeatBackAndTheWalletIsFilled_itChargesOnlyWithASeat_expectedToFail() {
    beginWithAnEmptyWallet("has the desk give it back");
    assertThat(count("seat")).isZero();

    setReadyAndWait("wallet", true);

    long seats = count("seat");
    long charges = count("wallet");
    assertThatThrownBy(() -> assertThat(charges).isEqualTo(seats))
        .isInstanceOf(AssertionError.class);
  }

  /** Expected to fail: see journal/alarm-believes-in-a-call-that-it-took-back.md. */
  @Test
  void alarmCalledAnObjectTwiceAndTheWalletIsFilled_itTakesEffect_expectedToFail() {
    beginWithAnEmptyWallet("tells the desk twice");

    setReadyAndWait("wallet", true);

    String status = status();
    assertThatThrownBy(() -> assertThat(status).isEqualTo("booked"))
        .isInstanceOf(AssertionError.class);
  }

  /** Expected to fail: see journal/alarm-never-sees-its-callee-change.md. */
  @Test
  void calleeIsCancelledWhileTheAlarmFails_nothingIsCharged_expectedToFail() {
    beginWithAnEmptyWallet("unless cancelled");
    assertThat(count("seat")).isOne();

    setReadyAndWait("seat", false);
    setReadyAndWait("wallet", true);

    long charges = count("wallet");
    assertThatThrownBy(() -> assertThat(charges).isZero()).isInstanceOf(AssertionError.class);
  }

  /** Expected to fail: see journal/alarm-never-sees-its-callee-change.md. */
  @Test
  void alarmSkipsWhatIsDoneAndTheWalletIsFilled_itTakesEffect_expectedToFail() {
    beginWithAnEmptyWallet("unless booked");
    assertThat(count("seat")).isOne();

    setReadyAndWait("wallet", true);

    String status = status();
    assertThatThrownBy(() -> assertThat(status).isEqualTo("booked"))
        .isInstanceOf(AssertionError.class);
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
