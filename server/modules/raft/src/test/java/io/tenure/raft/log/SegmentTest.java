package io.tenure.raft.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.ByteString;
import io.tenure.raft.core.Entry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentTest {
  private final Random random = new Random(1);

  @TempDir Path folder;

  @Test
  void appendsOfAnySizeBeginAnywhereInABlock_theFileHasJustTheirRecords() throws IOException {
    Path path = Files.createFile(folder.resolve("segment"));
    var expected = new ByteArrayOutputStream();
    try (var segment = new Segment(path, 1)) {
      for (int round = 0; round < 60; round++) {
        List<Entry> entries = new ArrayList<>();
        for (int left = 1 + random.nextInt(4); left > 0; left--) {
          int bytes = random.nextInt(1 << random.nextInt(6, 20));
          entries.add(entryOf(segment.nextIndex() + entries.size(), bytes));
          expected.write(LogRecord.encode(entries.getLast()));
        }
        if (round % 3 == 0) {
          entries.add(endingABlock(segment.nextIndex() + entries.size(), expected.size()));
          expected.write(LogRecord.encode(entries.getLast()));
        }

        segment.append(entries);

        assertThat(segment.read(entries.getFirst().index())).isEqualTo(entries.getFirst());
        assertThat(segment.read(entries.getLast().index())).isEqualTo(entries.getLast());
      }
    }
    assertThat(Files.readAllBytes(path)).isEqualTo(expected.toByteArray());
  }

  @Test
  void aLongAppend_staysOutOfTheSystemsCache() throws IOException {
    Path path = Files.createFile(folder.resolve("segment"));
    assumeTrue(BlockWriter.canBeDirect(path) && !Files.getFileStore(path).type().equals("tmpfs"));
    try (var segment = new Segment(path, 1);
        var file = FileChannel.open(path)) {
      segment.append(List.of(entryOf(1, 1 << 20)));

      assertThat(file.map(FileChannel.MapMode.READ_ONLY, 0, 1 << 19).isLoaded()).isFalse();
    }
  }

  private Entry endingABlock(long index, int offset) {
    int overheadBytes = LogRecord.encode(entryOf(index, 5000)).length - 5000;
    return entryOf(index, BlockWriter.endOfBlock(offset + 5000) - offset - overheadBytes);
  }

  private Entry entryOf(long index, int bytes) {
    byte[] data = new byte[bytes];
    random.nextBytes(data);
    return new Entry(index, 1, Entry.Kind.COMMAND, ByteString.copyFrom(data));
  }
}
