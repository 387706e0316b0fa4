package io.tenure.raft;

import static io.tenure.raft.Group.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real replicas, whose budgets are those of a heap of 64 MiB, pass on 24 entries of 1 MiB. */
class LogMemoryTest {
  private static final int ENTRIES = 24;
  private static final int ENTRY_BYTES = 1 << 20;
  private static final int BUDGET_BYTES = 4 * ENTRY_BYTES;

  private Group group;

  @BeforeEach
  void found(@TempDir Path root) throws ReflectiveOperationException {
    group = new Group(root);
    group.checkpointBytes = 1 << 30;
    group.found();
    shrink(memoryOf("a").sent());
    shrink(memoryOf("c").received());
  }

  @AfterEach
  void stop() {
    group.close();
  }

  @Test
  void followerReturnsAfterLargeEntries_theLeaderReadsOnlyAFewAtATime() {
    group.stop("c");
    writeEntries();
    Object raft = group.insides("a").orElseThrow().engine().raft;
    Object feeds =
        Internals.field(Internals.field(Internals.field(raft, "roles"), "leading"), "feeds");
    Object feed =
        Internals.<List<?>>field(feeds, "all").stream()
            .filter(it -> Internals.<ReplicaId>field(it, "peer").node().equals("c"))
            .findFirst()
            .orElseThrow();
    // The appends themselves are counted, and not what the budget believes of them.
    Collection<?> unanswered = Internals.field(Internals.field(feed, "window"), "unanswered");
    var most = new AtomicInteger();
    group.network.queueEntriesFor(Duration.ofMillis(100));
    group.network.tamper(
        message -> {
          most.accumulateAndGet(unanswered.size(), Math::max);
          return message;
        });
    group.start("c");
    group.awaitAllSavedOn("c");
    assertThat(most.get()).isBetween(1, BUDGET_BYTES / ENTRY_BYTES);
  }

  @Test
  void followerCannotApply_itGoesOnSavingEntries_andKeepsFewOfThemInMemory() {
    var mayApply = new CompletableFuture<Void>();
    group.beforeApplying.put("c", _ -> mayApply.join());
    try {
      writeEntries();
      Insides follower = group.insides("c").orElseThrow();
      long lastIndex = group.insides("a").orElseThrow().lastWrittenIndex();
      await().until(() -> follower.lastWrittenIndex() >= lastIndex);

      assertThat(follower.engine().raft.heldBytes() + follower.engine().applier.heldBytes())
          .isLessThan(2 * BUDGET_BYTES);
    } finally {
      mayApply.complete(null);
    }
    group.awaitAllSavedOn("c");
  }

  private void writeEntries() {
    for (int i = 0; i < ENTRIES; i++) {
      group.write("a", List.of(i + "x".repeat(ENTRY_BYTES)));
    }
  }

  private LogMemory memoryOf(String node) {
    return group.insides(node).orElseThrow().engine().context.shared().memory();
  }

  private static void shrink(Object budget) throws ReflectiveOperationException {
    Field most = budget.getClass().getDeclaredField("mostBytes");
    most.setAccessible(true);
    most.setLong(budget, BUDGET_BYTES);
  }
}
