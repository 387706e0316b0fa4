package io.tenure.security.tokens;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import io.tenure.api.spi.JsonMapping;
import io.tenure.api.spi.SurrogateEscapes;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/**
 * Verifies JSON Web Tokens. Checking a signature can cost many times as much as serving a call, so
 * each token is checked once and then remembered, until it expires or the keys change.
 */
public final class TokenVerifier {
  static final int LONGEST_TOKEN = 8 << 10;
  private static final int LONGEST_SUBJECT = 256;

  /** A remembered token takes about this many bytes for each of its characters. */
  private static final int BYTES_PER_CHARACTER = 4;

  private static final long CACHE_BYTES = Runtime.getRuntime().maxMemory() / 32;

  /** By so much may the issuer's clock be ahead of ours. */
  private static final Duration CLOCK_SKEW = Duration.ofMinutes(1);

  private record Verified(AccessToken token, Instant notBefore, SigningKeys keys) {}

  private record Keys(SigningKeys keys) implements SecurityContext {}

  private final KeySource source;
  private final ClaimRules rules;
  private final DefaultJWTProcessor<Keys> processor = new DefaultJWTProcessor<>();
  private final Cache<String, Verified> cache =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(CACHE_BYTES)
          .<String, Verified>weigher((text, _) -> BYTES_PER_CHARACTER * text.length())
          .build();

  /** An issuer or an audience that is null is not checked. */
  public TokenVerifier(KeySource source, String issuer, String audience) {
    this(source, new ClaimRules(issuer, audience, /* areKeysShared= */ false, List.of()));
  }

  public TokenVerifier(KeySource source, ClaimRules rules) {
    this.source = source;
    this.rules = rules;
    // A type is a media type, whose "application/" may be left out (RFC 7515, section 4.1.9).
    processor.setJWSTypeVerifier(
        new DefaultJOSEObjectTypeVerifier<>(
            JOSEObjectType.JWT,
            new JOSEObjectType("application/jwt"),
            new JOSEObjectType("at+jwt"),
            new JOSEObjectType("application/at+jwt"),
            null));
    processor.setJWSKeySelector((header, context) -> context.keys().candidatesFor(header));
    JWTClaimsSet exact =
        rules.issuer() == null ? null : new JWTClaimsSet.Builder().issuer(rules.issuer()).build();
    processor.setJWTClaimsSetVerifier(
        new DefaultJWTClaimsVerifier<>(exact, Set.of("sub", "exp")) {
          // Null skips the times, so that a token which is ours is remembered whatever its age.
          @Override
          protected Date currentTime() {
            return null;
          }
        });
  }

  /** It is true also if all of them have been withdrawn. */
  public boolean hasKeys() {
    return !keys().equals(SigningKeys.NOT_FETCHED);
  }

  /** The same instance for as long as the keys have not changed. */
  public SigningKeys keys() {
    return source.current();
  }

  /** Whether {@link #verify} would need to check no signature. */
  public boolean remembers(String text) {
    Verified known = cache.getIfPresent(text);
    return known != null && known.keys().equals(source.current());
  }

  /**
   * Whether another edge may accept a token that has been through {@link #verify}, or this edge at
   * another time: it has our signature, claims access to objects, or names our issuer and audience.
   */
  public boolean isMeantForThisCluster(String text) {
    try {
      return cache.getIfPresent(text) != null
          || (text.length() <= LONGEST_TOKEN
              && rules.pointToThisCluster(SignedJWT.parse(text).getJWTClaimsSet()));
    } catch (ParseException | RuntimeException _) {
      return false;
    }
  }

  /**
   * Whether only its signature can show that a token is another system's. An edge with other keys,
   * as while one replaces another, may then accept it.
   */
  public boolean mayBeAcceptedElsewhere(String text) {
    return rules.issuer() == null
        && rules.audience() == null
        && !UnverifiedTokens.subjectOf(text).isEmpty();
  }

