package io.tenure.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.UUID;

/** Idempotency keys. A UUIDv7 carries the time at which it was made; any other key is opaque. */
public final class Keys {
  public static final long NO_TIME = -1;

  /** A host may look up a result of this size without setting room aside for it. */
  public static final int TINY_RESULT_BYTES = 1 << 10;

  private static final String SHAPE = "xxxxxxxx-xxxx-7xxx-Vxxx-xxxxxxxxxxxx";
  private static final int SAVED_WORK_LENGTH = 32;
  private static final int FIRST_DASH = 8;
  private static final long DASHES = 1 << FIRST_DASH | 1 << 13 | 1 << 18 | 1 << 23;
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

  /** Null unless it is a UUIDv7 in small letters, which its 16 bytes can stand for. */
  public static UUID packed(String key) {
    return key.length() == SHAPE.length() ? packed(key.getBytes(UTF_8), 0) : null;
  }

  /** The same for the UTF-8 from this place to the end. */
  public static UUID packed(byte[] text, int start) {
    if (text.length - start != SHAPE.length()) {
      return null;
    }
    long high = 0;
    long low = 0;
    int signs = 0;
    int commonBits = -1;
    for (int i = 0; i < SHAPE.length(); i++) {
      byte actual = text[start + i];
      byte value = VALUES[i * ASCII + (actual & (ASCII - 1))];
      signs |= actual | value;
      commonBits &= actual;
      if ((DASHES >>> i & 1) == 0) {
        high = high << 4 | low >>> (Long.SIZE - 4);
        low = low << 4 | (value & 0xf);
      }
    }
    // Digits and dashes have the bit that makes a letter small.
    return signs >= 0 && (commonBits & ('a' ^ 'A')) != 0 ? new UUID(high, low) : null;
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
