package io.tenure.backup.archive;

import io.tenure.backup.storage.BackupStorage;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One file of a shard's log, as its name describes it. It has every change after one time, up to
 * and including another. All replicas would write the same there, so files may overlap, and a
 * leader that has been replaced does no harm.
 *
 * @param term the shard's rounded term. A file goes on only from one with the same
 * @param bytes its size, or 0 if it has not been listed
 */
record Segment(long term, long from, long to, long bytes) {
  static final String FOLDER = "log/";

  private static final int HOUR_CHARS = "20270110T08".length();
  private static final Pattern NAME =
      Pattern.compile(FOLDER + "[0-9T]+/" + Times.IN_NAME + "-" + Times.IN_NAME + "-([0-9]{1,18})");

  static Optional<Segment> of(BackupStorage.Listed file) {
    Matcher name = NAME.matcher(file.name());
    return name.matches()
        ? Optional.of(
            new Segment(
                Long.parseLong(name.group(3)),
                Times.fromName(name.group(2)),
                Times.fromName(name.group(1)),
                file.bytes()))
        : Optional.empty();
  }

  /** Just the files that end after this time have names that sort after this one. */
  static String nameBefore(long time) {
    return startOfName(time + 1);
  }

  private static String startOfName(long to) {
    String end = Times.inName(to);
    return FOLDER + end.substring(0, HOUR_CHARS) + "/" + end;
  }

  String name() {
    return startOfName(to) + "-" + Times.inName(from) + "-" + term;
  }

  boolean goesOnFrom(long time) {
    return from <= time && time < to;
  }
}
