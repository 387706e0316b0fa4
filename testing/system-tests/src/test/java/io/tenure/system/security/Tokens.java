package io.tenure.system.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.testkit.Json;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Signature;
import java.security.interfaces.ECPublicKey;
import java.time.Instant;
import java.util.Base64;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import tools.jackson.databind.node.ObjectNode;

/** Makes tokens by hand, so that no mistake can be shared with the library that checks them. */
final class Tokens {
  private Tokens() {}

  static ObjectNode claims(String subject, String scope, long secondsLeft) {
    long expiry = Instant.now().getEpochSecond() + secondsLeft;
    return Json.object().put("sub", subject).put("scope", scope).put("exp", expiry);
  }

  static String unsigned(String header, ObjectNode claims) {
    return encode(header.replace('\'', '"').getBytes(UTF_8))
        + "."
        + encode(claims.toString().getBytes(UTF_8));
  }

  static String signed(byte[] secret, ObjectNode claims) throws GeneralSecurityException {
    String content = unsigned("{'alg':'HS256'}", claims);
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(secret, "HmacSHA256"));
    return content + "." + encode(mac.doFinal(content.getBytes(UTF_8)));
  }

  static String signed(KeyPair keys, String header, ObjectNode claims)
      throws GeneralSecurityException {
    String content = unsigned(header, claims);
    Signature signature = Signature.getInstance("SHA256withECDSAinP1363Format");
    signature.initSign(keys.getPrivate());
    signature.update(content.getBytes(UTF_8));
    return content + "." + encode(signature.sign());
  }

  static KeyPair newKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    return generator.generateKeyPair();
  }

  static String jwkOf(KeyPair keys, String id) {
    var point = ((ECPublicKey) keys.getPublic()).getW();
    return Json.object()
        .put("kty", "EC")
        .put("crv", "P-256")
        .put("kid", id)
        .put("x", coordinate(point.getAffineX()))
        .put("y", coordinate(point.getAffineY()))
        .toString();
  }

  private static String coordinate(BigInteger value) {
    return encode(HexFormat.of().parseHex("%064x".formatted(value)));
  }

  private static String encode(byte[] bytes) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }
}
