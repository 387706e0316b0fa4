package io.tenure.raft.log;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.codec.LogEntryCodecFactory;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.alipay.sofa.jraft.entity.codec.v2.LogOutter.PBLogEntry;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.tenure.kv.Scratch;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;

/** An entry on disk: the body's length (4 bytes), its CRC-32C (4), and a body in JRaft's format. */
public final class LogRecords {
  public static final LogEntryCodecFactory CODEC = LogEntryV2CodecFactory.getInstance();

  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private static final int PIECE_BYTES = 512 << 10;
  private static final int MOST_COPIED_BYTES = 2 << 20;
  private static final Scratch SCRATCH = new Scratch(PIECE_BYTES);

  private LogRecords() {}

  /**
   * Puts the records end to end, and notes the length of each. They last until this thread's next
   * call.
   */
  static List<ByteBuffer> encode(List<LogEntry> entries, int[] lengths) {
    byte[][] bodies = new byte[entries.size()][];
    int totalBytes = 0;
    for (int i = 0; i < bodies.length; i++) {
      bodies[i] = CODEC.encoder().encode(entries.get(i));
      lengths[i] = HEADER_BYTES + bodies[i].length;
      totalBytes += lengths[i];
    }
    if (totalBytes > MOST_COPIED_BYTES) {
      return inPieces(bodies);
    }
    ByteBuffer records = SCRATCH.take(totalBytes);
    for (byte[] body : bodies) {
      records.putInt(body.length).putInt(checksum(body)).put(body);
    }
    return List.of(records.flip());
  }

  /** Each thread keeps a buffer outside the heap that is as large as the most it has written. */
  private static List<ByteBuffer> inPieces(byte[][] bodies) {
    List<ByteBuffer> pieces = new ArrayList<>();
    for (byte[] body : bodies) {
      pieces.add(
          ByteBuffer.allocate(HEADER_BYTES).putInt(body.length).putInt(checksum(body)).flip());
      for (int at = 0; at < body.length; at += PIECE_BYTES) {
        pieces.add(ByteBuffer.wrap(body, at, Math.min(PIECE_BYTES, body.length - at)));
      }
    }
    return pieces;
  }

  /** Reads as many bytes as the next record claims to have, or none if the file has too few. */
  static byte[] next(InputStream in, long bytesLeft) throws IOException {
    byte[] header = in.readNBytes(HEADER_BYTES);
    int bodyBytes = header.length < HEADER_BYTES ? -1 : ByteBuffer.wrap(header).getInt();
    if (bodyBytes < 0 || bodyBytes > bytesLeft - HEADER_BYTES) {
      return new byte[0];
    }
    byte[] record = Arrays.copyOf(header, HEADER_BYTES + bodyBytes);
    in.readNBytes(record, HEADER_BYTES, bodyBytes);
    return record;
  }

  /** Null unless these bytes are a sound record of the entry with this index. */
  static LogEntry decode(byte[] record, long index) {
    LogEntry entry = decode(record);
    return entry != null && entry.getId().getIndex() == index ? entry : null;
  }

  private static LogEntry decode(byte[] record) {
    if (record.length < HEADER_BYTES) {
      return null;
    }
    var crc = new CRC32C();
    crc.update(record, HEADER_BYTES, record.length - HEADER_BYTES);
    if (ByteBuffer.wrap(record).getInt(Integer.BYTES) != (int) crc.getValue()) {
      return null;
    }
    return record.length > MOST_COPIED_BYTES
        ? decodeInPlace(record)
        : CODEC.decoder().decode(Arrays.copyOfRange(record, HEADER_BYTES, record.length));
  }

  /** JRaft would copy the entry's data twice, so it is given the body with that field emptied. */
  private static LogEntry decodeInPlace(byte[] record) {
    int start = HEADER_BYTES + LogEntryV2CodecFactory.HEADER_SIZE;
    var fields = CodedInputStream.newInstance(record, start, record.length - start);
    try {
      int tag = fields.readTag();
      while (WireFormat.getTagFieldNumber(tag) != PBLogEntry.DATA_FIELD_NUMBER) {
        fields.skipField(tag);
        tag = fields.readTag();
      }
      int lengthOffset = start + fields.getTotalBytesRead();
      int dataBytes = fields.readRawVarint32();
      fields.skipRawBytes(dataBytes);
      int endOffset = start + fields.getTotalBytesRead();
      var rest = new ByteArrayOutputStream();
      rest.write(record, HEADER_BYTES, lengthOffset - HEADER_BYTES);
      rest.write(0);
      rest.write(record, endOffset, record.length - endOffset);
      LogEntry entry = CODEC.decoder().decode(rest.toByteArray());
      if (entry != null) {
        entry.setData(ByteBuffer.wrap(record).slice(endOffset - dataBytes, dataBytes));
      }
      return entry;
    } catch (IOException _) {
      // As JRaft's decoder does for a body that is malformed.
      return null;
    }
  }

  /** Empty unless the entry names voters. */
  static Optional<ConfigurationEntry> votersIn(LogEntry entry) {
    if (entry.getType() != EntryType.ENTRY_TYPE_CONFIGURATION) {
      return Optional.empty();
    }
    List<PeerId> old = entry.getOldPeers();
    return Optional.of(
        new ConfigurationEntry(
            entry.getId(),
            new Configuration(entry.getPeers()),
            old == null ? new Configuration() : new Configuration(old)));
  }

  /** A sound record that was found among damaged bytes. */
  record Found(int offset, long index) {}

  /** The first sound record from this offset on that has a later entry than the given one. */
  static Optional<Found> findAfter(long index, byte[] file, int fromOffset) {
    ByteBuffer fields = ByteBuffer.wrap(file);
    byte[] magic = LogEntryV2CodecFactory.MAGIC_BYTES;
    for (int at = fromOffset; at + HEADER_BYTES < file.length; at++) {
      int body = at + HEADER_BYTES;
      int bodyBytes = fields.getInt(at);
      if (bodyBytes >= magic.length
          && bodyBytes <= file.length - body
          && Arrays.equals(file, body, body + magic.length, magic, 0, magic.length)) {
        LogEntry entry = decode(Arrays.copyOfRange(file, at, body + bodyBytes));
        if (entry != null && entry.getId().getIndex() > index) {
          return Optional.of(new Found(at, entry.getId().getIndex()));
        }
      }
    }
    return Optional.empty();
  }

  private static int checksum(byte[] body) {
    CRC32C crc = new CRC32C();
    crc.update(body);
    return (int) crc.getValue();
  }
}
