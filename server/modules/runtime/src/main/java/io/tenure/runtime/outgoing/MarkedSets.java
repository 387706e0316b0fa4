package io.tenure.runtime.outgoing;

import com.google.protobuf.ByteString;
import io.tenure.api.spi.JsonMapping;
import io.tenure.runtime.values.ByteSpan;
import java.util.AbstractMap;
import java.util.HashMap;
import java.util.Set;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.util.JsonGeneratorDelegate;

/**
 * Writes a value as JSON in which each array that stands for a set begins with {@link #MARK}. Two
 * JVMs may list one set in different orders, and plain JSON does not show where order means
 * nothing. This text is only for comparing calls, and is never sent.
 */
public final class MarkedSets extends JsonGeneratorDelegate {
  public static final String MARK = "\0in any order";

  private boolean hasMarked;

  private MarkedSets(JsonGenerator plain) {
    super(plain, /* delegateCopyMethods= */ false);
  }

  /** Returns {@code plain}, which is the value's ordinary JSON, if the value has no set. */
  static ByteString encode(Object value, ByteString plain) {
    if (!mayHaveArray(plain)) {
      return plain;
    }
    ByteString.Output text = ByteString.newOutput();
    var out = new MarkedSets(JsonMapping.VALUES.createGenerator(text));
    try (out) {
      JsonMapping.VALUES.writer().forType(Object.class).writeValue(out, value);
    }
    return out.hasMarked ? text.toByteString() : plain;
  }

  private static boolean mayHaveArray(ByteString json) {
    var span = new ByteSpan(json);
    for (int at = span.start(); at < span.end(); at++) {
      if (span.array()[at] == '[') {
        return true;
      }
    }
    return false;
  }

  @Override
  public JsonGenerator writeStartArray(Object value) {
    super.writeStartArray(value);
    return markIfUnordered(value);
  }

  @Override
  public JsonGenerator writeStartArray(Object value, int size) {
    super.writeStartArray(value, size);
    return markIfUnordered(value);
  }

  private JsonGenerator markIfUnordered(Object value) {
    if (value instanceof Set || (value != null && isValuesOfUnorderedMap(value.getClass()))) {
      hasMarked = true;
      writeString(MARK);
    }
    return this;
  }

  private static boolean isValuesOfUnorderedMap(Class<?> type) {
    return type.getNestHost() == AbstractMap.class || type.getNestHost() == HashMap.class;
  }
}
