package io.tenure.raft.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tenure.kv.DiskException;
import io.tenure.kv.Folders;
import io.tenure.raft.FailureLatch;
import io.tenure.raft.ReplicaId;
import io.tenure.raft.core.Entry;
import io.tenure.raft.core.Voters;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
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
class LogFilesTest {
  private static final int SEGMENT_BYTES = 60;
  private static final int RECORD_BYTES = LogRecord.encode(data(1, 1)).length;

  @TempDir Path replica;
  private Path folder;
  private Path meta;
  private final List<Throwable> failures = new ArrayList<>();
  private final List<Runnable> background = new ArrayList<>();
  private long committedIndex;
  private LogFiles log;
  private final List<Entry> shown = new ArrayList<>();

  @BeforeEach
  void fill() throws IOException {
    folder = replica.resolve("log");
    meta = Files.createDirectory(replica.resolve("meta"));
    open();
    append(voters(1), data(2, 1));
    append(data(3, 1), voters(4));
    append(data(5, 1), data(6, 1));
  }

  @AfterEach
  void close() {
    log.close();
  }

  @Test
  void anEarlierProcessMayHaveFailedToSync_everyStartWritesTheNewestFileAgain() throws IOException {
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
      append(data(index, 1), data(index + 1, 1));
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
    assertThat(shown).filteredOn(Entry::namesVoters).endsWith(voters(4));
  }

