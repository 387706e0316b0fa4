package io.tenure.raft.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

/** Every sync counts as slow, and one that overlaps ends only when the test runs it. */
class GroupCommitTest {
  private final List<Runnable> begun = new ArrayList<>();
  private final List<String> heard = new CopyOnWriteArrayList<>();
  private final GroupCommit syncs = new GroupCommit(begun::add, Duration.ZERO);

  @Test
  void laterSyncEndsFirst_itsAcknowledgementWaitsForTheEarlierOneToo() {
    append("first");
    append("second");
    append("third");

    begun.get(1).run();
    assertThat(heard).isEmpty();
    begun.get(0).run();
    assertThat(heard).containsExactly("first", "second");
    begun.get(2).run();
    assertThat(heard).contains("third");
  }

  @Test
  void diskHasBecomeQuick_aWriteReturnsOnlyOnceTheEarlierOnesHaveEnded()
      throws InterruptedException {
    append("slow");

    Thread quick = Thread.ofPlatform().start(() -> syncs.finish(() -> {}));

    assertThat(quick.join(Duration.ofMillis(200))).isFalse();
    begun.getFirst().run();
    quick.join();
    assertThat(begun).hasSize(1);
  }

  @Test
  void aSyncHangsAndAnotherBegins_theLogStillCountsAsStuck() {
    var disk = new CompletableFuture<Void>();
    syncs.begin(disk::join);
    Thread.ofPlatform().start(begun.getFirst());
    await().until(syncs::isStuck);

    append("later");

    assertThat(syncs.isStuck()).isTrue();
    disk.complete(null);
    await().until(() -> !syncs.isStuck());
  }

  private void append(String name) {
    syncs.begin(() -> {});
    syncs.afterAll(() -> heard.add(name));
  }
}
