package io.tenure.backup.archive;

import io.tenure.backup.BackupException;
import io.tenure.backup.Selection;
import io.tenure.wire.ObjectNames;
import io.tenure.wire.RemovedHistory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The objects whose history up to some time has been taken out of a shard's files, or is being. Any
 * thread may read it.
 *
 * @param prefixes for each jurisdiction into which objects have gone, that time
 */
record Removals(Map<String, Erasure> erased, Map<String, Long> prefixes) {
  /** Each file here has that time for its name, and a {@code RemovedHistory}. */
  static final String FOLDER = "removed/";

  /**
   * @param count how often the object had been erased, or 0 if a mark of format 5 does not say
   */
  record Erasure(long count, long until) {
    boolean isCounted() {
      return count != 0;
    }

    private Erasure and(Erasure other) {
      return new Erasure(
          isCounted() && other.isCounted() ? Math.max(count, other.count) : 0,
          Math.max(until, other.until));
    }
  }

  static Removals none() {
    return new Removals(new HashMap<>(), new HashMap<>());
  }

  /** Those that concern a moment, because they were made after it. */
  static Removals after(long time, ShardFiles files) throws BackupException, IOException {
    List<String> names = new ArrayList<>();
    files.storage.visit(FOLDER, FOLDER + Times.inName(time), file -> names.add(file.name()));
    Removals all = none();
    for (String name : names) {
      Optional<byte[]> file = name.endsWith("Z") ? files.storage.read(name) : Optional.empty();
      if (file.isPresent()) {
        all.add(
            Sealed.read(files.pathOf(name), file.get(), RemovedHistory.parser()),
            Times.fromName(name.substring(FOLDER.length())));
      }
    }
    return all;
  }

  void add(RemovedHistory mark, long until) {
    for (int i = 0; i < mark.getErasedCount(); i++) {
      long count = i < mark.getErasuresCount() ? mark.getErasures(i) : 0;
      erased.merge(mark.getErased(i), new Erasure(count, until), Erasure::and);
    }
    mark.getPrefixesList().forEach(it -> prefixes.merge(it, until, Math::max));
  }

  /** Moves those of these that the others have too into the result, with the others' times. */
  Removals takeCoveredBy(Removals others) {
    Removals covered = none();
    for (Map.Entry<String, Erasure> each : erased.entrySet()) {
      Erasure other = others.erased.get(each.getKey());
      if (other != null && other.isCounted() && other.count() >= each.getValue().count()) {
        covered.erased.put(each.getKey(), other);
      }
    }
    prefixes.keySet().stream()
        .filter(others.prefixes::containsKey)
        .forEach(it -> covered.prefixes.put(it, others.prefixes.get(it)));
    erased.keySet().removeAll(covered.erased.keySet());
    prefixes.keySet().removeAll(covered.prefixes.keySet());
    return covered;
  }

  RemovedHistory toMark() {
    RemovedHistory.Builder mark = RemovedHistory.newBuilder().addAllPrefixes(prefixes.keySet());
    erased.forEach((object, erasure) -> mark.addErased(object).addErasures(erasure.count()));
    return mark.build();
  }

  boolean isEmpty() {
    return erased.isEmpty() && prefixes.isEmpty();
  }

  /** Nothing after this time is removed. */
  long end() {
    return Math.max(
        erased.values().stream().mapToLong(Erasure::until).max().orElse(0),
        prefixes.values().stream().max(Long::compare).orElse(0L));
  }

  /** Up to when its history is removed because it has gone into a jurisdiction, or else 0. */
  long leftUntil(String object) {
    for (Map.Entry<String, Long> each : prefixes.entrySet()) {
      if (ObjectNames.hasPrefix(object, each.getKey())) {
        return each.getValue();
      }
    }
    return 0;
  }

  boolean includes(String object) {
    return erased.containsKey(object) || leftUntil(object) != 0;
  }

  /** One that has at least these objects. */
  Selection selection() {
    return prefixes.isEmpty() ? Selection.of(erased.keySet()) : Selection.EVERYTHING;
  }
}
