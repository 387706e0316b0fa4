package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.DurableObject;
import io.tenure.edge.Code;
import io.tenure.telemetry.ObjectLog;
import io.tenure.wire.LogWanted;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class FailureLogTest {
  public static final class Waverer extends DurableObject {
    private static final AtomicBoolean HAS_CALLED = new AtomicBoolean();

    public void waver() {
      if (!HAS_CALLED.getAndSet(true)) {
        object(Waverer.class, "other").call(Waverer::rest);
      }
    }

    public void rest() {}
  }

  @Test
  void theHostFailsATurnThatHasThrownNothing_theObjectsLogSaysWhy() {
    var bench = new Workbench(1, Waverer.class);

    assertThat(bench.await("waverer/x", "waver", Map.of(), "").code())
        .isEqualTo(Code.OBJECT_FAILED);

    var wanted = LogWanted.newBuilder().setObject("waverer/x").build();
    assertThat(ObjectLog.RECENT.answer(wanted).getLinesList())
        .anyMatch(line -> line.getText().contains("must repeat its calls"));
  }
}
