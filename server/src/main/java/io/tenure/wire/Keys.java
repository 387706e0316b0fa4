package io.tenure.wire;

import java.util.HexFormat;

/** Idempotency keys. A UUIDv7 carries the time at which it was made; any other key is opaque. */
public final class Keys {
  public static final long NO_TIME = -1;

  /** A host may look up a result of this size without setting room aside for it. */
  public static final int TINY_RESULT_BYTES = 1 << 10;

  private static final String SHAPE = "xxxxxxxx-xxxx-7xxx-Vxxx-xxxxxxxxxxxx";
  private static final int END_OF_TIME = 13;

  /** By position and character. Every write's key is read several times, on every replica. */
  private static final boolean[][] FITS =
      SHAPE.chars().mapToObj(Keys::charactersFor).toArray(boolean[][]::new);

  private Keys() {}

  /** The key's time in milliseconds since 1970, or {@link #NO_TIME}. */
  public static long timeOf(String key) {
    if (key.length() != SHAPE.length()) {
      return NO_TIME;
    }
    long millis = 0;
    for (int i = 0; i < key.length(); i++) {
      char actual = key.charAt(i);
      if (actual > 127 || !FITS[i][actual]) {
        return NO_TIME;
      }
      if (i < END_OF_TIME && actual != '-') {
        millis = millis << 4 | HexFormat.fromHexDigit(actual);
      }
    }
    return millis;
  }

  /** Whether a call that was recorded with this outcome may be made again under its key. */
  public static boolean leavesKeyFree(Status outcome) {
    return switch (outcome) {
      case BAD_REQUEST, UNKNOWN_METHOD, OVERLOADED, CALLEE_TIMED_OUT -> true;
      default -> false;
    };
  }

  private static boolean[] charactersFor(int symbol) {
    String allowed =
        switch (symbol) {
          case 'x' -> "0123456789abcdefABCDEF";
          case 'V' -> "89abAB";
          default -> Character.toString(symbol);
        };
    boolean[] fits = new boolean[128];
    allowed.chars().forEach(character -> fits[character] = true);
    return fits;
  }
}
