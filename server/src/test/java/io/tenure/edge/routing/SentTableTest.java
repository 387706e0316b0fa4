package io.tenure.edge.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.edge.routing.Hosts.Sent;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SentTableTest {
  private final SentTable table = new SentTable();

  @ParameterizedTest
  @ValueSource(longs = {1, 3, 64, 1L << 32})
  void itemsComeAndGoAtRandom_theRestAreFoundAndKeepTheirOrder(long stepOfIds) {
    var random = new Random(stepOfIds);
    List<Sent> expected = new ArrayList<>();
    for (long number = 1; number <= 2000; number++) {
      expected.add(add(number * stepOfIds));
      while (!expected.isEmpty() && random.nextInt(5) < 2) {
        Sent gone = expected.remove(random.nextInt(expected.size()));
        assertThat(table.remove(gone)).isTrue();
        assertThat(table.get(gone.id())).isNull();
      }
      assertThat(table.stream().toList()).isEqualTo(expected);
      assertThat(table.isEmpty()).isEqualTo(expected.isEmpty());
    }

    assertThat(expected).hasSizeGreaterThan(100).allMatch(it -> it.equals(table.get(it.id())));
  }

  @Test
  void anItemIsRemovedTwice_theOthersStay() {
    Sent first = add(1);
    Sent second = add(2);
    Sent third = add(3);
    second.forget();

    assertThat(table.remove(second)).isFalse();
    assertThat(table.stream()).containsExactly(first, third);
  }

  private Sent add(long id) {
    var sent = new Sent(id, Hint.homeOnly(1), 0, _ -> {}, table);
    table.add(sent);
    return sent;
  }
}
