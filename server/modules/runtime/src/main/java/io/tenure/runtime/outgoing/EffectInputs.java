package io.tenure.runtime.outgoing;

import com.google.protobuf.ByteString;
import io.tenure.api.Effect;
import io.tenure.api.spi.JsonMapping;
import io.tenure.runtime.binding.JsonEncoder;
import io.tenure.runtime.values.DeclaredTypes;
import io.tenure.runtime.values.IgnoredMembers;
import io.tenure.runtime.values.SentValues;
import io.tenure.runtime.values.UnfitValue;
import io.tenure.runtime.values.ValueCodec;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Writes and reads the members of effects. They are written as JSON if that gives the same effect
 * again. Otherwise they take the format of stored values, inside the JSON array {@code ["@stored",
 * BASE64]}. Earlier versions cannot read an array as a record, and so leave such an effect waiting.
 */
public final class EffectInputs {
  private static final String MARKER = "@stored";
  private static final ByteString STORED_PREFIX = ByteString.copyFromUtf8("[\"" + MARKER + "\",");

  private final DeclaredTypes types;
  private final Map<Type, ValueCodec> codecs = new ConcurrentHashMap<>();

  /** Null until it is needed. */
  private volatile UnnamedSubclasses subclasses;

  public EffectInputs(ClassLoader loader) {
    this.types = new DeclaredTypes(loader);
  }

  /** Throws {@link UnfitValue} if neither format would give the same effect again. */
  ByteString write(Effect effect) {
    ByteString text = JsonEncoder.ARGUMENTS.encode(effect);
    ByteString stored;
    try {
      stored = encode(effect);
    } catch (UnfitValue unstorable) {
      if (isSame(effect, readOrNull(text, effect.getClass()))) {
        return text;
      }
      throw unstorable;
    }
    return isEncodedAs(readOrNull(text, effect.getClass()), stored)
        ? text
        : JsonEncoder.ARGUMENTS.encode(List.of(MARKER, stored.toByteArray()));
  }

  /** Throws {@link UnfitValue} if the class would change or lose any part of what was written. */
  public Effect read(ByteString written, Class<? extends Effect> type) {
    if (!written.startsWith(STORED_PREFIX)) {
      return readJson(written, type);
    }
    byte[] stored = JsonMapping.VALUES.readTree(written.toByteArray()).get(1).binaryValue();
    return (Effect) codecOf(type).decode(ByteString.copyFrom(stored));
  }

  private Effect readJson(ByteString text, Class<? extends Effect> type) {
    try {
      return (Effect) SentValues.read(text, type);
    } catch (UnfitValue unfit) {
      UnnamedSubclasses reader = subclasses != null ? subclasses : new UnnamedSubclasses();
      subclasses = reader;
      Effect effect = reader.read(text.toStringUtf8(), type);
      if (effect == null) {
        throw unfit;
      }
      return effect;
    }
  }

  private Effect readOrNull(ByteString text, Class<? extends Effect> type) {
    try {
      return text.startsWith(STORED_PREFIX) ? null : (Effect) SentValues.read(text, type);
    } catch (UnfitValue _) {
      return null;
    }
  }

  /**
   * For a value that JSON can carry, though it cannot be stored. Each member is judged by itself,
   * since a record's {@code equals} says no to any copy of an array or of a plain class.
   */
  private boolean isSame(Object given, Object copy) {
    if (given == null || copy == null) {
      return given == null && copy == null;
    } else if (given instanceof Record && given.getClass() == copy.getClass()) {
      return Arrays.stream(given.getClass().getRecordComponents())
          .filter(member -> !IgnoredMembers.has(given.getClass(), member.getName()))
          .allMatch(member -> isSame(valueOf(member, given), valueOf(member, copy)));
    }
    try {
      ValueCodec any = codecOf(Object.class);
      return any.encode(given, ValueCodec.FIRST_VERSION)
          .equals(any.encode(copy, ValueCodec.FIRST_VERSION));
    } catch (UnfitValue _) {
      return Objects.deepEquals(given, copy);
    }
  }

  private static Object valueOf(RecordComponent member, Object record) {
    try {
      Field field = record.getClass().getDeclaredField(member.getName());
      field.setAccessible(true);
      return field.get(record);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("a record has a field for each member", e);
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

  ValueCodec codecOf(Type type) {
    return codecs.computeIfAbsent(type, _ -> new ValueCodec(types, type));
  }
}
