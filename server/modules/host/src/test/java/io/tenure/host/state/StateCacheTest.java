package io.tenure.host.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.runtime.Rows;
import io.tenure.wire.Commit;
import io.tenure.wire.Entry;
import io.tenure.wire.KeyRange;
import io.tenure.wire.StateKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StateCacheTest {
  private final SplittableRandom random = new SplittableRandom(1);

  private record Modelled(StateCache cache, TreeMap<ByteString, ByteString> model) {}

  @ParameterizedTest
  @ValueSource(ints = {40_000, 400_000})
  void copiesThatShareRows_eachBehaveAsTheirOwnSortedMap(int mostBytes) {
    List<Modelled> all = new ArrayList<>();
    all.add(
        new Modelled(
            StateCache.knownToBeEmpty(),
            new TreeMap<>(ByteString.unsignedLexicographicalComparator())));
    List<Map.Entry<ByteString, ByteString>> readAndExpected = new ArrayList<>();
    for (int step = 0; step < 40_000; step++) {
      Modelled one = all.get(random.nextInt(Math.max(0, all.size() - 3), all.size()));
      ByteString key = key();
      int kind = random.nextInt(200);
      if (kind < 120) {
        ByteString value = bytes(random.nextInt(50) == 0 ? mostBytes : 200);
        one.cache.write(Entry.newBuilder().setKey(key).setValue(value).build(), step);
        one.model.put(key, value);
      } else if (kind < 150) {
        one.cache.write(Entry.newBuilder().setKey(key).build(), step);
        one.model.remove(key);
      } else if (kind < 155) {
        all.add(new Modelled(one.cache.copy(), new TreeMap<>(one.model)));
      } else if (kind < 156) {
        one.cache.clear(KeyRange.newBuilder().setFrom(key).setTo(StateKeys.END).build(), step);
        one.model.tailMap(key).clear();
      } else {
        ByteString read = one.cache.stretchAt(key.toByteArray()).get(key.toByteArray());
        assertThat((Object) read).isEqualTo(one.model.get(key));
        if (read != null) {
          readAndExpected.add(Map.entry(read, one.model.get(key)));
        }
      }
    }
    assertThat(readAndExpected).isNotEmpty().allMatch(it -> it.getKey().equals(it.getValue()));
    for (Modelled one : all) {
      var up = new Rows(0);
      var down = new Rows(0);
      assertThat(one.cache.readUp(new byte[0], StateKeys.END.toByteArray(), Long.MAX_VALUE, up))
          .isNull();
      assertThat(one.cache.readDown(new byte[0], StateKeys.END.toByteArray(), Long.MAX_VALUE, down))
          .isNull();
      assertThat(up).isEqualTo(List.copyOf(one.model.entrySet())).isEqualTo(down.reversed());
    }
  }

  @Test
  void smallValueThatIsWrittenAgain_changesNeitherWhatWasReadNorACopy() {
    StateCache cache = StateCache.knownToBeEmpty();
    byte[] key = {1, 'n'};
    cache.write(key, ByteString.copyFromUtf8("one"), 1);
    ByteString read = cache.stretchAt(key).get(key);
    var rows = new Rows(0);
    assertThat(cache.readUp(key, new byte[] {2}, 1, rows)).isNull();

    cache.write(key, ByteString.copyFromUtf8("two"), 2);
    StateCache copy = cache.copy();
    cache.write(key, ByteString.copyFromUtf8("six"), 3);

    assertThat(
            List.of(
                read, rows.value(0), copy.stretchAt(key).get(key), cache.stretchAt(key).get(key)))
        .map(ByteString::toStringUtf8)
        .containsExactly("one", "one", "two", "six");
  }

  @Test
  void writesOfACommit_keepNothingOfItsArray() {
    for (int length : List.of(0, 100, CachedRange.MOST_COPIED_BYTES + 1)) {
      StateCache cache = StateCache.knownToBeEmpty();
      ByteString key = ByteString.copyFromUtf8("key");
      ByteString value = ByteString.copyFromUtf8("v".repeat(length));
      Commit.Parts write = Commit.newBuilder().put(key, value).build().parts();
      assertThat(write.nextWrite()).isTrue();

      cache.write(write, 1);
      Arrays.fill(write.bytes(), (byte) 0);

      ByteString cached = cache.stretchAt(key.toByteArray()).get(key.toByteArray());
      assertThat((Object) cached).isEqualTo(value);
    }
  }

  @Test
  void aLargeValue_isCountedButNotCopied() {
    StateCache cache = StateCache.knownToBeEmpty();
    ByteString key = key();
    ByteString value = ByteString.copyFrom(new byte[1_100_000]);

    cache.write(Entry.newBuilder().setKey(key).setValue(value).build(), 1);
    assertThat(cache.bytes()).isGreaterThan(value.size());
    assertThat((Object) cache.stretchAt(key.toByteArray()).get(key.toByteArray())).isSameAs(value);

    cache.write(Entry.newBuilder().setKey(key).build(), 2);
    assertThat(cache.bytes()).isLessThan(1000);
  }

  @Test
  void rowsThatAreReplacedOrRemoved_giveTheirMemoryBack() {
    StateCache cache = StateCache.knownToBeEmpty();
    int emptyBytes = cache.bytes();
    ByteString value = ByteString.copyFrom(new byte[500]);
    for (int i = 0; i < 1000; i++) {
      cache.write(
          Entry.newBuilder().setKey(ByteString.copyFromUtf8("k" + i % 20)).setValue(value).build(),
          i);
    }
    assertThat(cache.bytes()).isBetween(20 * 500, 20 * 700);
    for (int i = 0; i < 20; i++) {
      cache.write(Entry.newBuilder().setKey(ByteString.copyFromUtf8("k" + i)).build(), 1000);
    }
    assertThat(cache.bytes()).isEqualTo(emptyBytes);
  }

  /** Many of these have the same hash. */
  private ByteString key() {
    return ByteString.copyFrom(
        new byte[] {(byte) random.nextInt(1, 100), (byte) (31 * random.nextInt(4))});
  }

  private ByteString bytes(int bound) {
    var bytes = new byte[random.nextInt(bound)];
    random.nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }
}
