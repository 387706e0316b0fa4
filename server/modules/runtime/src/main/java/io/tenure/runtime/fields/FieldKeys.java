package io.tenure.runtime.fields;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.runtime.Limits;
import io.tenure.runtime.Rows;
import io.tenure.runtime.Violation;
import io.tenure.runtime.values.ByteSpan;
import java.io.ByteArrayOutputStream;

/**
 * Where an object's fields lie among its keys. This is a stored format.
 *
 * <pre>
 * 01 name                     a cell's value
 * 02 name                     a log's extent
 * 03 name                     shows that a map has been written, and may hold its size
 * 04                          the object's alarms
 * 05, 06 and c0               its database; see {@link io.tenure.runtime.sql.SqlKeys}
 * 10 name                     the fingerprint of the type that wrote all of a map's entries, if one did
 * 40 length name key          a map's entry
 * 80 length name width index  a log's entry
 * f0 and above                the host's records of messages and effects
 * </pre>
 *
 * <p>What nearly every turn needs comes first, and arrives with the activation. Entries lie from 40
 * up, which is loaded only when read. Text is UTF-8, with a lone surrogate encoded like any other
 * code point: Java's own encoder would turn them all into one key, "?".
 */
final class FieldKeys {
  /** Sorts after any text, because UTF-8 never has this byte. */
  static final ByteString AFTER_TEXT = ByteString.copyFrom(new byte[] {(byte) 0xff});

  static final int MAP_FINGERPRINT = 0x10;
  static final int MAP_ENTRY = 0x40;
  static final int LOG_ENTRY = 0x80;

  /** Every field that has been written has a key from the first of these up to the second. */
  static final ByteString HEADS_START = bytes(0x01);

  static final ByteString HEADS_END = bytes(MAP_FINGERPRINT);

  private static final ByteString ZERO = ByteString.copyFrom(new byte[1]);

  private FieldKeys() {}

  static ByteString head(FieldKind kind, String name) {
    return bytes(kind.headByte).concat(fieldName(name));
  }

  static String fieldNameOf(ByteString headKey) {
    return decodeWithSurrogates(headKey.substring(1));
  }

  /** The head key of the field whose value is at this key. Null if the key holds no value. */
  static ByteString headOfValueAt(ByteString key) {
    int tag = key.byteAt(0) & 0xff;
    if (tag != MAP_ENTRY && tag != LOG_ENTRY) {
      return tag == FieldKind.CELL.headByte ? key : null;
    }
    FieldKind kind = tag == MAP_ENTRY ? FieldKind.MAP : FieldKind.LOG;
    return bytes(kind.headByte).concat(key.substring(2, 2 + (key.byteAt(1) & 0xff)));
  }

  static ByteString mapFingerprint(String name) {
    return bytes(MAP_FINGERPRINT).concat(fieldName(name));
  }

  static ByteString mapPrefix(String name) {
    return prefix(MAP_ENTRY, fieldName(name));
  }

  static ByteString logPrefix(String name) {
    return prefix(LOG_ENTRY, fieldName(name));
  }

  static ByteString mapEntry(ByteString prefix, String key) {
    return join(prefix, text(key, "a map's key", Limits.MAP_KEY_BYTES));
  }

  static String mapKey(ByteString prefix, ByteString entry) {
    var span = new ByteSpan(entry);
    return textOf(span.array(), span.start() + prefix.size(), span.end());
  }

  static String mapKey(ByteString prefix, Rows rows, int row) {
    return textOf(rows.keyArray(row), rows.keyStart(row) + prefix.size(), rows.keyEnd(row));
  }

  private static String textOf(byte[] array, int start, int end) {
    var text = new String(array, start, end - start, UTF_8);
    // Java's decoder puts this character in the place of a lone surrogate.
    return text.indexOf('\ufffd') < 0
        ? text
        : decodeWithSurrogates(UnsafeByteOperations.unsafeWrap(array, start, end - start));
  }

  /** The index takes no more bytes than it needs. Its width comes first, to keep the order. */
  static ByteString logEntry(ByteString prefix, long index) {
    int width = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(index), Byte.SIZE);
    var key = new byte[prefix.size() + 1 + width];
    prefix.copyTo(key, 0);
    key[prefix.size()] = (byte) width;
    for (int i = 0; i < width; i++) {
      key[key.length - 1 - i] = (byte) (index >>> (Byte.SIZE * i));
    }
    return UnsafeByteOperations.unsafeWrap(key);
  }

  /** The lowest key above this one. */
  static ByteString successor(ByteString key) {
    return key.concat(ZERO);
  }

  private static ByteString prefix(int tag, ByteString name) {
    return bytes(tag).concat(bytes(name.size())).concat(name);
  }

  private static ByteString bytes(int value) {
    return ByteString.copyFrom(new byte[] {(byte) value});
  }

  private static ByteString join(ByteString prefix, byte[] suffix) {
    byte[] key = new byte[prefix.size() + suffix.length];
    prefix.copyTo(key, 0);
    System.arraycopy(suffix, 0, key, prefix.size(), suffix.length);
    return UnsafeByteOperations.unsafeWrap(key);
  }

  private static ByteString fieldName(String name) {
    return ByteString.copyFrom(text(name, "a field's name", Limits.FIELD_NAME_BYTES));
  }

  private static byte[] text(String text, String what, int limitBytes) {
    byte[] bytes = hasSurrogates(text) ? encodeWithSurrogates(text) : text.getBytes(UTF_8);
    if (bytes.length > limitBytes) {
      throw new Violation(what + " is longer than " + limitBytes + " bytes");
    }
    return bytes;
  }

  private static boolean hasSurrogates(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))) {
        return true;
      }
    }
    return false;
  }

  private static byte[] encodeWithSurrogates(String text) {
    var out = new ByteArrayOutputStream();
    for (int point : text.codePoints().toArray()) {
      if (Character.getType(point) == Character.SURROGATE) {
        out.write(0xe0 | (point >> 12));
        out.write(0x80 | ((point >> 6) & 0x3f));
        out.write(0x80 | (point & 0x3f));
      } else {
        out.writeBytes(Character.toString(point).getBytes(UTF_8));
      }
    }
    return out.toByteArray();
  }

  private static String decodeWithSurrogates(ByteString bytes) {
    var text = new StringBuilder();
    for (int i = 0; i < bytes.size(); ) {
      int lead = bytes.byteAt(i++) & 0xff;
      int following = lead < 0x80 ? 0 : lead < 0xe0 ? 1 : lead < 0xf0 ? 2 : 3;
      int point = following == 0 ? lead : lead & (0x3f >> following);
      for (; following > 0; following--) {
        point = (point << 6) | (bytes.byteAt(i++) & 0x3f);
      }
      text.appendCodePoint(point);
    }
    return text.toString();
  }
}
