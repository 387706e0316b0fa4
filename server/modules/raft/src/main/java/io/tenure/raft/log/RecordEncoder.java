package io.tenure.raft.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.WireFormat;
import io.tenure.raft.ReplicaId;
import io.tenure.raft.core.Checksums;
import io.tenure.raft.core.Entry;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Puts {@link LogRecord}s into buffers, one at a time. A command's data are copied straight from
 * where they lie, and leave no garbage unless they span two buffers. One thread may use it.
 */
final class RecordEncoder {
  private static final int USUAL_HEAD_BYTES = 64;

  private final Checksums checksum = new Checksums();

  /** All of the record that comes before its data. */
  private ByteBuffer head = ByteBuffer.allocate(USUAL_HEAD_BYTES);

  private ByteString data = ByteString.EMPTY;

  /** Turns to this entry, and returns the size of its record. */
  int prepare(Entry entry) {
    head.clear().position(LogRecord.HEADER_BYTES).put(LogRecord.PREFIX);
    int type = entry.namesVoters() ? LogRecord.VOTERS_TYPE : LogRecord.COMMAND_TYPE;
    putField(LogRecord.TYPE_FIELD, WireFormat.WIRETYPE_VARINT, type);
    putField(LogRecord.TERM_FIELD, WireFormat.WIRETYPE_VARINT, entry.term());
    putField(LogRecord.INDEX_FIELD, WireFormat.WIRETYPE_VARINT, entry.index());
    if (entry.namesVoters()) {
      putVoters(LogRecord.VOTERS_FIELD, entry.voters().current());
      putVoters(LogRecord.OLD_VOTERS_FIELD, entry.voters().old());
    }
    data = entry.namesVoters() ? ByteString.EMPTY : entry.data();
    putField(LogRecord.DATA_FIELD, WireFormat.WIRETYPE_LENGTH_DELIMITED, data.size());
    int fieldBytes = head.flip().limit() - LogRecord.HEADER_BYTES;
    head.putInt(0, fieldBytes + data.size());
    head.putInt(Integer.BYTES, checksum.of(head.array(), LogRecord.HEADER_BYTES, fieldBytes, data));
    return head.limit() + data.size();
  }

  /** Puts as much of the record as there is room for. Returns whether that was the rest of it. */
  boolean putRest(ByteBuffer to) {
    int headBytes = Math.min(head.remaining(), to.remaining());
    to.put(head.array(), head.position(), headBytes);
    head.position(head.position() + headBytes);
    int dataBytes = Math.min(data.size(), to.remaining());
    if (dataBytes == data.size()) {
      data.copyTo(to);
      data = ByteString.EMPTY;
    } else {
      data.substring(0, dataBytes).copyTo(to);
      data = data.substring(dataBytes);
    }
    return !head.hasRemaining() && data.isEmpty();
  }

  private void putVoters(int field, List<ReplicaId> voters) {
    for (ReplicaId voter : voters) {
      byte[] name = voter.toStored().getBytes(UTF_8);
      head = ByteBuffer.allocate(head.position() + name.length + USUAL_HEAD_BYTES).put(head.flip());
      putField(field, WireFormat.WIRETYPE_LENGTH_DELIMITED, name.length);
      head.put(name);
    }
  }

  /** Puts a field's tag, and its value or length. */
  private void putField(int field, int wireType, long number) {
    head.put((byte) (field << 3 | wireType));
    long rest = number;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      head.put((byte) (rest | 0x80));
    }
    head.put((byte) rest);
  }
}
