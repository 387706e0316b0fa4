package io.tenure.security.tokens;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.util.Base64URL;
import io.tenure.api.Json;
import io.tenure.fuzz.Piece;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Any bytes as a token, as a token's header, and as the claims of one that is properly signed. Only
 * the last may ever be accepted, and then a host must be able to read its claims.
 */
public final class TokenFuzzer {
  private static final String SECRET = "a secret that is long enough to sign with";
  private static final String SOUND_CLAIMS = "{\"sub\":\"a\",\"exp\":9999999999}";
  private static final SigningKeys KEYS = keys();

  private TokenFuzzer() {}

  public static void fuzzerTestOneInput(byte[] input) {
    byte[] bytes = Piece.expanded(input);
    var verifier = new TokenVerifier(() -> KEYS, null, null);
    String asHeader = Base64URL.encode(bytes) + "." + Base64URL.encode(SOUND_CLAIMS) + ".";
    for (String forged :
        new String[] {new String(bytes, ISO_8859_1), asHeader, asHeader + "AAAA"}) {
      assertThatThrownBy(() -> verifier.verify(forged)).isInstanceOf(InvalidTokenException.class);
    }
    try {
      AccessToken token = verifier.verify(signed(bytes));
      assertThat(token.subject()).isNotEmpty();
      token.callerOf("chat/x").ifPresent(caller -> Json.parse(caller.getClaims().toStringUtf8()));
    } catch (InvalidTokenException _) {
      // A refusal is the one exception that an edge expects.
    }
  }

  private static String signed(byte[] claims) {
    String content = Base64URL.encode("{\"alg\":\"HS256\"}") + "." + Base64URL.encode(claims);
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(SECRET.getBytes(UTF_8), "HmacSHA256"));
      return content + "." + Base64URL.encode(mac.doFinal(content.getBytes(UTF_8)));
    } catch (GeneralSecurityException e) {
      throw new AssertionError(e);
    }
  }

  private static SigningKeys keys() {
    try {
      Path file = Files.writeString(Files.createTempFile("jwt", ".secret"), SECRET);
      SigningKeys keys = SigningKeys.inSecretFile(file);
      Files.delete(file);
      return keys;
    } catch (IOException | GeneralSecurityException e) {
      throw new AssertionError(e);
    }
  }
}
