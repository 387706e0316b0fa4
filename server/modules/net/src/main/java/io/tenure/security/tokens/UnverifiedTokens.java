package io.tenure.security.tokens;

import com.nimbusds.jwt.SignedJWT;
import java.text.ParseException;

/** Reads a token at an edge that asks for none. Anybody can forge what this returns. */
public final class UnverifiedTokens {
  private UnverifiedTokens() {}

  /** Empty if the text is null, or is no token that an edge could ever have accepted. */
  public static String subjectOf(String text) {
    if (text == null || text.length() > TokenVerifier.LONGEST_TOKEN) {
      return "";
    }
    try {
      return TokenVerifier.subjectOf(SignedJWT.parse(text));
    } catch (ParseException | InvalidTokenException | RuntimeException _) {
      return "";
    }
  }
}
