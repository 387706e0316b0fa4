package io.tenure.security.tokens;

import com.google.protobuf.ByteString;
import com.nimbusds.jose.jwk.JWK;
import io.tenure.wire.CallerInfo;
import java.util.Optional;

/** A token whose signature and claims have been verified. It may have expired since. */
public final class AccessToken {
  final JWK signer;

  private final long expiryMillis;
  private final Scopes scopes;
  private final String whyOutOfScope;
  private final CallerInfo asWriter;
  private final CallerInfo asReader;

  AccessToken(
      String subject,
      long expiryMillis,
      Scopes scopes,
      String whyOutOfScope,
      ByteString claims,
      JWK signer) {
    this.signer = signer;
    this.expiryMillis = expiryMillis;
    this.scopes = scopes;
    this.whyOutOfScope = whyOutOfScope;
    this.asWriter = CallerInfo.newBuilder().setSubject(subject).setClaims(claims).build();
    this.asReader = asWriter.toBuilder().setReadOnly(true).build();
  }

  public String subject() {
    return asWriter.getSubject();
  }

  /** For whoever has sent the token to an object that it does not reach. */
  public String whyOutOfScope() {
    return whyOutOfScope;
  }

  /** Since 1970. */
  public long expiryMillis() {
    return expiryMillis;
  }

  /** What the object's host is told of the caller, or nothing if the object is out of scope. */
  public Optional<CallerInfo> callerOf(String object) {
    return switch (scopes.accessTo(object)) {
      case NONE -> Optional.empty();
      case READ -> Optional.of(asReader);
      case WRITE -> Optional.of(asWriter);
    };
  }
}
