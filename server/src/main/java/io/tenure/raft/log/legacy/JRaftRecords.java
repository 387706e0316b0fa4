package io.tenure.raft.log.legacy;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.tenure.raft.ReplicaId;
import io.tenure.raft.core.Entry;
import io.tenure.raft.core.Voters;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * An entry as every release up to 02eea3b8 wrote it: the body's length (4 bytes, big-endian), its
 * CRC-32C (4), and a body in the second format of JRaft, which is a prefix and a protobuf message.
 *
 * <p>The map's replica also writes these, for as long as such a release may open its folder again.
 */
public final class JRaftRecords {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final byte[] PREFIX = {(byte) 0xBB, (byte) 0xD2, 1, 0, 0, 0};

  private static final int TYPE_FIELD = 1;
  private static final int TERM_FIELD = 2;
  private static final int INDEX_FIELD = 3;
  private static final int PEERS_FIELD = 4;
  private static final int OLD_PEERS_FIELD = 5;
  private static final int DATA_FIELD = 6;

  private static final int DATA_TYPE = 2;
  private static final int CONFIGURATION_TYPE = 3;

  private JRaftRecords() {}

  /** The length that a record at this offset claims to have, or 0 if none can begin there. */
  public static long claimedBytes(byte[] bytes, int at) {
    int body = at + HEADER_BYTES;
    int fields = body + PREFIX.length;
    if (fields > bytes.length || !Arrays.equals(bytes, body, fields, PREFIX, 0, PREFIX.length)) {
      return 0;
    }
    int bodyBytes = ByteBuffer.wrap(bytes).getInt(at);
    return bodyBytes < PREFIX.length ? 0 : (long) HEADER_BYTES + bodyBytes;
  }

  /** Null unless the array is one sound record. The entry's data are not copied out of it. */
  public static Entry decode(byte[] record) {
    if (record.length == 0
        || claimedBytes(record, 0) != record.length
        || ByteBuffer.wrap(record).getInt(Integer.BYTES) != checksumOf(record)) {
      return null;
    }
    try {
      return parse(UnsafeByteOperations.unsafeWrap(record).substring(HEADER_BYTES + PREFIX.length));
    } catch (IOException | IllegalArgumentException _) {
      return null;
    }
  }

  private static Entry parse(ByteString body) throws IOException {
    CodedInputStream in = body.newCodedInput();
    in.enableAliasing(true);
    int type = 0;
    long term = 0;
    long index = 0;
    List<ReplicaId> peers = new ArrayList<>();
    List<ReplicaId> oldPeers = new ArrayList<>();
    ByteString data = ByteString.EMPTY;
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      switch (WireFormat.getTagFieldNumber(tag)) {
        case TYPE_FIELD -> type = in.readEnum();
        case TERM_FIELD -> term = in.readInt64();
        case INDEX_FIELD -> index = in.readInt64();
        case PEERS_FIELD -> peers.add(ReplicaId.parseStored(in.readString()));
        case OLD_PEERS_FIELD -> oldPeers.add(ReplicaId.parseStored(in.readString()));
        case DATA_FIELD -> data = in.readBytes();
        default -> in.skipField(tag);
      }
    }
    return type == CONFIGURATION_TYPE
        ? Entry.naming(new Voters(peers, oldPeers), index, term)
        : new Entry(index, term, Entry.Kind.COMMAND, data);
  }

  public static byte[] encode(Entry entry) {
    var bytes = new ByteArrayOutputStream();
    bytes.writeBytes(new byte[HEADER_BYTES]);
    bytes.writeBytes(PREFIX);
    try {
      writeFields(entry, CodedOutputStream.newInstance(bytes));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    byte[] record = bytes.toByteArray();
    ByteBuffer.wrap(record).putInt(record.length - HEADER_BYTES).putInt(checksumOf(record));
    return record;
  }

  private static void writeFields(Entry entry, CodedOutputStream out) throws IOException {
    out.writeEnum(TYPE_FIELD, entry.namesVoters() ? CONFIGURATION_TYPE : DATA_TYPE);
    out.writeInt64(TERM_FIELD, entry.term());
    out.writeInt64(INDEX_FIELD, entry.index());
    Voters voters = entry.namesVoters() ? entry.voters() : Voters.NONE;
    for (ReplicaId voter : voters.current()) {
      out.writeString(PEERS_FIELD, voter.toStored());
    }
    for (ReplicaId voter : voters.old()) {
      out.writeString(OLD_PEERS_FIELD, voter.toStored());
    }
    out.writeBytes(DATA_FIELD, entry.namesVoters() ? ByteString.EMPTY : entry.data());
    out.flush();
  }

  private static int checksumOf(byte[] record) {
    var crc = new CRC32C();
    crc.update(record, HEADER_BYTES, record.length - HEADER_BYTES);
    return (int) crc.getValue();
  }
}
