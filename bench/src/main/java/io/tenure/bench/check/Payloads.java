package io.tenure.bench.check;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * The text of each message and shape: its ordinal, a space, and filler. The filler follows from the
 * object and the ordinal, so any text can be checked to the last byte without having been kept.
 */
public final class Payloads {
  private static final String ALPHABET =
      "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789";
  private static final double DEVIATIONS_TO_P99 = 2.3263;
  private static final int LARGEST_BYTES = 1_000_000;
  private static final int CHOICES = 1 << 16;

  private final int[] sizes = new int[CHOICES];
  private final byte[] fillerBytes;
  private final char[] fillerChars;

  public Payloads(int medianBytes, int p99Bytes, RandomGenerator random) {
    double spread = Math.log((double) p99Bytes / medianBytes) / DEVIATIONS_TO_P99;
    for (int i = 0; i < CHOICES; i++) {
      long size = Math.round(medianBytes * Math.exp(spread * random.nextGaussian()));
      sizes[i] = Math.clamp(size, 1, LARGEST_BYTES);
    }
    fillerChars = new char[CHOICES + Arrays.stream(sizes).max().orElseThrow()];
    for (int i = 0; i < fillerChars.length; i++) {
      fillerChars[i] = ALPHABET.charAt(random.nextInt(ALPHABET.length()));
    }
    fillerBytes = new String(fillerChars).getBytes(US_ASCII);
  }

  public void write(int object, int ordinal, ByteBuf out) {
    long hash = hash(object, ordinal);
    int headBytes = ByteBufUtil.writeAscii(out, Integer.toString(ordinal)) + 1;
    out.writeByte(' ').writeBytes(fillerBytes, start(hash), fillerLength(hash, headBytes));
  }

  /** Returns the ordinal of the write that this text came from. */
  int identify(int object, char[] text, int offset, int length) {
    int end = offset + length;
    int next = offset;
    int ordinal = 0;
    while (next < end && text[next] >= '0' && text[next] <= '9') {
      ordinal = ordinal * 10 + text[next++] - '0';
    }
    if (ordinal > 0 && next < end && text[next++] == ' ') {
      long hash = hash(object, ordinal);
      int fillerEnd = start(hash) + fillerLength(hash, next - offset);
      if (Arrays.equals(text, next, end, fillerChars, start(hash), fillerEnd)) {
        return ordinal;
      }
    }
    throw new WrongAnswer(
        "a text that was never written: " + new String(text, offset, Math.min(length, 60)));
  }

  private static int start(long hash) {
    return (int) (hash >>> 48);
  }

  private int fillerLength(long hash, int headBytes) {
    return Math.max(0, sizes[(int) (hash >>> 32) & (CHOICES - 1)] - headBytes);
  }

  private static long hash(int object, int ordinal) {
    long hash = (((long) object << 32) + ordinal) * 0x9E3779B97F4A7C15L;
    return (hash ^ (hash >>> 31)) * 0xD6E8FEB86659FD93L;
  }
}
