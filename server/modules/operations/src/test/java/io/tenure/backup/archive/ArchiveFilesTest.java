package io.tenure.backup.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tenure.backup.Selection;
import io.tenure.backup.storage.FolderStorage;
import io.tenure.wire.Change;
import io.tenure.wire.Formats;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reading logs that overlap, are replaced, have holes or are damaged. */
class ArchiveFilesTest {
  private static final String CLUSTER = "00000000-0000-0000-0000-000000000001";
  private static final Selection ALL = Selection.ofType(Optional.empty());

  private Archive archive;
  private Roster roster;

  @BeforeEach
  void open(@TempDir Path folder) throws Exception {
    archive = Archive.of(new FolderStorage(folder), CLUSTER);
    roster = archive.roster();
  }

  @Test
  void twoLeadersHaveWrittenTheSameChanges_eachIsReadOnce() throws Exception {
    write(1, 0, 20, 5, 15);
    write(1, 20, 40, 25, 35);
    write(1, 10, 50, 15, 25, 35, 45);

    assertThat(timesAfter(0)).containsExactly(5L, 15L, 25L, 35L, 45L);
    assertThat(timesAfter(25)).containsExactly(35L, 45L);
  }

  @Test
  void aShardsNoteIsMissing_noReaderTakesTheOthersForAll() throws Exception {
    write(1, 0, 100, 10);
    write(2, 0, 100, 20);
    archive.storage.delete(Roster.FOLDER + 2);

    assertThatThrownBy(() -> timesAfter(0)).hasMessageContaining("shards/2");
    assertThatThrownBy(() -> new Moment(archive, 50)).hasMessageContaining("shards/2");
    assertThatThrownBy(() -> ArchiveCheck.of(archive)).hasMessageContaining("shards/2");
  }

  @Test
  void aShardsNoteAndItsFilesAreMissing_theOthersFilesShowIt() throws Exception {
    roster.noteShard(archive.storage, 2);
    write(1, 0, 100, 10);
    archive.storage.delete(Roster.FOLDER + 2);

    assertThatThrownBy(() -> timesAfter(0)).hasMessageContaining("shards/2 is missing");
  }

  @Test
  void theNoteOfAJurisdictionsPlaceIsMissing_theOthersFilesShowIt() throws Exception {
    roster.noteElsewhere(archive.storage, "eu");
    write(1, 0, 100, 10);
    archive.storage.delete(Roster.FOLDER + "elsewhere-eu");

    assertThatThrownBy(() -> timesAfter(0)).hasMessageContaining("shards/elsewhere-eu is missing");
  }

  @Test
  void oneShardIsBehind_noOthersChangeOvertakesIt() throws Exception {
    write(1, 0, 100, 10, 60);
    write(2, 0, 50, 20);
    var reader = new ChangeReader(archive, ALL, 0);
    assertThat(drain(reader)).containsExactly(10L, 20L);

    write(2, 50, 100, 55);
    assertThat(drain(reader)).containsExactly(55L, 60L);
  }

  @Test
  void aPageEndsAmongChangesOfOneTime_itTakesThemAll() throws Exception {
    write(1, 0, 100, 10, 20);
    write(2, 0, 100, 10);
    var reader = new ChangeReader(archive, ALL, 0);

    assertThat(reader.next(1)).hasSize(2);
    assertThat(reader.position()).isEqualTo(10);
  }

  @Test
  void aShardIsBornAndAnotherRetires_theReaderGoesOn() throws Exception {
    write(1, 0, 100, 10, 90);
    write(2, 0, 30, 20);
    archive
        .shard(2)
        .write(
            new Segment(0, 30, 40, 0),
            new SegmentFile(Formats.NEWEST, List.of(), true, roster.known()));
    roster.noteRetirement(archive.storage, 2, 45);
    roster.noteBirth(archive.storage, 3, 60);
    write(3, 60, 100, 70);

    assertThat(timesAfter(0)).containsExactly(10L, 20L, 70L, 90L);
    assertThat(timesAfter(42)).containsExactly(70L, 90L);
  }

