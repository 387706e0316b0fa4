package io.tenure.raft;

import static io.tenure.raft.Group.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

/** The three nodes have a second group, whose machines share their threads with the first's. */
class SharedThreadTest extends GroupTestBase {
  private final Map<String, Notebook> others = new ConcurrentHashMap<>();

  @Test
  void oneMachineWaitsForItsDisk_theOtherGroupStillCommits() {
    foundSecondGroup();
    await().until(() -> threadOf(others.get("a")).equals(threadOf(group.notebook("a"))));
    var disk = new CompletableFuture<Void>();
    var isWaiting = new CompletableFuture<Void>();
    try {
      others
          .get("a")
          .parts
          .loop()
          .execute(
              () -> {
                isWaiting.complete(null);
                disk.join();
              });
      isWaiting.join();
      long term = group.notebook("a").ledTerm;

      group.write("a", 10);

      assertThat(group.notebook("a").ledTerm).isEqualTo(term);
    } finally {
      disk.complete(null);
    }
  }

  private void foundSecondGroup() {
    List<String> nodes = List.of("a", "b", "c");
    var placement = new Placement(group.id + 1, nodes, false, 1);
    for (String node : nodes) {
      group
          .node(node)
          .ensure(
              placement,
              parts -> {
                others.put(node, new Notebook(parts, _ -> {}));
                return others.get(node);
              });
    }
    await().until(() -> others.containsKey("a") && others.get("a").ledTerm > 0);
  }

  private static Thread threadOf(Notebook machine) {
    return CompletableFuture.supplyAsync(Thread::currentThread, machine.parts.loop()).join();
  }
}
