package io.tenure.raft.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.raft.core.Entry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each of six entries has users' data that look like the records of the next two. */
class RecordSearchTest {
  private static final int HEAD_BYTES = 24;

  @TempDir Path folder;
  private final List<Entry> entries =
      IntStream.rangeClosed(1, 6).mapToObj(RecordSearchTest::entry).toList();
  private final byte[] file = recordsOf(entries);
  private final int recordBytes = file.length / entries.size();

  @Test
  void anyBitIsWrong_justItsEntryIsLost() throws IOException {
    for (int bit = 0; bit < file.length * Byte.SIZE; bit++) {
      byte[] damaged = file.clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
      var others = new ArrayList<>(entries);
      others.remove(bit / Byte.SIZE / recordBytes);

      assertThat(foundIn(damaged)).as("bit " + bit).isEqualTo(others);
    }
  }

  @Test
  void theFileIsTornAnywhere_onlyItsWholeRecordsAreFound() throws IOException {
    for (int end = 0; end < file.length; end++) {
      assertThat(foundIn(Arrays.copyOf(file, end)))
          .as("torn at " + end)
          .isEqualTo(entries.subList(0, end / recordBytes));
    }
  }

  @Test
  void theStartOfARecordIsWipedOut_theTrueOnesBehindItAreFound_alsoBeforeATornTail()
      throws IOException {
    wipeStartOf(2);

    assertThat(foundIn(file)).isEqualTo(only(1, 3, 4, 5, 6));
    assertThat(foundIn(Arrays.copyOf(file, file.length - 5))).isEqualTo(only(1, 3, 4, 5));
  }

  @Test
  void theStartsOfTwoRecordsAreWipedOut_thoseBetweenThemAreFound() throws IOException {
    wipeStartOf(2);
    wipeStartOf(5);

    assertThat(foundIn(file)).isEqualTo(only(1, 3, 4, 6));
  }

  /** Expected to fail: see journal/bugs/search-takes-users-data-for-a-record.md. */
  @Test
  void theStartOfTheLastRecordIsWipedOut_itsDataAreNoRecords_expectedToFail() throws IOException {
    wipeStartOf(6);

    assertThat(foundIn(file)).isNotEqualTo(only(1, 2, 3, 4, 5));
  }

  private void wipeStartOf(int index) {
    int start = (index - 1) * recordBytes;
    Arrays.fill(file, start, start + HEAD_BYTES, (byte) 0);
  }

  private List<Entry> only(int... indexes) {
    return IntStream.of(indexes).mapToObj(index -> entries.get(index - 1)).toList();
  }

  private List<Entry> foundIn(byte[] bytes) throws IOException {
    Files.write(Segments.fileIn(folder, 1), bytes);
    List<Entry> found = new ArrayList<>();
    for (Stretch stretch : LogSurvey.of(folder).stretches()) {
      try (var log = SetAsideLog.open(stretch, new PrecedingTerms(folder))) {
        long before = stretch.firstIndex() - 1;
        found.addAll(SetAsideLog.entriesIn(log.recordsAfter(before, bytes.length), before));
      }
    }
    return found;
  }

  private static Entry entry(int index) {
    ByteString padding = ByteString.copyFromUtf8("a user's value, and more of it");
    byte[] forged = recordsOf(List.of(command(index + 1, padding), command(index + 2, padding)));
    return command(index, padding.concat(ByteString.copyFrom(forged)).concat(padding));
  }

  private static Entry command(int index, ByteString data) {
    return new Entry(index, 1, Entry.Kind.COMMAND, data);
  }

  private static byte[] recordsOf(List<Entry> entries) {
    var records = new ByteArrayOutputStream();
    entries.forEach(entry -> records.writeBytes(LogRecord.encode(entry)));
    return records.toByteArray();
  }
}
