package io.tenure.raft.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.conf.ConfigurationManager;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import io.tenure.kv.DiskException;
import io.tenure.kv.Folders;
import io.tenure.raft.FailureLatch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The log starts with entries 1 to 6, two to a file. Entries 1 and 4 name voters. */
class RaftLogTest {
  private static final int SEGMENT_BYTES = 60;
  private static final int RECORD_BYTES = LogRecord.OVERHEAD_BYTES + 20;

  @TempDir Path replica;
  private Path folder;
  private Path meta;
  private boolean isDirect = true;
  private final List<Throwable> failures = new ArrayList<>();
  private final List<Runnable> background = new ArrayList<>();
  private long committedIndex;
  private RaftLog log;
  private ConfigurationManager configurations;

  @BeforeEach
  void fill() throws IOException {
    folder = replica.resolve("log");
    meta = Files.createDirectory(replica.resolve("meta"));
    open();
    log.appendEntries(List.of(voters(1), data(2, 1)));
    log.appendEntries(List.of(data(3, 1), voters(4)));
    log.appendEntries(List.of(data(5, 1), data(6, 1)));
  }

  @AfterEach
  void close() {
    log.close();
  }

  @Test
  void anEarlierProcessMayHaveFailedToSync_everyStartWritesTheNewestFileAgain() throws IOException {
    isDirect = false;
    log.close();
    Path newest = Folders.list(folder).getLast();
    FileTime longAgo = FileTime.fromMillis(0);
    Files.setLastModifiedTime(newest, longAgo);

    reopen();

    assertThat(Files.getLastModifiedTime(newest)).isNotEqualTo(longAgo);
    assertThat(entries()).hasSize(6).endsWith(data(5, 1), data(6, 1));
  }

  @Test
  void logOfSmallFilesGrowsLong_itHasFewFiles() throws IOException {
    for (int index = 7; index < 2007; index += 2) {
      log.appendEntries(List.of(data(index, 1), data(index + 1, 1)));
    }

    reopen();

    assertThat(Folders.list(folder)).hasSizeLessThan(300);
    assertThat(entries()).hasSize(2006).endsWith(data(2006, 1));
  }

  @Test
  void restarted_everyEntryIsAsItWas() {
    reopen();

    assertThat(entries())
        .containsExactly(voters(1), data(2, 1), data(3, 1), voters(4), data(5, 1), data(6, 1));
    assertThat(configurations.getLastConfiguration().getId().getIndex()).isEqualTo(4);
  }

  @Test
  void suffixIsTruncated_itsVotersGoWithIt() {
    log.truncateSuffix(3);
    assertThat(log.getEntry(6)).isNull();
    reopen();

    assertThat(log.getLastLogIndex()).isEqualTo(3);
    assertThat(log.getEntry(4)).isNull();
    assertThat(configurations.getLastConfiguration().getId().getIndex()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3, 4, 5})
  void suffixIsReplacedByOneEntry_noneOfTheOldOnesComesBack(long lastKept) {
    List<LogEntry> expected = new ArrayList<>(entries().subList(0, (int) lastKept));
    expected.add(data(lastKept + 1, 2));

    log.truncateSuffix(lastKept);
    log.appendEntry(expected.getLast());

    assertThat(entries()).isEqualTo(expected);
    reopen();
    assertThat(entries()).isEqualTo(expected);
  }

  @Test
  void jraftRenumbersTheLastEntryAsItTruncates_aReadUnderWayDoesNotTakeItForAnother() {
    log.getEntry(6).getId().setIndex(3);

    assertThat(log.getEntry(3)).isEqualTo(data(3, 1));
  }

  @Test
  void prefixIsTruncated_filesWhollyWithinItGo_andTheRestStays() {
    log.truncatePrefix(4);
    background.forEach(Runnable::run);
    reopen();

    assertThat(entries()).containsExactly(data(3, 1), voters(4), data(5, 1), data(6, 1));
    assertThat(configurations.getLastConfiguration().getId().getIndex()).isEqualTo(4);
    assertThat(failures).isEmpty();
  }

