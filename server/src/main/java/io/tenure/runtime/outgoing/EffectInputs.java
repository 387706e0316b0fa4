package io.tenure.runtime.outgoing;

import com.google.protobuf.ByteString;
import io.tenure.api.Effect;
import io.tenure.api.spi.JsonMapping;
import io.tenure.runtime.binding.JsonEncoder;
import io.tenure.runtime.values.DeclaredTypes;
import io.tenure.runtime.values.SentValues;
import io.tenure.runtime.values.UnfitValue;
import io.tenure.runtime.values.ValueCodec;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Writes and reads the members of effects. They are written as JSON if that gives the same effect
 * again. Otherwise they take the format of stored values, inside the JSON array {@code ["@stored",
 * BASE64]}. Earlier versions cannot read an array as a record, and so leave such an effect waiting.
 */
final class EffectInputs {
  private static final String MARKER = "@stored";
  private static final ByteString STORED_PREFIX = ByteString.copyFromUtf8("[\"" + MARKER + "\",");

  private final DeclaredTypes types;
  private final Map<Class<?>, ValueCodec> codecs = new ConcurrentHashMap<>();

  EffectInputs(ClassLoader loader) {
    this.types = new DeclaredTypes(loader);
  }

  /** Throws {@link UnfitValue} if neither format would give the same effect again. */
  ByteString write(Effect effect) {
    ByteString text = JsonEncoder.ARGUMENTS.encode(effect);
    ByteString stored;
    try {
      stored = encode(effect);
    } catch (UnfitValue unstorable) {
      // JSON knows a few classes that cannot be stored, and then their own equals has to judge.
      if (effect.equals(readOrNull(text, effect.getClass()))) {
        return text;
      }
      throw unstorable;
    }
    return isEncodedAs(readOrNull(text, effect.getClass()), stored)
        ? text
        : JsonEncoder.ARGUMENTS.encode(List.of(MARKER, stored.toByteArray()));
  }

  /** Throws {@link UnfitValue} if the class would change or lose any part of what was written. */
  Effect read(ByteString written, Class<? extends Effect> type) {
    if (!written.startsWith(STORED_PREFIX)) {
      return (Effect) SentValues.read(written, type);
    }
    byte[] stored = JsonMapping.VALUES.readTree(written.toByteArray()).get(1).binaryValue();
    return (Effect) codecOf(type).decode(ByteString.copyFrom(stored));
  }

  private Effect readOrNull(ByteString text, Class<? extends Effect> type) {
    try {
      return text.startsWith(STORED_PREFIX) ? null : read(text, type);
    } catch (UnfitValue _) {
      return null;
    }
  }

  private boolean isEncodedAs(Effect copy, ByteString stored) {
    try {
      return copy != null && encode(copy).equals(stored);
    } catch (UnfitValue _) {
      return false;
    }
  }

  private ByteString encode(Effect effect) {
    return codecOf(effect.getClass()).encode(effect, ValueCodec.FIRST_VERSION);
  }

  private ValueCodec codecOf(Class<?> type) {
    return codecs.computeIfAbsent(type, _ -> new ValueCodec(types, type));
  }
}
