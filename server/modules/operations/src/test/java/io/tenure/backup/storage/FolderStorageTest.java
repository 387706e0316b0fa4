package io.tenure.backup.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderStorageTest {
  @Test
  void oneFoldersNameBeginsAnothers_filesAreListedAsABucketWould(@TempDir Path folder)
      throws IOException {
    var storage = new FolderStorage(folder);
    List<String> names = List.of("s-1-b/x", "s-1.x", "s-1/x", "s-1/y/z", "s-10/x", "s-2/x", "t");
    for (String name : names) {
      storage.write(name, new byte[0]);
    }

    for (String after : List.of("", "s-1", "s-1-b/x", "s-1/x", "s-10", "s-10/x", "t")) {
      assertThat(storage.list("", after))
          .as("after '%s'", after)
          .extracting(BackupStorage.Listed::name)
          .isEqualTo(names.stream().filter(it -> it.compareTo(after) > 0).toList());
    }
  }
}
