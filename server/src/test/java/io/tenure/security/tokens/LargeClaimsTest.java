package io.tenure.security.tokens;

import static org.assertj.core.api.Assertions.assertThat;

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

  @ParameterizedTest
  @ValueSource(strings = {"7", "9007199254740993", "10000000000000000001"})
  void subjectIsANumber_itKeepsItsDigits(String id, @TempDir Path folder) throws Exception {
    SigningKeys keys = SigningKeys.inSecretFile(Files.writeString(folder.resolve("s"), SECRET));
    String claims = "{\"sub\":%s,\"scope\":\"write:a/b\",\"exp\":9999999999}".formatted(id);
    var signed = new JWSObject(new JWSHeader(JWSAlgorithm.HS256), new Payload(claims));
    signed.sign(new MACSigner(SECRET));

    AccessToken token = new TokenVerifier(() -> keys, null, null).verify(signed.serialize());

    assertThat(token.subject()).isEqualTo(id);
    assertThat(token.callerOf("a/b").orElseThrow().getClaims().toStringUtf8()).isEqualTo(claims);
  }
}
