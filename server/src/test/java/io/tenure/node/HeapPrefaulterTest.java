package io.tenure.node;

import static java.nio.file.StandardOpenOption.READ;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An ordinary file stands in for the heap's. */
class HeapPrefaulterTest {
  private static final int MIB = 1 << 20;

  @TempDir Path folder;
  private final byte[] contents = new byte[40 * MIB];
  private FileChannel file;
  private HeapPrefaulter prefaulter;

  @BeforeEach
  void open() throws IOException {
    new Random(1).nextBytes(contents);
    file = FileChannel.open(Files.write(folder.resolve("heap"), contents), READ);
    prefaulter = new HeapPrefaulter(file);
  }

  @AfterEach
  void close() throws IOException {
    file.close();
  }

  @Test
  void thereIsTime_theHeapMayGrowToItsGoal_andItsContentsAreUnchanged() {
    assertThat(prefaulter.prepare(35 * MIB, 10 * MIB, later())).isEqualTo(35 * MIB);

    assertThat(folder.resolve("heap")).hasBinaryContent(contents);
  }

  @Test
  void thereIsNoTime_theHeapMayGrowOnlyAsFarAsWasPreparedEarlier() {
    assertThat(prefaulter.prepare(20 * MIB, 10 * MIB, past())).isEqualTo(10 * MIB);
    prefaulter.prepare(20 * MIB, 10 * MIB, later());

    assertThat(prefaulter.prepare(40 * MIB, 12 * MIB, past())).isEqualTo(20 * MIB);
  }

  @Test
  void theHeapHasShrunk_whatWasPreparedEarlierNoLongerCounts() {
    prefaulter.prepare(40 * MIB, 30 * MIB, later());

    assertThat(prefaulter.prepare(8 * MIB, 10 * MIB, past())).isEqualTo(8 * MIB);
    assertThat(prefaulter.prepare(40 * MIB, 10 * MIB, past())).isEqualTo(10 * MIB);
  }

  @Test
  void theFileCannotBeMapped_theHeapIsNotHeldBack() {
    assertThat(prefaulter.prepare(100 * MIB, 10 * MIB, later())).isEqualTo(100 * MIB);
  }

  private static long later() {
    return System.nanoTime() + Duration.ofHours(1).toNanos();
  }

  private static long past() {
    return System.nanoTime();
  }
}
