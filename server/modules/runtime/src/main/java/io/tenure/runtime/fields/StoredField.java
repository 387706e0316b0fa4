package io.tenure.runtime.fields;

import com.google.protobuf.ByteString;
import io.tenure.api.TypeOf;
import io.tenure.api.Versioned;
import io.tenure.runtime.Limits;
import io.tenure.runtime.Rows;
import io.tenure.runtime.UserObject;
import io.tenure.runtime.Violation;
import io.tenure.runtime.shapes.Place;
import io.tenure.runtime.values.PlainRows;
import io.tenure.runtime.values.UnfitValue;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * What cells, maps and logs have in common: a name, a type of value, and migrations.
 *
 * <p>A value that cannot be written or read fails the whole turn, even if the object's code catches
 * the exception. Otherwise it might take an unreadable value for a missing one, and overwrite it.
 */
abstract class StoredField<T, F> implements Versioned<T, F> {
  /** The key that shows that a field of this kind and name has been written. */
  final ByteString headKey;

  private final UserObject object;
  private FieldCodec codec;
  private boolean isKindChecked;

  StoredField(UserObject object, ByteString headKey, FieldCodec codec) {
    this.object = object;
    this.headKey = headKey;
    this.codec = codec;
  }

  @Override
  public <O> F migrate(int version, Class<O> oldType, Function<? super O, ? extends T> conversion) {
    return migrateFrom(version, oldType, conversion);
  }

  @Override
  public <O> F migrate(
      int version, TypeOf<O> oldType, Function<? super O, ? extends T> conversion) {
    return migrateFrom(version, oldType.type(), conversion);
  }

  @SuppressWarnings("unchecked") // Each subclass is the F that it names.
  private F migrateFrom(int version, Type oldType, Function<?, ? extends T> conversion) {
    FieldCodec old = object.fieldsBeingDeclared().codecForReading(oldType);
    try {
      codec = codec.withMigration(version, old, (Function<Object, ?>) conversion);
    } catch (IllegalArgumentException e) {
      throw new Violation(describe() + " " + e.getMessage());
    }
    return (F) this;
  }

  /** The running turn's state, once it is known to hold no other kind of field by this name. */
  final GuardedState state() {
    GuardedState state = object.state();
    if (!isKindChecked) {
      checkKind(state);
      isKindChecked = true;
    }
    return state;
  }

  final ByteString encode(T value) {
    try {
      return codec.encode(value);
    } catch (UnfitValue e) {
      String detail = refusal("cannot store this", e);
      throw object
          .state()
          .remember(
              e.needsAnotherJar()
                  ? Violation.jarMismatch(detail, null)
                  : new Violation(detail, e.getCause()));
    }
  }

  OptionalLong fingerprint() {
    return codec.fingerprint();
  }

  /** The copy may lack members that another jar has stored. */
  final T decode(ByteString stored) {
    return decode(stored, _ -> {});
  }

  /** Fails the turn unless this code can read all that is in a stored value, which may be null. */
  void requireReplaceable(ByteString stored) {
    if (stored != null) {
      decode(stored, this::refuseToErase);
    }
  }

  private void refuseToErase(String member) {
    throw object.state().remember(Violation.jarMismatch(describeErasing(member), null));
  }

  private String describeErasing(String member) {
    return Limits.shorten(
        "%s needs a migration, or the code that wrote it, to replace this value: %s is stored, and the class has no such member"
            .formatted(describe(), member));
  }

  private String describeUnreadable(UnfitValue cause) {
    return refusal("needs a migration, or the code that wrote it, to be read as", cause);
  }

  final String describeAsStoredIn(FieldKind other) {
    return describe() + " is stored as a " + other;
  }

  /** What a turn would be told if it read the value and replaced it. This needs no turn. */
  final Optional<String> whyRefused(ByteString stored) {
    List<String> dropped = new ArrayList<>();
    try {
      var _ = codec.decode(stored, dropped::add);
    } catch (UnfitValue e) {
      return Optional.of(describeUnreadable(e));
    } catch (RuntimeException | LinkageError e) {
      return Optional.of(Limits.shorten("reading " + describe() + " threw " + e));
    }
    // A log's entries are never replaced.
    return FieldKind.of(headKey) == FieldKind.LOG
        ? Optional.empty()
        : dropped.stream().findFirst().map(this::describeErasing);
  }

  final Place placeIn(String typeName) {
    Place.Kind kind = Place.Kind.valueOf(FieldKind.of(headKey).name());
    return new Place(Place.Language.JAVA, typeName, kind, name(), codec.version(), codec.shapes());
  }

  /** Null if the rows have to be decoded at once, or there are none. */
  final UnreadRows<T> unread(Rows rows) {
    PlainRows plain = rows.isEmpty() ? null : codec.current().plainRows(codec.version());
    return plain == null ? null : new UnreadRows<>(this, codec, plain, rows);
  }

  final T decode(ByteString stored, Consumer<String> onDropped) {
    return decode(codec, stored, onDropped);
  }

  /** A constructor may read rows first, and add a migration afterwards. */
  @SuppressWarnings("unchecked") // The codec is that of T.
  final T decode(FieldCodec codecAtRead, ByteString stored, Consumer<String> onDropped) {
    try {
      return (T) codecAtRead.decode(stored, onDropped);
    } catch (UnfitValue e) {
      throw object.state().remember(Violation.jarMismatch(describeUnreadable(e), e.getCause()));
    }
  }

  /** For a value that the present code has just encoded, before any migration was declared. */
  @SuppressWarnings("unchecked")
  final T decodeInitial(ByteString initial) {
    return (T) codec.current().decode(initial);
  }

  /** Each kind has keys of its own, so a map that was a cell would otherwise just look empty. */
  private void checkKind(GuardedState state) {
    if (state.get(headKey) != null) {
      return;
    }
    FieldKind own = FieldKind.of(headKey);
    for (FieldKind other : FieldKind.ALL) {
      if (other != own
          && state.get(other.headKeyLike(headKey)) != null
          && other.hasData(state, name())
          && !own.hasData(state, name())) {
        throw state.remember(Violation.jarMismatch(describeAsStoredIn(other), null));
      }
    }
  }

  private String refusal(String what, UnfitValue cause) {
    return Limits.shorten(
        "%s %s %s: %s".formatted(describe(), what, codec.current().typeName(), cause.getMessage()));
  }

  private String name() {
    return FieldKeys.fieldNameOf(headKey);
  }

  private String describe() {
    return "the " + FieldKind.of(headKey) + " '" + Limits.shorten(name()) + "'";
  }
}
