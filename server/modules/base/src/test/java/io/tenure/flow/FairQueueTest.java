package io.tenure.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FairQueueTest {
  private final FairQueue<Character, String> queue = new FairQueue<>();

  @Test
  void oneLineIsCrowded_theOthersGetAsManyTurns() {
    add("a1", "a2", "a3", "a4", "b1", "c1", "b2");

    assertThat(takeAll()).containsExactly("a1", "b1", "c1", "a2", "b2", "a3", "a4");
  }

  @Test
  void anItemComesAgainOrLeaves_theRestKeepTheirPlaces() {
    add("a1", "a2", "b1", "c1", "a1");

    queue.remove('b', "b1");
    queue.remove('c', "a2");

    assertThat(queue.lineCount()).isEqualTo(2);
    assertThat(takeAll()).containsExactly("a1", "c1", "a2");
  }

  private void add(String... items) {
    List.of(items).forEach(item -> queue.add(item.charAt(0), item));
  }

  private List<String> takeAll() {
    List<String> taken = new ArrayList<>();
    while (!queue.isEmpty()) {
      taken.add(queue.take());
    }
    return taken;
  }
}
