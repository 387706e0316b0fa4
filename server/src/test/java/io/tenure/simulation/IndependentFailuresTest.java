package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.Alarm;
import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.ObjectRef;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import io.tenure.api.Undelivered;
import io.tenure.wire.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A turn's independent charge is rejected, and the turn is tried again. */
class IndependentFailuresTest {
  public static final class Buyer extends DurableObject {
    private final Cell<Long> balance = cell("balance", 0L);
    private final Cell<Boolean> isRenamed = cell("isRenamed", false);

    public void begin(String turn, String way) {
      switch (turn) {
        case "alarm" -> setAlarm(way, now());
        case "message" -> at(name()).send(Buyer::buy, way);
        default -> at("nobody").send("nothing", Map.of("way", way));
      }
    }

    @Override
    protected void onAlarm(Alarm alarm) {
      if (alarm.attempt() == 1) {
        buy(alarm.name());
      }
    }

    @Override
    protected void onUndelivered(Undelivered message) {
      if (message.method().equals("nothing")) {
        buy(message.argument("way", String.class));
        at("finished").send(Buyer::add, 1L);
      }
    }

    public void buy(String way) {
      switch (way) {
        case "callee" -> at("broker").call(Buyer::buy, "itself");
        case "independent callee" -> at("broker").independently().call(Buyer::buy, "itself");
        case "audited callee" -> at("broker").call(Buyer::buy, "through agent");
        case "through agent" -> at("agent").independently().call(Buyer::buy, "itself");
        case "caught" -> {
          try {
            at("broker").call(Buyer::buy, "itself");
          } catch (Rejected _) {
            add(1);
          }
        }
        case "replaced", "replaced by itself" -> {
          try {
            buy(way.equals("replaced") ? "callee" : "itself");
          } catch (Rejected _) {
            at("log").independently().call(Buyer::add, 1L);
            throw new Rejected("later");
          }
        }
        case "hidden" -> {
          if (!at("broker").call(Buyer::tryCard)) {
            throw new Rejected("later");
          }
        }
        case "hidden from agent" -> at("agent").call(Buyer::buy, "hidden");
        case "hidden from independent agent" ->
            at("agent").independently().call(Buyer::buy, "hidden");
        case "spare" -> at("spare").independently().call(Buyer::add, 1L);
        case "card or spare" -> {
          if (!tryCard()) {
            buy("spare");
          }
        }
        case "own fallback" -> {
          buy("card or spare");
          add(-1);
        }
        case "callee's fallback" -> {
          at("broker").call(Buyer::buy, "card or spare");
          add(-1);
        }
        case "another callee's fallback" -> {
          if (!at("broker").call(Buyer::tryCard)) {
            at("agent").call(Buyer::buy, "spare");
          }
          add(-1);
        }
        case "fallback before a failing call" -> {
          try {
            buy("callee");
          } catch (Rejected _) {
            buy("spare");
          }
          at("stock").call(Buyer::add, -1L);
          add(-1);
        }
        case "named" ->
            at("card").independently("charge").call(Buyer::addAt, -1L, now().toString());
        case "both cards" -> {
          if (!tryCard()) {
            at("empty card").independently().call(Buyer::add, -1L);
          }
        }
        case "read in between" -> {
          if (!tryCard()) {
            throw new Rejected("it has " + at("card").independently().call(Buyer::balance));
          }
        }
        case "gives back" -> {
          at("seat").independently().call(Buyer::add, 1L);
          buy("itself");
        }
        case "fallback if open", "callee's fallback if open" -> {
          boolean isPaid = way.startsWith("callee") ? at("broker").call(Buyer::tryCard) : tryCard();
          if (!isPaid && at("stock").call(Buyer::balance) > 0) {
            buy("spare");
          }
          add(-1);
        }
        default -> {
          try {
            (isRenamed.get() ? at("card").independently("again") : at("card").independently())
                .call(Buyer::add, -1L);
          } catch (Rejected declined) {
            at("audit").independently().call(Buyer::add, 1L);
            throw declined;
          }
        }
      }
    }

    public boolean tryCard() {
      try {
        at("card").independently().call(Buyer::add, -1L);
        return true;
      } catch (Rejected _) {
        return false;
      }
    }

    public void rename() {
      isRenamed.set(true);
    }

    public void addAt(long amount, String time) {
      add(amount);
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

    private ObjectRef<Buyer> at(String name) {
      return object(Buyer.class, name);
    }
  }

  private final Workbench bench = new Workbench(1, Buyer.class);

