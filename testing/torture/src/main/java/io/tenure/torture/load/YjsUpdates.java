package io.tenure.torture.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Map;

/**
 * As much of the y-websocket protocol as editors need who only ever append text. It shares no code
 * with the server. Each character follows from its author and its place, so a wrong one shows.
 */
final class YjsUpdates {
  static final int SYNC = 0;
  static final int STATE = 0;
  static final int MISSING_UPDATES = 1;
  static final int UPDATE = 2;

  private static final int STRING = 4;
  private static final int SKIP = 10;
  private static final int HAS_ORIGIN = 0x80;
  private static final String ROOT = "text";

  private YjsUpdates() {}

  /** Asks for the whole document. */
  static byte[] emptyState() {
    return message(STATE, new byte[] {0});
  }

  /** A message in which the author appends the characters from this clock on. */
  static byte[] append(int kind, long author, int clock, int length) {
    var update = new ByteArrayOutputStream();
    write(update, 1, 1, author, clock);
    if (clock == 0) {
      write(update, STRING, 1, ROOT.length());
      update.writeBytes(ROOT.getBytes(US_ASCII));
    } else {
      update.write(STRING | HAS_ORIGIN);
      write(update, author, clock - 1);
    }
    write(update, length);
    for (int i = 0; i < length; i++) {
      update.write(characterAt(author, clock + i));
    }
    write(update, 0);
    return message(kind, update.toByteArray());
  }

  /** Notes which characters an update has, by author. It throws if it has anything else. */
  static void read(ByteBuffer update, Map<Long, BitSet> seen) {
    for (long authors = number(update); authors > 0; authors--) {
      long structs = number(update);
      long author = number(update);
      for (int clock = (int) number(update); structs > 0; structs--) {
        int info = update.get() & 0xff;
        require(
            info == SKIP || hasSoundOrigin(update, info, author, clock),
            "a struct that nobody wrote");
        int length = (int) number(update);
        for (int i = clock; info != SKIP && i < clock + length; i++) {
          require(update.get() == characterAt(author, i), "text that nobody wrote");
          seen.computeIfAbsent(author, _ -> new BitSet()).set(i);
        }
        clock += length;
      }
    }
    require(number(update) == 0, "deletions that nobody made");
  }

  private static boolean hasSoundOrigin(ByteBuffer update, int info, long author, int clock) {
    if (clock > 0) {
      return info == (STRING | HAS_ORIGIN)
          && number(update) == author
          && number(update) == clock - 1;
    }
    if (info != STRING || number(update) != 1) {
      return false;
    }
    byte[] root = new byte[(int) number(update)];
    update.get(root);
    return new String(root, US_ASCII).equals(ROOT);
  }

  static long number(ByteBuffer in) {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = in.get();
      value |= (long) (next & 0x7f) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  private static int characterAt(long author, int clock) {
    return 'a' + (int) ((author * 7 + clock + clock / 26) % 26);
  }

  private static byte[] message(int kind, byte[] body) {
    var out = new ByteArrayOutputStream();
    write(out, SYNC, kind, body.length);
    out.writeBytes(body);
    return out.toByteArray();
  }

  private static void write(ByteArrayOutputStream out, long... numbers) {
    for (long number : numbers) {
      long rest = number;
      for (; rest > 0x7f; rest >>>= 7) {
        out.write((int) (rest & 0x7f) | 0x80);
      }
      out.write((int) rest);
    }
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalStateException("an update has " + otherwise);
    }
  }
}
