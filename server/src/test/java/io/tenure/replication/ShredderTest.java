package io.tenure.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShredderTest {
  private static final int BYTES = 2_500_000;

  @TempDir Path folder;
  private final Shredder shredder = new Shredder();
  private Path file;
  private FileChannel witness;

  @BeforeEach
  void write() throws IOException {
    file = Files.write(folder.resolve("file"), new byte[BYTES]);
    witness = FileChannel.open(file);
  }

  @AfterEach
  void close() throws IOException {
    shredder.close();
    witness.close();
  }

  @Test
  void fileIsDeleted_itIsCutDown() throws IOException {
    shredder.hold(file);
    Files.delete(file);
    shredder.shred();

    assertThat(witness.size()).isZero();
  }

  @Test
  void fileIsNotDeletedAfterAll_itIsLeftWhole() throws IOException {
    shredder.hold(file);
    shredder.shred();

    assertThat(witness.size()).isEqualTo(BYTES);
  }

  @Test
  void fileHasAnotherName_itIsLeftWhole() throws IOException {
    Files.createLink(folder.resolve("other"), file);
    shredder.hold(file);
    Files.delete(file);
    shredder.shred();

    assertThat(witness.size()).isEqualTo(BYTES);
  }
}
