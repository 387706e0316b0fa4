package io.tenure.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;

/** The keys of a shard's table. The first byte says what kind of row it is. */
final class Rows {
  private Rows() {}

  static byte[] tenancies() {
    return new byte[] {'t'};
  }

  static byte[] keyClock() {
    return new byte[] {'c'};
  }

  static byte[] lease(String object) {
    return start('l', object, 0).array();
  }

  /** A series, by the object's own keys. */
  static byte[] state(String object) {
    return start('s', object, 0).array();
  }

  /** A series, by {@link #event}. */
  static byte[] events(String object) {
    return start('e', object, 0).array();
  }

  static byte[] event(long number) {
    return ByteBuffer.allocate(Long.BYTES).putLong(number).array();
  }

  /** The mark that an opaque key leaves for good. */
  static byte[] keyMark(String object, String key) {
    byte[] keyBytes = key.getBytes(UTF_8);
    return start('k', object, keyBytes.length).put(keyBytes).array();
  }

  /** Results sort by time first, so that one range deletion expires them for all objects. */
  static byte[] keyResult(long millis, String object, String key) {
    byte[] rest = (key + " " + object).getBytes(UTF_8);
    return ByteBuffer.allocate(1 + Long.BYTES + rest.length)
        .put((byte) 'r')
        .putLong(millis)
        .put(rest)
        .array();
  }

  static byte[] firstKeyResultAt(long millis) {
    return ByteBuffer.allocate(1 + Long.BYTES).put((byte) 'r').putLong(millis).array();
  }

  /** The length comes first, or one object's rows could pass for those of a longer name. */
  private static ByteBuffer start(char kind, String object, int moreBytes) {
    byte[] name = object.getBytes(UTF_8);
    return ByteBuffer.allocate(1 + Short.BYTES + name.length + moreBytes)
        .put((byte) kind)
        .putShort((short) name.length)
        .put(name);
  }
}
