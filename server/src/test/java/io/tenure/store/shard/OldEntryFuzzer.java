package io.tenure.store.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.legacy.OldCommits;
import io.tenure.legacy.ProtoBatch;
import io.tenure.wire.Batch;
import io.tenure.wire.Batches;
import io.tenure.wire.Command;
import io.tenure.wire.ShardEntry;

/** Any entry that an earlier release could log. Today's form of it must say exactly the same. */
public final class OldEntryFuzzer {
  private OldEntryFuzzer() {}

  public static void fuzzerTestOneInput(byte[] input) {
    try {
      for (Command command : ShardEntry.parseFrom(input).getCommandsList()) {
        ProtoBatch old =
            DiscardUnknownFieldsParser.wrap(ProtoBatch.parser())
                .parseFrom(command.getBatch().toByteString());
        Batch upgraded = OldCommits.upgraded(Batches.asOldReleasesLogged(old));
        assertThat(Batches.open(upgraded).build()).isEqualTo(old);
      }
    } catch (InvalidProtocolBufferException _) {
      // No leader has logged this.
    }
  }
}
