package io.tenure.raft.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.tenure.kv.Folders;
import io.tenure.raft.ReplicaId;
import io.tenure.raft.core.Checkpoint;
import io.tenure.raft.core.Position;
import io.tenure.raft.core.Voters;
import io.tenure.raft.log.GradualDeleter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckpointFolderTest {
  private static final Voters VOTERS =
      new Voters(
          List.of(ReplicaId.parse("a"), ReplicaId.parse("d#2")), List.of(ReplicaId.parse("a")));

  @TempDir Path root;
  private CheckpointFolder folder;

  @BeforeEach
  void addTheFirst() throws IOException {
    folder = new CheckpointFolder(root);
    folder.open();
    add(5);
  }

  @Test
  void theNextIsNeverFinished_aStartFindsTheLast_andNothingElse() throws IOException {
    assertThatIOException()
        .isThrownBy(
            () ->
                folder.add(
                    at(9), made -> Files.delete(made.resolve("missing")), new GradualDeleter()));

    assertThat(new CheckpointFolder(root).open()).isEqualTo(at(5));
    assertThat(Folders.list(root)).containsExactly(folder.of(5));
  }

  @Test
  void oneIsReplacedWhileItIsRead_itGoesOnlyAfterwards() throws IOException {
    folder.readNewest(
        (files, _) -> {
          add(9);
          assertThat(files.resolve(CheckpointFiles.SEAL)).exists();
        });

    assertThat(Folders.list(root)).containsExactly(folder.of(9));
  }

  private void add(long index) throws IOException {
    byte[] seal = CheckpointList.sealOf(at(index)).toByteArray();
    folder.add(
        at(index),
        made -> Files.write(made.resolve(CheckpointFiles.SEAL), seal),
        new GradualDeleter());
  }

  private static Checkpoint at(long index) {
    return new Checkpoint(new Position(3, index), VOTERS);
  }
}
