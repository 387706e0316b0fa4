package io.tenure.wire;

import java.util.Arrays;
import java.util.HexFormat;

/** Idempotency keys. A UUIDv7 carries the time at which it was made; any other key is opaque. */
public final class Keys {
  public static final long NO_TIME = -1;

  /** A host may look up a result of this size without setting room aside for it. */
  public static final int TINY_RESULT_BYTES = 1 << 10;

  private static final String SHAPE = "xxxxxxxx-xxxx-7xxx-Vxxx-xxxxxxxxxxxx";
  private static final int SAVED_WORK_LENGTH = 32;
  private static final int FIRST_DASH = 8;
  private static final int END_OF_TIME = 13;

  private static final byte UNFIT = -1;
  private static final int ASCII = 128;

  /**
   * By position and character: a digit's value, 0 for a dash, or {@link #UNFIT}. Every write's key
   * is read several times on every replica, and a branch on random digits is mostly mispredicted.
   */
  private static final byte[] VALUES = values();

  private Keys() {}

  /** Whether it looks like the key of a call that an alarm, a hook or a message has made. */
  public static boolean mayBeOfSavedWork(String key) {
    return key.length() == SAVED_WORK_LENGTH && key.chars().allMatch(HexFormat::isHexDigit);
  }

  /** The key's time in milliseconds since 1970, or {@link #NO_TIME}. */
  public static long timeOf(String key) {
    if (key.length() != SHAPE.length()) {
      return NO_TIME;
    }
    long millis = 0;
    for (int i = 0; i < key.length(); i++) {
      char actual = key.charAt(i);
      byte value = actual < ASCII ? VALUES[i * ASCII + actual] : UNFIT;
      if (value == UNFIT) {
        return NO_TIME;
      }
      if (i < END_OF_TIME && i != FIRST_DASH) {
        millis = millis << 4 | value;
      }
    }
    return millis;
  }

  /** Whether a call that was recorded with this outcome may be made again under its key. */
  public static boolean leavesKeyFree(Status outcome) {
    return switch (outcome) {
      case BAD_REQUEST, UNKNOWN_METHOD, OVERLOADED, CALLEE_TIMED_OUT, CYCLE -> true;
      default -> false;
    };
  }

  /**
   * The ten bytes that follow the time in a UUIDv7.
   *
   * @param key must have a {@linkplain #timeOf time}
   */
  public static byte[] bytesAfterTime(String key) {
    byte[] bytes = new byte[10];
    int at = END_OF_TIME;
    for (int i = 0; i < bytes.length; i++, at += 2) {
      at += SHAPE.charAt(at) == '-' ? 1 : 0;
      bytes[i] = (byte) (digitAt(key, at) << 4 | digitAt(key, at + 1));
    }
    return bytes;
  }

  /**
   * Writes the 16 bytes of a UUIDv7 that is in small letters. For any other key it returns false,
   * and what it has written means nothing.
   */
  static boolean tryToPack(String key, byte[] into, int start) {
    if (timeOf(key) == NO_TIME) {
      return false;
    }
    int commonBits = -1;
    for (int i = 0, at = 0; at < SHAPE.length(); i++, at += 2) {
      at += SHAPE.charAt(at) == '-' ? 1 : 0;
      commonBits &= key.charAt(at) & key.charAt(at + 1);
      into[start + i] = (byte) (digitAt(key, at) << 4 | digitAt(key, at + 1));
    }
    // Digits have the bit that makes a letter small.
    return (commonBits & ('a' ^ 'A')) != 0;
  }

  private static int digitAt(String key, int position) {
    return VALUES[position * ASCII + key.charAt(position)];
  }

  private static byte[] values() {
    byte[] values = new byte[SHAPE.length() * ASCII];
    Arrays.fill(values, UNFIT);
    for (int i = 0; i < SHAPE.length(); i++) {
      String allowed =
          switch (SHAPE.charAt(i)) {
            case 'x' -> "0123456789abcdefABCDEF";
            case 'V' -> "89abAB";
            default -> SHAPE.substring(i, i + 1);
          };
      for (int each = 0; each < allowed.length(); each++) {
        char character = allowed.charAt(each);
        values[i * ASCII + character] = (byte) Math.max(0, Character.digit(character, 16));
      }
    }
    return values;
  }
}
