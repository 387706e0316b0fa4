package io.tenure.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.host.object.LiveObject;
import io.tenure.host.turn.Turn;
import io.tenure.runtime.TurnState;
import io.tenure.store.shard.StoredObject;
import io.tenure.wire.ClaimResult;
import io.tenure.wire.Commit;
import io.tenure.wire.Lease;
import io.tenure.wire.StateKeys;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** However little is in memory, and however far storage lags, a turn sees one plain sorted map. */
class LazyStateTest {
  private static final int KEYS = 300;

  private final StoredObject storage = new StoredObject();
  private final ArrayDeque<Commit> onTheirWay = new ArrayDeque<>();
  private final LiveObject live =
      new LiveObject(
          ClaimResult.newBuilder().setLease(Lease.newBuilder().setSequence(1)).build(), 0, 0);
  private NavigableMap<ByteString, ByteString> model =
      new TreeMap<>(ByteString.unsignedLexicographicalComparator());
  private long applied;
  private int loads;
  private boolean clears;

  static LongStream seeds() {
    return LongStream.range(0, 40);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void underRandomTurns_everyReadMatchesTheModel(long seed) {
    var random = new SplittableRandom(seed);
    for (int call = 0; call < 1000; call++) {
      runCall(random.nextLong(), random.nextInt(10) > 0);
      boolean storageStalls = seed % 2 == 1 && call % 500 < 100;
      while (!storageStalls && !onTheirWay.isEmpty() && random.nextInt(5) < 3) {
        storage.write(onTheirWay.element());
        applied = onTheirWay.remove().sequence();
      }
      if (random.nextInt(10) == 0) {
        live.emptyCache(applied);
      }
      live.trimCache(applied, () -> true);
    }
    assertThat(loads).isGreaterThan(50);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void underRandomTurnsThatAlsoClearRangesOrEverything_everyReadMatchesTheModel(long seed) {
    clears = true;
    underRandomTurns_everyReadMatchesTheModel(seed);
  }

  @Test
  void onceTheTailOfALogIsLoaded_readsAfterAppendsLoadNothing() {
    for (int size = 1; size < 50; size++) {
      Turn append = live.newTurn();
      append.put(key(size - 1), key(size));
      live.committed(live.begin(Commit.newBuilder()).writeAll(append.writes()).build(), size);
      Turn read = live.newTurn();
      try {
        assertThat(read.range(key(0), key(size), size + 1, false)).hasSize(size);
      } catch (TurnState.NotLoaded miss) {
        loads++;
        live.loaded(storage.load(read.missing()));
      }
    }
    assertThat(loads).isEqualTo(1);
  }

  @Test
  void logThatIsReadAtItsEnd_keepsThatEndAndLittleMore() {
    for (int size = 1; size < 1000; size++) {
      Turn append = live.newTurn();
      append.put(key(size - 1), filler(200));
      Commit commit = live.begin(Commit.newBuilder()).writeAll(append.writes()).build();
      live.committed(commit, size);
      storage.write(commit);
      live.trimCache(size, () -> true);
      Turn read = live.newTurn();
      try {
        assertThat(read.range(key(Math.max(0, size - 20)), key(size), 20, false))
            .hasSize(Math.min(size, 20));
      } catch (TurnState.NotLoaded miss) {
        loads++;
        live.loaded(storage.load(read.missing()));
      }
      assertThat(live.bytes()).isLessThan(25_000);
    }
    assertThat(loads).isLessThanOrEqualTo(1);
  }

  @Test
  void writeThatStorageLacks_outlivesTrimmingHoweverLongAgoItWasUsed() {
    for (int batch = 1; batch <= 100; batch++) {
      Turn write = live.newTurn();
      write.put(key(batch), filler(1000));
      live.committed(live.begin(Commit.newBuilder()).writeAll(write.writes()).build(), batch);
      live.trimCache(0, () -> true);
    }

    assertThat((Object) live.newTurn().get(key(1))).isEqualTo(filler(1000));
  }

  private void runCall(long seed, boolean commits) {
    while (true) {
      Turn turn = live.newTurn();
      var expected = new TreeMap<>(model);
      try {
        play(new SplittableRandom(seed), turn, expected);
      } catch (TurnState.NotLoaded miss) {
        loads++;
        live.loaded(storage.load(turn.missing()));
        continue;
      }
      if (commits) {
        Commit.Builder next = live.begin(Commit.newBuilder());
        turn.addTo(next);
        Commit commit = next.build();
        live.committed(commit, commit.sequence());
        onTheirWay.add(commit);
        model = expected;
      }
      return;
    }
  }

  private void play(
      SplittableRandom random, Turn turn, NavigableMap<ByteString, ByteString> expected) {
    for (int step = 0; step < 8; step++) {
      int number = random.nextInt(KEYS);
      ByteString key = key(number);
      if (clears && random.nextInt(100) == 0) {
        ByteString to = key(number + 1 + random.nextInt(KEYS / 3));
        turn.clear(key, to);
        expected.subMap(key, to).clear();
      } else if (clears && random.nextInt(500) == 0) {
        turn.deleteObject();
        expected.clear();
      }
      switch (random.nextInt(5)) {
        case 0, 1 -> {
          ByteString value = key(random.nextInt()).concat(filler(random.nextInt(400)));
          turn.put(key, value);
          expected.put(key, value);
        }
        case 2 -> {
          turn.delete(key);
          expected.remove(key);
        }
        case 3 -> assertThat((Object) turn.get(key)).isEqualTo(expected.get(key));
        default -> {
          ByteString to = key(number + random.nextInt(KEYS));
          int limit = 1 + random.nextInt(60);
          boolean downwards = random.nextBoolean();
          var range = expected.subMap(key, true, to, false);
          assertThat(turn.range(key, to, limit, downwards))
              .isEqualTo(
                  (downwards ? range.descendingMap() : range)
                      .entrySet().stream().limit(limit).map(Map.Entry::copyOf).toList());
        }
      }
    }
  }

  private static ByteString filler(int bytes) {
    return ByteString.copyFrom(new byte[bytes]);
  }

  /** The upper half lies where logs' entries do, since stretches are split at that border. */
  private static ByteString key(int number) {
    ByteString digits = ByteString.copyFromUtf8("%04d".formatted(number));
    return number < KEYS / 2 ? digits : StateKeys.LAZY.concat(digits);
  }
}
