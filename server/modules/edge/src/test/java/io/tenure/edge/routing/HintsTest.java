package io.tenure.edge.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HintsTest {
  private static final int CAPACITY = 300;

  /** No name is kept, so its length does not matter. */
  @Test
  void howeverManyNamesPass_onlySoManyAreKept() {
    for (String prefix : new String[] {"counter/", "counter/" + "x".repeat(250)}) {
      var hints = new Hints(CAPACITY);
      IntStream.range(0, 10_000).forEach(i -> hints.learn(hints.keyOf(prefix + i), hintOf(i)));

      assertThat(countRight(hints, prefix, 10_000)).isBetween(CAPACITY / 2L, (long) CAPACITY);
    }
  }

  @Test
  void whileThereIsRoom_theTablesGrowAndKeepAll() {
    var hints = new Hints(1_000_000);
    IntStream.range(0, 100_000).forEach(i -> hints.learn(hints.keyOf("a/" + i), hintOf(i)));

    assertThat(countRight(hints, "a/", 100_000)).isEqualTo(100_000);
  }

  @Test
  void namesThatComeOnceFloodTheCache_thoseInUseStay() {
    var hints = new Hints(10_000);
    IntStream.range(0, 1000).forEach(i -> hints.learn(hints.keyOf("busy/" + i), hintOf(i)));

    for (int i = 0; i < 200_000; i++) {
      var _ = hints.of(hints.keyOf("busy/" + i % 1000));
      hints.learn(hints.keyOf("once/" + i), hintOf(i));
    }

    assertThat(countRight(hints, "busy/", 1000)).isGreaterThan(950);
  }

  @Test
  void anOlderHintArrivesOrIsEvicted_theNewerStays() {
    var hints = new Hints(CAPACITY);
    long key = hints.keyOf("a/b");
    hints.learn(key, hintOf(5));

    hints.learn(key, hintOf(4));
    hints.evict(key, hintOf(4));
    hints.forward(key, hintOf(4).shard(), 99);
    hints.forget(key, hintOf(4).shard());
    assertThat(hints.of(key)).isEqualTo(hintOf(5));

    hints.evict(key, hintOf(5));
    assertThat(hints.of(key)).isEqualTo(Hint.homeOnly(hintOf(5).shard()));
    hints.forget(key, hintOf(5).shard());
    assertThat(hints.of(key)).isNull();
  }

  @Test
  void redirectsNameEverMoreHosts_theLatestAreStillKnown() {
    var hints = new Hints(CAPACITY);
    long key = hints.keyOf("a/b");
    for (int i = 1; i < 3 * HostNumbers.MOST_HOSTS; i++) {
      var hint = new Hint(1, "host-" + i, 1, i);
      hints.learn(key, hint);
      assertThat(hints.of(key)).isEqualTo(hint);
    }
  }

  @Test
  void anotherThreadKeepsWriting_aReaderNeverSeesHalfOfAHint() {
    var hints = new Hints(CAPACITY);
    long key = hints.keyOf("a/b");
    hints.learn(key, hintOf(0));
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () -> IntStream.range(0, 1_000_000).forEach(i -> hints.learn(key, hintOf(i))));

    while (!writer.isDone()) {
      Hint seen = hints.of(key);
      assertThat(seen).isEqualTo(hintOf((int) seen.epoch() - 1));
    }
    writer.join();
  }

  private static Hint hintOf(int number) {
    return new Hint(number + 1, "host-" + number % 7, Long.MAX_VALUE - number, number + 1L);
  }

  /** It fails if any name has another's hint. */
  private static long countRight(Hints hints, String prefix, int names) {
    long right = 0;
    for (int i = 0; i < names; i++) {
      Hint hint = hints.of(hints.keyOf(prefix + i));
      assertThat(hint).isIn(null, hintOf(i));
      right += hint == null ? 0 : 1;
    }
    return right;
  }
}
