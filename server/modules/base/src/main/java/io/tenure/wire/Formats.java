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
 *
 * <p>This build shares no cluster with one that lacks {@link #OLDEST_SERVED}, and serves nothing
 * until its cluster has that format. So no code asks for a format up to that one. What reads the
 * data of earlier formats is in the packages named {@code legacy}.
 */
public final class Formats {
  /** The format of a map, a log entry or a backup that names none. */
  public static final int FIRST = 1;

  /** A cluster reaches it only by stopping all its nodes. See docs/upgrading.md. */
  public static final int OLDEST_SERVED = 5;

  /** A cluster of the format before it reaches it node by node, without a stop. */
  public static final int SIXTH = 6;

  /** The highest that this build supports. It is computed, so that no class inlines it. */
  public static final int NEWEST = List.of(OLDEST_SERVED, SIXTH).getLast();

  private Formats() {}

  /** The format that a protobuf field names. The field is 0 if it was left out. */
  public static int of(int field) {
    return Math.max(FIRST, field);
  }

  /** Whether the map's cluster has a format in which this build runs shards and objects. */
  public static boolean isServed(ClusterMapOrBuilder map) {
    return map.getFormat() >= OLDEST_SERVED;
  }

  /** Tells an operator that something, such as "the backup", needs a later release. */
  public static String tooNew(String what, int format) {
    return "%s has format %d, and this build supports only formats up to %d. Use a later release"
        .formatted(what, format, NEWEST);
  }
}
