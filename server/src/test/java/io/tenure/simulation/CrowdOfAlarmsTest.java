package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.Alarm;
import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** More alarms fall due at once than the object that they all call can take in one timeout. */
class CrowdOfAlarmsTest {
  public static final class Bell extends DurableObject {
    private final Cell<Long> rings = cell("rings", 0L);

    public void set(long millis) {
      setAlarm("ring", Instant.ofEpochMilli(millis));
    }

    @Override
    protected void onAlarm(Alarm alarm) {
      object(Bell.class, "tally").call(Bell::add);
    }

    public void add() {
      rings.update(it -> it + 1);
    }

    @ReadOnly
    public long rings() {
      return rings.get();
    }
  }

  @Test
  void threeHundredAlarmsCallOneObject_allRingAtThatObjectsPace() {
    var bench = new Workbench(1, Bell.class);
    long dueMillis = bench.nowMillis() + 600_000;
    for (int i = 0; i < 300; i++) {
      bench.call("bell/" + i, "set", Map.of("millis", dueMillis));
    }
    bench.world.runFor(dueMillis - bench.nowMillis());
    // With the simulated distances, the tally takes two locking turns a second.
    bench.world.runFor(240_000);

    assertThat(bench.call("bell/tally", "rings", Map.of()).asLong()).isEqualTo(300);
  }
}
