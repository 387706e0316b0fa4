package io.tenure.runtime.script;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.api.Json;
import io.tenure.runtime.Limits;
import io.tenure.runtime.Violation;
import io.tenure.runtime.values.JsonTexts;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * One message between a host and a worker: its length, and then fields of UTF-8, each after its own
 * length. A length has four bytes, the highest first. A worker's frame holds further frames, one
 * for each request.
 */
@SuppressWarnings("ByteBufferBackingArray") // Each buffer here wraps a whole array.
final class Frame {
  /** Room for a turn's largest result, and for a large write before it. */
  private static final int MOST_BYTES_READ = 2 * Limits.RESULT_BYTES;

  private final ByteBuffer bytes;

  private Frame(ByteBuffer bytes) {
    this.bytes = bytes;
  }

  static Frame readFrom(DataInputStream in, LongConsumer sizeListener) throws IOException {
    int length = in.readInt();
    if (length < 0 || length > MOST_BYTES_READ) {
      throw new Violation("a value is larger than " + (Limits.RESULT_BYTES >> 20) + " MiB");
    }
    sizeListener.accept(length);
    return readFrom(in, length);
  }

  /** Reads so many bytes of fields. */
  static Frame readFrom(DataInputStream in, int length) throws IOException {
    var content = new byte[length];
    in.readFully(content);
    return new Frame(ByteBuffer.wrap(content));
  }

  boolean hasMore() {
    return bytes.hasRemaining();
  }

  String text() {
    int length = bytes.getInt();
    return new String(bytes.array(), skip(length), length, UTF_8);
  }

  ByteString utf8() {
    int length = bytes.getInt();
    return ByteString.copyFrom(bytes.array(), skip(length), length);
  }

  long number() {
    return Long.parseLong(text());
  }

  /** A number, or the largest {@code int} if it is larger. */
  int count() {
    return (int) Math.min(number(), Integer.MAX_VALUE);
  }

  /** A count, and then so many fields. */
  List<String> texts() {
    List<String> texts = new ArrayList<>();
    for (int left = count(); left > 0; left--) {
      texts.add(text());
    }
    return texts;
  }

  /** The worker's encoder writes only valid and compact JSON. */
  Json json() {
    String text = text();
    return text.equals("null") ? null : JsonTexts.trusted(text);
  }

  /** The fields that have yet to be read, for another reader. */
  Frame rest() {
    return new Frame(bytes.duplicate());
  }

  /** Whether the next field is not JSON, but a "b" and then bytes in base64. */
  boolean hasBytes() {
    return bytes.get(bytes.position() + Integer.BYTES) == 'b';
  }

  byte[] bytes() {
    return Base64.getDecoder().decode(text().substring(1));
  }

  /** A field that is all base64. */
  ByteString decoded() {
    int length = bytes.getInt();
    ByteBuffer encoded = ByteBuffer.wrap(bytes.array(), skip(length), length);
    return UnsafeByteOperations.unsafeWrap(Base64.getDecoder().decode(encoded));
  }

  Object jsonOrBytes() {
    return hasBytes() ? bytes() : json();
  }

  Frame nested() {
    int length = bytes.getInt();
    return new Frame(ByteBuffer.wrap(bytes.array(), skip(length), length));
  }

  boolean flag() {
    return !text().isEmpty();
  }

  private int skip(int length) {
    int start = bytes.position();
    bytes.position(start + length);
    return start;
  }

  /** A frame that is being written. */
  static final class Builder {
    /** A large frame is kept in pieces, because growing one array would need thrice its size. */
    private static final int PIECE_BYTES = 128 << 10;

    private final List<ByteBuffer> earlierPieces = new ArrayList<>(0);
    private int earlierBytes;
    private ByteBuffer bytes = ByteBuffer.allocate(160).position(Integer.BYTES);

    Builder(String first) {
      add(first);
    }

    Builder add(String text) {
      byte[] field = text.getBytes(UTF_8);
      beginField(field.length).put(field);
      return this;
    }

    Builder add(ByteString utf8) {
      utf8.copyTo(beginField(utf8.size()));
      return this;
    }

    Builder add(List<String> texts) {
      add(texts.size());
      texts.forEach(this::add);
      return this;
    }

    Builder add(long number) {
      return add(Long.toString(number));
    }

    Builder add(boolean flag) {
      return add(flag ? "1" : "");
    }

    /** Adds the value's text, or an empty field for null. */
    Builder addNullable(Object value) {
      return add(value == null ? "" : value.toString());
    }

    void writeTo(OutputStream out) throws IOException {
      ByteBuffer first = earlierPieces.isEmpty() ? bytes : earlierPieces.getFirst();
      first.putInt(0, earlierBytes + bytes.position() - Integer.BYTES);
      for (ByteBuffer piece : earlierPieces) {
        out.write(piece.array(), 0, piece.position());
      }
      out.write(bytes.array(), 0, bytes.position());
      out.flush();
    }

    private ByteBuffer beginField(int length) {
      int needed = bytes.position() + Integer.BYTES + length;
      if (needed > bytes.capacity() && needed > PIECE_BYTES) {
        earlierPieces.add(bytes);
        earlierBytes += bytes.position();
        bytes = ByteBuffer.allocate(Math.max(Integer.BYTES + length, PIECE_BYTES));
      } else if (needed > bytes.capacity()) {
        bytes = ByteBuffer.allocate(Math.max(needed, 2 * bytes.capacity())).put(bytes.flip());
      }
      return bytes.putInt(length);
    }
  }
}
