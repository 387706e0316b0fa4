package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.api.Alarm;
import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import io.tenure.wire.Call;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An alarm passes its object's state to another, and clients keep changing that state. */
class ChangedArgumentsTest {
  /** It collects amounts, and passes them on to the total every second. */
  public static final class Tally extends DurableObject {
    private final Cell<Long> sum = cell("sum", 0L);

    public void start() {
      setAlarm("flush", now().plusSeconds(1));
    }

    public void add(long amount) {
      sum.update(it -> it + amount);
    }

    @ReadOnly
    public long sum() {
      return sum.get();
    }

    @Override
    protected void onAlarm(Alarm alarm) {
      if (sum.get() > 0) {
        object(Tally.class, "total").call(Tally::add, sum.get());
        sum.set(0L);
      }
      start();
    }
  }

  private static final String PART = "tally/part";
  private static final String TOTAL = "tally/total";

  private final Workbench bench = new Workbench(1, Tally.class);
  private final SimNetwork network = bench.cluster.network;
  private SimNode owner;

  @BeforeEach
  void flushFiveAndLoseTheAnswer() {
    owner = network.nodes.get(bench.await(PART, "add", Map.of("amount", 5), "").owner());
    bench.home = "c";
    bench.call(TOTAL, "add", Map.of("amount", 0));
    Set<Long> ids = new HashSet<>();
    network.loses =
        message -> {
          if (message instanceof Call call && call.hasOrigin()) {
            ids.add(call.getId());
          }
          return message instanceof Reply reply
              && reply.getStatus() == Status.OK
              && ids.contains(reply.getId());
        };
    bench.call(PART, "start", Map.of());
    bench.world.runFor(2500);
    assertThat(sumOf(TOTAL)).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void ownerCrashesInMidCallWhileAClientWaits_theAlarmEndsFirstAndNothingIsLost(boolean restarts) {
    bench.send(PART, "add", Map.of("amount", 3), "three", _ -> {});
    bench.world.runFor(100);
    owner.kill();
    network.nodes.values().forEach(peer -> network.reset(owner, peer));
    network.loses = _ -> false;
    if (restarts) {
      owner.start();
    }
    bench.world.runFor(30_000);

    assertThat(sumOf(PART)).isZero();
    assertThat(sumOf(TOTAL)).isEqualTo(8);
  }

  /** A known issue. Once it is fixed this fails, and the inner assertion should stand alone. */
  @Test
  void callTimesOutAndAClientWritesBeforeTheNextAttempt_nothingIsLost_expectedToFail() {
    bench.call(PART, "add", Map.of("amount", 3));
    network.loses = _ -> false;
    bench.world.runFor(30_000);

    long sum = sumOf(PART) + sumOf(TOTAL);
    assertThatThrownBy(() -> assertThat(sum).isEqualTo(8)).isInstanceOf(AssertionError.class);
  }

  private long sumOf(String object) {
    return bench.call(object, "sum", Map.of()).asLong();
  }
}
