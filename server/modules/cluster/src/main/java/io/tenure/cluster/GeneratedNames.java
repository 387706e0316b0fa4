package io.tenure.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Base64;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/**
 * Names that say which shard they live in, and so need no record in the directory.
 *
 * <p>Such a name ends in a tilde and 40 characters, which encode the shard's id, 112 random bits,
 * and a 96-bit hash of those and of the cluster's id. Whatever comes before the tilde is free. A
 * name whose hash does not match is an ordinary name. So nobody has chosen a generated name by
 * accident, and in any other cluster, such as one restored from a backup, the directory places it.
 */
public final class GeneratedNames {
  private static final char MARK = '~';
  private static final int RANDOM_BYTES = 14;
  private static final int HASHED_BYTES = Integer.BYTES + RANDOM_BYTES;
  private static final int HASH_BYTES = 12;
  private static final int ENCODED_LENGTH = (HASHED_BYTES + HASH_BYTES) / 3 * 4;
  private static final Pattern ENCODED = Pattern.compile("[A-Za-z0-9_-]*");

  /** Added to the shard's id if nobody asked for its region. Names have it from format 3 on. */
  static final int MAY_FOLLOW = 1 << 30;

  private final byte[] clusterId;

  GeneratedNames(String clusterId) {
    this.clusterId = clusterId.getBytes(UTF_8);
  }

  /**
   * Makes a new name.
   *
   * @param shardFor picks the shard, given some text that differs for every name
   */
  public String generate(ToIntFunction<String> shardFor, RandomGenerator random) {
    byte[] unique = new byte[RANDOM_BYTES];
    random.nextBytes(unique);
    Base64.Encoder encoder = Base64.getUrlEncoder();
    ByteBuffer bytes = ByteBuffer.allocate(HASHED_BYTES + HASH_BYTES);
    bytes.putInt(shardFor.applyAsInt(encoder.encodeToString(unique))).put(unique);
    return MARK + encoder.encodeToString(bytes.put(hashOf(bytes.array())).array());
  }

  /** Returns 0 for an ordinary name. The name may have its type in front. */
  public int shardOf(String name) {
    return numberIn(name) & ~MAY_FOLLOW;
  }

  /** Whether the name's first home may follow its callers. */
  boolean mayFollow(String name) {
    return (numberIn(name) & MAY_FOLLOW) != 0;
  }

  private int numberIn(String name) {
    int start = name.length() - ENCODED_LENGTH;
    if (start < 1
        || name.charAt(start - 1) != MARK
        || !ENCODED.matcher(name).region(start, name.length()).matches()) {
      return 0;
    }
    byte[] bytes = Base64.getUrlDecoder().decode(name.substring(start));
    byte[] hash = Arrays.copyOfRange(bytes, HASHED_BYTES, bytes.length);
    return MessageDigest.isEqual(hash, hashOf(bytes)) ? ByteBuffer.wrap(bytes).getInt() : 0;
  }

  private byte[] hashOf(byte[] bytes) {
    try {
      MessageDigest sha256 = MessageDigest.getInstance("SHA-256");
      sha256.update(clusterId);
      sha256.update(bytes, 0, HASHED_BYTES);
      return Arrays.copyOf(sha256.digest(), HASH_BYTES);
    } catch (NoSuchAlgorithmException e) {
      throw new LinkageError("every JVM has SHA-256", e);
    }
  }
}
