package io.tenure.api;

import io.tenure.api.spi.JsonMapping;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Throw this to refuse a call. The turn is rolled back, and the caller gets status 409 with the
 * reason. Any other exception counts as a bug: it is logged, and the caller gets status 500 without
 * its message.
 */
public final class Rejected extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final Pattern CODE = Pattern.compile("[\\w.-]{1,64}");

  private final String code;
  private final transient Json data;

  /** The reason is shown to the caller. */
  public Rejected(String reason) {
    this(null, reason, null);
  }

  /** The code lets the caller's program tell one refusal from another. */
  public Rejected(String code, String reason) {
    this(code, reason, null);
  }

  /**
   * Gives the caller some data too, as JSON of at most 64 KiB.
   *
   * @param code up to 64 ASCII letters, digits, underscores, hyphens and full stops
   */
  public Rejected(String code, String reason, Object data) {
    // A refusal is an answer, not a bug, so it does not pay for a stack trace.
    super(reason, null, false, false);
    if (code == null ? data != null : !CODE.matcher(code).matches()) {
      throw new IllegalArgumentException("the code comes first, and is one word: " + code);
    }
    this.code = code;
    // Like a result, this may show a value that lacks a newer member, which Json.of refuses.
    this.data = data == null ? null : Json.parse(JsonMapping.VALUES.writeValueAsString(data));
  }

  /** The code, if one was given. */
  public Optional<String> code() {
    return Optional.ofNullable(code);
  }

  /** The data, if there is any. */
  public Optional<Json> data() {
    return Optional.ofNullable(data);
  }
}
