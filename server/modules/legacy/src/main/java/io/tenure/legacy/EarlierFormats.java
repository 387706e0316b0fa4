package io.tenure.legacy;

/**
 * What each earlier format did. A replica applies a log entry by the rules of that entry's format,
 * because its peers may have applied it before the upgrade.
 */
public final class EarlierFormats {
  /** That of 0476bc1, d105f5d5 and 0af4bc01. */
  public static final int FIRST = 1;

  /** That of 0.2.0. */
  public static final int SECOND = 2;

  /** That of 0.3.0. */
  public static final int THIRD = 3;

  /** That of 02eea3b8. */
  public static final int FOURTH = 4;

  private EarlierFormats() {}

  /** Whether a shard keeps the marks of opaque keys as hashes. */
  public static boolean hashesKeys(int format) {
    return format >= SECOND;
  }

  /** Whether a shard notes which results it has dropped, so that its key clock may go back. */
  public static boolean tracksDroppedKeys(int format) {
    return format >= FOURTH;
  }

  /** Whether a forwarding record names the move that left it. */
  public static boolean numbersForwards(int format) {
    return format >= THIRD;
  }

  /** Whether an arriving object's strikes keep their age. */
  public static boolean redatesStrikes(int format) {
    return format >= FOURTH;
  }

  /** Whether a shard refuses a move that would erase commits of the same name. */
  public static boolean guardsOwnCommits(int format) {
    return format >= FOURTH;
  }

  /** Whether a cluster had a secret behind its objects' random ids. */
  public static boolean hadIdSecret(int format) {
    return format >= THIRD;
  }
}
