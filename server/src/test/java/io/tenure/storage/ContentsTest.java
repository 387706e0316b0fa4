package io.tenure.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.wire.Commit;
import io.tenure.wire.Entry;
import io.tenure.wire.Load;
import io.tenure.wire.Page;
import io.tenure.wire.StateKeys;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ContentsTest {
  @Test
  void stateGrowsOutOfItsLease_everyPageHoldsExactlyWhatIsInItsRange() {
    var random = new Random(1);
    for (int object = 0; object < 300; object++) {
      var stored = new StoredObject();
      NavigableMap<ByteString, Entry> model =
          new TreeMap<>(ByteString.unsignedLexicographicalComparator());
      for (int turn = 0; turn < 20; turn++) {
        Commit.Builder commit = Commit.newBuilder();
        for (int i = random.nextInt(4); i > 0; i--) {
          Entry.Builder write = commit.addWritesBuilder().setKey(key(random.nextInt(10)));
          if (random.nextInt(3) > 0) {
            write.setValue(ByteString.copyFromUtf8(("" + turn).repeat(random.nextInt(25))));
          }
          model.compute(write.getKey(), (_, _) -> write.hasValue() ? write.build() : null);
        }
        stored.write(commit.build());

        int from = random.nextInt(10);
        Load load =
            Load.newBuilder()
                .setFrom(key(from))
                .setTo(key(random.nextInt(from + 1, 11)))
                .setLimit(1 + random.nextInt(6))
                .setDownwards(random.nextBoolean())
                .build();
        Page page = stored.load(load);
        var inRange = List.copyOf(model.subMap(page.getFrom(), page.getTo()).values());
        assertThat(load.getDownwards() ? page.getEntriesList().reversed() : page.getEntriesList())
            .isEqualTo(inRange)
            .hasSize(Math.min(load.getLimit(), model.subMap(key(from), load.getTo()).size()));
        Page first = stored.inLease();
        assertThat(first.getEntriesList())
            .isEqualTo(List.copyOf(model.headMap(first.getTo()).values()));
      }
    }
  }

  @Test
  void stateIsSmall_itTakesNoRow_andItsFirstPageSaysThatThereIsNoMore() {
    var stored = new StoredObject();
    Entry cell = Entry.newBuilder().setKey(key(0)).setValue(ByteString.copyFromUtf8("1")).build();

    stored.write(Commit.newBuilder().addWrites(cell).build());

    assertThat(stored.rows()).isZero();
    assertThat(stored.inLease())
        .isEqualTo(Page.newBuilder().setTo(StateKeys.END).addEntries(cell).build());
  }

  /** The seventh is the first that does not come with the activation. */
  private static ByteString key(int number) {
    return ByteString.copyFrom(new byte[] {(byte) (0x3a + number)});
  }
}
