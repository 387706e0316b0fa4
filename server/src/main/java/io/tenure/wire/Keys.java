package io.tenure.wire;

/** Idempotency keys. A UUIDv7 carries the time at which it was made; any other key is opaque. */
public final class Keys {
  public static final long NO_TIME = -1;

  private static final String SHAPE = "xxxxxxxx-xxxx-7xxx-Vxxx-xxxxxxxxxxxx";
  private static final int END_OF_TIME = 13;

  private Keys() {}

  /** The key's time in milliseconds since 1970, or {@link #NO_TIME}. */
  public static long timeOf(String key) {
    if (key.length() != SHAPE.length()) {
      return NO_TIME;
    }
    long millis = 0;
    for (int i = 0; i < key.length(); i++) {
      char actual = key.charAt(i);
      int digit = actual < 128 ? Character.digit(actual, 16) : -1;
      boolean fits =
          switch (SHAPE.charAt(i)) {
            case 'x' -> digit >= 0;
            case 'V' -> digit >= 8 && digit <= 11;
            default -> actual == SHAPE.charAt(i);
          };
      if (!fits) {
        return NO_TIME;
      }
      if (i < END_OF_TIME && digit >= 0) {
        millis = millis << 4 | digit;
      }
    }
    return millis;
  }
}
