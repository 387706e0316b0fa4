package io.tenure.api.spi;

import java.util.HexFormat;

/**
 * Makes JSON with half a surrogate pair in a member's name readable. UTF-8 cannot carry such a
 * half, so it is written as an escape. Jackson refuses that escape in a name, but takes the
 * character.
 */
public final class SurrogateEscapes {
  private static final int ESCAPE_LENGTH = 6;

  private SurrogateEscapes() {}

  /** Returns the same JSON, with each escape of a surrogate replaced by its character. */
  public static String resolve(String json) {
    StringBuilder resolved = null;
    int copiedTo = 0;
    // The character after a backslash is passed over, since it may be another backslash.
    for (int at = json.indexOf('\\'); at >= 0; at = json.indexOf('\\', at + 2)) {
      char unit = unitEscapedAt(json, at);
      if (Character.isSurrogate(unit)) {
        resolved = resolved == null ? new StringBuilder(json.length()) : resolved;
        resolved.append(json, copiedTo, at).append(unit);
        copiedTo = at + ESCAPE_LENGTH;
      }
    }
    return resolved == null ? json : resolved.append(json, copiedTo, json.length()).toString();
  }

  /** Returns 0 if what starts here is not an escape with four hexadecimal digits. */
  private static char unitEscapedAt(String json, int at) {
    int end = at + ESCAPE_LENGTH;
    if (end > json.length() || json.charAt(at + 1) != 'u') {
      return 0;
    }
    for (int digit = at + 2; digit < end; digit++) {
      if (!HexFormat.isHexDigit(json.charAt(digit))) {
        return 0;
      }
    }
    return (char) HexFormat.fromHexDigits(json, at + 2, end);
  }
}
