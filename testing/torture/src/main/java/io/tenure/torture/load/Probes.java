package io.tenure.torture.load;

import io.tenure.torture.history.Entry.Call;
import io.tenure.torture.history.Json;
import io.tenure.torture.history.Name;
import io.tenure.torture.history.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Counters at home in each region, written through every edge at a steady pace. No probe waits for
 * the last, so what they measure is the cluster's recovery and not a client's time-out.
 */
public final class Probes {
  private static final int PER_EDGE = 2;
  private static final long INTERVAL_MILLIS = 400;
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private record Path(Name counter, Edge edge) {}

  private final Caller caller;
  private final List<Edge> edges;
  private final List<Name> counters = new ArrayList<>();
  private final Map<Path, Long> newestAcknowledgedSendMicros = new ConcurrentHashMap<>();

  Probes(Caller caller, List<Edge> edges, String prefix) {
    this.caller = caller;
    this.edges = edges;
    for (int i = 0; i < PER_EDGE * edges.size(); i++) {
      String home = edges.get(i % edges.size()).id();
      counters.add(new Name(Name.COUNTER, "%s-probe-%d-from-%s".formatted(prefix, i, home)));
    }
  }

  void start(Crew crew) {
    for (int i = 0; i < counters.size(); i++) {
      Name counter = counters.get(i);
      Edge first = edges.get(i % edges.size());
      crew.start(
          () -> {
            // The first write decides the counter's home.
            boolean created = probe(new Path(counter, first));
            while (crew.rest(INTERVAL_MILLIS)) {
              if (created) {
                edges.forEach(edge -> crew.start(() -> probe(new Path(counter, edge))));
              } else {
                created = probe(new Path(counter, first));
              }
            }
          });
    }
  }

  public List<Name> counters() {
    return counters;
  }

  /** Whether each counter has, through each of these edges, taken a write sent since then. */
  public boolean allServedSince(long micros, List<Edge> through) {
    return newestSends(through).allMatch(sent -> sent >= micros);
  }

  public boolean anyServedSince(long micros) {
    return newestSends(edges).anyMatch(sent -> sent >= micros);
  }

  private Stream<Long> newestSends(List<Edge> through) {
    return counters.stream()
        .flatMap(counter -> through.stream().map(edge -> new Path(counter, edge)))
        .map(path -> newestAcknowledgedSendMicros.getOrDefault(path, -1L));
  }

  private boolean probe(Path path) {
    var add = Request.of(path.counter(), "add", Json.object().put("by", 1));
    Call call = caller.call(path.edge(), add, Call.Purpose.PROBE, TIMEOUT);
    if (call.answer().succeeded()) {
      newestAcknowledgedSendMicros.merge(path, call.atMicros(), Math::max);
    }
    return call.answer().succeeded();
  }
}
