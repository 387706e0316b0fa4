package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.wire.Call;
import io.tenure.wire.Formats;
import io.tenure.wire.ObjectOrigin;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An alarm has made a call as d105f5d5 did, so that its callee has kept no copy of the answer. */
class OlderHostsAnswerTest {
  private final Workbench bench = new Workbench(1, Duration.ofSeconds(20), Payroll.class);

  @Test
  void alarmGoesOnFailingBeyondTheKeyWindow_itStillGetsThatAnswer() {
    bench.cluster.setFormat(Formats.FIRST, bench.cluster.network.nodes.values());
    bench.call("payroll/bob", "setReady", Map.of("to", false));
    bench.cluster.network.forger =
        (_, _, message) ->
            message instanceof Call call && call.hasOrigin() && call.getObject().endsWith("ann")
                ? call.toBuilder()
                    .setOrigin(ObjectOrigin.newBuilder().setObject(call.getOrigin().getObject()))
                    .build()
                : message;
    bench.call("payroll/payer", "begin", Map.of("way", "each"));
    bench.world.runFor(2500);
    bench.cluster.network.forger = (_, _, message) -> message;
    bench.cluster.setFormat(Formats.SECOND, bench.cluster.network.nodes.values());
    bench.world.runFor(60_000);

    bench.call("payroll/bob", "setReady", Map.of("to", true));
    bench.world.runFor(120_000);

    assertThat(bench.call("payroll/ann", "payments", Map.of()).asLong()).isOne();
    assertThat(bench.call("payroll/payer", "isDone", Map.of()).asBoolean()).isTrue();
  }
}
