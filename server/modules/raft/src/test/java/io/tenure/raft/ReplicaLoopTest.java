package io.tenure.raft;

import static io.tenure.raft.Group.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.loop.ThreadLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class ReplicaLoopTest {
  @Test
  void oneReplicaWaitsForItsDisk_itsOwnTasksWait_andAnotherReplicaGoesOn() {
    List<String> done = new CopyOnWriteArrayList<>();
    var disk = new CompletableFuture<Void>();
    Executor background = work -> Thread.ofPlatform().daemon().start(work);
    try (var shared = new ThreadLoop("raft")) {
      var waiting = new ReplicaLoop(shared, background);
      var other = new ReplicaLoop(shared, background);
      waiting.execute(
          () -> {
            waiting.aside(disk::join);
            waiting.aside(() -> done.add("aside"));
            done.add("first");
          });
      waiting.execute(() -> done.add("next"));
      other.execute(() -> done.add("other"));
      await().until(() -> done.contains("other"));

      disk.complete(null);

      await().until(() -> done.size() == 4);
      assertThat(done).containsExactly("first", "other", "aside", "next");
    }
  }
}
