package io.tenure.backup.archive;

import io.tenure.backup.storage.BackupStorage;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A backup of one shard, as the name of its header describes it. The header is written last.
 *
 * @param term as in {@link Segment}
 */
record Base(long term, long time) {
  static final String FOLDER = "bases/";

  /** Has a folder for each base's rows, which are a backup's files. */
  static final String ROWS = "rows/";

  private static final Pattern NAME = Pattern.compile(FOLDER + Times.IN_NAME + "-([0-9]{1,18})");

  static Optional<Base> of(BackupStorage.Listed file) {
    Matcher name = NAME.matcher(file.name());
    return name.matches()
        ? Optional.of(new Base(Long.parseLong(name.group(2)), Times.fromName(name.group(1))))
        : Optional.empty();
  }

  String name() {
    return FOLDER + Times.inName(time) + "-" + term;
  }

  /** That of its manifest. These sort as their times do. */
  String id() {
    return Times.inName(time).replace('.', '-') + "-" + term;
  }
}
