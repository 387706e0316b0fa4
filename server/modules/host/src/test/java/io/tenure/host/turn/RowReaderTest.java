package io.tenure.host.turn;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.tenure.host.object.LiveObject;
import io.tenure.wire.ClaimResult;
import io.tenure.wire.Commit;
import io.tenure.wire.Entry;
import io.tenure.wire.Load;
import io.tenure.wire.Page;
import io.tenure.wire.StateKeys;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class RowReaderTest {
  private static final ByteString VALUE = ByteString.copyFromUtf8("value");
  private static final ByteString START = StateKeys.LAZY;
  private static final ByteString END = START.concat(ByteString.copyFrom(new byte[] {-1}));

  private final LiveObject live = new LiveObject(ClaimResult.getDefaultInstance(), 0, 0);

  /** The rows as of the last commit, and as of the last one that storage has applied. */
  private TreeMap<ByteString, ByteString> committed =
      new TreeMap<>(ByteString.unsignedLexicographicalComparator());

  private TreeMap<ByteString, ByteString> stored = new TreeMap<>(committed);
  private long batch;
  private long appliedBatch;
  private int loads;

  static IntStream seeds() {
    return IntStream.range(0, 20);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anyWritesClearsRollbacksAndReloads_readsGiveWhatASortedMapHas(int seed) {
    var random = new SplittableRandom(seed);
    for (int number = 0; number < 150; number++) {
      Turn turn = begin();
      var model = new TreeMap<>(committed);
      for (int steps = random.nextInt(150); steps > 0; steps--) {
        change(turn, model, random);
        compare(turn, model, random);
      }
      if (random.nextInt(4) > 0) {
        commit(turn);
        committed = model;
      }
      switch (random.nextInt(6)) {
        case 0, 1 -> apply();
        case 2 -> live.emptyCache(appliedBatch);
        case 3 -> live.trimCache(appliedBatch, () -> true);
        default -> {}
      }
    }
    assertThat(loads).isGreaterThan(20);
  }

  private void change(
      Turn turn, NavigableMap<ByteString, ByteString> model, SplittableRandom random) {
    ByteString key = anyKey(random);
    int kind = random.nextInt(100);
    if (kind < 45) {
      // Few of the large ones fit into one stretch of the cache.
      var value = new byte[random.nextInt(10) == 0 ? 9000 : 4];
      value[0] = (byte) random.nextInt();
      turn.put(key, ByteString.copyFrom(value));
      model.put(key, ByteString.copyFrom(value));
    } else if (kind < 70) {
      turn.delete(key);
      model.remove(key);
    } else if (kind < 74) {
      for (ByteString next : model.tailMap(key).keySet().stream().limit(6).toList()) {
        turn.delete(next);
        model.remove(next);
      }
    } else if (kind < 75) {
      ByteString end = key.concat(ByteString.copyFrom(new byte[] {-1}));
      turn.clear(key, end);
      model.subMap(key, end).clear();
    } else if (random.nextInt(2000) == 0) {
      turn.deleteObject();
      model.clear();
    } else if (kind < 76) {
      turn.changeOwnCache(cache -> cache.dropEntries(appliedBatch));
    }
  }

  private void compare(
      Turn turn, NavigableMap<ByteString, ByteString> model, SplittableRandom random) {
    ByteString from = random.nextBoolean() ? START : anyKey(random);
    ByteString to = random.nextBoolean() ? END : anyKey(random);
    int limit = random.nextInt(8) == 0 ? Integer.MAX_VALUE : random.nextInt(5);
    boolean downwards = random.nextBoolean();
    List<Map.Entry<ByteString, ByteString>> expected =
        model.comparator().compare(from, to) >= 0
            ? List.of()
            : first(model.subMap(from, true, to, false), limit, downwards);
    assertThat(turn.range(from, to, limit, downwards)).isEqualTo(expected);

    ByteString key = anyKey(random);
    assertThat((Object) turn.get(key)).isEqualTo(model.get(key));
  }

  /** Some are prefixes of others, and some follow others directly. */
  private static ByteString anyKey(SplittableRandom random) {
    var key = new byte[random.nextInt(6) == 0 ? random.nextInt(1, 3) : 3];
    for (int i = 0; i < key.length; i++) {
      key[i] = (byte) (40 * random.nextInt(7));
    }
    return START.concat(ByteString.copyFrom(key));
  }

  @Test
  void aRowIsSavedAheadAmongDeletedOnes_theTurnReadsIt() {
    Turn turn = begin();
    turn.delete(key(1));
    turn.delete(key(3));
    assertThat(turn.range(START, END, 1, /* downwards= */ false)).isEmpty();

    turn.saveAhead(early -> early.put(key(2), VALUE));

    assertThat(turn.range(START, END, 1, /* downwards= */ false))
        .containsExactly(Map.entry(key(2), VALUE));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTurnTakesEntriesOneByOne_eachCostsLittle(boolean downwards) {
    int count = 5000;
    fill(0, count);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    Turn turn = begin();
    long before = threads.getCurrentThreadAllocatedBytes();

    for (int i = 0; i < count; i++) {
      ByteString taken = turn.range(START, END, 1, downwards).getFirst().getKey();
      assertThat(taken.equals(key(downwards ? count - 1 - i : i))).isTrue();
      turn.delete(taken);
      // A worker may also put an entry back, and add others that it does not reach.
      turn.put(taken, VALUE);
      assertThat(turn.range(START, END, 1, downwards).size()).isOne();
      turn.delete(taken);
      turn.put(key(downwards ? -1 - i : count + i), VALUE);
    }

    assertThat((threads.getCurrentThreadAllocatedBytes() - before) / count).isLessThan(10_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void manyEntriesHavePassedThroughAQueue_theCacheKeepsNothingForThem(boolean downwards) {
    int step = downwards ? -100 : 100;
    for (int round = 0; round < 500; round++) {
      fill((round + 1) * step, 100);
      remove(round * step, 100);
    }
    assertThat(live.bytes()).isLessThan(10_000);
  }

  @Test
  void manyEntriesAreRemovedUnread_fewLoadsFindTheNextAndLeaveLittleInTheCache() {
    fill(0, 20_001);
    apply();
    live.emptyCache(appliedBatch);
    remove(0, 20_000);
    apply();

    assertThat(begin().range(START, END, 1, /* downwards= */ false))
        .containsExactly(Map.entry(key(20_000), VALUE));
    assertThat(loads).isOne();
    assertThat(live.bytes()).isLessThan(10_000);
  }

  @Test
  void aTurnHasRemovedManyEntriesUnread_fewLoadsFindTheNext() {
    fill(0, 20_001);
    apply();
    live.emptyCache(appliedBatch);
    Turn turn = begin();
    IntStream.range(0, 20_000).forEach(i -> turn.delete(key(i)));

    assertThat(turn.range(START, END, 1, /* downwards= */ false))
        .containsExactly(Map.entry(key(20_000), VALUE));
    assertThat(loads).isLessThan(30);
  }

  private void fill(int from, int count) {
    Turn turn = begin();
    for (int i = from; i < from + count; i++) {
      turn.put(key(i), VALUE);
      committed.put(key(i), VALUE);
    }
    commit(turn);
  }

  private void remove(int from, int count) {
    Turn turn = begin();
    for (int i = from; i < from + count; i++) {
      turn.delete(key(i));
      committed.remove(key(i));
    }
    commit(turn);
  }

  private static ByteString key(int number) {
    return START.concat(ByteString.copyFromUtf8(Integer.toString(2_000_000 + number)));
  }

  private void commit(Turn turn) {
    Commit.Builder commit = live.begin(Commit.newBuilder());
    turn.addTo(commit);
    live.committed(commit.build(), ++batch, turn);
  }

  private void apply() {
    stored = new TreeMap<>(committed);
    appliedBatch = batch;
  }

  private Turn begin() {
    Turn turn = live.newTurn();
    var readAhead = new ReadAhead();
    turn.waitThrough(
        new Turn.Waiter() {
          @Override
          public ReadAhead readAhead() {
            return readAhead;
          }

          @Override
          public Page load(Load load) {
            loads++;
            Page page = pageFor(load);
            live.loaded(page);
            turn.changeOwnCache(cache -> cache.fill(page));
            return page;
          }

          @Override
          public boolean save(Turn early) {
            commit(early);
            return true;
          }
        });
    return turn;
  }

  private Page pageFor(Load load) {
    var rows =
        first(
            stored.subMap(load.getFrom(), true, load.getTo(), false),
            load.getLimit(),
            load.getDownwards());
    Page.Builder page = Page.newBuilder().setFrom(load.getFrom()).setTo(load.getTo());
    rows.forEach(
        row -> page.addEntries(Entry.newBuilder().setKey(row.getKey()).setValue(row.getValue())));
    if (rows.size() == load.getLimit() && load.getDownwards()) {
      page.setFrom(rows.getLast().getKey());
    } else if (rows.size() == load.getLimit()) {
      page.setTo(rows.getLast().getKey().concat(ByteString.copyFrom(new byte[1])));
    }
    return page.build();
  }

  private static List<Map.Entry<ByteString, ByteString>> first(
      NavigableMap<ByteString, ByteString> rows, int limit, boolean downwards) {
    return (downwards ? rows.descendingMap() : rows)
        .entrySet().stream().limit(limit).map(Map.Entry::copyOf).toList();
  }
}
