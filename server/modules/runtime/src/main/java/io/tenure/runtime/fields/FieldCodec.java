package io.tenure.runtime.fields;

import com.google.protobuf.ByteString;
import io.tenure.runtime.shapes.Shape;
import io.tenure.runtime.values.UnfitValue;
import io.tenure.runtime.values.ValueCodec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Writes a field's values in their present version, and reads them in any version that it has a
 * migration for. It is immutable, so all fields of one type that have no migrations share one.
 */
record FieldCodec(ValueCodec current, int version, Map<Integer, Migration> migrations) {
  private static final int MAX_MIGRATED_VERSION = 100;

  record Migration(ValueCodec old, Function<Object, ?> conversion) {}

  FieldCodec(ValueCodec current) {
    this(current, ValueCodec.FIRST_VERSION, Map.of());
  }

  FieldCodec withMigration(int from, FieldCodec old, Function<Object, ?> conversion) {
    if (from < ValueCodec.FIRST_VERSION || from > MAX_MIGRATED_VERSION) {
      throw new IllegalArgumentException("can migrate only versions 1 to " + MAX_MIGRATED_VERSION);
    }
    var more = new HashMap<>(migrations);
    if (more.put(from, new Migration(old.current, conversion)) != null) {
      throw new IllegalArgumentException("has two migrations from version " + from);
    }
    return new FieldCodec(current, Math.max(version, from + 1), Map.copyOf(more));
  }

  ByteString encode(Object value) {
    return current.encode(value, version);
  }

  /** For each version that it reads. */
  Map<Integer, List<Shape>> shapes() {
    Map<Integer, List<Shape>> shapes = new TreeMap<>(Map.of(version, current.shapes()));
    migrations.forEach((from, migration) -> shapes.put(from, migration.old().shapes()));
    return shapes;
  }

  /** Like {@link ValueCodec#fingerprint}, but it differs between versions too. */
  OptionalLong fingerprint() {
    OptionalLong ofType = current.fingerprint();
    return ofType.isEmpty() ? ofType : OptionalLong.of(ofType.getAsLong() + version);
  }

  /** See {@link ValueCodec#decodeKnownMembers}. */
  Object decode(ByteString stored, Consumer<String> onDropped) {
    int storedVersion = ValueCodec.versionOf(stored);
    if (storedVersion == version) {
      return current.decodeKnownMembers(stored, onDropped);
    }
    Migration migration = migrations.get(storedVersion);
    if (migration == null) {
      throw new UnfitValue(
          "version %d is stored, and this code has version %d and no migration from that one"
              .formatted(storedVersion, version));
    }
    Object old = migration.old().decodeForMigration(stored, onDropped);
    if (old == null) {
      return null;
    }
    Object converted = migration.conversion().apply(old);
    if (converted == null) {
      // In a map or a log, that would pass for an entry that is not there.
      throw new UnfitValue("the migration from version " + storedVersion + " returned null");
    }
    return converted;
  }
}
