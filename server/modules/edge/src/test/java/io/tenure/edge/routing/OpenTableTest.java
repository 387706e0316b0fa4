package io.tenure.edge.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OpenTableTest {
  private record Open(long id, int sinceNanos) {}

  @ParameterizedTest
  @ValueSource(longs = {1, 63, (1L << 32) - 100, 1L << 55})
  void itemsComeAndGoAtRandom_theRestAreFoundAndNoIdComesBack(long firstId) {
    var table = new OpenTable<Integer>(firstId);
    var random = new Random(firstId);
    List<Open> expected = new ArrayList<>();
    List<Long> gone = new ArrayList<>();
    long lastId = 0;
    for (int now = 1; now <= 6000; now++) {
      long id = table.add(now, now);
      assertThat(id).isGreaterThan(lastId);
      lastId = id;
      expected.add(new Open(id, now));
      // A crowd gathers, and then leaves.
      while (!expected.isEmpty() && random.nextInt(5) < (now < 3000 ? 2 : 3)) {
        gone.add(expected.remove(random.nextInt(expected.size())).id());
        table.remove(gone.getLast());
      }
      table.trim();
      assertThat(table.size()).isEqualTo(expected.size());
      if (now % 100 == 0) {
        int limit = now - 50;
        assertThat(gone).allMatch(it -> table.get(it) == null);
        assertThat(expected)
            .allMatch(it -> table.get(it.id()) == it.sinceNanos())
            .allMatch(it -> table.sinceNanos(it.id()) == it.sinceNanos());
        assertThat(table.begunBy(limit).stream().sorted().toList())
            .isEqualTo(expected.stream().map(Open::sinceNanos).filter(it -> it <= limit).toList());
      }
    }
  }

  @Test
  void oneItemStaysWhileManyPass_theTableDoesNotGrow() {
    var table = new OpenTable<String>(1);
    long stays = table.add("stays", 0);

    IntStream.range(0, 10_000).forEach(i -> table.remove(table.add("passes", i)));

    assertThat(table.get(stays)).isEqualTo("stays");
    assertThat(table.slots()).isEqualTo(OpenTable.LEAST_SLOTS);
  }

  @Test
  void aCrowdHasLeft_itsRoomIsGivenBack() {
    var table = new OpenTable<String>(1);
    List<Long> ids = IntStream.range(0, 10_000).mapToObj(i -> table.add("one", i)).toList();
    ids.subList(1, ids.size()).forEach(table::remove);

    IntStream.range(0, 20).forEach(_ -> table.trim());

    assertThat(table.get(ids.getFirst())).isEqualTo("one");
    assertThat(table.slots()).isEqualTo(OpenTable.LEAST_SLOTS);
  }
}
