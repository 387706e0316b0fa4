package io.tenure.security.tokens;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.factories.DefaultJWSVerifierFactory;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKMatcher;
import com.nimbusds.jose.jwk.KeyConverter;
import com.nimbusds.jose.jwk.OctetSequenceKey;
import com.nimbusds.jose.util.JSONObjectUtils;
import com.nimbusds.jwt.SignedJWT;
import io.tenure.api.spi.TextFiles;
import io.tenure.security.NoCredentialException;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.Key;
import java.text.ParseException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The keys with which an edge checks tokens' signatures. */
public final class SigningKeys {
  private static final Logger log = LoggerFactory.getLogger(SigningKeys.class);

  /** RFC 7518 requires as much for HS256, and a shorter secret could be found by trial. */
  private static final int SHORTEST_SECRET_BYTES = 32;

  private static final Pattern TRAILING_COMMENT = Pattern.compile("\\s#");

  /** The last key has been withdrawn. */
  public static final SigningKeys NONE = new SigningKeys(List.of());

  static final SigningKeys NOT_FETCHED = new SigningKeys(List.of());

  private final List<JWK> keys;

  private SigningKeys(List<JWK> keys) {
    this.keys = keys;
  }

  /** The file holds a JSON Web Key Set, or public keys and certificates in PEM form. */
  public static SigningKeys inKeyFile(Path file) throws IOException, GeneralSecurityException {
    String text = TextFiles.read(file).replaceAll("(?m)^\\h*#.*", "").strip();
    if (text.isEmpty()) {
      throw new NoCredentialException("it holds neither a JWKS nor a PEM key");
    }
    if (text.startsWith("{")) {
      return ofKeySet(text);
    }
    // The parser of certificates would find one that is commented out in any other way.
    text = text.replaceAll("(?m)^\\h*[^-\\s].*-----BEGIN.*", "");
    try {
      return new SigningKeys(PemKeys.in(text));
    } catch (JOSEException | ParseException e) {
      throw new GeneralSecurityException(
          "it holds neither a JWKS nor a PEM key: " + e.getMessage(), e);
    }
  }

  /** The file holds a shared secret on each line. There are two while one replaces the other. */
  public static SigningKeys inSecretFile(Path file) throws IOException, GeneralSecurityException {
    return new SigningKeys(
        secretsIn(file).stream()
            .<JWK>map(secret -> new OctetSequenceKey.Builder(secret).build())
            .toList());
  }

  /** Those of these secrets that a file still has, even if its other lines are malformed. */
  public SigningKeys stillIn(Path file) throws IOException {
    List<String> lines = SecretFiles.linesOf(file);
    return new SigningKeys(
        keys.stream()
            .filter(
                key -> lines.contains(new String(key.toOctetSequenceKey().toByteArray(), UTF_8)))
            .toList());
  }

  static List<byte[]> secretsIn(Path file) throws IOException, GeneralSecurityException {
    List<String> lines = SecretFiles.checkedLinesOf(file);
    if (lines.stream().anyMatch(TRAILING_COMMENT.asPredicate())) {
      throw new GeneralSecurityException("a comment needs a line of its own");
    }
    List<byte[]> secrets = lines.stream().map(line -> line.getBytes(UTF_8)).toList();
    String rule = "a secret is one line of at least " + SHORTEST_SECRET_BYTES + " characters";
    if (secrets.isEmpty()) {
      throw new NoCredentialException(rule);
    }
    if (secrets.stream().anyMatch(secret -> secret.length < SHORTEST_SECRET_BYTES)) {
      throw new GeneralSecurityException(rule);
    }
    return secrets;
  }

  /**
   * A set is meant to be published, so any shared secret in it is left out. So is a key that cannot
   * be read, as RFC 7517 asks in section 5. Otherwise it would keep the withdrawn keys in force.
   */
  static SigningKeys ofKeySet(String json) throws GeneralSecurityException {
    List<?> members;
    try {
      members = JSONObjectUtils.getJSONArray(JSONObjectUtils.parse(json), "keys");
    } catch (ParseException e) {
      throw new GeneralSecurityException("it is not a JWKS: " + e.getMessage(), e);
    }
    if (members == null) {
      throw new GeneralSecurityException("it is not a JWKS: it has no member 'keys'");
    }
    List<JWK> keys = members.stream().flatMap(it -> publicKeyIn(it).stream()).toList();
    if (keys.isEmpty()) {
      throw new NoCredentialException("the key set holds no public key");
    }
    return new SigningKeys(keys);
  }

  private static Optional<JWK> publicKeyIn(Object member) {
    try {
      var key = JSONObjectUtils.getJSONObject(Collections.singletonMap("key", member), "key");
      return Optional.ofNullable(JWK.parse(key).toPublicJWK());
    } catch (ParseException | RuntimeException e) {
      Object id = member instanceof Map<?, ?> key ? key.get("kid") : null;
      log.info("The key set's key with the id {} is ignored: {}", id, e.getMessage());
      return Optional.empty();
    }
  }

  /** Whether the key that signed the token is among these, under whatever id. */
  public boolean includeSignerOf(AccessToken token) {
    var signer = token.signer.getRequiredParams();
    return keys.stream().anyMatch(key -> key.getRequiredParams().equals(signer));
  }

  /** Which key signed a token that has been verified. */
  JWK signerOf(SignedJWT token) throws JOSEException {
    List<JWK> candidates = suitableFor(token.getHeader());
    var verifiers = new DefaultJWSVerifierFactory();
    for (JWK candidate : candidates.subList(0, candidates.size() - 1)) {
      for (Key key : KeyConverter.toJavaKeys(List.of(candidate))) {
        if (token.verify(verifiers.createJWSVerifier(token.getHeader(), key))) {
          return candidate;
        }
      }
    }
    return candidates.getLast();
  }

  /**
   * The keys that may have signed a token with this header. The kind of key must suit the
   * algorithm, so a public key can never be taken for a shared secret. Keys and key addresses in
   * the header itself are ignored.
   */
  List<Key> candidatesFor(JWSHeader header) {
    return KeyConverter.toJavaKeys(suitableFor(header));
  }

  boolean mayHaveSigned(JWSHeader header) {
    return !suitableFor(header).isEmpty();
  }

  boolean hasKeyWithId(String id) {
    return ids().anyMatch(id::equals);
  }

  Stream<String> ids() {
    return keys.stream().map(JWK::getKeyID).filter(Objects::nonNull);
  }

  private List<JWK> suitableFor(JWSHeader header) {
    JWKMatcher suitable = JWKMatcher.forJWSHeader(new JWSHeader(header.getAlgorithm()));
    String id = header.getKeyID();
    return keys.stream()
        .filter(key -> suitable != null && suitable.matches(key))
        .filter(key -> fits(key, header.getAlgorithm()))
        .filter(key -> id == null || key.getKeyID() == null || id.equals(key.getKeyID()))
        .toList();
  }

  /** The verifier of a key that does not fit would throw, and the next key would not be tried. */
  private static boolean fits(JWK key, JWSAlgorithm algorithm) {
    return switch (key) {
      case ECKey ec -> Curve.forJWSAlgorithm(algorithm).contains(ec.getCurve());
      case OctetSequenceKey secret ->
          MACSigner.getCompatibleAlgorithms(secret.size()).contains(algorithm);
      default -> true;
    };
  }
}
