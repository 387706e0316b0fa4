package io.tenure.raft.log;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.tenure.kv.DiskException;
import io.tenure.kv.Folders;
import io.tenure.raft.FailureLatch;
import io.tenure.raft.ReplicaId;
import io.tenure.raft.core.Entry;
import io.tenure.raft.core.Voters;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueuedLogTest {
  @TempDir Path replica;
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final List<Entry> written = new ArrayList<>();
  private volatile boolean keepsOldForm;
  private boolean isDirect = true;
  private Duration slowSync = Duration.ofHours(1);
  private EntryLog log;

  @AfterEach
  void close() {
    log.close();
    assertThat(failures).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "true, 1000", "false, 0", "false, 1000"})
  void entriesOfAnySizeAreWrittenAndReplaced_theyAreReadBack(boolean direct, int slowSeconds)
      throws IOException {
    isDirect = direct;
    slowSync = Duration.ofSeconds(slowSeconds);
    open(0);
    write(1, 0, 4062, 4063, 1);
    write(1, 3 << 20, (1 << 20) - 20, 5);
    write(1, 10, 10, 10);
    log.truncateFrom(written.size() - 1);
    written.subList(written.size() - 2, written.size()).clear();
    write(2, 7);

    assertThat(log.read(1, 99, Integer.MAX_VALUE)).isEqualTo(written);
    assertThat(reopen(0)).isEqualTo(written);
  }

  @Test
  void aLaterWrite_changesNoBlockThatHasAcknowledgedRecords() throws IOException {
    open(0);
    write(1, 100);
    byte[] before = Files.readAllBytes(newest());

    write(1, 100);

    assertThat(before).hasSize(BlockWriter.BLOCK_BYTES);
    assertThat(Files.readAllBytes(newest())).startsWith(before);
  }

  @Test
  void nobodyWaitsForAnEntry_itIsWrittenWithTheNextThatIsWaitedFor() throws IOException {
    open(0);
    written.add(new Entry(1, 1, Entry.Kind.COMMAND, ByteString.EMPTY));
    log.append(0, List.copyOf(written));
    var first = new CompletableFuture<Void>();
    log.sync(Long.MAX_VALUE, () -> first.complete(null));

    write(1, 100);

    assertThat(first).isDone();
    assertThat(newest()).hasSize(BlockWriter.BLOCK_BYTES);
  }

  @Test
  void crashInAReusedFile_oldRecordsAreNoDamage_butAnyWrongByteOfANewOneIs() throws IOException {
    open(0);
    for (int i = 0; i < 12; i++) {
      write(1, 9000);
    }
    log.dropBefore(9);
    await().until(() -> Folders.list(replica.resolve("log")).size() == 1);
    await().until(() -> Folders.list(replica.resolve("spare")).size() == 2);
    write(1, 10);
    write(1, 10);
    Path file = newest();
    byte[] crashed = Files.readAllBytes(file);
    assertThat(new String(crashed, ISO_8859_1)).contains("x".repeat(1000));
    log.close();
    assertThat(file).hasSize(2 * BlockWriter.BLOCK_BYTES);

    for (int at = 0; at < LogRecord.OVERHEAD_BYTES + 10; at++) {
      byte[] damaged = crashed.clone();
      damaged[BlockWriter.BLOCK_BYTES + at] ^= 1;
      Files.write(file, damaged);
      assertThatThrownBy(() -> open(14)).matches(it -> ((DiskException) it).isDamage());
      assertThat(reopen(13)).endsWith(written.get(12));
      log.close();
    }
    Files.write(file, crashed);
    assertThat(reopen(99)).isEqualTo(written.subList(8, 14));
  }

  @Test
  void theFolderIsNotYetMarked_itWritesWhatJRaftWould_andLaterGoesOnInANewFile()
      throws IOException {
    keepsOldForm = true;
    open(0);
    var voters = new Voters(List.of(new ReplicaId("a", 2)), List.of(new ReplicaId("b", 0)));
    written.add(Entry.naming(voters, 1, 1));
    log.append(0, List.copyOf(written));
    write(1, 300);
    byte[] file = Files.readAllBytes(newest());
    // Each record's length and checksum, and then what the encoder of JRaft 1.4.1 gives.
    assertThat(HexFormat.of().formatHex(file))
        .matches(
            "00000018.{8}bbd201000000080310011801"
                + "2203613a332a03623a313200"
                + "0000013b.{8}bbd201000000080210011802"
                + "32ac02(78){300}");

    keepsOldForm = false;
    write(1, 10);

    assertThat(newest()).hasFileName("00000000000000000003.log");
    assertThat(reopen(3)).isEqualTo(written);
  }

  private void write(long term, int... sizes) {
    for (int size : sizes) {
      ByteString data = ByteString.copyFromUtf8("x".repeat(size));
      written.add(new Entry(written.size() + 1, term, Entry.Kind.COMMAND, data));
      log.append(1, List.of(written.getLast()));
    }
    var synced = new CompletableFuture<Void>();
    log.sync(0, () -> synced.complete(null));
    synced.orTimeout(1, TimeUnit.MINUTES).join();
  }

  private Path newest() throws IOException {
    return Folders.list(replica.resolve("log")).getLast();
  }

  private List<Entry> reopen(long committedIndex) throws IOException {
    log.close();
    return open(committedIndex);
  }

  private List<Entry> open(long committedIndex) throws IOException {
    Files.createDirectories(replica.resolve("meta"));
    var settings =
        new LogSettings(
            replica,
            32 << 10,
            () -> keepsOldForm,
            path -> isDirect && BlockWriter.canBeDirect(path),
            System::nanoTime);
    List<Entry> found = new ArrayList<>();
    var latch = new FailureLatch(failures::add);
    log =
        new QueuedLog(
            settings, committedIndex, latch, Thread::startVirtualThread, slowSync, found::add);
    return found;
  }
}
