package io.tenure.system.backup;

import static io.tenure.system.Quillroom.add;

import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Patience;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Keeps adding 1 to scratchpads in every region, one call at a time for each. A scratchpad answers
 * -1 unless its map agrees with the number of its last event, so it shows a copy that is torn. Half
 * of them keep moving between the regions.
 */
final class Writers implements AutoCloseable {
  private static final Duration PAUSE = Duration.ofMillis(20);

  /** For each object, the keys of its acknowledged writes. The first got 1, and so on. */
  final Map<Name, List<String>> keys = new LinkedHashMap<>();

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final List<CompletableFuture<Void>> writers = new ArrayList<>();
  private volatile boolean isFinishing;

  Writers(Client edge) {
    for (String home : List.of("a", "a", "a", "b", "b", "c")) {
      Name object = Name.fresh("scratchpad");
      List<String> used = new CopyOnWriteArrayList<>();
      keys.put(object, used);
      writers.add(CompletableFuture.runAsync(() -> keepAdding(edge, object, home, used), threads));
      if (keys.size() % 2 == 0) {
        writers.add(CompletableFuture.runAsync(() -> keepMoving(edge, object), threads));
      }
    }
  }

  private void keepMoving(Client edge, Name object) {
    for (int round = 0; !isFinishing; round++) {
      String home = "{\"home\": \"%c\"}".formatted("abc".charAt(round % 3));
      edge.send(Call.of("POST", object.adminPath() + "/move").withBody(home));
      Patience.letPass(PAUSE.multipliedBy(25));
    }
  }

  private void keepAdding(Client edge, Name object, String home, List<String> used) {
    while (!isFinishing) {
      String key = used.size() % 2 == 0 ? Keys.timed() : Keys.opaque();
      long value = edge.insist(add(object, 1).withKey(key).withHome(home)).value().longValue();
      if (value != used.size() + 1) {
        throw new AssertionError("%s answered %d after %d".formatted(object, value, used.size()));
      }
      used.add(key);
      Patience.letPass(PAUSE);
    }
  }

  /** How many writes each object has acknowledged. */
  Map<Name, Integer> counts() {
    Map<Name, Integer> counts = new LinkedHashMap<>();
    keys.forEach((object, used) -> counts.put(object, used.size()));
    return counts;
  }

  void awaitMoreOfEach(int more) {
    Map<Name, Integer> before = counts();
    Patience.await(more + " more writes to each object")
        .until(
            () ->
                writers.stream().anyMatch(CompletableFuture::isDone)
                    || before.keySet().stream()
                        .allMatch(it -> keys.get(it).size() >= before.get(it) + more));
    writers.stream().filter(CompletableFuture::isDone).forEach(CompletableFuture::join);
  }

  void finish() {
    isFinishing = true;
    writers.forEach(CompletableFuture::join);
  }

  @Override
  public void close() {
    isFinishing = true;
    threads.shutdownNow();
  }
}
