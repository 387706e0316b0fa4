package io.tenure.raft.log;

import java.security.SecureRandom;

/**
 * A number that all records of one use of a file have in common. The record at the file's start
 * shows it, so that a file needs no header.
 *
 * <p>It is random, because what lies behind the end of a reused file includes users' data, and a
 * user who could guess the number could leave something there that passes for a record.
 */
final class Generation {
  /** Of a file in the form of earlier releases, which is appended to and has no padding. */
  static final long OLD_FORM = 0;

  /** Of a file that has shown no record so far. */
  static final long UNKNOWN = 1;

  /** Of records that are sent to a peer, and belong to no file. */
  static final long NO_FILE = 2;

  private static final long REUSED_BIT = 1;
  private static final SecureRandom RANDOM = new SecureRandom();

  private Generation() {}

  /**
   * @param isReused whether the file has earlier contents
   */
  static long next(boolean isReused) {
    return (RANDOM.nextLong() & ~REUSED_BIT) | Long.MIN_VALUE | (isReused ? REUSED_BIT : 0);
  }

  static boolean isOfReusedFile(long generation) {
    return (generation & REUSED_BIT) != 0;
  }

  /** Whether each write to such a file ends with zeros up to the end of a block. */
  static boolean isPadded(long generation) {
    return generation != OLD_FORM && generation != UNKNOWN;
  }
}
