package io.tenure.wire;

import java.util.HexFormat;

/**
 * A socket's id starts with a hash of the lane that it is on, and the rest is random. So an owner
 * can send to one socket without a table of them all, and without sending to every lane.
 */
public final class SocketIds {
  private static final int RANDOM_BITS = 48;

  private SocketIds() {}

  public static long create(Address lane, long random) {
    return (long) tagOf(lane) << RANDOM_BITS | random >>> (Long.SIZE - RANDOM_BITS);
  }

  public static String format(long id) {
    return HexFormat.of().toHexDigits(id);
  }

  /** Whether {@link #format} could have made this. */
  public static boolean isWellFormed(String id) {
    return id.length() == 2 * Long.BYTES && id.chars().allMatch(HexFormat::isHexDigit);
  }

  /** The reverse of {@link #format}, or 0 for any other text. */
  public static long parseOrZero(String id) {
    boolean isId = id.length() == 2 * Long.BYTES;
    for (int i = 0; isId && i < id.length(); i++) {
      isId = HexFormat.isHexDigit(id.charAt(i));
    }
    return isId ? HexFormat.fromHexDigitsToLong(id) : 0;
  }

  /** The start of every id on this lane. Now and then two lanes have the same. */
  public static String prefixOf(Address lane) {
    return HexFormat.of().toHexDigits(tagOf(lane));
  }

  private static short tagOf(Address lane) {
    return (short) Hashes.mix(Hashes.of(lane.node()) + lane.mailbox());
  }
}