  @Test
  void closedBeforeThePrefixIsDeleted_theNextStartKeepsItsFiles() {
    log.truncatePrefix(5);
    reopen();
    background.forEach(Runnable::run);
    reopen();

    assertThat(entries()).hasSize(6);
  }

  @ParameterizedTest
  @ValueSource(longs = {7, 8, 100})
  void prefixReachesTheEndOrBeyond_theLogGoesOnFromThere(long firstKept) {
    log.truncatePrefix(firstKept);
    background.forEach(Runnable::run);
    log.appendEntry(data(firstKept, 2));
    reopen();

    assertThat(entries()).endsWith(data(firstKept, 2)).doesNotContainNull();
    assertThat(failures).isEmpty();
  }

  @Test
  void resetAndRestartedBeforeAnyAppend_itIsEmptyAtThatIndex() {
    log.reset(4);
    reopen();

    assertThat(log.getFirstLogIndex()).isEqualTo(4);
    assertThat(log.getLastLogIndex()).isEqualTo(3);
    assertThat(configurations.getLastConfiguration().isEmpty()).isTrue();
  }

  @Test
  void newestFileIsCutAnywhere_andPaddedWithZeros_theWholeRecordsAreKept() throws IOException {
    Path newest = file(2);
    byte[] whole = Files.readAllBytes(newest);
    for (int keptBytes = 0; keptBytes < 2 * RECORD_BYTES; keptBytes++) {
      Files.write(
          newest, Arrays.copyOf(Arrays.copyOf(whole, keptBytes), keptBytes + keptBytes % 20));
      reopen();

      assertThat(log.getLastLogIndex()).isEqualTo(keptBytes < RECORD_BYTES ? 4 : 5);
    }
  }

  @Test
  void anyByteOfARecordInTheNewestFileIsWrong_theLogEndsBeforeIt_forGood() throws IOException {
    Path newest = file(2);
    byte[] whole = Files.readAllBytes(newest);
    for (int at = 0; at < RECORD_BYTES; at++) {
      Files.write(newest, flipped(whole, at));
      reopen();
      assertThat(log.getLastLogIndex()).isEqualTo(4);

      log.appendEntry(data(5, 2));
      reopen();
      assertThat(entries()).endsWith(voters(4), data(5, 2));
    }
  }

  @Test
  void olderFileIsDamagedOrMissing_itWillNotOpen() throws IOException {
    Path middle = file(1);
    Files.write(middle, flipped(Files.readAllBytes(middle), 20));
    assertThatThrownBy(this::reopen).matches(RaftLogTest::isDamage);

    Files.delete(middle);
    assertThatThrownBy(this::open).matches(RaftLogTest::isDamage);
  }

  @Test
  void entryDoesNotMatchItsChecksum_readingItBlowsTheFuse() throws IOException {
    Files.write(file(1), flipped(Files.readAllBytes(file(1)), 30));

    assertThat(log.getEntry(3)).isNull();
    assertThat(failures).singleElement().matches(RaftLogTest::isDamage);
  }

