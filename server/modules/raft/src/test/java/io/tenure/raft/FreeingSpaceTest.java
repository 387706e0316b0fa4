package io.tenure.raft;

import static io.tenure.raft.Group.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.kv.Table;
import io.tenure.raft.snapshot.SpareSpace;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three real replicas write 40 MB of rows, by as much log, and then delete them. */
class FreeingSpaceTest {
  private static final List<String> NODES = List.of("a", "b", "c");
  private static final byte[] BALLAST = {'b'};
  private static final int ROWS = 80;
  private static final int ROW_BYTES = 500_000;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rowsAreDeleted_everyReplicaFreesItsTableCheckpointAndLog_andCanStillBeRefilled(
      boolean restarts, @TempDir Path root) throws IOException {
    try (Group group = new Group(root)) {
      group.checkpointBytes = 32 << 20;
      for (String node : NODES) {
        group.beforeApplying.put(node, line -> obey(line, group.notebook(node).parts.table()));
      }
      group.found();
      for (int row = 0; row < ROWS; row++) {
        group.saved.add("put " + row);
        LongLogTest.proposeUntilApplied(group.notebook("a"), group.saved);
      }
      group.write("a", List.of("clear"));
      group.awaitAllSavedOn("a", "b", "c");
      assertThat(NODES).allMatch(node -> bytesOf(group, node) > ROWS * ROW_BYTES);
      if (restarts) {
        group.stop("a", "b", "c");
        group.start("a", "b", "c");
        group.awaitLeader("a");
      }

      await()
          .atMost(Duration.ofSeconds(90))
          .pollInterval(Duration.ofMillis(500))
          .until(
              () -> {
                // An idle shard, too, logs a step of its key clock every half minute.
                group.write("a", 1);
                NODES.forEach(node -> group.insides(node).ifPresent(FreeingSpaceTest::passAMinute));
                return NODES.stream().allMatch(it -> bytesOf(group, it) < ROWS * ROW_BYTES / 10);
              });

      group.stop("a", "b", "c");
      group.wipe("c");
      group.start("a", "b", "c");
      group.write(group.awaitLeader("a"), 1);
      group.awaitAllSavedOn("a", "b", "c");
    }
  }

  private static void obey(String line, Table table) {
    if (line.startsWith("put ")) {
      byte row = Byte.parseByte(line.substring("put ".length()).strip());
      byte[] value = new byte[ROW_BYTES];
      new Random(row).nextBytes(value);
      table.putIn(BALLAST, new byte[] {row}, value);
    } else if (line.equals("clear")) {
      table.deleteRangeIn(BALLAST, new byte[] {0}, new byte[] {ROWS});
    }
  }

  private static void passAMinute(Insides insides) {
    SpareSpace space = Internals.field(insides.engine(), "spareSpace");
    windBack(space, "checkedNanos");
    windBack(space, "askedNanos");
    // The rest after a survey is a hundred times as long as that took, which busy cores prolong.
    Object table = Internals.<Applier>field(insides.engine(), "applier").table();
    windBack(Internals.field(table, "reclaimer"), "surveyedNanos");
  }

  private static void windBack(Object owner, String time) {
    try {
      Field nanos = owner.getClass().getDeclaredField(time);
      nanos.setAccessible(true);
      nanos.setLong(owner, nanos.getLong(owner) - Duration.ofMinutes(1).toNanos());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(time, e);
    }
  }

  private static long bytesOf(Group group, String node) {
    return bytesIn(group.folder(node).toFile());
  }

  /** Files come and go meanwhile. One with two names counts twice. */
  private static long bytesIn(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Stream.of(children).mapToLong(FreeingSpaceTest::bytesIn).sum();
  }
}
