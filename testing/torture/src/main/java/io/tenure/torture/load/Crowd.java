package io.tenure.torture.load;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;

import io.tenure.testkit.Keys;
import io.tenure.testkit.Patience;
import io.tenure.torture.history.Entry.Call;
import io.tenure.torture.history.Json;
import io.tenure.torture.history.Name;
import io.tenure.torture.history.Recorder;
import io.tenure.torture.history.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Very many clients, each of which wants to add to one counter. */
public final class Crowd {
  private static final Duration TIMEOUT = Duration.ofSeconds(15);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(100);
  private static final long PATIENCE_MICROS = 90_000_000;
  private static final long TRICKLE_MILLIS = 4;

  /** A write that is wanted through a certain edge. */
  public record Errand(Name counter, Edge edge) {}

  private final Caller caller;
  private final int connections;

  public Crowd(Recorder recorder, int connections) {
    this.caller = new Caller(recorder);
    this.connections = connections;
  }

  /** Retries each under its key until it is acknowledged, and returns the last attempts. */
  public List<Call> write(List<Errand> errands) {
    Map<Edge, Queue<Errand>> byEdge =
        errands.stream()
            .collect(groupingBy(Errand::edge, toCollection(ConcurrentLinkedQueue::new)));
    Queue<Call> done = new ConcurrentLinkedQueue<>();
    long deadlineMicros = caller.recorder().nowMicros() + PATIENCE_MICROS;
    try (var crew = new Crew()) {
      for (int i = 0; i < connections; i += byEdge.size()) {
        byEdge.forEach(
            (edge, waiting) -> crew.start(() -> serve(edge, waiting, done, deadlineMicros)));
      }
    }
    return List.copyOf(done);
  }

  /** Writes to these in turn, in an open loop. The list is complete once the crew has stopped. */
  public List<Call> trickle(Crew crew, List<Name> counters, Edge edge) {
    List<Call> calls = Collections.synchronizedList(new ArrayList<>());
    crew.start(
        () -> {
          for (int i = 0; crew.rest(TRICKLE_MILLIS); i++) {
            Request add = add(counters.get(i % counters.size()));
            crew.start(() -> calls.add(caller.call(edge, add, Call.Purpose.LOAD, TIMEOUT)));
          }
        });
    return calls;
  }

  private void serve(Edge edge, Queue<Errand> waiting, Queue<Call> done, long deadlineMicros) {
    try (var connection = new Connection(edge.url(), TIMEOUT)) {
      for (Errand next = waiting.poll(); next != null; next = waiting.poll()) {
        done.add(insist(next, connection, deadlineMicros));
      }
    }
  }

  private Call insist(Errand errand, Connection connection, long deadlineMicros) {
    Request add = add(errand.counter());
    while (true) {
      Call call = caller.call(errand.edge(), add, Call.Purpose.LOAD, connection::send);
      if (call.answer().succeeded() || call.answeredMicros() > deadlineMicros) {
        return call;
      }
      Patience.letPass(RETRY_PAUSE);
    }
  }

  private static Request add(Name counter) {
    return Request.of(counter, "add", Json.object().put("by", 1)).withKey(Keys.timed());
  }
}
