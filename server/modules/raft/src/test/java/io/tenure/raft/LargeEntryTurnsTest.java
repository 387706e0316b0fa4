package io.tenure.raft;

import static io.tenure.raft.Group.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class LargeEntryTurnsTest {
  @Test
  void entryTakesAllTheRoom_aLargeOneWaitsForIt_andASmallOneDoesNot() throws InterruptedException {
    var turns = new LargeEntryTurns(16 << 20);
    List<String> applied = new CopyOnWriteArrayList<>();
    Thread other = new Thread(() -> turns.run(4 << 20, () -> applied.add("large")));

    turns.run(
        20 << 20,
        () -> {
          other.start();
          await().until(() -> other.getState() == Thread.State.WAITING);
          turns.run(1000, () -> applied.add("small"));
        });
    other.join();

    assertThat(applied).containsExactly("small", "large");
  }
}
