package io.tenure.security.tokens;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.wire.Keys;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.UUID;

/**
 * Gives each caller idempotency keys of its own. The edge replaces a client's key with a hash of
 * the key and the caller, so that one who guesses another's key neither gets that call's result nor
 * can spoil the key beforehand. Hosts and stores see only the hash, and need know nothing of this.
 *
 * <p>Results are stored under these keys, so every edge and every version must agree on them.
 */
public final class CallerKeys {
  private static final ThreadLocal<MessageDigest> SHA_256 =
      ThreadLocal.withInitial(CallerKeys::newDigest);

  private CallerKeys() {}

  /** A UUIDv7 keeps its time, by which keys expire, and its other 74 bits come from the hash. */
  public static String scoped(String subject, String key) {
    // A key has no spaces, so no other subject and key give the same text.
    byte[] hash = SHA_256.get().digest((key + " " + subject).getBytes(UTF_8));
    long millis = Keys.timeOf(key);
    if (millis == Keys.NO_TIME) {
      return Base64.getUrlEncoder().withoutPadding().encodeToString(hash);
    }
    ByteBuffer bits = ByteBuffer.wrap(hash);
    long timeAndVersion = millis << 16 | 0x7000 | (bits.getShort() & 0xfff);
    long variantAndRest = Long.MIN_VALUE | bits.getLong() >>> 2;
    return new UUID(timeAndVersion, variantAndRest).toString();
  }

  private static MessageDigest newDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }
}
