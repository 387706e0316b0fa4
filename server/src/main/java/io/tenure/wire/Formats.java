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
 * <p>Nodes of the releases before 0af4bc01 are refused, but their data counts as {@link #FIRST} and
 * must still open. These are the places that read it:
 *
 * <ul>
 *   <li>{@code StoredJson}: values that 0476bc1 stored as JSON;
 *   <li>{@code TypeFingerprint}: maps whose fingerprint d105f5d5 recorded;
 *   <li>{@code UnnamedSubclasses} and {@code WholeReading}: effects and JSON without the names of
 *       their subclasses;
 *   <li>{@code CallerKeys}, {@code Fingerprints}, {@code KeptAnswers} and {@code KeyClockLag}: key
 *       records without a marker, an unordered fingerprint or a lasting copy;
 *   <li>{@code Layout}, {@code OperatorRequests} and {@code Membership}: cluster maps with an
 *       unfounded partition, an unlisted removal or a malformed address;
 *   <li>{@code RaftLog}: log files without a note of the term before them;
 *   <li>{@code Yjs}: documents without a recorded life.
 * </ul>
 */
public final class Formats {
  /** The format of a map, a log entry or a backup that names none. */
  public static final int FIRST = 1;

  /** Adds calls that are part of their turn, dead letters, and hashed marks of keys. */
  public static final int SECOND = 2;

  /** Adds standing heirs, moving shares, following homes, deploys and filed Yjs deletions. */
  public static final int THIRD = 3;

  /** Adds what docs/upgrading.md lists for format 4. */
  public static final int FOURTH = 4;

  /** The highest that this build supports. It is computed, so that no class inlines it. */
  public static final int NEWEST = List.of(FIRST, SECOND, THIRD, FOURTH).getLast();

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
