package io.tenure.backup.open;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A place in the feed of one cluster: all changes up to this time have been read. */
record Cursor(String cluster, long time) {
  private static final Pattern FORM = Pattern.compile("([0-9]{1,19})@([0-9a-f-]{36})");

  static Optional<Cursor> parse(String text) {
    Matcher parts = FORM.matcher(text);
    return parts.matches()
        ? Optional.of(new Cursor(parts.group(2), Long.parseUnsignedLong(parts.group(1))))
            .filter(it -> it.time >= 0)
        : Optional.empty();
  }

  @Override
  public String toString() {
    return time + "@" + cluster;
  }
}
