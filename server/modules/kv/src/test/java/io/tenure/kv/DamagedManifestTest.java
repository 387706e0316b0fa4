package io.tenure.kv;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.Timeout.ThreadMode;
import org.junit.jupiter.api.io.TempDir;

class DamagedManifestTest {
  @TempDir Path folder;

  @Test
  @Timeout(value = 60, threadMode = ThreadMode.SEPARATE_THREAD)
  void recordHasAnyOtherType_theCheckEnds_andCallsItDamage() throws IOException {
    try (Rocks rocks = new Rocks(folder, 8 << 20)) {
      Path checkpoint = folder.resolve("checkpoint");
      try (RocksTable table = RocksTable.open(rocks, folder.resolve("table"))) {
        table.commit(1);
        table.checkpoint(checkpoint);
      }
      assertThat(RocksTable.verify(rocks, checkpoint)).isEqualTo(1);
      Path manifest = checkpoint.resolve(Files.readString(checkpoint.resolve("CURRENT")).strip());
      byte[] bytes = Files.readAllBytes(manifest);
      int secondRecord = 7 + ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN).getShort(4);

      for (int type = 5; type < 256; type++) {
        bytes[secondRecord + 6] = (byte) type;
        Files.write(manifest, bytes);

        assertThatExceptionOfType(DiskException.class)
            .isThrownBy(() -> RocksTable.verify(rocks, checkpoint))
            .matches(DiskException::isDamage);
        assertThatExceptionOfType(DiskException.class)
            .isThrownBy(() -> RocksTable.open(rocks, checkpoint))
            .matches(DiskException::isDamage);
      }
    }
  }
}