  @Test
  void diskRefusesAWrite_theFuseBlows_andNothingMoreIsWritten() throws IOException {
    Path obstacle = Files.createDirectory(folder.resolve("00000000000000000007.log"));
    log.appendEntry(data(7, 1));
    Files.delete(obstacle);
    log.appendEntry(data(7, 1));

    assertThat(failures).singleElement().matches(failure -> !isDamage(failure));
    reopen();
    assertThat(log.getLastLogIndex()).isEqualTo(6);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void olderFilesAreGone_theTermBeforeTheLogIsStillKnown(long nextTerm) throws IOException {
    log.appendEntry(data(7, nextTerm));

    assertThat(termBeforeTheNewestFile()).isEqualTo(1);
  }

  @Test
  void aCheckpointHasReplacedTheLog_itsTermIsKnownBeforeTheLog() throws IOException {
    log.checkpointLoaded(20, 3);
    log.reset(21);
    log.appendEntry(data(21, 5));

    assertThat(termBeforeTheNewestFile()).isEqualTo(3);
  }

  @Test
  void anEarlierVersionHasBegunAFileWithANewTerm_theNextStartNotesTheTermBefore()
      throws IOException {
    log.appendEntry(data(7, 2));
    Files.delete(Folders.list(meta).getFirst());

    reopen();

    assertThat(termBeforeTheNewestFile()).isEqualTo(1);
  }

  @Test
  void entriesOnBothSidesOfAFilesBeginningAreReplaced_theOldNoteDoesNotCount() throws IOException {
    log.appendEntry(data(7, 2));
    log.truncateSuffix(5);
    log.appendEntry(data(6, 3));
    log.appendEntry(data(7, 3));

    assertThat(termBeforeTheNewestFile()).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({"7, 1", "8, 3", "9, 3", "10, 4"})
  void termsChangeWithinOneAppend_theTermOfADamagedEntryIsStillKnown(long index, long term)
      throws IOException {
    log.appendEntries(List.of(data(7, 1), data(8, 3), data(9, 3), data(10, 4), data(11, 7)));

    assertThat(termToMatchOnceDamaged(index)).isEqualTo(term);
  }

  @Test
  void anAppendBeginsATermWithinAFile_theTermOfTheDamagedEntryBeforeIsKnown() throws IOException {
    log.appendEntry(data(7, 2));
    log.appendEntry(data(8, 3));

    assertThat(termToMatchOnceDamaged(7)).isEqualTo(2);
  }

  @Test
  void anEarlierVersionHasBegunATermWithinAFile_theNextStartNotesTheTermBefore()
      throws IOException {
    log.appendEntries(List.of(data(7, 2), data(8, 3)));
    for (Path note : Folders.list(meta)) {
      Files.delete(note);
    }

    reopen();

    assertThat(termToMatchOnceDamaged(7)).isEqualTo(2);
  }

  @Test
  void aDamagedEntryHadReplacedAnother_aPeerThatHasTheOtherDoesNotMatch() throws IOException {
    log.appendEntries(List.of(data(7, 1), data(8, 2)));
    log.truncateSuffix(6);
    log.appendEntries(List.of(data(7, 3), data(8, 4)));

    assertThat(termToMatchOnceDamaged(7)).isEqualTo(3);
  }

  @Test
  void prefixIsTruncated_theNotesOfItsTermsGoWhenTheNextFileBegins() throws IOException {
    log.appendEntries(List.of(data(7, 2), data(8, 3)));
    log.appendEntries(List.of(data(9, 3), data(10, 4)));
    log.truncatePrefix(9);
    background.forEach(Runnable::run);

    log.appendEntry(data(11, 4));

    assertThat(Folders.list(meta))
        .containsExactly(meta.resolve("entry-10-of-term-4-follows-term-3"));
  }

  @Test
  void anOlderFileIsDamaged_theLogThatIsSetAsideBeginsAfterIt() throws IOException {
    log.close();
    Files.write(file(1), flipped(Files.readAllBytes(file(1)), 30));

    try (SetAsideLog setAside = SetAsideLog.open(folder, new PrecedingTerms(meta))) {
      assertThat(List.of(setAside.firstIndex(), setAside.lastIndex())).containsExactly(4L, 6L);
    }
    assertThat(Folders.list(folder)).hasSize(3);
  }

  @Test
  void theNewestFileIsDamagedAsWellAsAnOlderOne_nobodyCanSayWhereTheLogEnded() throws IOException {
    log.close();
    for (Path file : List.of(file(1), file(2))) {
      byte[] bytes = Files.readAllBytes(file);
      Files.write(file, flipped(bytes, 60));
    }

    assertThatThrownBy(() -> SetAsideLog.open(folder, new PrecedingTerms(meta)))
        .matches(RaftLogTest::isDamage);
  }

  @Test
  void anyByteOfACommittedRecordIsWrong_thatIsDamage_andReadersFindWhatFollowsAndCutNothing()
      throws IOException {
    committedIndex = 5;
    Path newest = file(2);
    byte[] whole = Files.readAllBytes(newest);
    for (int at = 0; at < RECORD_BYTES; at++) {
      Files.write(newest, flipped(whole, at));

      assertThatThrownBy(this::reopen).matches(RaftLogTest::isDamage);
      try (SetAsideLog setAside = SetAsideLog.open(folder, new PrecedingTerms(meta))) {
        assertThat(SetAsideLog.entriesIn(setAside.recordsAfter(5, 1), 5))
            .containsExactly(RaftLog.fromJRaft(data(6, 1)));
      }
      assertThat(newest).hasBinaryContent(flipped(whole, at));
    }
  }

  private long termBeforeTheNewestFile() throws IOException {
    log.close();
    while (Folders.list(folder).size() > 1) {
      Files.delete(file(0));
    }
    try (SetAsideLog setAside = SetAsideLog.open(folder, new PrecedingTerms(meta))) {
      return setAside.termToMatchAt(setAside.firstIndex() - 1);
    }
  }

  /** The entry must be in the newest file, and not its last. */
  private long termToMatchOnceDamaged(long index) throws IOException {
    Path newest = Folders.list(folder).getLast();
    long firstIndex = Segments.firstIndexOf(newest).orElseThrow();
    byte[] bytes = Files.readAllBytes(newest);
    log.close();
    Files.write(newest, flipped(bytes, (int) ((index - firstIndex + 1) * RECORD_BYTES - 1)));
    try (SetAsideLog setAside = SetAsideLog.open(folder, new PrecedingTerms(meta))) {
      assertThat(setAside.firstIndex()).isEqualTo(index + 1);
      return setAside.termToMatchAt(index);
    }
  }

  private void reopen() {
    log.close();
    open();
  }

  private void open() {
    FailureLatch latch = new FailureLatch(failures::add);
    GroupCommit syncs =
        new GroupCommit(latch, Thread::startVirtualThread, () -> false, Duration.ZERO);
    log =
        new RaftLog(
new LogSettings(replica, SEGMENT_BYTES, () -> false, path -> isDirect && BlockWriter.canBeDirect(path), System::nanoTime),
            committedIndex,
            latch,
            background::add,
            syncs, () -> 0);
    configurations = new ConfigurationManager();
    LogStorageOptions options = new LogStorageOptions();
    options.setConfigurationManager(configurations);
    log.init(options);
  }

  private List<LogEntry> entries() {
    return LongStream.rangeClosed(log.getFirstLogIndex(), log.getLastLogIndex())
        .mapToObj(log::getEntry)
        .toList();
  }

  private Path file(int number) throws IOException {
    return Folders.list(folder).get(number);
  }

  private static boolean isDamage(Throwable failure) {
    return failure instanceof DiskException disk && disk.isDamage();
  }

  private static byte[] flipped(byte[] bytes, int at) {
    byte[] copy = bytes.clone();
    copy[at] ^= (byte) 0x81;
    return copy;
  }

  private static LogEntry data(long index, long term) {
    LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
    entry.setId(new LogId(index, term));
    entry.setData(ByteBuffer.allocate(20).putLong(index).putLong(term).putInt(-1).flip());
    return entry;
  }

  private static LogEntry voters(long index) {
    LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_CONFIGURATION);
    entry.setId(new LogId(index, 1));
    entry.setPeers(List.of(new PeerId("a", 1)));
    return entry;
  }
}
