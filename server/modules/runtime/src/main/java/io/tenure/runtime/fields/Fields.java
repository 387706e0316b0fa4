package io.tenure.runtime.fields;

import com.google.protobuf.ByteString;
import io.tenure.api.Cell;
import io.tenure.api.DurableLog;
import io.tenure.api.DurableMap;
import io.tenure.api.Json;
import io.tenure.api.Versioned;
import io.tenure.runtime.ApplicationException;
import io.tenure.runtime.Limits;
import io.tenure.runtime.UserObject;
import io.tenure.runtime.Violation;
import io.tenure.runtime.values.DeclaredTypes;
import io.tenure.runtime.values.UnfitValue;
import io.tenure.runtime.values.ValueCodec;
import java.lang.reflect.Field;
import java.lang.reflect.Type;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** Makes the fields of one type's objects, and lets them share codecs, keys and initial values. */
public final class Fields {
  /** Field names and initial values may depend on the object's name, and so be endless. */
  private static final int MAX_SHARED = 1_024;

  private static final int MAX_SHARED_BYTES = 1_024;

  private final DeclaredTypes types;
  private final Map<Type, FieldCodec> codecs = new ConcurrentHashMap<>();
  private final Set<Type> storable = ConcurrentHashMap.newKeySet();
  private final Map<ByteString, ByteString> shared = new ConcurrentHashMap<>();

  /**
   * Checks the cells, maps and logs that the class's Java fields show. Any others are checked when
   * an object declares them.
   *
   * @throws ApplicationException if one of them has a type that can never be stored
   */
  public Fields(Class<?> objectClass) {
    types = new DeclaredTypes(objectClass.getClassLoader());
    for (Class<?> each = objectClass; each != null; each = each.getSuperclass()) {
      for (Field field : each.getDeclaredFields()) {
        if (Versioned.class.isAssignableFrom(field.getType())) {
          try {
            types.checkStorable(DeclaredTypes.typeArgumentOf(field, objectClass));
          } catch (UnfitValue e) {
            throw new ApplicationException(
                "%s.%s cannot be stored: %s"
                    .formatted(objectClass.getName(), field.getName(), e.getMessage()));
          }
        }
      }
    }
  }

  public <T> Cell<T> cell(UserObject object, String name, Type type, T initial) {
    return new StoredCell<>(object, head(FieldKind.CELL, name), codec(name, type), initial, this);
  }

  public <V> DurableMap<V> map(UserObject object, String name, Type type) {
    return new StoredMap<>(
        object,
        head(FieldKind.MAP, name),
        codec(name, type),
        share(FieldKeys.mapPrefix(name)),
        share(FieldKeys.mapFingerprint(name)));
  }

  /**
   * A map of JSON that has a type which only its caller can check.
   *
   * @param onReplaced is given each value that is replaced, and that another type may have written
   */
  public DurableMap<Json> map(
      UserObject object, String name, long fingerprint, Consumer<ByteString> onReplaced) {
    return new StoredMap<>(
        object,
        head(FieldKind.MAP, name),
        codec(name, Json.class),
        share(FieldKeys.mapPrefix(name)),
        share(FieldKeys.mapFingerprint(name))) {
      @Override
      OptionalLong fingerprint() {
        return OptionalLong.of(fingerprint);
      }

      @Override
      void requireReplaceable(ByteString stored) {
        super.requireReplaceable(stored);
        if (stored != null) {
          onReplaced.accept(stored);
        }
      }
    };
  }

  public <E> DurableLog<E> log(UserObject object, String name, Type type, long keep) {
    if (keep < 1) {
      throw new Violation("a log must keep at least one entry");
    }
    return new StoredLog<>(
        object,
        head(FieldKind.LOG, name),
        codec(name, type),
        share(FieldKeys.logPrefix(name)),
        keep);
  }

  /** A migration's old type need not be storable, since early releases stored more as JSON. */
  FieldCodec codecForReading(Type type) {
    FieldCodec codec = codecs.get(type);
    if (codec == null) {
      codec = new FieldCodec(new ValueCodec(types, type));
      codecs.put(type, codec);
    }
    return codec;
  }

  /** Returns equal bytes, if possible those that other objects hold already. */
  ByteString share(ByteString bytes) {
    ByteString known = shared.get(bytes);
    if (known != null) {
      return known;
    }
    if (shared.size() < MAX_SHARED && bytes.size() <= MAX_SHARED_BYTES) {
      shared.put(bytes, bytes);
    }
    return bytes;
  }

  private FieldCodec codec(String name, Type type) {
    if (!storable.contains(type)) {
      try {
        types.checkStorable(type);
      } catch (UnfitValue e) {
        throw new Violation(Limits.shorten("'" + name + "' cannot be stored: " + e.getMessage()));
      }
      storable.add(type);
    }
    return codecForReading(type);
  }

  private ByteString head(FieldKind kind, String name) {
    return share(FieldKeys.head(kind, name));
  }
}
