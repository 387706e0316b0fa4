package io.tenure.store.shard.leases;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.wire.Commit;
import io.tenure.wire.Entry;
import io.tenure.wire.Page;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SmallStateTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void afterAnyWrites_thePageIsWhatProtobufWouldEncode() {
    var entries = new TreeMap<ByteString, Entry>(ByteString.unsignedLexicographicalComparator());
    var page = new SmallState();
    int largestEntryBytes = 0;
    for (int step = 0; step < 200_000; step++) {
      Entry write = randomWrite();
      var next = new TreeMap<>(entries);
      next.compute(write.getKey(), (_, _) -> write.hasValue() ? write : null);
      int bytes = next.values().stream().mapToInt(Entry::getSerializedSize).sum();

      Commit.Parts parts = Commit.newBuilder().write(write).build().parts();
      boolean fits = parts.nextWrite() && page.tryToWrite(parts);

      if (bytes > SmallState.MOST_BYTES) {
        assertThat(fits).isFalse();
        assertThat(page.entries()).containsExactlyElementsOf(entries.values());
        entries.clear();
        page.size = 0;
      } else {
        Page expected = Page.newBuilder().addAllEntries(next.values()).build();
        assertThat(fits).isTrue();
        assertThat(Arrays.copyOf(page.bytes, page.size)).isEqualTo(expected.toByteArray());
        entries = next;

        largestEntryBytes = Math.max(largestEntryBytes, write.getSerializedSize());
      }
    }
    assertThat(largestEntryBytes).isEqualTo(SmallState.MOST_BYTES);
  }

  private Entry randomWrite() {
    Entry.Builder write = Entry.newBuilder().setKey(bytes(random.nextInt(3)));
    if (random.nextInt(4) > 0) {
      write.setValue(bytes(random.nextInt(10) == 0 ? random.nextInt(118, 130) : random.nextInt(9)));
    }
    return write.build();
  }

  /** Few kinds, so that keys repeat, and such as could be mistaken for tags and lengths. */
  private ByteString bytes(int length) {
    byte[] kinds = {0x0a, 0x1a, (byte) 0x80};
    byte[] bytes = new byte[length];
    for (int i = 0; i < length; i++) {
      bytes[i] = kinds[random.nextInt(kinds.length)];
    }
    return ByteString.copyFrom(bytes);
  }
}
