package io.tenure.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.kv.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The first sector of one of the files of b cannot be read. */
class BadSectorsTest extends GroupTestBase {
  @ParameterizedTest
  @CsvSource({"log, .log", "meta, vote", "table, .sst", "table, MANIFEST"})
  void sectorFailsForGood_theReplicaMendsThatFile_andKeepsTheOriginal(String folder, String name)
      throws IOException {
    Path file = stopWithFile(folder, name);
    byte[] original = Files.readAllBytes(file);

    assertThat(replaceFilesWhile(file, () -> true)).contains(file);
    assertThat(Files.readAllBytes(file)).hasSameSizeAs(original).isNotEqualTo(original);
    group.start("b");

    group.write("a", 1);
    group.awaitAllSavedOn("b");
    assertThat(Folders.list(ReplicaFolders.unreadable(group.folder("b"))))
        .anySatisfy(kept -> assertThat(kept).hasBinaryContent(original));
  }

  @Test
  void sectorCanBeReadAgainOnceTheDiskTakesWrites_nothingIsReplaced() throws IOException {
    Path file = stopWithFile("log", ".log");
    byte[] original = Files.readAllBytes(file);
    Path copy = group.folder("b").resolve("readable.next");

    assertThat(replaceFilesWhile(file, () -> copy.toFile().length() == 0)).isEmpty();

    assertThat(file).hasBinaryContent(original);
    assertThat(copy).doesNotExist();
  }

  private Path stopWithFile(String folder, String name) throws IOException {
    group.write("a", 3);
    group.awaitAllSavedOn("b");
    group.flushTable("b");
    group.stop("b");
    return Folders.list(group.folder("b").resolve(folder)).stream()
        .filter(it -> it.getFileName().toString().contains(name))
        .findFirst()
        .orElseThrow();
  }

  /** An open file is known by its length. */
  private List<Path> replaceFilesWhile(Path bad, BooleanSupplier fails) throws IOException {
    long length = Files.size(bad);
    BadSectors.Reader disk =
        (file, offset, bytes) -> {
          if (file.length() == length && offset == 0 && fails.getAsBoolean()) {
            throw new IOException("Input/output error");
          }
          file.seek(offset);
          file.readFully(bytes);
        };
    return new BadSectors(group.folder("b"), disk).replaceFiles();
  }
}
