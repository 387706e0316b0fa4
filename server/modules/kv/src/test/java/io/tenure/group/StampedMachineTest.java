package io.tenure.group;

import static io.tenure.wire.Formats.FIRST;
import static io.tenure.wire.Formats.NEWEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.tenure.kv.MemoryTable;
import io.tenure.wire.Address;
import io.tenure.wire.DirectoryEntry;
import io.tenure.wire.MapChange;
import io.tenure.wire.ShardEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StampedMachineTest {
  private static final ByteString ENTRY = ShardEntry.newBuilder().setTerm(7).build().toByteString();

  private final List<ByteString> logged = new ArrayList<>();
  private final List<Long> applied = new ArrayList<>();
  private int mappedFormat;
  private Log log;
  private final Machine machine =
      StampedMachine.around(Recorder::new, () -> mappedFormat)
          .create(new Machine.Parts(1, "self", new MemoryTable(), logged::add, null, null));

  private final class Recorder implements Machine {
    Recorder(Parts parts) {
      log = parts.log();
    }

    @Override
    public void apply(long index, ByteString entry) {
      applied.add(index);
    }

    @Override
    public void leaderChanged(String leader, long term) {}

    @Override
    public void receive(Address from, Message message) {}
  }

  @Test
  void firstFormat_entriesStayAsTheyAre() {
    assertThat(proposedIn(FIRST, ENTRY)).isEqualTo(ENTRY);
  }

  @Test
  void laterFormat_everyKindOfEntryShowsIt() throws IOException {
    ByteString empty = proposedIn(NEWEST, ByteString.EMPTY);

    assertThat(DirectoryEntry.parseFrom(empty).getFormat()).isEqualTo(NEWEST);
    assertThat(MapChange.parseFrom(empty).getFormat()).isEqualTo(NEWEST);
    assertThat(ShardEntry.parseFrom(proposedIn(NEWEST, ENTRY)))
        .isEqualTo(ShardEntry.newBuilder().setTerm(7).setFormat(NEWEST).build());
  }

  @Test
  void aMessageIsProposed_itGetsTheSameStamp_inOneArray() {
    for (int format : new int[] {FIRST, NEWEST}) {
      ByteString expected = proposedIn(format, ENTRY);

      log.propose(ShardEntry.newBuilder().setTerm(7).build());

      assertThat(logged.getLast()).isEqualTo(expected);
      assertThat(logged.getLast().asReadOnlyByteBufferList()).hasSize(1);
    }
  }

  @Test
  void leadersMapIsBehindItsLog_theStampDoesNotFall() throws IOException {
    machine.apply(1, proposedIn(NEWEST, ENTRY));

    assertThat(ShardEntry.parseFrom(proposedIn(FIRST, ENTRY)).getFormat()).isEqualTo(NEWEST);
  }

  @Test
  void entryIsNewerThanTheBuild_theMachineNeverSeesIt() {
    machine.apply(1, ENTRY);
    machine.apply(2, proposedIn(NEWEST, ENTRY));

    assertThatIllegalStateException()
        .isThrownBy(() -> machine.apply(3, proposedIn(NEWEST + 1, ENTRY)))
        .withMessageContaining("Use a later release");
    assertThat(applied).containsExactly(1L, 2L);
  }

  private ByteString proposedIn(int format, ByteString entry) {
    mappedFormat = format;
    log.propose(entry);
    return logged.getLast();
  }
}
