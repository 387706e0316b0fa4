package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.Alarm;
import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.ObjectRef;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import io.tenure.wire.Call;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An alarm makes named independent calls, throws, and is tried again. */
class ThrowingAlarmTest {
  public static final class Biller extends DurableObject {
    private final Cell<Long> balance = cell("balance", 0L);

    public void begin(String way) {
      setAlarm(way, now());
    }

    @Override
    protected void onAlarm(Alarm alarm) {
      if (alarm.name().endsWith("throws early") && alarm.attempt() == 2) {
        throw new IllegalStateException("before the charge");
      }
      switch (alarm.name()) {
        case "callee" -> at("broker").call(Biller::charge);
        case "independent callee" -> at("broker").independently("bill").call(Biller::charge);
        case "unnamed callee", "unnamed callee, and throws early" ->
            at("broker").independently().call(Biller::charge);
        case "callee's unnamed callee" -> at("agent").call(Biller::passOnIndependently);
        case "two unnamed callees" -> at("agent").independently().call(Biller::passOnIndependently);
        case "unnamed callee's callee" -> at("agent").independently().call(Biller::passOn);
        case "callee crashes" -> at("agent").independently("pay").call(Biller::chargeIfOpen);
        case "no name at all" -> at("agent").independently().call(Biller::count);
        case "unnamed callee ships" -> at("agent").independently().call(Biller::chargeAndShip);
        case "ships" -> {
          charge();
          at("stock").independently("ship").call(Biller::add, -1L);
        }
        case "declined" -> {
          try {
            at("stock").independently("ship").call(Biller::add, -1L);
          } catch (Rejected _) {
            at("audit").independently().call(Biller::add, 1L);
            throw new Rejected("later");
          }
        }
        case "refunds" -> {
          charge();
          try {
            at("stock").call(Biller::add, -1L);
          } catch (Rejected _) {
            at("card").independently("refund").call(Biller::add, -1L);
            setAlarm(alarm.name(), alarm.time().plusSeconds(5));
            return;
          }
          add(1);
          return;
        }
        default -> charge();
      }
      if (alarm.attempt() < 4) {
        throw new IllegalStateException("after the charge");
      }
      add(1);
    }

    public void charge() {
      at("card").independently("charge").call(Biller::add, 1L);
    }

    /** The shop's balance says how: 0 is slow after the charge, and 1 refuses before it. */
    public void chargeIfOpen() {
      long shop = at("shop").call(Biller::balance);
      if (shop == 1) {
        throw new Rejected("closed");
      }
      charge();
      if (shop == 0) {
        at("nobody").within(Duration.ofSeconds(4)).call(Biller::balance);
      }
    }

    public void passOn() {
      at("broker").call(Biller::charge);
    }

    public void passOnIndependently() {
      count();
      at("broker").independently().call(Biller::charge);
    }

    public void count() {
      at("audit").independently().call(Biller::add, 1L);
    }

    public void chargeAndShip() {
      charge();
      at("stock").independently("ship").call(Biller::add, -1L);
    }

    public void add(long amount) {
      if (balance.update(it -> it + amount) < 0) {
        throw new Rejected("declined");
      }
    }

    @ReadOnly
    public long balance() {
      return balance.get();
    }

    private ObjectRef<Biller> at(String name) {
      return object(Biller.class, name);
    }
  }

  private final Workbench bench = new Workbench(1, Biller.class);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "itself",
        "throws early",
        "callee",
        "independent callee",
        "unnamed callee",
        "unnamed callee, and throws early",
        "callee's unnamed callee",
        "two unnamed callees",
        "unnamed callee's callee"
      })
  void itThrowsAfterANamedCall_thatAppliesOnce(String way) {
    run(way);

    assertThat(balanceOf("x")).isOne();
    assertThat(balanceOf("card")).isOne();
    assertThat(balanceOf("audit")).isLessThan(2);
  }

  @Test
  void noCallHasAName_eachAttemptIsANewTurnOfTheCallee() {
    run("no name at all");

    assertThat(balanceOf("audit")).isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ships", "refunds", "unnamed callee ships"})
  void aLaterCallIsRejectedForAWhile_itGetsPastThat_andHasChargedOnce(String way) {
    run(way);

    assertThat(balanceOf("x")).isOne();
    assertThat(balanceOf("card")).isOne();
    assertThat(balanceOf("stock")).isZero();
  }

  @Test
  void itsOnlyNamedCallIsRejected_itStartsAfreshWhateverHasFollowed() {
    run("declined");

    assertThat(balanceOf("x")).isOne();
    assertThat(balanceOf("stock")).isZero();
  }

  @Test
  void itsCalleeCrashesAfterTheCharge_andIsThenRefusedBeforeIt_thatAppliesOnce() {
    bench.cluster.network.loses =
        message -> message instanceof Call it && it.getObject().equals("biller/nobody");
    bench.call("biller/x", "begin", Map.of("way", "callee crashes"));
    bench.world.runFor(2000);
    assertThat(balanceOf("card")).isOne();
    bench.call("biller/shop", "add", Map.of("amount", 1));
    bench.restartHosts();
    bench.world.runFor(30_000);
    bench.call("biller/shop", "add", Map.of("amount", 1));
    bench.world.runFor(400_000);

    assertThat(balanceOf("x")).isOne();
    assertThat(balanceOf("card")).isOne();
  }

  private void run(String way) {
    bench.call("biller/x", "begin", Map.of("way", way));
    bench.world.runFor(2500);
    bench.restartHosts();
    bench.world.runFor(20_000);
    bench.call("biller/stock", "add", Map.of("amount", 1));
    bench.world.runFor(200_000);
  }

  private long balanceOf(String name) {
    return bench.call("biller/" + name, "balance", Map.of()).asLong();
  }
}
