package io.tenure.kv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.TableProperties;

/** Each commit here has a row of state and a key's result, and both hold the commit's index. */
class SortedRunTest {
  private static final byte[] STATE = {'l'};
  private static final byte[] ALONE = {};

  @TempDir Path folder;
  private Path table;
  private Rocks rocks;

  @BeforeEach
  void writeTheFirstCommit() {
    rocks = new Rocks(folder, 8 << 20);
    table = folder.resolve("table");
    try (Database database = open()) {
      database.writeToFiles(commit(1));
    }
  }

  @AfterEach
  void close() {
    rocks.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"run-unfinished", "run-after-0", "run-after-2"})
  void aRunIsUnfinishedOrFollowsAnotherCommit_itIsDeletedUnread(String name) throws IOException {
    leaveTheSecondCommitIn(name);

    assertOpensAt(1);
  }

  @Test
  void aCrashComesJustAfterARunIsCommitted_allOfItIsTakenIn() throws IOException {
    leaveTheSecondCommitIn("run-after-1");

    assertOpensAt(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFailureComesBetweenTwoFamilies_noCheckpointIsMade_andTheNextStartTakesTheRest(
      boolean isTheFirstFileStillThere) throws IOException {
    Path run = leaveTheSecondCommitIn("run-after-1");
    byte[] lastFile = Files.readAllBytes(run.resolve("default"));
    Path firstFile = Files.createLink(folder.resolve("kept"), run.resolve("expiring-1"));
    Files.write(run.resolve("default"), new byte[lastFile.length]);
    try (Database database = rocks.openTable(table)) {
      assertThatExceptionOfType(DiskException.class)
          .isThrownBy(database::recover)
          .matches(DiskException::isDamage);
      assertThat(run.resolve("expiring-1")).doesNotExist();
      assertThatExceptionOfType(DiskException.class)
          .isThrownBy(() -> database.checkpoint(folder.resolve("checkpoint")));
    }

    Files.write(run.resolve("default"), lastFile);
    if (isTheFirstFileStillThere) {
      Files.move(firstFile, run.resolve("expiring-1"));
    }

    assertOpensAt(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"expiring-1", "default"})
  void theDiskCannotSayWhetherAFileOfARunIsThere_theRunIsKeptForTheNextStart(String name)
      throws IOException {
    Path file = leaveTheSecondCommitIn("run-after-1").resolve(name);
    Path kept = Files.move(file, folder.resolve("kept"));
    Files.createSymbolicLink(file, file);
    try (Database database = rocks.openTable(table)) {
      assertThatExceptionOfType(DiskException.class).isThrownBy(database::recover);
    }

    Files.delete(file);
    Files.move(kept, file);

    assertOpensAt(2);
  }

  @Test
  void theManifestIsCutAnywhereInTwoRuns_theTableIsRefused_orHasWholeCommits() throws IOException {
    long firstCut;
    Path manifest;
    try (Database database = open()) {
      manifest = table.resolve(Files.readString(table.resolve("CURRENT")).strip());
      firstCut = Files.size(manifest);
      database.writeToFiles(commit(2));
      database.writeToFiles(commit(3));
    }
    byte[] whole = Files.readAllBytes(manifest);

    for (int cut = (int) firstCut; cut < whole.length; cut += 40) {
      Path copy = Files.createDirectory(folder.resolve("cut-" + cut));
      for (Path file : Folders.list(table)) {
        Files.copy(file, copy.resolve(file.getFileName()));
      }
      Files.write(copy.resolve(manifest.getFileName()), Arrays.copyOf(whole, cut));
      try (Database database = rocks.openTable(copy)) {
        database.recover();
        int index = (int) RocksTable.number(database.get(RocksTable.APPLIED_KEY));
        assertThat(database.get(result(index + 1))).as("cut at " + cut).isNull();
      } catch (DiskException e) {
        assertThat(e).matches(DiskException::isDamage);
      }
    }
    assertOpensAt(3);
  }

  @Test
  void aRunFailsBeforeItIsCommitted_itGivesItsSpaceBackAtOnce() throws IOException {
    try (Database database = open()) {
      Path obstacle = Files.createDirectories(table.resolve("run-after-1/taken")).getParent();

      assertThatExceptionOfType(DiskException.class)
          .isThrownBy(() -> database.writeToFiles(commit(2)));

      assertThat(Folders.list(table)).filteredOn(Files::isDirectory).containsExactly(obstacle);
    }
    assertOpensAt(1);
  }

  @Test
  void aRunFollowsAWriteToTheMemtables_theFilesHaveBoth() throws RocksDBException {
    try (Database database = open()) {
      database.write(commit(2));
      var withoutAResult = new WriteBuffer();
      withoutAResult.add(RocksTable.APPLIED_KEY, ALONE, number(3));
      database.writeToFiles(withoutAResult);

      try (Database files = rocks.openTableToRead(table)) {
        assertThat(files.get(RocksTable.APPLIED_KEY)).isEqualTo(number(3));
        assertThat(files.get(result(2))).isEqualTo(number(2));
      }
    }
  }

  @Test
  void aRunDeletesARangeAndWritesInIt_onlyTheEarlierRowsGo_afterAMergeToo() {
    try (Database database = open()) {
      var buffer = new WriteBuffer();
      buffer.add(new byte[] {'m'}, ALONE, number(2));
      buffer.deleteRange(STATE, new byte[] {'z'});
      buffer.add(new byte[] {'n'}, ALONE, number(2));
      addExpiring(buffer, result(2), number(2));
      database.writeToFiles(buffer);

      for (int merges = 0; merges < 2; merges++) {
        assertThat(database.get(STATE)).isNull();
        assertThat(database.get(result(1))).isNull();
        assertThat(database.get(new byte[] {'m'})).isNull();
        assertThat(database.get(new byte[] {'n'})).isEqualTo(number(2));
        assertThat(database.get(result(2))).isEqualTo(number(2));
        assertThat(database.runs().tryToMergeAll()).isTrue();
      }
    }
  }

  @Test
  void aRunsFiles_haveTheFiltersAndCompressionOfFlushedOnes() throws IOException {
    try (Database database = open()) {
      database.write(commit(2));
      database.flush();
    }

    List<Path> files = tableFiles();
    assertThat(files).hasSize(4);
    assertThat(files.stream().map(SortedRunTest::settingsOf).distinct()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aRunsFileIsDamaged_theTableIsRefused(int number) throws IOException {
    Path file = tableFiles().get(number);
    byte[] bytes = Files.readAllBytes(file);
    bytes[10] ^= 1;
    Files.write(file, bytes);

    assertThatExceptionOfType(DiskException.class)
        .isThrownBy(() -> RocksTable.verify(rocks, table))
        .matches(DiskException::isDamage);
  }

  private List<Path> tableFiles() throws IOException {
    return Folders.list(table).stream().filter(it -> it.toString().endsWith(".sst")).toList();
  }

  private static List<Object> settingsOf(Path file) {
    try (var options = new Options();
        var reader = new SstFileReader(options)) {
      reader.open(file.toString());
      TableProperties found = reader.getTableProperties();
      return List.of(
          found.getCompressionName(),
          found.getFilterPolicyName(),
          found.getPrefixExtractorName(),
          found.getFormatVersion(),
          found.getIndexPartitions());
    } catch (RocksDBException e) {
      throw DiskException.of(e);
    }
  }

  private void assertOpensAt(int index) throws IOException {
    try (Database database = open()) {
      assertThat(database.get(RocksTable.APPLIED_KEY)).isEqualTo(number(index));
      assertThat(database.get(STATE)).isEqualTo(number(index));
      assertThat(database.get(result(index))).isEqualTo(number(index));
      assertThat(database.get(result(index + 1))).isNull();
    }
    assertThat(Folders.list(table)).noneMatch(Files::isDirectory);
  }

  private Path leaveTheSecondCommitIn(String name) throws IOException {
    Path run = Files.createDirectory(table.resolve(name));
    writeFile(run.resolve("expiring-1"), /* isExpiring= */ true, result(2));
    writeFile(run.resolve("default"), /* isExpiring= */ false, RocksTable.APPLIED_KEY, STATE);
    return run;
  }

  private static void writeFile(Path path, boolean isExpiring, byte[]... keys) {
    try (var file = new TableFileWriter()) {
      file.open(path, Rocks.fileSettings(isExpiring));
      for (byte[] key : keys) {
        file.put(Cursor.join(key, number(2)), 0, key.length, key.length + Long.BYTES);
      }
      file.finish();
    }
  }

  private Database open() {
    Database database = rocks.openTable(table);
    database.recover();
    return database;
  }

  private static WriteBuffer commit(int index) {
    var buffer = new WriteBuffer();
    buffer.add(STATE, ALONE, number(index));
    addExpiring(buffer, result(index), number(index));
    buffer.add(RocksTable.APPLIED_KEY, ALONE, number(index));
    return buffer;
  }

  private static byte[] result(int index) {
    return new byte[] {'r', (byte) index};
  }

  private static byte[] number(int index) {
    return new byte[] {0, 0, 0, 0, 0, 0, 0, (byte) index};
  }

  static void addExpiring(WriteBuffer buffer, byte[] key, byte[] value) {
    Row row = new Row().add(key).shareValue(value);
    row.isExpiring = true;
    buffer.add(row);
  }
}