  @Test
  void aShardHasRetiredWithChangesUndelivered_thatIsAHole() throws Exception {
    write(1, 0, 100, 10, 90);
    write(2, 0, 30, 20);
    roster.noteRetirement(archive.storage, 2, 45);

    assertThatThrownBy(() -> timesAfter(0)).hasMessageContaining("shard 2 has no file");
    assertThat(timesAfter(45)).containsExactly(90L);
  }

  @Test
  void aFileIsMissing_allBeforeItIsReadAndThenTheReaderSaysSo() throws Exception {
    write(1, 0, 20, 5);
    write(1, 40, 60, 45);
    var reader = new ChangeReader(archive, ALL, 0);

    assertThat(reader.next(1 << 20)).hasSize(1);
    assertThatThrownBy(() -> reader.next(1 << 20)).hasMessageContaining("shard 1 has no file");
  }

  @Test
  void aListedFileHasBeenReplacedByALongerOne_thatIsReadInItsPlace() throws Exception {
    write(1, 0, 50, 5, 45);

    assertThat(archive.shard(1).read(new Segment(0, 0, 20, 0), ALL).changes())
        .extracting(Change::getTime)
        .containsExactly(5L);
  }

  @Test
  void anyByteIsAlteredOrTheFileIsCut_itIsRefused() throws Exception {
    byte[] sound =
        new SegmentFile(Formats.NEWEST, List.of(change("t/a", 5, 10)), false, roster.known())
            .encode("name");
    for (int i = 0; i < sound.length; i++) {
      byte[] altered = sound.clone();
      altered[i] ^= 0x10;
      for (byte[] file : List.of(altered, Arrays.copyOf(sound, i))) {
        assertThatThrownBy(() -> SegmentFile.decode("name", rangesOf(file, new int[1]), ALL))
            .hasMessageContaining("the archive is damaged");
      }
    }
    assertThatThrownBy(() -> SegmentFile.decode("other", rangesOf(sound, new int[1]), ALL))
        .hasMessageContaining("is a copy of name");
  }

  @Test
  void oneObjectIsWantedOfALargeFile_littleOfItIsRead() throws Exception {
    List<Change> changes =
        LongStream.range(0, 20_000).mapToObj(it -> change("t/" + it % 5000, it, 200)).toList();
    byte[] file = new SegmentFile(Formats.NEWEST, changes, false, roster.known()).encode("name");
    int[] read = {0};

    assertThat(
            SegmentFile.decode("name", rangesOf(file, read), Selection.of(Set.of("t/7"))).changes())
        .extracting(Change::getTime)
        .containsExactly(7L, 5007L, 10_007L, 15_007L);
    assertThat(read[0]).isLessThan(file.length / 10);
  }

  private static SegmentFile.Ranges rangesOf(byte[] file, int[] read) {
    return (offset, length) -> {
      int from = Math.min(offset, file.length);
      byte[] part = Arrays.copyOfRange(file, from, Math.min(offset + length, file.length));
      read[0] += part.length;
      return part;
    };
  }

  private void write(int shard, long from, long to, long... times) throws IOException {
    roster.noteShard(archive.storage, shard);
    List<Change> changes =
        LongStream.of(times).mapToObj(it -> change("t/" + shard, it, 10)).toList();
    archive
        .shard(shard)
        .write(
            new Segment(0, from, to, 0),
            new SegmentFile(Formats.NEWEST, changes, false, roster.known()));
  }

  private static Change change(String object, long time, int bytes) {
    byte[] noise = new byte[bytes];
    new Random(time).nextBytes(noise);
    return Change.newBuilder()
        .setObject(object)
        .setTime(time)
        .setCommit(ByteString.copyFrom(noise))
        .build();
  }

  private List<Long> timesAfter(long time) throws Exception {
    return drain(new ChangeReader(archive, ALL, time));
  }

  private static List<Long> drain(ChangeReader reader) throws Exception {
    List<Long> times = new ArrayList<>();
    for (long before = -1; reader.position() != before; ) {
      before = reader.position();
      reader.next(1 << 20).forEach(change -> times.add(change.getTime()));
    }
    return times;
  }
}
