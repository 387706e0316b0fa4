package io.tenure.raft.log;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.google.protobuf.ByteString;
import io.tenure.kv.DiskException;
import io.tenure.kv.Folders;
import io.tenure.raft.ClosedReplica;
import io.tenure.raft.core.Entry;
import io.tenure.raft.log.LoggingNode.Log;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups 1 and 2 each have three entries in their own files, and three more in the node's log. */
class RedoTest {
  private static final int SIZE = 20;

  @TempDir Path root;
  private LoggingNode node;
  private Log one;
  private Log two;
  private int crashes;

  @BeforeEach
  void fill() throws IOException {
    node = new LoggingNode(root.resolve("groups"));
    one = node.open(1, 0);
    two = node.open(2, 0);
    one.write(1, SIZE, SIZE, SIZE);
    two.write(1, SIZE, SIZE, SIZE);
    node.endLapAfter(Duration.ofNanos(NodeLog.LAP_NANOS), one);
    for (int i = 0; i < 3; i++) {
      one.write(1, SIZE);
      two.write(1, SIZE);
    }
  }

  @AfterEach
  void close() {
    node.close();
  }

  @Test
  void crashInAReusedFile_everyEntryIsBack_andSurvivesTheNextCrashWithoutTheNodesLog()
      throws IOException {
    Path crashed = crash();
    assertThat(LogSurvey.of(crashed.resolve("1/log")).end().lastIndex()).isEqualTo(3);

    try (var restarted = new LoggingNode(crashed)) {
      assertThat(restarted.open(1, 6).entries).isEqualTo(one.entries);
      Path again = restarted.copyTo(root.resolve("again"));
      Folders.delete(again.resolve(NodeLog.FOLDER));
      assertThat(entriesIn(again, 1, 6)).isEqualTo(one.entries);
    }
  }

  @Test
  void oneReplicaOpensMuchLater_theNodesLogHasKeptItsEntries() throws IOException {
    try (var restarted = new LoggingNode(crash())) {
      Log early = restarted.open(1, 6);
      for (int lap = 0; lap < 3; lap++) {
        early.write(1, 30_000);
        restarted.endLapAfter(Duration.ofHours(1), early);
      }

      assertThat(restarted.open(2, 6).entries).isEqualTo(two.entries);
    }
  }

  @Test
  void thePowerFailsAnywhereInALazyWrite_thatIsNoDamage() throws IOException {
    int savedBytes = (int) Files.size(one.files().getFirst());
    one.log.completeFiles();
    byte[] whole = Files.readAllBytes(one.files().getFirst());
    for (int at = savedBytes; at < whole.length; at += 7) {
      Path crashed = crash();
      byte[] torn = Arrays.copyOf(whole, Math.min(at + 60, whole.length - 1));
      Arrays.fill(torn, at, Math.min(at + 10, torn.length), (byte) 0);
      Files.write(Segments.fileIn(crashed.resolve("1/log"), 1), torn);

      assertThat(entriesIn(crashed, 1, 6)).isEqualTo(one.entries);
    }
  }

  @Test
  void thePowerFailsInALargeWrite_anyOfItsBlocksArrive_theLogKeepsWhatWasAcknowledged()
      throws IOException {
    Path before = crash();
    one.write(1, 100_000, SIZE, 300_000);
    Path after = crash();
    one.log.completeFiles();
    Path completed = crash();
    var random = new Random(1);

    for (int i = 0; i < 20; i++) {
      Path torn = tear(before, after, random);
      List<Entry> found = entriesIn(torn, 1, 6);
      assertThat(found)
          .hasSizeGreaterThanOrEqualTo(6)
          .isEqualTo(one.entries.subList(0, found.size()));
      assertThat(entriesIn(torn, 2, 6)).isEqualTo(two.entries);

      assertThat(entriesIn(tear(after, completed, random), 1, 9)).isEqualTo(one.entries);
    }
  }

