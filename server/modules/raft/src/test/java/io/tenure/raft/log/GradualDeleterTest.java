package io.tenure.raft.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GradualDeleterTest {
  private static final int BYTES = 2_500_000;

  @TempDir Path folder;
  private final GradualDeleter deleter = new GradualDeleter();
  private Path file;
  private FileChannel witness;

  @BeforeEach
  void write() throws IOException {
    file = Files.write(folder.resolve("file"), new byte[BYTES]);
    witness = FileChannel.open(file);
  }

  @AfterEach
  void close() throws IOException {
    deleter.close();
    witness.close();
  }

  @Test
  void fileIsDeleted_itIsCutDown() throws IOException {
    deleter.hold(file);
    Files.delete(file);
    deleter.shred();

    assertThat(witness.size()).isZero();
  }

  @Test
  void fileIsNotDeletedAfterAll_itIsLeftWhole() throws IOException {
    deleter.hold(file);
    deleter.shred();

    assertThat(witness.size()).isEqualTo(BYTES);
  }

  @Test
  void fileHasAnotherName_itIsLeftWhole() throws IOException {
    Files.createLink(folder.resolve("other"), file);
    deleter.hold(file);
    Files.delete(file);
    deleter.shred();

    assertThat(witness.size()).isEqualTo(BYTES);
  }
}
