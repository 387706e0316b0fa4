package io.tenure.edge.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HintsTest {
  private static final int CAPACITY = 300;

  @Test
  void howeverManyNamesPass_onlySoManyAreKept_andFewerIfTheyAreLong() {
    assertThat(keptOf("counter/")).isBetween(CAPACITY / 2L, (long) CAPACITY);
    assertThat(keptOf("counter/" + "x".repeat(250))).isBetween(1L, CAPACITY / 3L);
  }

  private static long keptOf(String prefix) {
    var hints = new Hints(CAPACITY);
    List<String> objects = IntStream.range(0, 10_000).mapToObj(i -> prefix + i).toList();
    objects.forEach(object -> hints.learn(object, Hint.homeOnly(1)));
    return objects.stream().filter(object -> hints.of(object) != null).count();
  }
}
