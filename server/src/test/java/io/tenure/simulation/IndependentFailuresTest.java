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

/** A turn's independent charge is rejected. It notes that, and its host dies before the rethrow. */
class IndependentFailuresTest {
  public static final class Buyer extends DurableObject {
    private final Cell<Long> balance = cell("balance", 0L);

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
      }
    }

    public void buy(String way) {
      switch (way) {
        case "callee" -> at("broker").call(Buyer::buy, "itself");
        case "independent callee" -> at("broker").independently().call(Buyer::buy, "itself");
        case "caught" -> {
          try {
            at("broker").call(Buyer::buy, "itself");
          } catch (Rejected _) {
            add(1);
          }
        }
        default -> {
          try {
            at("card").independently().call(Buyer::add, -1L);
          } catch (Rejected declined) {
            at("audit").independently().call(Buyer::add, 1L);
            throw declined;
          }
        }
      }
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
  @ValueSource(strings = {"itself", "callee", "independent callee"})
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
