package io.tenure.store.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.kv.MemoryTable;
import io.tenure.legacy.OldCommits;
import io.tenure.legacy.ProtoCommit;
import io.tenure.store.shard.LeaseEdits;
import io.tenure.store.shard.StoredObject;
import io.tenure.wire.Entry;
import io.tenure.wire.Lease;
import io.tenure.wire.Load;
import io.tenure.wire.Page;
import io.tenure.wire.ReadEvents;
import io.tenure.wire.StateKeys;
import io.tenure.wire.StoredEvents;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ContentsTest {
  private static final String OBJECT = "test/object";
  private static final Load EVERYTHING =
      Load.newBuilder().setTo(StateKeys.END).setLimit(Integer.MAX_VALUE).build();

  private final MemoryTable table = new MemoryTable();
  private final Contents contents = new Contents(table, Contents.EVENTS_KEPT);
  private final Lease.Builder lease = Lease.newBuilder();

  @Test
  void stateGrowsOutOfItsLease_everyPageHoldsExactlyWhatIsInItsRange() {
    var random = new Random(1);
    for (int object = 0; object < 300; object++) {
      var stored = new StoredObject();
      NavigableMap<ByteString, Entry> model =
          new TreeMap<>(ByteString.unsignedLexicographicalComparator());
      for (int turn = 0; turn < 20; turn++) {
        ProtoCommit.Builder commit = ProtoCommit.newBuilder();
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

    stored.write(ProtoCommit.newBuilder().addWrites(cell).build());

    assertThat(stored.rows()).isZero();
    assertThat(stored.inLease())
        .isEqualTo(Page.newBuilder().setTo(StateKeys.END).addEntries(cell).build());
  }

  @Test
  void entryIsLargerThanALoadAllows_thePageIsEmptyAndSaysWhy() {
    var stored = new StoredObject();
    stored.write(ProtoCommit.newBuilder().addWrites(entry(7, 2000)).build());

    Page page = stored.load(EVERYTHING.toBuilder().setMostBytes(1000).build());

    assertThat(page).isEqualTo(Page.newBuilder().setTo(key(7)).setIsCutShort(true).build());
    assertThat(stored.load(EVERYTHING).getEntriesList()).containsExactly(entry(7, 2000));
  }

  @Test
  void stateLeavesItsLeaseWhileALoadWaits_thePageHasEachKeyOnce() {
    Lease before = write(ProtoCommit.newBuilder().addWrites(entry(0, 1)).addWrites(entry(7, 1)));
    write(ProtoCommit.newBuilder().addWrites(entry(1, 200)));

    assertThat(contents.load(OBJECT, before, EVERYTHING).getEntriesList())
        .containsExactly(entry(0, 1), entry(7, 1));
  }

  @Test
  void oldestEventsAreDroppedWhileAReadWaits_theRestKeepTheirNumbers() {
    for (int number = 1; number <= Contents.EVENTS_KEPT + 2; number++) {
      write(ProtoCommit.newBuilder().addEvents(ByteString.copyFromUtf8("event " + number)));
    }

    StoredEvents page =
        contents.events(OBJECT, ReadEvents.newBuilder().setUpTo(4).build(), leaseAfterEvents(4));

    assertThat(page.getFirst()).isEqualTo(3);
    assertThat(page.getDataList())
        .map(ByteString::toStringUtf8)
        .containsExactly("event 3", "event 4");
  }

  @Test
  void eventsTakeMoreThanWasAskedFor_thePageIsEmptyAndSaysSo() {
    write(ProtoCommit.newBuilder().addEvents(ByteString.copyFrom(new byte[1000])));
    ReadEvents.Builder read = ReadEvents.newBuilder().setUpTo(1);

    StoredEvents tooSmall =
        contents.events(OBJECT, read.setMostBytes(999).build(), leaseAfterEvents(1));
    StoredEvents enough =
        contents.events(OBJECT, read.setMostBytes(1000).build(), leaseAfterEvents(1));

    assertThat(tooSmall).matches(page -> page.getIsCutShort() && page.getDataCount() == 0);
    assertThat(enough).matches(page -> !page.getIsCutShort() && page.getDataCount() == 1);
  }

  private Lease write(ProtoCommit.Builder commit) {
    LeaseEdits.edit(OBJECT, lease, open -> contents.write(OldCommits.upgraded(commit), open));
    table.commit(table.appliedIndex() + 1);
    return lease.build();
  }

  private static Entry entry(int number, int bytes) {
    return Entry.newBuilder()
        .setKey(key(number))
        .setValue(ByteString.copyFrom(new byte[bytes]))
        .build();
  }

  /** The seventh is the first that does not come with the activation. */
  private static ByteString key(int number) {
    return ByteString.copyFrom(new byte[] {(byte) (0x3a + number)});
  }

  private static Lease leaseAfterEvents(long count) {
    return Lease.newBuilder().setLastEvent(count).build();
  }
}
