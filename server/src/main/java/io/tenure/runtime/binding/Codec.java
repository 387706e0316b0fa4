package io.tenure.runtime.binding;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.api.Json;
import io.tenure.api.spi.JsonMapping;
import io.tenure.runtime.Limits;
import io.tenure.runtime.Violation;
import java.io.OutputStream;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.ObjectWriter;

/** Values of one type as JSON of a bounded size. Making one may run the user's code. */
public final class Codec {
  public static final Codec EVENTS = new Codec(Object.class, "an event", Limits.VALUE_BYTES);

  private static final int MOST_SHARING_BYTES = 256 << 10;

  private final ObjectReader reader;
  private final ObjectWriter writer;
  private final ScalarCodec shortcut;
  private final String what;
  private final int limitBytes;

  private Codec(Type type, String what, int limitBytes) {
    JavaType javaType = JsonMapping.VALUES.constructType(type);
    this.reader =
        JsonMapping.VALUES
            .readerFor(javaType)
            .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
    this.writer = JsonMapping.VALUES.writerFor(javaType);
    this.shortcut = ScalarCodec.of(javaType.getRawClass());
    this.what = what;
    this.limitBytes = limitBytes;
  }

  public static Codec forValues(Type type) {
    return new Codec(type, "a stored value", Limits.VALUE_BYTES);
  }

  /** A result is never read back, so it shows all of its class, not just what was declared. */
  static Codec forResults(JavaType type) {
    boolean exact = type.isContainerType() || type.isReferenceType() || type.isFinal();
    return new Codec(
        exact && !type.hasRawClass(void.class) ? type : Object.class,
        "the result",
        Limits.RESULT_BYTES);
  }

  /** Loads Jackson's classes now, so that the first turn is not taken for a slow one. */
  public static void warmUp() {
    record Sample(long number, List<String> texts, Json any) {}
    ByteString json = EVENTS.encode(new Sample(1, List.of("text"), Json.parse("{}")));
    forValues(Sample.class).decode(json);
    JsonMapping.ARGUMENTS.readValue(json.toByteArray(), Sample.class);
  }

  // The field that holds this knows the type.
  @SuppressWarnings({"TypeParameterUnusedInFormals", "unchecked"})
  public <T> T decode(ByteString json) {
    Object value = shortcut.decode(json);
    return value != null ? (T) value : reader.readValue(json.toByteArray());
  }

  /** Setting up a parser costs more than reading a small value, so they all share one. */
  public <T> List<T> decodeValues(List<Map.Entry<ByteString, ByteString>> entries) {
    List<T> values = new ArrayList<>(entries.size());
    long bytes = entries.size();
    for (var entry : entries) {
      bytes += entry.getValue().size();
    }
    if (shortcut != ScalarCodec.NONE || bytes > MOST_SHARING_BYTES) {
      entries.forEach(entry -> values.add(decode(entry.getValue())));
      return values;
    }
    var all = new byte[(int) bytes];
    int end = 0;
    for (var entry : entries) {
      entry.getValue().copyTo(all, end);
      end += entry.getValue().size();
      all[end++] = ' ';
    }
    try (JsonParser in = reader.createParser(all)) {
      while (values.size() < entries.size()) {
        in.nextToken();
        values.add(reader.readValue(in));
        // A deserializer of the user's may have left part of its value unread.
        while (!in.streamReadContext().inRoot()) {
          in.nextToken();
        }
      }
    }
    return values;
  }

  public ByteString encode(Object value) {
    if (shortcut == ScalarCodec.LONG && value instanceof Long number) {
      return ByteString.copyFromUtf8(number.toString());
    }
    var out = new Output();
    writer.writeValue(out, value);
    return out.toByteString();
  }

  /** Fails as soon as the limit is passed, rather than once the heap is full. */
  private final class Output extends OutputStream {
    private byte[] bytes = {};
    private int size;

    @Override
    public void write(int oneByte) {
      write(new byte[] {(byte) oneByte}, 0, 1);
    }

    @Override
    public void write(byte[] more, int offset, int length) {
      if (length > limitBytes - size) {
        throw new Violation(what + " is larger than " + (limitBytes >> 20) + " MiB");
      }
      if (length > bytes.length - size) {
        // A small value arrives in one piece, and so gets an array of just its size.
        bytes = Arrays.copyOf(bytes, Math.max(size + length, 2 * size));
      }
      System.arraycopy(more, offset, bytes, size, length);
      size += length;
    }

    ByteString toByteString() {
      return UnsafeByteOperations.unsafeWrap(
          size == bytes.length ? bytes : Arrays.copyOf(bytes, size));
    }
  }
}
