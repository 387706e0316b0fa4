package io.tenure.host.object;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.tenure.host.turn.Turn;
import io.tenure.wire.ClaimResult;
import io.tenure.wire.Commit;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Clearing ranges of keys, in a turn and in the cache that its commit changes. */
class ClearingTest {
  private static final int KEYS = 4096;

  private final LiveObject live = new LiveObject(ClaimResult.getDefaultInstance(), 0, 0);

  /** Allocation stands for the work, since it does not depend on the machine's speed. */
  @Test
  void aTurnClearsAsManyMapsAsItMay_theCacheIsNotCopiedForEach() {
    commit(
        turn -> {
          for (int i = 0; i < KEYS; i++) {
            turn.put(key(i), key(i));
          }
        });
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long bytesBefore = threads.getCurrentThreadAllocatedBytes();

    commit(
        turn -> {
          for (int i = 0; i < KEYS; i += 4) {
            turn.clear(key(i), key(i + 1));
          }
        });

    assertThat(threads.getCurrentThreadAllocatedBytes() - bytesBefore).isLessThan(64 << 20);
    assertThat(keysIn(live.newTurn())).hasSize(KEYS - 1024);
  }

  @Test
  void clearsOverlapAndSomeTurnsAreRolledBack_exactlyTheCommittedKeysAreLeft() {
    var random = new SplittableRandom(1);
    var committed = new TreeSet<Integer>();
    for (int round = 0; round < 200; round++) {
      var expected = new TreeSet<>(committed);
      Turn turn = live.newTurn();
      if (random.nextInt(20) == 0) {
        turn.deleteObject();
        expected.clear();
      }
      for (int step = 0; step < 40; step++) {
        int at = random.nextInt(300);
        if (random.nextInt(15) == 0) {
          int end = at + random.nextInt(1, 50);
          turn.clear(key(at), key(end));
          expected.subSet(at, end).clear();
        } else {
          turn.put(key(at), key(at));
          expected.add(at);
        }
      }
      assertThat(keysIn(turn)).isEqualTo(List.copyOf(expected));
      if (random.nextInt(4) > 0) {
        commit(turn);
        committed = expected;
      }
      assertThat(keysIn(live.newTurn())).isEqualTo(List.copyOf(committed));
    }
  }

  private void commit(Consumer<Turn> code) {
    Turn turn = live.newTurn();
    code.accept(turn);
    commit(turn);
  }

  private void commit(Turn turn) {
    Commit.Builder commit = live.begin(Commit.newBuilder());
    turn.addTo(commit);
    live.committed(commit.build(), 1);
  }

  private static List<Integer> keysIn(Turn turn) {
    return turn.range(key(0), key(KEYS), KEYS, /* downwards= */ false).stream()
        .map(Map.Entry::getKey)
        .map(key -> Integer.valueOf(key.toStringUtf8()))
        .toList();
  }

  private static ByteString key(int number) {
    return ByteString.copyFromUtf8(Integer.toString(10_000 + number).substring(1));
  }
}
