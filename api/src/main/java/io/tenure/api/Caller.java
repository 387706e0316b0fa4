package io.tenure.api;

import java.util.HashMap;
import java.util.Optional;

/**
 * Who made the present call, according to a token that the edge has verified.
 *
 * @param subject the token's {@code sub} claim, which is never empty
 * @param claims all of the token's claims, as a JSON object
 */
public record Caller(String subject, Json claims) {
  private static final class ByName extends HashMap<String, Json> {
    private static final long serialVersionUID = 1;
  }

  /**
   * One claim, as in {@code claim("email", String.class)}. Members that the type lacks are left
   * out, since the token's issuer may add some at any time.
   *
   * @throws IllegalArgumentException if it does not fit the type
   */
  public <T> Optional<T> claim(String name, Class<T> type) {
    return Optional.ofNullable(claims.as(ByName.class).get(name)).map(value -> value.partAs(type));
  }
}