  /** The later files, of which some blocks are still as in the earlier ones, or zero. */
  private Path tear(Path earlier, Path later, Random random) throws IOException {
    int blockBytes = 4096;
    Path torn = Files.createTempDirectory(root, "torn").resolve("groups");
    int oneIn = 1 + random.nextInt(100);
    try (Stream<Path> files = Files.walk(later)) {
      for (Path file : files.toList()) {
        Path copy = Files.copy(file, torn.resolve(later.relativize(file)));
        Path old = earlier.resolve(later.relativize(file));
        if (Files.isRegularFile(file)) {
          byte[] bytes = Files.readAllBytes(file);
          byte[] oldBytes =
              Arrays.copyOf(
                  Files.exists(old) ? Files.readAllBytes(old) : new byte[0], bytes.length);
          for (int at = 0; at < bytes.length; at += blockBytes) {
            if (random.nextInt(oneIn) == 0) {
              System.arraycopy(oldBytes, at, bytes, at, Math.min(blockBytes, bytes.length - at));
            }
          }
          Files.write(copy, bytes);
        }
      }
    }
    return torn;
  }

  @Test
  void anyByteOfARecordIsWrong_onlyItsReplicaSuffers_andTheEntriesBehindItAreKept()
      throws IOException {
    int recordBytes = NodeRecord.HEADER_BYTES + LogRecord.encode(one.entries.get(4)).length;
    for (int back = 0; back < recordBytes; back++) {
      Path crashed = crash();
      flip(crashed, "<1:1:5>", SIZE - 1 - back);

      assertThatThrownBy(() -> entriesIn(crashed, 1, 5)).matches(RedoTest::isDamage);
      assertThat(LogSurvey.of(crashed.resolve("1/log")).stretches())
          .map(Stretch::lastIndex)
          .containsExactly(4L, 6L);
      assertThat(entriesIn(crashed, 2, 6)).isEqualTo(two.entries);
    }
  }

