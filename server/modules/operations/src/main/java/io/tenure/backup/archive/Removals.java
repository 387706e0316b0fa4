package io.tenure.backup.archive;

import static java.util.stream.Collectors.toSet;

import io.tenure.backup.BackupException;
import io.tenure.backup.Selection;
import io.tenure.store.shard.history.Scrub;
import io.tenure.wire.Change;
import io.tenure.wire.ObjectNames;
import io.tenure.wire.ObjectPiece;
import io.tenure.wire.RemovedHistory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The objects whose history before some time has been taken out of a shard's files, or is being.
 * Any thread may use it.
 */
record Removals(Set<String> erased, List<String> prefixes) {
  /** Each file here has a time for its name, and a {@code RemovedHistory}. */
  static final String FOLDER = "removed/";

  static Removals of(List<RemovedHistory> marks) {
    return new Removals(
        marks.stream().flatMap(it -> it.getErasedList().stream()).collect(toSet()),
        marks.stream().flatMap(it -> it.getPrefixesList().stream()).distinct().toList());
  }

  /** Those that concern a moment, because they were made after it. */
  static Removals after(long time, ShardFiles files) throws BackupException, IOException {
    List<String> names = new ArrayList<>();
    files.storage.visit(FOLDER, FOLDER + Times.inName(time), file -> names.add(file.name()));
    List<RemovedHistory> marks = new ArrayList<>();
    for (String name : names) {
      Optional<byte[]> file = name.endsWith("Z") ? files.storage.read(name) : Optional.empty();
      if (file.isPresent()) {
        marks.add(Sealed.read(files.pathOf(name), file.get(), RemovedHistory.parser()));
      }
    }
    return of(marks);
  }

  /** Whether the object has gone into a jurisdiction, and is not erased. */
  boolean hasLeft(String object) {
    return prefixes.stream().anyMatch(prefix -> ObjectNames.hasPrefix(object, prefix));
  }

  boolean includes(String object) {
    return erased.contains(object) || (!prefixes.isEmpty() && hasLeft(object));
  }

  /** One that has at least these objects. */
  Selection selection() {
    return prefixes.isEmpty() ? Selection.of(erased) : Selection.EVERYTHING;
  }

  Change from(Change change) {
    return !change.hasShard() && includes(change.getObject()) ? Scrub.of(change) : change;
  }

  ObjectPiece from(ObjectPiece piece) {
    return includes(piece.getObject()) ? Scrub.of(piece) : piece;
  }
}
