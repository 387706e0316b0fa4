package io.tenure.backup.archive;

import io.tenure.backup.BackupException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Deletes the files that no moment from this time on needs. */
record Pruning(Archiver archiver, long oldestKept) {
  void run(ShardFiles own, List<Base> bases) throws BackupException, IOException {
    Optional<Base> kept =
        bases.reversed().stream().filter(it -> it.time() <= oldestKept).findFirst();
    if (kept.isPresent()) {
      deleteBefore(own, kept.get());
    }
    if (archiver.looksAfterRetired(archiver.map())) {
      Archive archive = archiver.archive();
      for (Map.Entry<Integer, Long> retired : archive.roster().retired().entrySet()) {
        if (retired.getValue() <= oldestKept) {
          deleteBefore(archive.shard(retired.getKey()), new Base(0, oldestKept));
        }
      }
    }
  }

  /** The headers go first, so that no base is ever there in part. */
  private static void deleteBefore(ShardFiles files, Base kept) throws IOException {
    deleteBelow(files, Base.FOLDER, Base.FOLDER + Times.inName(kept.time()));
    deleteBelow(files, Base.ROWS, Base.ROWS + kept.id());
    deleteBelow(files, Segment.FOLDER, Segment.nameBefore(kept.time()));
    deleteBelow(files, Removals.FOLDER, Removals.FOLDER + Times.inName(kept.time()));
    deleteBelow(files, ShardFiles.GAPS, ShardFiles.GAPS + Times.inName(kept.time()));
  }

  private static void deleteBelow(ShardFiles files, String folder, String end) throws IOException {
    files.storage.visit(
        folder,
        "",
        file -> {
          boolean isOld = file.name().compareTo(end) < 0;
          if (isOld) {
            files.storage.delete(file.name());
          }
          return isOld;
        });
  }
}
