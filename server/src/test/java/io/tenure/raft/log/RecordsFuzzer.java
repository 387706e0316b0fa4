package io.tenure.raft.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.raft.core.Entry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Any bytes as a record of a replica's log, and of a node's. They are also tried with their
 * checksums put right, or no input would get past those. What is accepted must survive being
 * written again.
 */
public final class RecordsFuzzer {
  private static final int INNER = NodeRecord.HEADER_BYTES;

  private RecordsFuzzer() {}

  public static void fuzzerTestOneInput(byte[] input) {
    check(input);
    if (input.length >= LogRecord.HEADER_BYTES) {
      check(withChecksum(input, 0));
    }
    if (input.length >= INNER + LogRecord.HEADER_BYTES) {
      byte[] record = withChecksum(input, INNER);
      var crc = new CRC32C();
      crc.update(record, 0, INNER - Integer.BYTES);
      crc.update(record, INNER, LogRecord.HEADER_BYTES);
      check(ByteBuffer.wrap(record).putInt(INNER - Integer.BYTES, (int) crc.getValue()).array());
    }
  }

  private static byte[] withChecksum(byte[] input, int start) {
    int checksum = checksum(input, start + LogRecord.HEADER_BYTES, input.length);
    return ByteBuffer.wrap(input.clone()).putInt(start + Integer.BYTES, checksum).array();
  }

  private static void check(byte[] bytes) {
    try {
      SetAsideLog.entriesIn(ByteString.copyFrom(bytes), 0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    new RecordSearch(bytes)
        .firstSound(1, 0)
        .ifPresent(
            found ->
                assertThat(LogRecord.at(bytes, found.offset()).entry().index())
                    .isEqualTo(found.index()));
    LogRecord record = LogRecord.at(bytes, 0);
    if (record != null) {
      Entry entry = record.entry();
      assertThat(LogRecord.decode(LogRecord.encode(entry)).entry()).isEqualTo(entry);
    }
    NodeRecord placed = NodeRecord.decode(bytes);
    if (placed != null) {
      ByteBuffer again = ByteBuffer.allocate(INNER + LogRecord.encode(placed.entry()).length);
      new NodeRecord.Encoder().put(again, -1, placed.fileIndex(), placed.offset(), placed.entry());
      assertThat(NodeRecord.decode(again.array())).isEqualTo(placed);
    }
  }

  private static int checksum(byte[] bytes, int from, int to) {
    var crc = new CRC32C();
    crc.update(bytes, from, to - from);
    return (int) crc.getValue();
  }
}
