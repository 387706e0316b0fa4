package io.tenure.torture.load;

import io.tenure.testkit.Patience;
import io.tenure.torture.history.Json;
import io.tenure.torture.history.Promise;
import io.tenure.torture.history.Recorder;
import io.tenure.torture.history.Request;
import java.time.Duration;
import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * The end of a run for the timers, which set an alarm with each addition. Every alarm must have
 * taken effect once, and none before its time.
 */
record Timers(Caller caller, List<Edge> edges) {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Duration PAUSE = Duration.ofMillis(250);

  /** The last alarm is due in six seconds, may fail once, and may then wait for a failover. */
  private static final long PATIENCE_MICROS = 30_000_000;

  void audit(Subject timer) {
    Recorder recorder = caller.recorder();
    long deadlineMicros = recorder.nowMicros() + PATIENCE_MICROS;
    JsonNode rings = Json.NULL;
    for (int turn = 0; !hasSettled(rings) && recorder.nowMicros() < deadlineMicros; turn++) {
      Patience.letPass(PAUSE);
      Request request = Request.of(timer.name(), "rings", Json.object()).byQuorum();
      JsonNode answer = caller.peek(edges.get(turn % edges.size()), request, TIMEOUT);
      rings = answer != null ? answer : rings;
    }
    long total = rings.path("total").asLong(-1);
    recorder.observe(
        Promise.ALARMS,
        rings.path("count").asLong(0) == total
            && rings.path("sum").asLong(0) == total * (total + 1) / 2
            && rings.path("early").asLong(0) == 0,
        "each alarm of " + timer.name() + " rang once, and not early: " + rings);
  }

  private static boolean hasSettled(JsonNode rings) {
    return rings.has("total") && rings.path("count").asLong() >= rings.path("total").asLong();
  }
}