  @Test
  void aWriteIsTornAndALaterOneIsWhole_theLogEndsBeforeIt_forGood() throws IOException {
    Path crashed = crash();
    flip(crashed, "<1:1:5>", 0);

    try (var restarted = new LoggingNode(crashed)) {
      Log log = restarted.open(1, 4);
      assertThat(log.entries).isEqualTo(one.entries.subList(0, 4));
      log.write(1, SIZE);
      assertThat(entriesIn(restarted.copyTo(root.resolve("again")), 1, 5)).hasSize(5);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLastRecordOfAFileIsBad_andTheNextFileIsYetToBeMade_theMarkTellsTornFromDamaged(
      boolean isCommitted) throws IOException {
    List<Runnable> heldBack = new CopyOnWriteArrayList<>();
    node.background = heldBack::add;
    one.log.endFileSoon();
    one.write(1, SIZE);
    Path whole = crash();
    Path bad = crash();
    heldBack.forEach(Runnable::run);
    node.background = Runnable::run;
    flip(bad, "<1:1:6>", 0);

    assertThat(entriesIn(whole, 1, 7)).isEqualTo(one.entries);
    if (isCommitted) {
      assertThatThrownBy(() -> entriesIn(bad, 1, 6)).matches(RedoTest::isDamage);
      assertThat(LogSurvey.of(bad.resolve("1/log")).end().lastIndex()).isEqualTo(7);
    } else {
      assertThat(entriesIn(bad, 1, 5)).isEqualTo(one.entries.subList(0, 5));
    }
  }

  @Test
  void entriesHaveBeenReplaced_theirRecordsInTheNodesLogDoNotBringThemBack() throws IOException {
    one.truncateFrom(5);
    one.write(2, SIZE);

    assertThat(entriesIn(crash(), 1, 5)).isEqualTo(one.entries);
  }

  @Test
  void anOperatorPutsAnotherDisksFolderInItsPlace_theNodesLogLeavesItAlone() throws IOException {
    Path crashed = crash();
    try (var other = new LoggingNode(root.resolve("other"))) {
      Log theirs = other.open(1, 0);
      theirs.write(7, SIZE, SIZE, SIZE);
      Folders.delete(crashed.resolve("1"));
      Files.move(other.copyTo(root.resolve("copied")).resolve("1"), crashed.resolve("1"));

      assertThat(entriesIn(crashed, 1, 3)).isEqualTo(theirs.entries);
    }
  }

  @Test
  void aUsersDataLookLikeARecord_itDoesNotCount() throws IOException {
    var forged = new Entry(7, 1, Entry.Kind.COMMAND, ByteString.copyFromUtf8("forged"));
    ByteBuffer record = ByteBuffer.allocate(100);
    new NodeRecord.Encoder().put(record, Long.MIN_VALUE, 1, 0, forged);
    for (int shift = 0; shift < Long.BYTES; shift++) {
      two.append(
          1, ByteString.copyFrom(new byte[shift]).concat(ByteString.copyFrom(record.array())));
    }
    two.write(1);

    assertThat(entriesIn(crash(), 1, 6)).isEqualTo(one.entries);
  }

  @Test
  void theFilesCannotBeCompleted_itStillShowsEveryEntry_butAcknowledgesNone() throws IOException {
    assumeThat(Path.of("/dev/full")).exists();
    Log three = node.open(3, 0);
    three.write(1, SIZE, SIZE);
    Path crashed = crash();
    Path file = Segments.fileIn(crashed.resolve("3/log"), 1);
    Files.delete(file);
    Files.createSymbolicLink(file, Path.of("/dev/full"));

    try (var restarted = new LoggingNode(crashed)) {
      Log log = restarted.open(3, 2);
      assertThat(log.entries).isEqualTo(three.entries);
      assertThat(log.log.read(1, 2, 1000)).isEqualTo(three.entries);
      assertThatThrownBy(log.log::requireSaved).matches(it -> !isDamage(it));
    }
    Files.delete(file);
    Files.createFile(file);
    assertThat(entriesIn(crashed, 3, 2)).isEqualTo(three.entries);
  }

  @Test
  void aClosedReplicaIsRead_itsLastEntriesShow_andNoFileChanges() throws IOException {
    Path crashed = crash();

    assertThat(new ClosedReplica(crashed.resolve("1")).entries())
        .isEqualTo(one.entries.stream().map(Entry::data).toList());
    assertThat(Tag.allIn(crashed.resolve("1"))).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void anyMixOfChangesAndCrashes_eachRestartHasJustWhatWasSynced(int seed) throws IOException {
    var random = new SplittableRandom(seed);
    List<List<Entry>> synced = List.of(one.entries, two.entries);
    for (int life = 0; life < 6; life++) {
      Path crashed = crash();
      node.close();
      node = new LoggingNode(crashed, random.nextBoolean(), Duration.ofHours(random.nextInt(2)));
      node.segmentBytes = 5000;
      List<Log> logs = new ArrayList<>();
      for (List<Entry> entries : synced) {
        logs.add(node.open(logs.size() + 1, entries.size()));
        assertThat(logs.getLast().entries).isEqualTo(entries);
      }
      for (int step = 0; step < 25; step++) {
        change(logs.get(random.nextInt(logs.size())), random);
      }
      node.awaitQuiet();
      synced = logs.stream().map(log -> log.entries).toList();
    }
  }

  private void change(Log log, SplittableRandom random) throws IOException {
    long term = log.entries.getLast().term();
    switch (random.nextInt(10)) {
      case 0 -> node.endLapAfter(Duration.ofSeconds(random.nextInt(1, 40)), log);
      case 1 -> {
        log.truncateFrom(Math.max(1, log.entries.size() - random.nextInt(6)));
        log.write(term + 1, SIZE);
      }
      case 2 -> log.write(term, random.nextInt(NodeWrite.BUFFER_BYTES));
      default -> log.write(term, random.ints(random.nextInt(1, 4), 0, 2000).toArray());
    }
    assertThat(log.log.read(1, log.entries.size(), Integer.MAX_VALUE)).isEqualTo(log.entries);
  }

  private Path crash() throws IOException {
    return node.copyTo(root.resolve("crash-" + ++crashes));
  }

  private static List<Entry> entriesIn(Path groups, int group, long committedIndex)
      throws IOException {
    try (var restarted = new LoggingNode(groups)) {
      return restarted.open(group, committedIndex).entries;
    }
  }

  /** Damages the node's log, so many bytes after the start of that text. */
  private static void flip(Path groups, String text, int distance) throws IOException {
    Path file = Folders.list(groups.resolve(NodeLog.FOLDER)).getFirst();
    byte[] bytes = Files.readAllBytes(file);
    assertThat(new String(bytes, ISO_8859_1)).containsOnlyOnce(text);
    bytes[new String(bytes, ISO_8859_1).indexOf(text) + distance] ^= 1;
    Files.write(file, bytes);
  }

  private static boolean isDamage(Throwable failure) {
    return failure instanceof DiskException disk && disk.isDamage();
  }
}
