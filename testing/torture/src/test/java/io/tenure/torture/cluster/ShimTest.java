package io.tenure.torture.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A fault that silently did nothing would let every run pass. */
class ShimTest {
  private Shim shim;
  private Disk disk;

  /**
   * Stands in for a node: it empties a file, syncs some bytes, writes 1,000 more, and tells the
   * time.
   */
  static final class Guest {
    public static void main(String[] arguments) {
      try (var file = new FileOutputStream(arguments[0])) {
        file.write(new byte[Integer.parseInt(arguments[1])]);
        file.getChannel().force(false);
        file.write(new byte[1000]);
        System.out.print(Instant.now());
      } catch (IOException e) {
        System.out.print(e.getMessage());
      }
    }
  }

  /** Overwrites a synced file of zeros with ones: a block with O_DSYNC, and then one without. */
  static final class Overwriter {
    public static void main(String[] arguments) throws IOException {
      Path path = Files.write(Path.of(arguments[0]), new byte[2 * 8192]);
      byte[] ones = new byte[8192];
      Arrays.fill(ones, (byte) 1);
      try (var plain = FileChannel.open(path, StandardOpenOption.WRITE);
          var syncing =
              FileChannel.open(path, StandardOpenOption.WRITE, StandardOpenOption.DSYNC)) {
        plain.force(false);
        plain.write(ByteBuffer.wrap(ones), ones.length);
        syncing.write(ByteBuffer.wrap(ones), 0);
      }
    }
  }

  @Test
  void powerLoss_bringsBackWhatAnUnsyncedWriteReplaced_andSparesAWriteThatSyncs()
      throws IOException {
    run(Overwriter.class, 0);
    disk.dropUnsynced(new SplittableRandom(1));

    byte[] bytes = Files.readAllBytes(disk.folder().resolve("file"));
    assertThat(bytes).hasSize(2 * 8192);
    assertThat(Arrays.copyOf(bytes, 8192)).containsOnly(1);
    assertThat(Arrays.copyOfRange(bytes, 8192, bytes.length)).contains(0);
  }

  @BeforeEach
  void compile(@TempDir Path folder) throws IOException {
    shim = new Shim(Shim.compile(folder), folder.resolve("controls"));
    disk = new Disk(Files.createDirectory(folder.resolve("data")).toRealPath());
  }

  @Test
  void clockOffset_movesTheWallClockOfAJvm() throws IOException {
    shim.setClockOffset(Duration.ofDays(-400));

    assertThat(Instant.parse(runGuest()))
        .isCloseTo(Instant.now().minus(Duration.ofDays(400)), within(1, ChronoUnit.HOURS));
  }

  @Test
  void fullDisk_failsWritesToTheDataFolderAlone() throws IOException {
    shim.failWrites(Shim.ENOSPC);

    assertThat(runGuest()).isEqualTo("No space left on device");
  }

  @Test
  void slowDisk_delaysASync() throws IOException {
    shim.delaySyncs(Duration.ofSeconds(1));
    long startNanos = System.nanoTime();
    runGuest();

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofSeconds(1));
  }

  @Test
  void powerLoss_takesOnlyWhatWasNotSynced() throws IOException {
    runGuest();
    disk.backUp();
    disk.wipe();
    disk.restore();
    disk.dropUnsynced(new SplittableRandom(1));

    assertThat(Files.size(disk.folder().resolve("file"))).isBetween(1000L, 1999L);
  }

  @Test
  void powerLoss_takesUnsyncedBytesThatReplacedSyncedOnes() throws IOException {
    runGuest(5000);
    runGuest();
    disk.dropUnsynced(new SplittableRandom(1));

    assertThat(Files.size(disk.folder().resolve("file"))).isBetween(1000L, 1999L);
  }

  private String runGuest() throws IOException {
    return runGuest(1000);
  }

  private String runGuest(int syncedBytes) throws IOException {
    return run(Guest.class, syncedBytes);
  }

  private String run(Class<?> guest, int syncedBytes) throws IOException {
    var command = new ArrayList<>(shim.launcher(disk.folder()));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-cp", "target/test-classes", guest.getName()));
    command.add(disk.folder().resolve("file").toString());
    command.add(Integer.toString(syncedBytes));
    return new String(new ProcessBuilder(command).start().getInputStream().readAllBytes(), UTF_8);
  }
}
