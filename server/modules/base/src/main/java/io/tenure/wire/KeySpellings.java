package io.tenure.wire;

import java.util.Locale;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * The ways in which clients write one idempotency key. The IETF's draft of the header puts a key in
 * quotes, as a string of RFC 8941, and some platforms print a UUID in capitals. A retry may pass
 * through another library than the first attempt did, so neither may make another key.
 */
public final class KeySpellings {
  private static final int UUID_LENGTH = 36;
  private static final Pattern UUID =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
  private static final Pattern QUOTED = Pattern.compile("\"(?:[^\"\\\\]++|\\\\[\"\\\\])++\"");
  private static final Pattern ESCAPE = Pattern.compile("\\\\(.)");

  private KeySpellings() {}

  /**
   * A client's key as it was written. With a token, the call's key is a hash, and this its rival.
   */
  public static String sentIn(Call call) {
    boolean isScoped =
        !call.getCaller().getSubject().isEmpty() && !Methods.isOperators(call.getMethod());
    return isScoped ? call.getRivalKey() : call.getKey();
  }

  /** The key without quotes, and in lower case if it is a UUID. Any other key keeps its case. */
  public static String usual(String key) {
    String bare =
        key.startsWith("\"") && QUOTED.matcher(key).matches()
            ? ESCAPE.matcher(key.substring(1, key.length() - 1)).replaceAll("$1")
            : key;
    if (bare.length() != UUID_LENGTH) {
      return bare;
    }
    String lower = bare.toLowerCase(Locale.ROOT);
    return !lower.equals(bare) && UUID.matcher(bare).matches() ? lower : bare;
  }
}
