package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.Cell;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.edge.Code;
import io.tenure.wire.Formats;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Until calls are atomic, a turn may call a method that writes for as long as its own code has only
 * read.
 */
class CallAfterReadingTest {
  public static final class Basket extends DurableObject {
    private final DurableMap<String> items = map("items", String.class);
    private final Cell<Long> charged = cell("charged", 0L);

    public void put(String item) {
      items.put(item, item);
    }

    public long checkOut() {
      return object(Basket.class, "till").call(Basket::charge, items.size());
    }

    public long putAndCheckOut(String item) {
      put(item);
      return checkOut();
    }

    public long charge(long amount) {
      return charged.update(it -> it + amount);
    }
  }

  private final Workbench bench = new Workbench(1, Basket.class);

  @BeforeEach
  void stayAtTheFirstFormat() {
    bench.cluster.setFormat(Formats.FIRST, bench.cluster.network.nodes.values());
  }

  @Test
  void turnAsksForTheSizeOfAMapThatKeptNoCount_itMayCall() {
    bench.call("basket/x", "put", Map.of("item", "tea"));

    assertThat(bench.call("basket/x", "checkOut", Map.of()).asLong()).isOne();
  }

  @Test
  void turnWritesAndThenAsksForTheSize_itMayNotCall() {
    assertThat(bench.await("basket/x", "putAndCheckOut", Map.of("item", "tea"), "").code())
        .isEqualTo(Code.OBJECT_FAILED);
  }
}