  @ParameterizedTest
  @CsvSource({
    "message, itself",
    "message, callee",
    "message, independent callee",
    "alarm, itself",
    "alarm, callee"
  })
  void turnIsRetried_itGetsTheFirstRejection(String turn, String way) {
    failOverAndTopUp(turn, way);

    assertThat(balanceOf("card")).isOne();
    assertThat(balanceOf("audit")).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"itself", "callee", "independent callee", "audited callee"})
  void hookIsTriedUntilItSucceeds_itGetsPastTheRejection(String way) {
    failOverAndTopUp("hook", way);

    assertThat(balanceOf("card")).isZero();
  }

  @Test
  void hookCatchesItsCalleesRejection_thatStands() {
    failOverAndTopUp("hook", "caught");

    assertThat(balanceOf("card")).isOne();
    assertThat(balanceOf("x")).isOne();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "hidden",
        "hidden from agent",
        "hidden from independent agent",
        "named",
        "both cards",
        "read in between"
      })
  void hookThrowsAndNoCallWasAppliedAfterTheRejection_itGetsPastThat(String way) {
    letTheHookThrowAndTopUp(way);

    assertThat(balanceOf("card")).isOne();
    assertThat(balanceOf("finished")).isOne();
  }

  /** Each makes the same calls as a hook that has paid a fallback, or has given a seat back. */
  @ParameterizedTest
  @ValueSource(strings = {"replaced", "replaced by itself", "gives back"})
  void hookHasCalledAfterTheRejection_thatStandsUntilTheChargeHasAnotherName(String way) {
    letTheHookThrowAndTopUp(way);
    assertThat(balanceOf("card")).isEqualTo(2);
    assertThat(balanceOf("finished")).isZero();

    bench.call("buyer/x", "rename", Map.of());
    bench.call("buyer/broker", "rename", Map.of());
    bench.world.runFor(200_000);

    assertThat(balanceOf("card")).isOne();
    assertThat(balanceOf("finished")).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"fallback if open", "callee's fallback if open"})
  void aLaterAttemptDoesNotReachThePaidFallback_theCardIsNotChargedToo(String way) {
    bench.call("buyer/stock", "add", Map.of("amount", 1));
    bench.call("buyer/x", "begin", Map.of("turn", "hook", "way", way));
    bench.world.runFor(3000);
    assertThat(balanceOf("spare")).isOne();
    bench.call("buyer/stock", "add", Map.of("amount", -1));
    bench.restartHosts();
    bench.call("buyer/card", "add", Map.of("amount", 2));
    bench.world.runFor(100_000);

    assertThat(balanceOf("card")).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "own fallback",
        "callee's fallback",
        "another callee's fallback",
        "fallback before a failing call"
      })
  void hookThrowsAfterAFallbackWasPaid_theCardIsNotChargedToo(String way) {
    letTheHookThrowAndTopUp(way);
    bench.call("buyer/x", "add", Map.of("amount", 1));
    bench.call("buyer/stock", "add", Map.of("amount", 1));
    bench.world.runFor(200_000);

    assertThat(balanceOf("card")).isEqualTo(2);
    assertThat(balanceOf("spare")).isOne();
    assertThat(balanceOf("finished")).isOne();
  }

  @Test
  void hookPaysAFallbackForItsCalleeAndThrowsByItself_onlyThatIsPaid() {
    bench.call("buyer/stock", "add", Map.of("amount", 1));
    letTheHookThrowAndTopUp("fallback before a failing call");

    assertThat(balanceOf("spare")).isOne();
    assertThat(balanceOf("card")).isEqualTo(2);
  }

  private void letTheHookThrowAndTopUp(String way) {
    bench.call("buyer/x", "begin", Map.of("turn", "hook", "way", way));
    bench.world.runFor(3000);
    bench.call("buyer/card", "add", Map.of("amount", 2));
    bench.world.runFor(60_000);
  }

  private void failOverAndTopUp(String turn, String way) {
    List<Call> notes = new ArrayList<>();
    bench.cluster.network.loses =
        it -> it instanceof Call call && call.getObject().equals("buyer/audit") && notes.add(call);
    bench.call("buyer/x", "begin", Map.of("turn", turn, "way", way));
    bench.world.runFor(3000);
    assertThat(notes).isNotEmpty();
    bench.call("buyer/card", "add", Map.of("amount", 1));
    bench.cluster.hosts.forEach(bench::restart);
    bench.cluster.network.loses = _ -> false;
    bench.world.runFor(60_000);
  }

  private long balanceOf(String name) {
    return bench.call("buyer/" + name, "balance", Map.of()).asLong();
  }
}
