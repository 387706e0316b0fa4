package io.tenure.store.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.wire.Batch;
import io.tenure.wire.Command;
import io.tenure.wire.Commit;
import io.tenure.wire.Entry;
import io.tenure.wire.Operation;
import io.tenure.wire.ShardEntry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;

/** Any entry that a leader could log. A replica must read from it exactly what protobuf does. */
public final class LoggedEntryFuzzer {
  private LoggedEntryFuzzer() {}

  public static void fuzzerTestOneInput(byte[] input) {
    ShardEntry entry;
    try {
      entry = ShardEntry.parseFrom(input);
    } catch (InvalidProtocolBufferException _) {
      return;
    }
    ByteString encoded = entry.toByteString();
    assertSame(entry, LoggedEntry.of(encoded));
    // A leader's own entry is joined from two pieces, which protobuf reads with another decoder.
    int cut = Math.min(2, encoded.size());
    assertSame(entry, LoggedEntry.of(encoded.substring(0, cut).concat(encoded.substring(cut))));
  }

  private static void assertSame(ShardEntry entry, LoggedEntry logged) {

    ShardEntry.Builder outline = entry.toBuilder();
    Iterator<LoggedBatch> batches = logged.batches().iterator();
    for (Command.Builder command : outline.getCommandsBuilderList()) {
      if (command.hasBatch()) {
        Batch batch = command.getBatch();
        assertSame(batch, batches.next());
        command
            .getBatchBuilder()
            .clearOperations()
            .addAllOperations(
                batch.getOperationsList().stream().filter(it -> !it.hasCommit()).toList());
      }
    }
    assertThat(batches).isExhausted();
    assertThat(logged.outline().toByteString()).isEqualTo(outline.build().toByteString());
  }

  private static void assertSame(Batch batch, LoggedBatch logged) {
    assertThat(logged.steps()).hasSize(batch.getOperationsCount());
    for (int i = 0; i < batch.getOperationsCount(); i++) {
      Operation operation = batch.getOperations(i);
      LoggedBatch.Step step = logged.steps().get(i);
      assertThat(step.object()).isEqualTo(operation.getObject());
      if (operation.hasCommit()) {
        assertThat(rebuilt(step.commit()))
            .isEqualTo(step.commit().toMessage())
            .isEqualTo(operation.getCommit());
      } else {
        assertThat(step.other()).isEqualTo(operation);
      }
    }
  }

  private static Commit rebuilt(LoggedCommit logged) {
    Commit.Builder commit =
        logged.rest() instanceof Commit.Builder rest ? rest.clone() : Commit.newBuilder();
    logged.writes().forEach(write -> commit.addWrites(rebuilt(write)));
    logged.events().forEach(event -> commit.addEvents(ByteString.copyFrom(event)));
    if (logged.hasKey()) {
      commit.setKey(logged.key());
    }
    return commit.setEpoch(logged.epoch()).setSequence(logged.sequence()).build();
  }

  private static Entry rebuilt(LoggedWrite write) {
    byte[] encoded = new byte[write.encodedBytes()];
    try {
      write.encodeTo(CodedOutputStream.newInstance(encoded));
      return Entry.parseFrom(encoded);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
