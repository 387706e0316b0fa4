package io.tenure.torture.check;

import static io.tenure.torture.history.Promise.BACK_IN_TIME;
import static java.util.stream.Collectors.groupingBy;

import io.tenure.torture.history.Entry;
import io.tenure.torture.history.Entry.Call;
import io.tenure.torture.history.Entry.Watch;
import io.tenure.torture.history.History;
import io.tenure.torture.history.Name;
import java.util.List;
import java.util.Map;

/** While service is promised, no probed object goes 10 s without a write through some edge. */
final class RecoveryCheck {
  private static final long LIMIT_MICROS = 10_000_000;

  private record Path(Name object, String edge) {}

  private record Silence(long fromMicros, long micros) {}

  private RecoveryCheck() {}

  static void check(History history, Verdict verdict) {
    Map<Path, List<Call>> probes =
        history.all(Call.class).stream()
            .filter(call -> call.purpose() == Call.Purpose.PROBE)
            .collect(groupingBy(call -> new Path(call.request().object(), call.edge())));
    for (Watch watch : history.all(Watch.class)) {
      for (String edge : watch.promised() ? watch.edges() : List.<String>of()) {
        verdict.require(
            BACK_IN_TIME,
            probes.keySet().stream().anyMatch(path -> path.edge().equals(edge)),
            "nothing was probed through " + edge,
            watch);
      }
      probes.forEach(
          (path, calls) -> {
            if (watch.edges().contains(path.edge())) {
              judge(watch, path, longestSilence(watch, calls), verdict);
            }
          });
    }
  }

  private static void judge(Watch watch, Path path, Silence silence, Verdict verdict) {
    verdict.waited(watch.fault(), silence.micros());
    if (watch.promised()) {
      verdict.require(
          BACK_IN_TIME,
          silence.micros() <= LIMIT_MICROS,
          "%s took no write through %s for %s, from %s"
              .formatted(
                  path.object(),
                  path.edge(),
                  Entry.seconds(silence.micros()),
                  Entry.seconds(silence.fromMicros())),
          watch);
    }
  }

  private static Silence longestSilence(Watch watch, List<Call> calls) {
    long[] acknowledgedMicros =
        calls.stream()
            .filter(call -> call.answer().succeeded() && call.atMicros() >= watch.atMicros())
            .mapToLong(Call::answeredMicros)
            .filter(micros -> micros <= watch.untilMicros())
            .sorted()
            .toArray();
    var longest = new Silence(watch.atMicros(), 0);
    long lastMicros = watch.atMicros();
    for (int i = 0; i <= acknowledgedMicros.length; i++) {
      long micros = i < acknowledgedMicros.length ? acknowledgedMicros[i] : watch.untilMicros();
      if (micros - lastMicros > longest.micros()) {
        longest = new Silence(lastMicros, micros - lastMicros);
      }
      lastMicros = micros;
    }
    return longest;
  }
}
