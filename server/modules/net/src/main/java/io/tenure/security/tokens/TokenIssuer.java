package io.tenure.security.tokens;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;

/**
 * Signs tokens with a shared secret, for scripts and for trying things out.
 *
 * @param issuer the claim "iss", or null
 * @param audience the claim "aud", or null
 */
public record TokenIssuer(Path secretFile, String issuer, String audience) {
  public String issue(String subject, List<String> scopes, Duration lifetime)
      throws IOException, GeneralSecurityException {
    for (String scope : scopes) {
      if (!Scopes.isWellFormed(scope) || scope.contains(" ")) {
        throw new GeneralSecurityException(
            "'%s' is not a scope like read:chat/lobby or write:board/team-7-*".formatted(scope));
      }
    }
    JWTClaimsSet claims =
        new JWTClaimsSet.Builder()
            .subject(subject)
            .issuer(issuer)
            .audience(audience)
            .expirationTime(Date.from(Instant.now().plus(lifetime)))
            .claim("scope", String.join(" ", scopes))
            .build();
    var token = new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), claims);
    try {
      token.sign(new MACSigner(SigningKeys.secretsIn(secretFile).getFirst()));
    } catch (JOSEException e) {
      throw new GeneralSecurityException(e);
    }
    return token.serialize();
  }
}
