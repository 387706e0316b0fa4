package io.tenure.runtime.binding;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.api.Json;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetEncoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Writes the results and events that most turns have: strings, numbers, booleans, {@link Json},
 * {@link PlainRecord}s, and the JDK's usual collections of those. It makes almost no garbage, and
 * encodes text in bulk.
 *
 * <p>Jackson still decides what a value's JSON is. This class writes the very same bytes, or else
 * gives up, and the caller then starts again with Jackson. It runs none of the user's code, so
 * nobody can tell that it has tried. Each of its methods that returns a boolean returns false to
 * give up.
 */
final class PlainJsonWriter {
  /** Takes the JSON a piece at a time, and must copy it. */
  interface Sink {
    void write(byte[] piece, int offset, int length);
  }

  private static final int MOST_DEPTH = 32;
  private static final int BUFFER_BYTES = 24 << 10;
  private static final int SEGMENT_CHARS = 1 << 10;

  /** The length of the longest escape. */
  private static final int MOST_BYTES_PER_CHAR = 6;

  /** Up to this length, a loop is quicker than setting the encoder up. */
  private static final int SHORT_TEXT_CHARS = 20;

  private static final HexFormat HEX = HexFormat.of().withUpperCase();

  /** None of these can be a view of a collection that the user has written. */
  private static final Set<Class<?>> CONTAINERS =
      Set.copyOf(
          List.of(
              ArrayList.class,
              List.of().getClass(),
              List.of(0).getClass(),
              HashSet.class,
              LinkedHashSet.class,
              HashMap.class,
              LinkedHashMap.class,
              TreeMap.class,
              Map.of().getClass(),
              Map.of(0, 0).getClass()));

  private static final ThreadLocal<PlainJsonWriter> OF_THREAD =
      ThreadLocal.withInitial(PlainJsonWriter::new);

  private final byte[] bytes = new byte[BUFFER_BYTES];
  private final char[] chars = new char[SEGMENT_CHARS];
  private final ByteBuffer byteView = ByteBuffer.wrap(bytes);
  private final CharBuffer charView = CharBuffer.wrap(chars);
  private final CharsetEncoder utf8 = UTF_8.newEncoder();
  private int size;

  private PlainJsonWriter() {}

  /** Returns false if the value is not plain. The sink may have been given a part of it by then. */
  static boolean tryToWrite(Object value, Sink sink) {
    PlainJsonWriter writer = OF_THREAD.get();
    writer.size = 0;
    boolean isPlain = writer.write(value, 0, sink);
    if (isPlain) {
      writer.flush(sink);
    }
    return isPlain;
  }

  private boolean write(Object value, int depth, Sink sink) {
    if (value instanceof String text) {
      return writeString(text, sink);
    } else if (value instanceof Long number && number >= 0) {
      writeDigits(number, sink);
      return true;
    } else if (value == null
        || value instanceof Long
        || value instanceof Json
        || value instanceof Integer
        || value instanceof Boolean) {
      return writeText(String.valueOf(value), /* escapes= */ false, sink);
    } else if (value instanceof Double number) {
      return Double.isFinite(number) && writeText(number.toString(), /* escapes= */ false, sink);
    } else if (depth == MOST_DEPTH) {
      return false;
    } else if (value instanceof Record) {
      return writeRecord(value, depth + 1, sink);
    } else if (value instanceof Optional<?> optional) {
      return write(optional.orElse(null), depth + 1, sink);
    } else if (!CONTAINERS.contains(value.getClass())) {
      return false;
    }
    return value instanceof Map<?, ?> map
        ? writeMap(map, depth + 1, sink)
        : writeElements((Collection<?>) value, depth + 1, sink);
  }

  private boolean writeRecord(Object record, int depth, Sink sink) {
    PlainRecord layout = PlainRecord.of(record.getClass());
    if (layout == null) {
      return false;
    }
    writeByte('{', sink);
    for (int i = 0; i < layout.prefixes.length; i++) {
      byte[] prefix = layout.prefixes[i];
      reserve(prefix.length, sink);
      append(prefix, 0, prefix.length);
      if (!write(layout.member(record, i), depth, sink)) {
        return false;
      }
    }
    writeByte('}', sink);
    return true;
  }

