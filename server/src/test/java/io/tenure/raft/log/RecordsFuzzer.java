package io.tenure.raft.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.raft.core.Entry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/**
 * Any bytes as a record of a log, in either form. They are also tried with their checksum put
 * right, or no input would get past it. What is accepted must survive being written again.
 */
public final class RecordsFuzzer {
  private RecordsFuzzer() {}

  public static void fuzzerTestOneInput(byte[] input) {
    check(input);
    if (input.length >= 2 * Integer.BYTES) {
      int end = input.length - Integer.BYTES;
      ByteBuffer newForm = ByteBuffer.wrap(input.clone()).order(ByteOrder.LITTLE_ENDIAN);
      check(newForm.putInt(end, checksum(input, 0, end)).array());
      ByteBuffer oldForm = ByteBuffer.wrap(input.clone());
      check(oldForm.putInt(Integer.BYTES, checksum(input, 8, input.length)).array());
    }
  }

  private static void check(byte[] bytes) {
    try {
      SetAsideLog.entriesIn(ByteString.copyFrom(bytes), 0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    LogRecord record = LogRecord.at(bytes, 0);
    if (record != null) {
      Entry entry = record.entry();
      assertThat(LogRecord.decode(LogRecord.encode(entry, Generation.NO_FILE)).entry())
          .isEqualTo(entry);
    }
  }

  private static int checksum(byte[] bytes, int from, int to) {
    var crc = new CRC32C();
    crc.update(bytes, from, to - from);
    return (int) crc.getValue();
  }
}
