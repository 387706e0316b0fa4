package io.tenure.bench.growth;

import io.tenure.bench.scenario.Errands;
import io.tenure.bench.scenario.Scenario;
import io.tenure.bench.scenario.Site;
import io.tenure.bench.scenario.WrongAnswers;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.IntConsumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Numbered counters, and the value that each must have. Each takes one call at a time. */
final class Counters implements AutoCloseable {
  /** Each HTTP client has a single thread for its sockets, which would limit the filling. */
  private static final int CLIENTS = 8;

  private final Site site;
  private final String prefix;
  private final int nameBytes;
  private final WrongAnswers wrong;
  private final AtomicIntegerArray values;
  private final List<Errands> clients;

  Counters(Site site, int count, int nameBytes, Scenario.Means means, WrongAnswers wrong) {
    this.site = site;
    this.prefix = "counter/" + means.prefix();
    this.nameBytes = nameBytes;
    this.wrong = wrong;
    this.values = new AtomicIntegerArray(count);
    var keyDraws = new Random(means.seed());
    this.clients =
        Stream.generate(() -> new Errands(() -> Errands.timedKey(means.wallClock(), keyDraws)))
            .limit(CLIENTS)
            .toList();
  }

  /** Runs the action for every number below the count, on so many threads. */
  static void forEach(int count, int threads, IntConsumer action) {
    var next = new AtomicInteger();
    var _ =
        IntStream.range(0, threads)
            .boxed()
            .gather(
                Gatherers.mapConcurrent(
                    threads,
                    thread -> {
                      IntStream.generate(next::getAndIncrement)
                          .takeWhile(number -> number < count)
                          .forEach(action);
                      return thread;
                    }))
            .toList();
  }

  String nameOf(int counter) {
    String name = prefix + counter;
    return name + "-".repeat(Math.max(0, nameBytes - name.length()));
  }

  int homeOf(int counter) {
    return counter % site.regions();
  }

  void add(int counter) {
    addFrom(homeOf(counter), counter);
  }

  void addFrom(int region, int counter) {
    JsonNode answer =
        clientOf(counter).write(site.edges().get(region), nameOf(counter) + "/add", "{\"by\":1}");
    expect(counter, values.incrementAndGet(counter), answer);
  }

  void read(int counter) {
    JsonNode answer =
        clientOf(counter).read(site.edges().get(homeOf(counter)), nameOf(counter) + "/get");
    expect(counter, values.get(counter), answer);
  }

  private Errands clientOf(int counter) {
    return clients.get(counter % CLIENTS);
  }

  private void expect(int counter, int expected, JsonNode answer) {
    if (!answer.toString().equals(Integer.toString(expected))) {
      wrong.add("%s gave %s instead of %d".formatted(nameOf(counter), answer, expected));
    }
  }

  @Override
  public void close() {
    clients.forEach(Errands::close);
  }
}
