package io.tenure.wire;

import java.util.List;

/**
 * The versions of all that nodes store and say to each other.
 *
 * <p>A build skips the fields that it does not know. So if a newer node used a new field while an
 * older one still ran, their replicas would differ, and nobody would notice. A cluster therefore
 * has one format, which is in its map and only rises. The coordinator raises it once every node
 * supports the next one. Until then a newer build writes and sends nothing that an older one would
 * misread, and afterwards the older one is refused.
 *
 * <p>To change a format or a protocol, add a constant here, make it {@link #NEWEST}, and use the
 * change only where the map, or the log entry that is being applied, has reached that constant.
 * Keep the code that reads what earlier formats have stored.
 */
public final class Formats {
  /** The format of a map, a log entry or a backup that names none. */
  public static final int FIRST = 1;

  /** Adds calls that are part of their turn, dead letters, and hashed marks of keys. */
  public static final int SECOND = 2;

  /** Adds standing heirs, moving shares, following homes, deploys and filed Yjs deletions. */
  public static final int THIRD = 3;

  /** The highest that this build supports. It is computed, so that no class inlines it. */
  public static final int NEWEST = List.of(FIRST, SECOND, THIRD).getLast();

  private Formats() {}

  /** The format that a protobuf field names. The field is 0 if it was left out. */
  public static int of(int field) {
    return Math.max(FIRST, field);
  }

  /** Tells an operator that something, such as "the backup", needs a later release. */
  public static String tooNew(String what, int format) {
    return "%s has format %d, and this build supports only formats up to %d. Use a later release"
        .formatted(what, format, NEWEST);
  }
}
