package io.tenure.system;

import static io.tenure.system.Quillroom.add;
import static io.tenure.system.Quillroom.totalOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.testkit.Client;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.LongStream;

/**
 * Clients that keep adding 1 to a fresh counter, each retrying under its key until it is answered.
 * If the answers are exactly 1 to N, no write was lost, applied twice or applied to a second copy.
 */
public final class Increments implements AutoCloseable {
  private static final Duration PAUSE = Duration.ofMillis(20);

  private final Name counter = Name.fresh("counter");
  private final Queue<Long> answers = new ConcurrentLinkedQueue<>();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final List<CompletableFuture<Void>> writers = new ArrayList<>();
  private final LongAccumulator longestWaitNanos = new LongAccumulator(Math::max, 0);
  private final List<Client> edges;
  private final String home;
  private volatile boolean finishing;

  public Increments(String home, List<Client> edges, int writersPerEdge) {
    this.home = home;
    this.edges = edges;
    for (Client edge : edges) {
      for (int i = 0; i < writersPerEdge; i++) {
        writers.add(CompletableFuture.runAsync(() -> keepAdding(edge), threads));
      }
    }
  }

  public Name counter() {
    return counter;
  }

  private void keepAdding(Client edge) {
    for (long round = 0; !finishing; round++) {
      addOne(edge, round % 2 == 0 ? Keys.timed() : Keys.opaque());
      Patience.letPass(PAUSE);
    }
  }

  public Reply addOne(Client edge, String key) {
    long startNanos = System.nanoTime();
    Reply reply = edge.insist(add(counter, 1).withKey(key).withHome(home));
    longestWaitNanos.accumulate(System.nanoTime() - startNanos);
    answers.add(reply.value().longValue());
    return reply;
  }

  /** The longest that any answered write has taken, its retries included. */
  public Duration longestWait() {
    return Duration.ofNanos(longestWaitNanos.get());
  }

  public void awaitMore(int count) {
    int target = answers.size() + count;
    Patience.await(count + " more increments")
        .until(() -> answers.size() >= target || writers.stream().anyMatch(Future::isDone));
    writers.stream().filter(Future::isDone).forEach(CompletableFuture::join);
  }

  public void finishAndAssertEachAppliedOnce() {
    finishing = true;
    writers.forEach(CompletableFuture::join);
    assertThat(answers.stream().sorted().toList())
        .isEqualTo(LongStream.rangeClosed(1, answers.size()).boxed().toList());
    for (Client edge : edges) {
      assertThat(totalOf(counter, edge)).isEqualTo(answers.size());
    }
  }

  @Override
  public void close() {
    finishing = true;
    threads.shutdownNow();
  }
}
