package io.tenure.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.store.shard.LoneShard;
import io.tenure.wire.ExportPage;
import io.tenure.wire.Formats;
import io.tenure.wire.ListNames;
import io.tenure.wire.Load;
import io.tenure.wire.ObjectPiece;
import io.tenure.wire.Question;
import io.tenure.wire.ReadEvents;
import io.tenure.wire.StateKeys;
import java.time.Duration;

/**
 * Takes any bytes for each file of a backup. It gives them the right checksums too, since a fuzzer
 * would never get past those. A page that is accepted must not harm a shard, then or later.
 */
public final class BackupFuzzer {
  private BackupFuzzer() {}

  public static void fuzzerTestOneInput(byte[] input) {
    readManifest(input);
    readManifest(Manifest.seal(Formats.NEWEST, input));
    readChunk(input);
    readChunk(Chunks.compress(input));
  }

  private static void readManifest(byte[] file) {
    try {
      Manifest manifest = Manifest.decode(file);
      assertThat(manifest.summary()).isNotEmpty();
      assertThat(Manifest.fileOf(manifest.id(), 1, 1)).doesNotContain("..").doesNotStartWith("/");
      assertThat(Manifest.decode(manifest.encode()).sources()).hasSameSizeAs(manifest.sources());
    } catch (BackupException refusal) {
      assertThat(refusal.getMessage()).isNotBlank();
    }
  }

  private static void readChunk(byte[] file) {
    try {
      restore(Chunks.decode("file", file, Chunks.describe(1, file)));
    } catch (BackupException refusal) {
      assertThat(refusal.getMessage()).isNotBlank();
    }
  }

  private static void restore(ExportPage page) {
    var shard = new LoneShard(Duration.ofHours(1));
    assertThat(shard.importPage(page).hasImported()).isTrue();
    shard.ask(Question.newBuilder().setListNames(ListNames.newBuilder().setLimit(10)));
    for (ObjectPiece piece : page.getPiecesList()) {
      Question.Builder about = Question.newBuilder().setObject(piece.getObject());
      long lastEvent =
          shard
              .ask(about.setDescribe(Question.Plain.getDefaultInstance()))
              .getDescription()
              .getLease()
              .getLastEvent();
      shard.ask(about.setLoad(Load.newBuilder().setTo(StateKeys.END).setLimit(10)));
      shard.ask(about.setReadEvents(ReadEvents.newBuilder().setUpTo(lastEvent)));
      shard.ask(about.setFindKey("k"));
    }
    shard.export();
  }
}