  public AccessToken verify(String text) throws InvalidTokenException {
    SigningKeys keys = source.current();
    Verified known = cache.getIfPresent(text);
    if (known == null || !known.keys().equals(keys)) {
      known = verifyAfresh(text, keys);
      cache.put(text, known);
    }
    if (known.notBefore().isAfter(Instant.now().plus(CLOCK_SKEW))) {
      throw new InvalidTokenException("the token is not valid before " + known.notBefore());
    }
    long expiryMillis = known.token().expiryMillis();
    if (System.currentTimeMillis() >= expiryMillis) {
      throw new InvalidTokenException("the token expired at " + Instant.ofEpochMilli(expiryMillis));
    }
    return known.token();
  }

  private Verified verifyAfresh(String text, SigningKeys keys) throws InvalidTokenException {
    if (keys.equals(SigningKeys.NOT_FETCHED)) {
      throw new InvalidTokenException(
          "this edge has not fetched the signing keys yet", /* isTemporary= */ true);
    }
    if (text.length() > LONGEST_TOKEN) {
      throw new InvalidTokenException("a token is at most " + LONGEST_TOKEN + " characters");
    }
    try {
      SignedJWT token = SignedJWT.parse(text);
      if (mayHaveNewKey(token, keys)) {
        throw new InvalidTokenException(
            "the token's key is new to this edge, which is asking the provider for it",
            /* isTemporary= */ true);
      }
      JWTClaimsSet claims = processor.process(token, new Keys(keys));
      rules.checkAudience(claims);
      var access =
          new AccessToken(
              subjectOf(token),
              claims.getExpirationTime().toInstant().toEpochMilli(),
              rules.scopesOf(claims),
              rules.whyOutOfScope(claims),
              ByteString.copyFromUtf8(payloadOf(token)),
              keys.signerOf(token));
      Date notBefore = claims.getNotBeforeTime();
      return new Verified(access, notBefore == null ? Instant.MIN : notBefore.toInstant(), keys);
    } catch (BadJOSEException e) {
      throw new InvalidTokenException("the token is not accepted: " + e.getMessage());
    } catch (ParseException | JOSEException | RuntimeException _) {
      // The library throws unchecked exceptions too, for some headers that only a forger sends.
      throw new InvalidTokenException("the token is not a signed JWT that this edge can check");
    }
  }

  /** The set may also have changed since it was read, and then have that very key. */
  private boolean mayHaveNewKey(SignedJWT token, SigningKeys keys) {
    String keyId = Objects.toString(token.getHeader().getKeyID(), "");
    return !keys.mayHaveSigned(token.getHeader())
        && (source.isLookingFor(keyId) || !keys.equals(source.current()));
  }

  /** The claims as they were signed. The library's own copy has rounded their large numbers. */
  private static String payloadOf(SignedJWT token) throws InvalidTokenException {
    ByteString payload = ByteString.copyFrom(token.getPayload().toBytes());
    if (!payload.isValidUtf8()) {
      throw new InvalidTokenException("a token's claims are UTF-8");
    }
    return payload.toStringUtf8();
  }

  /** A subject that UTF-8 cannot carry would reach the host as some other subject. */
  static String subjectOf(SignedJWT token) throws InvalidTokenException {
    JsonNode claim =
        JsonMapping.VALUES.readTree(SurrogateEscapes.resolve(payloadOf(token))).path("sub");
    if (claim.isNumber() && !(claim.isIntegralNumber() && claim.canConvertToLong())) {
      // Most JSON libraries round such a number, and would take two subjects for one.
      throw new InvalidTokenException("a token's 'sub' is a string, or a whole number of 64 bits");
    }
    String subject = claim.isString() || claim.isIntegralNumber() ? claim.asString() : null;
    if (subject == null
        || subject.isEmpty()
        || subject.length() > LONGEST_SUBJECT
        || !UTF_8.newEncoder().canEncode(subject)) {
      throw new InvalidTokenException("a token's 'sub' is 1 to " + LONGEST_SUBJECT + " characters");
    }
    return subject;
  }
}
