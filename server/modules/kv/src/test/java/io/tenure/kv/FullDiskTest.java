package io.tenure.kv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.Timeout.ThreadMode;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class FullDiskTest {
  private static final byte[] ROW = {'l'};

  @TempDir Path folder;

  @Test
  @Timeout(value = 60, threadMode = ThreadMode.SEPARATE_THREAD)
  void oneFlushAfterAnotherFindsNoRoom_eachFails_andOneThatHasRoomSucceeds() throws IOException {
    try (var rocks = new Rocks(folder, 8 << 20)) {
      // RocksDB measures the free space in the first folder that it was given, and so finds none.
      RocksTable.open(rocks, folder.resolve("gone")).close();
      Folders.delete(folder.resolve("gone"));

      for (int attempt = 0; attempt < 3; attempt++) {
        Path files = folder.resolve("failing-" + attempt);
        try (RocksTable table = RocksTable.open(rocks, files)) {
          leaveNoRoomForTableFiles(files);
          assertThatExceptionOfType(DiskException.class)
              .isThrownBy(() -> writeAndFlush(table))
              .withMessageContaining("No space");
        }
      }

      Path files = folder.resolve("table");
      try (RocksTable table = RocksTable.open(rocks, files)) {
        writeAndFlush(table);
      }
      assertThat(RocksTable.peek(rocks, files, ROW)).isEqualTo(ROW);
    }
  }

  private static void writeAndFlush(RocksTable table) {
    table.put(ROW, ROW);
    table.commit(table.appliedIndex() + 1);
    table.writeBuffers(/* willFlush= */ true);
    table.flush();
  }

  private static void leaveNoRoomForTableFiles(Path files) throws IOException {
    for (int number = 1; number < 100; number++) {
      Path file = files.resolve("%06d.sst".formatted(number));
      if (Files.notExists(file)) {
        Files.createSymbolicLink(file, Path.of("/dev/full"));
      }
    }
  }
}
