package io.tenure.torture.load;

import io.tenure.testkit.Keys;
import io.tenure.torture.history.Entry.Call;
import io.tenure.torture.history.Json;
import io.tenure.torture.history.Name;
import io.tenure.torture.history.Recorder;
import io.tenure.torture.history.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;

/** More clients than some mills can serve, half over HTTP and half over sockets. */
public final class Hogs {
  private static final int WORK_MICROS = 20_000;
  private static final int ATTEMPTS_AT_ONCE = 3;
  private static final int REST_MILLIS = 500;
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  private final Caller caller;
  private final List<Edge> edges;
  private final List<Name> mills;
  private final Queue<Call> calls = new ConcurrentLinkedQueue<>();

  public Hogs(Recorder recorder, List<Edge> edges, List<Name> mills) {
    this.caller = new Caller(recorder);
    this.edges = edges;
    this.mills = mills;
  }

  /** The mills' homes go round the edges. Each mill is flooded as soon as it exists. */
  public void start(Crew crew, int clientsPerMill) {
    int perEdgeAndWay = clientsPerMill / edges.size() / 2;
    for (int index = 0; index < mills.size(); index++) {
      Name mill = mills.get(index);
      Edge home = edges.get(index % edges.size());
      crew.start(
          () -> {
            calls.add(caller.call(home, add(mill), Call.Purpose.LOAD, TIMEOUT));
            for (Edge edge : edges) {
              crew.start(() -> hogSocket(crew, edge, mill, perEdgeAndWay));
              for (int client = 0; client < perEdgeAndWay; client++) {
                crew.start(() -> hogConnection(crew, edge, mill));
              }
            }
          });
    }
  }

  /** Every attempt. The list is complete once the crew has stopped. */
  public List<Call> calls() {
    return List.copyOf(calls);
  }

  /** Reads each mill, which shows up a refusal that was applied after all. */
  public void audit() {
    new Audit(caller, edges).run(mills.stream().map(Subject::new).toList(), List.of());
  }

  private void hogConnection(Crew crew, Edge edge, Name mill) {
    try (var connection = new Connection(edge.url(), TIMEOUT)) {
      insist(crew, () -> caller.call(edge, add(mill), Call.Purpose.LOAD, connection::send));
    }
  }

  private void hogSocket(Crew crew, Edge edge, Name mill, int callsAtOnce) {
    Session session = Session.open(caller.recorder(), edge, mill, Session.FROM_NOW);
    while (!session.isOver() && crew.rest(0)) {
      int wanted = callsAtOnce;
      for (int attempt = 0; attempt < ATTEMPTS_AT_ONCE && wanted > 0; attempt++) {
        wanted -= burst(session, mill, wanted);
      }
      crew.rest(wanted > 0 ? REST_MILLIS : 0);
    }
    session.leave(0);
  }

  /** Returns how many succeeded. */
  private int burst(Session session, Name mill, int count) {
    List<CompletableFuture<Call>> sent = new ArrayList<>();
    for (int call = 0; call < count; call++) {
      sent.add(session.call(add(mill)));
    }
    List<Call> answered = sent.stream().map(CompletableFuture::join).toList();
    calls.addAll(answered);
    return (int) answered.stream().filter(call -> call.answer().succeeded()).count();
  }

  /** The rest after a few refusals in a row only keeps the history small. */
  private void insist(Crew crew, Supplier<Call> attempt) {
    int failures = 0;
    do {
      Call call = attempt.get();
      calls.add(call);
      failures = call.answer().succeeded() ? 0 : failures % ATTEMPTS_AT_ONCE + 1;
    } while (crew.rest(failures == ATTEMPTS_AT_ONCE ? REST_MILLIS : 0));
  }

  /** A new key each time: under the old one, a retry would hide a refusal that was applied. */
  private static Request add(Name mill) {
    return Request.of(mill, "add", Json.object().put("by", 1).put("workMicros", WORK_MICROS))
        .withKey(Keys.timed());
  }
}
