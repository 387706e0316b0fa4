package io.tenure.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * Hashes that decide where things are stored, so every node and every version must agree on them.
 */
public final class Hashes {
  /** Where the hash of a text starts. See {@link #next}. */
  public static final long FNV_BASIS = 0xcbf29ce484222325L;

  private static final long FNV_PRIME = 0x100000001b3L;

  private Hashes() {}

  /** FNV-1a over the UTF-16 units, then {@link #mix}. */
  public static long of(String text) {
    long hash = FNV_BASIS;
    for (int i = 0; i < text.length(); i++) {
      hash = (hash ^ text.charAt(i)) * FNV_PRIME;
    }
    return mix(hash);
  }

  /** One step of that, for a text that is being decoded. */
  public static long next(long hash, int unit) {
    return (hash ^ unit) * FNV_PRIME;
  }

  /** The same for text that is the first so many bytes of some UTF-8. */
  public static long of(byte[] text, int length) {
    long hash = FNV_BASIS;
    for (int i = 0; i < length; i++) {
      if (text[i] < 0) {
        return of(new String(text, 0, length, UTF_8));
      }
      hash = (hash ^ text[i]) * FNV_PRIME;
    }
    return mix(hash);
  }

  /** For tables in memory, whose slots a caller must not be able to predict. Nothing stores it. */
  public static long salted(long salt, String text) {
    long hash = salt;
    for (int i = 0; i < text.length(); i++) {
      hash = Long.rotateLeft((hash ^ text.charAt(i)) * 0x9e3779b97f4a7c15L, 29);
    }
    return mix(hash);
  }

  /** Another such hash, of the first so many bytes. */
  public static long salted(long salt, byte[] bytes, int length) {
    long hash = salt + length;
    int at = 0;
    for (; at <= length - Long.BYTES; at += Long.BYTES) {
      hash = mix(hash ^ PartBuffer.longAt(bytes, at));
    }
    long tail = 0;
    for (; at < length; at++) {
      tail = tail << Byte.SIZE | Byte.toUnsignedLong(bytes[at]);
    }
    return mix(hash ^ tail);
  }

  /** The finishing step of SplitMix64: every bit of the input reaches every bit of the output. */
  public static long mix(long value) {
    value = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    value = (value ^ (value >>> 27)) * 0x94d049bb133111ebL;
    return value ^ (value >>> 31);
  }
}
