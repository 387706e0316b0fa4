package io.tenure.runtime.outgoing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.UUID;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The cryptography behind {@code randomId()}. Any thread may use it. */
public final class RandomIds {
  private static final String ALGORITHM = "HmacSHA256";
  private static final int SECRET_BYTES = 32;
  private static final int KEY_BYTES = 16;
  private static final SecureRandom RANDOM = new SecureRandom();

  /** For a cluster that is still being upgraded, and has no secret yet. */
  private static final ByteString PROCESS_SECRET = newSecret();

  private RandomIds() {}

  public static ByteString newSecret() {
    return ByteString.copyFrom(draw(SECRET_BYTES));
  }

  /** Stands in for the idempotency key of a turn that has none. */
  public static String newKey() {
    return HexFormat.of().formatHex(draw(KEY_BYTES));
  }

  /** A UUID of version 4 that follows from these parts. The secret may be empty. */
  public static String derive(ByteString secret, String... parts) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(
          new SecretKeySpec((secret.isEmpty() ? PROCESS_SECRET : secret).toByteArray(), ALGORITHM));
      for (String part : parts) {
        mac.update((part.length() + ":" + part).getBytes(UTF_8));
      }
      ByteBuffer bits = ByteBuffer.wrap(mac.doFinal());
      return new UUID((bits.getLong() & ~0xf000L) | 0x4000, Long.MIN_VALUE | bits.getLong() >>> 2)
          .toString();
    } catch (GeneralSecurityException e) {
      throw new AssertionError("every JDK has " + ALGORITHM, e);
    }
  }

  private static byte[] draw(int count) {
    byte[] bytes = new byte[count];
    RANDOM.nextBytes(bytes);
    return bytes;
  }
}
