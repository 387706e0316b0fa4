package io.tenure.store.shard;

import static io.tenure.store.shard.FieldReader.DELIMITED;

import com.google.protobuf.ByteString;
import com.google.protobuf.ExtensionRegistryLite;
import io.tenure.group.Records;
import io.tenure.wire.Commit;
import io.tenure.wire.CommitOrBuilder;
import io.tenure.wire.KeyRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * A {@link Commit} as a replica applies it. Three replicas decode every write, so this makes no
 * tree of messages and builders. It copies each key, value and event once, into the array that the
 * table is given.
 */
final class LoggedCommit {
  private final ByteString source;
  private final int start;
  private final int end;
  private long epoch;
  private long sequence;
  private final List<LoggedWrite> writes = new ArrayList<>(2);
  private List<byte[]> events = List.of();
  private KeyRecord key;
  private Commit.Builder rest;

  static LoggedCommit of(ByteString encoded) {
    return FieldReader.decode(encoded, LoggedCommit::new);
  }

  LoggedCommit(FieldReader fields) throws IOException {
    source = fields.bytes;
    start = fields.position();
    for (int tag = fields.nextTag(); tag != 0; tag = fields.nextTag()) {
      switch (tag) {
        case Commit.EPOCH_FIELD_NUMBER << 3 -> epoch = fields.input.readUInt64();
        case Commit.SEQUENCE_FIELD_NUMBER << 3 -> sequence = fields.input.readUInt64();
        case Commit.WRITES_FIELD_NUMBER << 3 | DELIMITED ->
            writes.add(fields.readNested(LoggedWrite::read));
        case Commit.EVENTS_FIELD_NUMBER << 3 | DELIMITED -> {
          events = events.isEmpty() ? new ArrayList<>(1) : events;
          events.add(fields.input.readByteArray());
        }
        case Commit.KEY_FIELD_NUMBER << 3 | DELIMITED -> {
          fields.input.readMessage(
              fields.keyRecord.clear(), ExtensionRegistryLite.getEmptyRegistry());
          key = fields.keyRecord.build();
        }
        default -> {
          rest = rest != null ? rest : Commit.newBuilder();
          fields.leaveTo(rest);
        }
      }
    }
    end = fields.position();
  }

  long epoch() {
    return epoch;
  }

  long sequence() {
    return sequence;
  }

  List<LoggedWrite> writes() {
    return writes;
  }

  List<byte[]> events() {
    return events;
  }

  boolean hasKey() {
    return key != null;
  }

  KeyRecord key() {
    return key;
  }

  boolean deletesObject() {
    return rest().getDeletesObject();
  }

  /** The fields that few commits have, such as the cleared ranges and the strikes. */
  CommitOrBuilder rest() {
    return rest != null ? rest : Commit.getDefaultInstance();
  }

  Commit toMessage() {
    return Records.parse(Commit.parser(), source.substring(start, end));
  }
}
