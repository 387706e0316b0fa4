package io.tenure.store.shard;

import static io.tenure.store.shard.FieldReader.DELIMITED;

import com.google.protobuf.ByteString;
import io.tenure.wire.Command;
import io.tenure.wire.ShardEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * A {@link ShardEntry} as a replica applies it. A leader has encoded the whole entry from a decoded
 * message, so no field comes twice unless it is a list, whatever a host may have sent.
 *
 * @param outline the entry without the commits in its batches
 * @param batches one for each command that is a batch, in order
 */
record LoggedEntry(ShardEntry outline, List<LoggedBatch> batches) {
  static LoggedEntry of(ByteString encoded) {
    return FieldReader.decode(encoded, LoggedEntry::read);
  }

  private static LoggedEntry read(FieldReader fields) throws IOException {
    ShardEntry.Builder outline = ShardEntry.newBuilder();
    List<LoggedBatch> batches = new ArrayList<>();
    for (int tag = fields.nextTag(); tag != 0; tag = fields.nextTag()) {
      if (tag == (ShardEntry.COMMANDS_FIELD_NUMBER << 3 | DELIMITED)) {
        Command command = fields.readNested(nested -> readCommand(nested, batches));
        outline.addCommands(command);
      } else {
        fields.leaveTo(outline);
      }
    }
    return new LoggedEntry(outline.build(), batches);
  }

  private static Command readCommand(FieldReader fields, List<LoggedBatch> batches)
      throws IOException {
    Command.Builder outline = Command.newBuilder();
    for (int tag = fields.nextTag(); tag != 0; tag = fields.nextTag()) {
      if (tag == (Command.BATCH_FIELD_NUMBER << 3 | DELIMITED)) {
        batches.add(fields.readNested(LoggedBatch::read));
        outline.setBatch(batches.getLast().outline());
      } else {
        fields.leaveTo(outline);
      }
    }
    return outline.build();
  }
}
