package io.tenure.torture.fault;

import io.tenure.testkit.Patience;
import io.tenure.testkit.Reply;
import io.tenure.torture.cluster.Cluster;
import io.tenure.torture.cluster.Node;
import io.tenure.torture.cluster.Role;
import io.tenure.torture.history.Entry;
import io.tenure.torture.history.Entry.Call;
import io.tenure.torture.history.Name;
import io.tenure.torture.history.Promise;
import io.tenure.torture.history.Recorder;
import io.tenure.torture.load.Crew;
import io.tenure.torture.load.Crowd;
import io.tenure.torture.load.Crowd.Errand;
import io.tenure.torture.load.Edge;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The re-activation storm: a full host dies without a sound, and all its objects are wanted. */
public final class Storm {
  private static final long LIMIT_MICROS = 10_000_000;
  private static final int BYSTANDERS = 200;

  private record Counts(double claims, double redirects, double calls) {}

  private final Cluster cluster;
  private final Recorder recorder;
  private final List<Edge> edges;
  private final Node victim;
  private final Crowd crowd;
  private final List<Name> doomed = new ArrayList<>();
  private final List<Name> spared = new ArrayList<>();

  public Storm(Cluster cluster, Recorder recorder, int connections) {
    this.cluster = cluster;
    this.recorder = recorder;
    this.edges = Cluster.edgesAmong(cluster.nodes());
    this.victim = cluster.with(Role.HOST).getFirst();
    this.crowd = new Crowd(recorder, connections);
  }

  public void run(int objects) {
    fill(objects);
    List<Errand> errands = errands();
    // This gives the edges their hints, and shows what the same writes cost without a failover.
    long rehearsedMicros = recorder.nowMicros();
    crowd.write(errands);
    recorder.note("a rehearsal took " + Entry.seconds(recorder.nowMicros() - rehearsedMicros));

    List<Call> bystanders;
    long killedMicros;
    long overMicros;
    try (var crew = new Crew()) {
      bystanders = crowd.trickle(crew, spared.subList(0, BYSTANDERS), edges.getFirst());
      Patience.letPass(Duration.ofSeconds(10));
      Counts before = counts();
      recorder.note("lose " + victim + " for good, with " + doomed.size() + " active objects");
      killedMicros = recorder.nowMicros();
      cluster.lose(List.of(victim));
      List<Call> writes = crowd.write(errands);
      overMicros = recorder.nowMicros();
      reportRecovery(writes, killedMicros);
      reportCounts(before, counts(), errands.size());
    }
    recorder.note(
        "other objects' p99: %.0f ms before, %.0f ms during"
            .formatted(
                p99Millis(bystanders, killedMicros - 5_000_000, killedMicros),
                p99Millis(bystanders, killedMicros, overMicros)));
  }

  /** The cluster chooses the hosts, so objects are made until enough have landed on the victim. */
  private void fill(int objects) {
    for (int made = 0; doomed.size() < objects || spared.size() < BYSTANDERS; ) {
      if (made > 10 * (objects + BYSTANDERS)) {
        throw new IllegalStateException("new objects are not shared among the hosts of a region");
      }
      int batch = Math.clamp(2L * (objects - doomed.size()), 500, 10_000);
      List<Errand> firsts =
          IntStream.range(made, made + batch)
              .mapToObj(i -> new Errand(new Name(Name.COUNTER, "storm-" + i), edges.getFirst()))
              .toList();
      made += batch;
      for (Call call : crowd.write(firsts)) {
        if (!victim.id().equals(call.answer().owner())) {
          spared.add(call.request().object());
        } else if (doomed.size() < objects) {
          doomed.add(call.request().object());
        }
      }
      recorder.note(doomed.size() + " objects are active on " + victim);
    }
  }

  /** Each object is wanted at one edge, and every tenth at all of them, which then race for it. */
  private List<Errand> errands() {
    List<Errand> errands = new ArrayList<>();
    for (int i = 0; i < doomed.size(); i++) {
      for (Edge edge : i % 10 == 0 ? edges : List.of(edges.get(i % edges.size()))) {
        errands.add(new Errand(doomed.get(i), edge));
      }
    }
    return errands;
  }

  private void reportRecovery(List<Call> writes, long killedMicros) {
    long[] waitsMicros =
        writes.stream().mapToLong(call -> call.answeredMicros() - killedMicros).sorted().toArray();
    long longestMicros = waitsMicros[waitsMicros.length - 1];
    long failed = writes.stream().filter(call -> !call.answer().succeeded()).count();
    recorder.note(
        "%d writes: the first answered after %s, half after %s, the last after %s; %d failed"
            .formatted(
                writes.size(),
                Entry.seconds(waitsMicros[0]),
                Entry.seconds(waitsMicros[waitsMicros.length / 2]),
                Entry.seconds(longestMicros),
                failed));
    recorder.observe(
        Promise.BACK_IN_TIME,
        failed == 0 && longestMicros <= LIMIT_MICROS,
        "every object of " + victim + " takes a write within 10 s");
  }

  private void reportCounts(Counts before, Counts after, int requests) {
    recorder.note(
        "%.2f claims per object, %.2f redirects per request (%.0f calls at the edges in all)"
            .formatted(
                (after.claims() - before.claims()) / doomed.size(),
                (after.redirects() - before.redirects()) / requests,
                after.calls() - before.calls()));
  }

  private Counts counts() {
    List<String> samples =
        cluster.allBut(List.of(victim)).stream()
            .flatMap(node -> node.ask("/metrics").stream())
            .map(Reply::body)
            .flatMap(String::lines)
            .toList();
    return new Counts(
        sum(samples, "tenure_host_claims_total"),
        sum(samples, "tenure_edge_redirects_total"),
        sum(samples, "tenure_edge_calls_total"));
  }

  /** Not a number if no node has the metric. */
  private static double sum(List<String> samples, String metric) {
    return samples.stream()
        .filter(line -> line.startsWith(metric + " ") || line.startsWith(metric + "{"))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
        .reduce(Double::sum)
        .orElse(Double.NaN);
  }

  /** A failure is an infinite wait. */
  private static double p99Millis(List<Call> calls, long fromMicros, long untilMicros) {
    double[] millis =
        calls.stream()
            .filter(call -> call.atMicros() >= fromMicros && call.atMicros() < untilMicros)
            .mapToDouble(
                call ->
                    call.answer().succeeded()
                        ? (call.answeredMicros() - call.atMicros()) / 1e3
                        : Double.POSITIVE_INFINITY)
            .sorted()
            .toArray();
    return millis[(int) (millis.length * 0.99)];
  }
}
