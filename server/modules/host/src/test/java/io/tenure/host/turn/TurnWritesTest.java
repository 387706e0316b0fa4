package io.tenure.host.turn;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.host.turn.TurnWrites.Write;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class TurnWritesTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void anyWritesAndRemovals_leaveWhatASortedMapWouldHave() {
    var writes = new TurnWrites();
    var model = new TreeMap<byte[], ByteString>(Arrays::compareUnsigned);
    for (int step = 0; step < 30_000; step++) {
      byte[] key = key();
      byte[] end = {(byte) Math.min(255, Byte.toUnsignedInt(key[0]) + 1), -1};
      if (random.nextInt(200) == 0) {
        writes.remove(key, end);
        model.subMap(key, end).clear();
      } else {
        ByteString value = ByteString.copyFromUtf8("" + step);
        writes.findOrAdd(key).set(value, null);
        model.put(key, value);
      }
      byte[] other = key();
      Write found = writes.find(other);
      assertThat((Object) (found == null ? null : found.value)).isEqualTo(model.get(other));
      assertThat(valuesOf(writes.within(key, end)))
          .isEqualTo(List.copyOf(model.subMap(key, end).values()));
      assertThat(writes.size()).isEqualTo(model.size());
    }
    assertThat(valuesOf(writes.within(new byte[0], new byte[] {-1, -1})))
        .hasSizeGreaterThan(1000)
        .isEqualTo(List.copyOf(model.values()));
  }

  private byte[] key() {
    return new byte[] {(byte) random.nextInt(256), (byte) random.nextInt(16)};
  }

  private static List<ByteString> valuesOf(List<Write> writes) {
    return writes.stream().map(it -> it.value).toList();
  }
}