  @Test
  void suffixIsTruncated_itsVotersGoWithIt() {
    log.truncateFrom(4);
    assertThat(read(6)).isNull();
    reopen();

    assertThat(lastIndex()).isEqualTo(3);
    assertThat(read(4)).isNull();
    assertThat(shown).filteredOn(Entry::namesVoters).endsWith(voters(1));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3, 4, 5})
  void suffixIsReplacedByOneEntry_noneOfTheOldOnesComesBack(long lastKept) {
    List<Entry> expected = new ArrayList<>(entries().subList(0, (int) lastKept));
    expected.add(data(lastKept + 1, 2));

    log.truncateFrom(lastKept + 1);
    append(expected.getLast());

    assertThat(entries()).isEqualTo(expected);
    reopen();
    assertThat(entries()).isEqualTo(expected);
  }

  @Test
  void prefixIsTruncated_filesWhollyWithinItGo_andTheRestStays() {
    log.dropBefore(4);
    background.forEach(Runnable::run);
    reopen();

    assertThat(entries()).containsExactly(data(3, 1), voters(4), data(5, 1), data(6, 1));
    assertThat(shown).filteredOn(Entry::namesVoters).endsWith(voters(4));
    assertThat(failures).isEmpty();
  }

  @Test
  void closedBeforeThePrefixIsDeleted_theNextStartKeepsItsFiles() {
    log.dropBefore(5);
    reopen();
    background.forEach(Runnable::run);
    reopen();

    assertThat(entries()).hasSize(6);
  }

  @Test
  void prefixReachesTheEnd_theLastFileGoesOnceAnotherHasBegun() {
    log.dropBefore(7);
    background.forEach(Runnable::run);
    append(data(7, 2));
    background.forEach(Runnable::run);
    reopen();

    assertThat(entries()).containsExactly(data(7, 2));
    assertThat(failures).isEmpty();
  }

  @Test
  void resetAndRestartedBeforeAnyAppend_itIsEmptyAtThatIndex() {
    log.restartAt(4);
    reopen();

    assertThat(log.firstIndex()).isEqualTo(4);
    assertThat(lastIndex()).isEqualTo(3);
    assertThat(shown).isEmpty();
  }

  @Test
  void newestFileIsCutAnywhere_andPaddedWithZeros_theWholeRecordsAreKept() throws IOException {
    Path newest = file(2);
    byte[] whole = Files.readAllBytes(newest);
    for (int keptBytes = 0; keptBytes < 2 * RECORD_BYTES; keptBytes++) {
      Files.write(
          newest, Arrays.copyOf(Arrays.copyOf(whole, keptBytes), keptBytes + keptBytes % 20));
      reopen();

      assertThat(lastIndex()).isEqualTo(keptBytes < RECORD_BYTES ? 4 : 5);
    }
  }

  @Test
  void anyByteOfARecordInTheNewestFileIsWrong_theLogEndsBeforeIt_forGood() throws IOException {
    Path newest = file(2);
    byte[] whole = Files.readAllBytes(newest);
    for (int at = 0; at < RECORD_BYTES; at++) {
      Files.write(newest, flipped(whole, at));
      reopen();
      assertThat(lastIndex()).isEqualTo(4);

      append(data(5, 2));
      reopen();
      assertThat(entries()).endsWith(voters(4), data(5, 2));
    }
  }

  @Test
  void olderFileIsDamagedOrMissing_itWillNotOpen() throws IOException {
    Path middle = file(1);
    Files.write(middle, flipped(Files.readAllBytes(middle), 20));
    assertThatThrownBy(this::reopen).matches(LogFilesTest::isDamage);

    Files.delete(middle);
    assertThatThrownBy(this::open).matches(LogFilesTest::isDamage);
  }

  @Test
  void entryDoesNotMatchItsChecksum_readingItThrows() throws IOException {
    Files.write(file(1), flipped(Files.readAllBytes(file(1)), 30));

    assertThatThrownBy(() -> read(3)).matches(LogFilesTest::isDamage);
  }

  @Test
  void diskRefusesAWrite_theFuseBlows_andNothingMoreIsWritten() throws IOException {
    Path obstacle = Files.createDirectory(folder.resolve("00000000000000000007.log"));
    append(data(7, 1));
    Files.delete(obstacle);
    append(data(7, 1));

    assertThat(failures).singleElement().matches(failure -> !isDamage(failure));
    reopen();
    assertThat(lastIndex()).isEqualTo(6);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void olderFilesAreGone_theTermBeforeTheLogIsStillKnown(long nextTerm) throws IOException {
    append(data(7, nextTerm));

    assertThat(termBeforeTheNewestFile()).isEqualTo(1);
  }

  @Test
  void aCheckpointHasReplacedTheLog_itsTermIsKnownBeforeTheLog() throws IOException {
    log.restartAt(21);
    log.append(3, List.of(data(21, 5)));

    assertThat(termBeforeTheNewestFile()).isEqualTo(3);
  }

  @Test
  void anEarlierVersionHasBegunAFileWithANewTerm_theNextStartNotesTheTermBefore()
      throws IOException {
    append(data(7, 2));
    Files.delete(Folders.list(meta).getFirst());

    reopen();

    assertThat(termBeforeTheNewestFile()).isEqualTo(1);
  }

  @Test
  void entriesOnBothSidesOfAFilesBeginningAreReplaced_theOldNoteDoesNotCount() throws IOException {
    append(data(7, 2));
    log.truncateFrom(6);
    append(data(6, 3));
    append(data(7, 3));

    assertThat(termBeforeTheNewestFile()).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({"7, 1", "8, 3", "9, 3", "10, 4"})
  void termsChangeWithinOneAppend_theTermOfADamagedEntryIsStillKnown(long index, long term)
      throws IOException {
    append(data(7, 1), data(8, 3), data(9, 3), data(10, 4), data(11, 7));

    assertThat(termToMatchOnceDamaged(index)).isEqualTo(term);
  }

  @Test
  void anAppendBeginsATermWithinAFile_theTermOfTheDamagedEntryBeforeIsKnown() throws IOException {
    append(data(7, 2));
    append(data(8, 3));

    assertThat(termToMatchOnceDamaged(7)).isEqualTo(2);
  }

  @Test
  void anEarlierVersionHasBegunATermWithinAFile_theNextStartNotesTheTermBefore()
      throws IOException {
    append(data(7, 2), data(8, 3));
    for (Path note : Folders.list(meta)) {
      Files.delete(note);
    }

    reopen();

    assertThat(termToMatchOnceDamaged(7)).isEqualTo(2);
  }

  @Test
  void aDamagedEntryHadReplacedAnother_aPeerThatHasTheOtherDoesNotMatch() throws IOException {
    append(data(7, 1), data(8, 2));
    log.truncateFrom(7);
    append(data(7, 3), data(8, 4));

    assertThat(termToMatchOnceDamaged(7)).isEqualTo(3);
  }

  @Test
  void prefixIsTruncated_theNotesOfItsTermsGoWhenTheNextFileBegins() throws IOException {
    append(data(7, 2), data(8, 3));
    append(data(9, 3), data(10, 4));
    log.dropBefore(9);
    background.forEach(Runnable::run);

    append(data(11, 4));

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
        .matches(LogFilesTest::isDamage);
  }

  @Test
  void anyByteOfACommittedRecordIsWrong_thatIsDamage_andReadersFindWhatFollowsAndCutNothing()
      throws IOException {
    committedIndex = 5;
    Path newest = file(2);
    byte[] whole = Files.readAllBytes(newest);
    for (int at = 0; at < RECORD_BYTES; at++) {
      Files.write(newest, flipped(whole, at));

      assertThatThrownBy(this::reopen).matches(LogFilesTest::isDamage);
      try (SetAsideLog setAside = SetAsideLog.open(folder, new PrecedingTerms(meta))) {
        assertThat(SetAsideLog.entriesIn(setAside.recordsAfter(5, 1), 5))
            .containsExactly(data(6, 1));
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
    var settings = new LogSettings(replica, SEGMENT_BYTES, () -> false);
    shown.clear();
    log = new LogFiles(settings, committedIndex, latch, background::add, shown::add);
  }

  private void append(Entry... entries) {
    Entry preceding = read(entries[0].index() - 1);
    log.append(preceding == null ? 0 : preceding.term(), List.of(entries));
  }

  private Entry read(long index) {
    try {
      return log.read(index);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private long lastIndex() {
    return log.nextIndex() - 1;
  }

  private List<Entry> entries() {
    return LongStream.range(log.firstIndex(), log.nextIndex()).mapToObj(this::read).toList();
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

  private static Entry data(long index, long term) {
    ByteBuffer data = ByteBuffer.allocate(20).putLong(index).putLong(term).putInt(-1).flip();
    return new Entry(index, term, Entry.Kind.COMMAND, ByteString.copyFrom(data));
  }

  private static Entry voters(long index) {
    return Entry.naming(Voters.of(List.of(new ReplicaId("a", 0))), index, 1);
  }
}
