package io.tenure.security.tokens;

/** Where an edge's signing keys come from. Neither method may block. */
@FunctionalInterface
public interface KeySource {
  /** The same instance for as long as the keys have not changed. */
  SigningKeys current();

  /**
   * A token has named a key that is not among them, so the issuer may have a new one. Returns
   * whether that is still open, in which case the token is neither accepted nor refused for good.
   */
  default boolean isLookingFor(String keyId) {
    return false;
  }
}