  private boolean writeElements(Collection<?> elements, int depth, Sink sink) {
    writeByte('[', sink);
    boolean isFirst = true;
    for (Object element : elements) {
      if (!isFirst) {
        writeByte(',', sink);
      }
      isFirst = false;
      if (!write(element, depth, sink)) {
        return false;
      }
    }
    writeByte(']', sink);
    return true;
  }

  private boolean writeMap(Map<?, ?> map, int depth, Sink sink) {
    writeByte('{', sink);
    boolean isFirst = true;
    for (Map.Entry<?, ?> entry : map.entrySet()) {
      if (!isFirst) {
        writeByte(',', sink);
      }
      isFirst = false;
      if (!(entry.getKey() instanceof String name && writeString(name, sink))) {
        return false;
      }
      writeByte(':', sink);
      if (!write(entry.getValue(), depth, sink)) {
        return false;
      }
    }
    writeByte('}', sink);
    return true;
  }

  private void writeDigits(long number, Sink sink) {
    int count = 1;
    for (long rest = number; rest >= 10; rest /= 10) {
      count++;
    }
    reserve(count, sink);
    long rest = number;
    for (int at = size + count - 1; at >= size; at--, rest /= 10) {
      bytes[at] = (byte) ('0' + rest % 10);
    }
    size += count;
  }

  private boolean writeString(String text, Sink sink) {
    writeByte('"', sink);
    boolean isPlain = writeText(text, /* escapes= */ true, sink);
    writeByte('"', sink);
    return isPlain;
  }

  /** Gives up at half a surrogate pair. */
  private boolean writeText(String text, boolean escapes, Sink sink) {
    int length = text.length();
    if (length <= SHORT_TEXT_CHARS && tryAsAscii(text, sink)) {
      return true;
    }
    for (int start = 0; start < length; start += charView.position()) {
      int count = Math.min(length - start, SEGMENT_CHARS);
      reserve(count * MOST_BYTES_PER_CHAR, sink);
      text.getChars(start, start + count, chars, 0);
      charView.clear().limit(count);
      // The encoder leaves the first half of a pair at the segment's end for the next segment.
      if (utf8.encode(charView, byteView.position(size), false).isError()
          || charView.position() == 0) {
        return false;
      }
      int end = byteView.position();
      size = escapes ? JsonStrings.findSpecial(bytes, size, end) : end;
      if (size < end) {
        appendEscaped(Arrays.copyOfRange(bytes, size, end));
      }
    }
    return true;
  }

  /** Writes nothing unless every character stands for itself. */
  private boolean tryAsAscii(String text, Sink sink) {
    reserve(text.length(), sink);
    byte[] out = bytes;
    int at = size;
    for (int i = 0; i < text.length(); i++) {
      char character = text.charAt(i);
      if (character > Byte.MAX_VALUE || JsonStrings.isSpecial(character)) {
        return false;
      }
      out[at++] = (byte) character;
    }
    size = at;
    return true;
  }

  /** The text begins with a character that needs an escape. */
  private void appendEscaped(byte[] text) {
    for (int at = 0; at < text.length; ) {
      byte special = text[at++];
      int index = JsonStrings.ESCAPED.indexOf(special);
      bytes[size++] = '\\';
      if (index >= 0) {
        bytes[size++] = (byte) JsonStrings.ESCAPE_LETTERS.charAt(index);
      } else {
        bytes[size++] = 'u';
        bytes[size++] = '0';
        bytes[size++] = '0';
        bytes[size++] = (byte) HEX.toHighHexDigit(special);
        bytes[size++] = (byte) HEX.toLowHexDigit(special);
      }
      int next = JsonStrings.findSpecial(text, at, text.length);
      append(text, at, next - at);
      at = next;
    }
  }

  private void append(byte[] more, int offset, int length) {
    System.arraycopy(more, offset, bytes, size, length);
    size += length;
  }

  private void writeByte(char token, Sink sink) {
    reserve(1, sink);
    bytes[size++] = (byte) token;
  }

  private void reserve(int byteCount, Sink sink) {
    if (byteCount > BUFFER_BYTES - size) {
      flush(sink);
    }
  }

  private void flush(Sink sink) {
    sink.write(bytes, 0, size);
    size = 0;
  }
}
