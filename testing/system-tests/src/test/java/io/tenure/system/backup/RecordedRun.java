package io.tenure.system.backup;

import static io.tenure.system.Quillroom.add;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Patience;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Keeps adding 1 to counters in every region, and notes when each write was sent and acknowledged.
 * Half of them keep moving between the regions. Beside them, purses pay each other.
 */
final class RecordedRun implements AutoCloseable {
  static final List<String> REGIONS = List.of("a", "b", "c");

  private static final Duration PAUSE = Duration.ofMillis(10);

  record Write(String key, Instant sent, Instant acknowledged) {}

  final Map<Name, List<Write>> writes = new LinkedHashMap<>();
  final List<Name> purses = IntStream.range(0, 6).mapToObj(i -> new Name("purse", "" + i)).toList();

  private final Client edge;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final List<CompletableFuture<Void>> clients = new ArrayList<>();
  private volatile boolean isFinishing;

  RecordedRun(Client edge) {
    this.edge = edge;
    for (int i = 0; i < purses.size(); i++) {
      edge.insist(add(purses.get(i), 0).withKey("home").withHome(REGIONS.get(i % 3))).value();
    }
    for (int i = 0; i < 6; i++) {
      var counter = new Name("counter", "recorded/" + i);
      String home = REGIONS.get(i % 3);
      writes.put(counter, new CopyOnWriteArrayList<>());
      List<Write> made = writes.get(counter);
      repeat(_ -> addTo(counter, home, made));
      if (i % 2 == 0) {
        repeat(round -> move(counter, round));
      }
    }
    for (int i = 0; i < purses.size(); i += 2) {
      Name payer = purses.get(i);
      String terms = "{\"to\": \"%d\", \"amount\": %d}".formatted(i + 1, i + 1);
      repeat(_ -> edge.insist(payer.post("pay", terms).withKey(Keys.timed())).value());
    }
  }

  private void repeat(IntConsumer step) {
    Runnable client =
        () -> {
          for (int round = 0; !isFinishing; round++) {
            step.accept(round);
            Patience.letPass(PAUSE);
          }
        };
    clients.add(CompletableFuture.runAsync(client, threads));
  }

  private void addTo(Name counter, String home, List<Write> made) {
    String key = made.size() % 2 == 0 ? Keys.timed() : Keys.opaque();
    Instant sent = Instant.now();
    long value = edge.insist(add(counter, 1).withKey(key).withHome(home)).value().longValue();
    made.add(new Write(key, sent, Instant.now()));
    assertThat(value).isEqualTo(made.size());
  }

  private void move(Name counter, int round) {
    String home = "{\"home\": \"%s\"}".formatted(REGIONS.get(round % 3));
    try {
      edge.send(Call.of("POST", counter.adminPath() + "/move").withBody(home));
    } catch (UncheckedIOException _) {
      // The edge is being restarted.
    }
    Patience.letPass(PAUSE.multipliedBy(30));
  }

  void awaitMoreOfEach(int more) {
    Map<Name, Integer> before = new HashMap<>();
    writes.forEach((counter, made) -> before.put(counter, made.size()));
    Patience.await(more + " more writes to each counter")
        .until(
            () ->
                clients.stream().anyMatch(CompletableFuture::isDone)
                    || writes.keySet().stream()
                        .allMatch(it -> writes.get(it).size() >= before.get(it) + more));
    clients.stream().filter(CompletableFuture::isDone).forEach(CompletableFuture::join);
  }

  /** It must have every write that was acknowledged by then, and none that had not been sent. */
  void assertAllows(Name counter, Instant moment, long value) {
    List<Write> made = writes.get(counter);
    assertThat(value)
        .as("%s at %s", counter, moment)
        .isBetween(
            made.stream().filter(it -> it.acknowledged().isBefore(moment)).count(),
            made.stream().filter(it -> it.sent().isBefore(moment)).count());
  }

  void finish() {
    isFinishing = true;
    clients.forEach(CompletableFuture::join);
  }

  @Override
  public void close() {
    isFinishing = true;
    threads.shutdownNow();
  }
}
