package io.tenure.security.tokens;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.MACSigner;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LargeClaimsTest {
  private static final String SECRET = "s".repeat(32);
  private static final String CLAIMS =
      "{\"sub\":%s,\"account\":10000000000000000001,\"scope\":\"write:a/b\",\"exp\":9999999999}";

  @ParameterizedTest
  @ValueSource(strings = {"7", "9007199254740993"})
  void subjectIsANumber_itKeepsItsDigits(String id, @TempDir Path folder) throws Exception {
    String claims = CLAIMS.formatted(id);

    AccessToken token = verify(claims, folder);

    assertThat(token.subject()).isEqualTo(id);
    assertThat(token.callerOf("a/b").orElseThrow().getClaims().toStringUtf8()).isEqualTo(claims);
  }

  @ParameterizedTest
  @ValueSource(strings = {"10000000000000000001", "1.5"})
  void subjectIsANumberThatALongCannotHold_itIsRefused(String id, @TempDir Path folder) {
    assertThatThrownBy(() -> verify(CLAIMS.formatted(id), folder)).hasMessageContaining("64 bits");
  }

  private static AccessToken verify(String claims, Path folder) throws Exception {
    SigningKeys keys = SigningKeys.inSecretFile(Files.writeString(folder.resolve("s"), SECRET));
    var signed = new JWSObject(new JWSHeader(JWSAlgorithm.HS256), new Payload(claims));
    signed.sign(new MACSigner(SECRET));
    return new TokenVerifier(() -> keys, null, null).verify(signed.serialize());
  }
}
