package io.tenure.api.spi;

import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A protobuf message in Kotlin's metadata, which keeps one byte in each character. */
final class KotlinMessage {
  private static final int VARINT = 0;
  private static final int LENGTH_DELIMITED = 2;

  /** Its bytes are null if it is a number. */
  private record Field(long id, long number, CharBuffer bytes) {}

  private final List<Field> fields = new ArrayList<>();

  private KotlinMessage(CharBuffer in) {
    while (in.hasRemaining()) {
      long tag = readVarint(in);
      switch ((int) tag & 7) {
        case VARINT -> fields.add(new Field(tag >> 3, readVarint(in), null));
        case LENGTH_DELIMITED -> fields.add(new Field(tag >> 3, 0, readDelimited(in)));
        default -> throw new IllegalStateException("Kotlin's metadata has an unknown form");
      }
    }
  }

  /** The text has a zero, a message with its length in front, and then the class's message. */
  static KotlinMessage ofClass(String text) {
    if (!text.startsWith("\0")) {
      return new KotlinMessage(CharBuffer.wrap(""));
    }
    CharBuffer in = CharBuffer.wrap(text).position(1);
    var _ = readDelimited(in);
    return new KotlinMessage(in);
  }

  Stream<Integer> numbers(int id) {
    return fields.stream()
        .filter(field -> field.id == id && field.bytes == null)
        .map(field -> (int) field.number);
  }

  Stream<KotlinMessage> messages(int id) {
    return fields.stream()
        .filter(field -> field.id == id && field.bytes != null)
        .map(field -> new KotlinMessage(field.bytes.duplicate()));
  }

  private static CharBuffer readDelimited(CharBuffer in) {
    int length = (int) readVarint(in);
    CharBuffer bytes = in.slice(in.position(), length);
    in.position(in.position() + length);
    return bytes;
  }

  private static long readVarint(CharBuffer in) {
    char next = in.get();
    return next < 0x80 ? next : (next & 0x7f) | (readVarint(in) << 7);
  }
}
