package io.tenure.runtime.values;

import static io.tenure.runtime.values.UnfitValue.nameOf;

import io.tenure.api.Json;
import io.tenure.api.spi.Singletons;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The constants of one class that come back as copies. Code will compare what it reads with the
 * constant, so one whose copy would be unequal is not stored. Any thread may use this.
 */
final class CopiedConstants {
  /** The constant whose copy this thread is making. */
  private static final ScopedValue<Field> ON_TRIAL = ScopedValue.newInstance();

  private final Singletons singletons;
  private final List<Field> holders;
  private final Set<Field> withEqualCopies = ConcurrentHashMap.newKeySet();

  private CopiedConstants(Singletons singletons, List<Field> holders) {
    this.singletons = singletons;
    this.holders = holders;
  }

  /** Null for most classes: they have no constants, or every copy is equal. */
  static CopiedConstants of(Class<?> type) {
    if (ClassLayout.isOfJdk(type) || isOfServer(type) || !mayLackEquals(type, new HashSet<>())) {
      return null;
    }
    List<Field> holders = Singletons.of(type).findAllHolders();
    return holders.isEmpty() ? null : new CopiedConstants(Singletons.of(type), holders);
  }

  /** The built-in types store no constants, and a search would read the server's whole jar. */
  private static boolean isOfServer(Class<?> type) {
    return CopiedConstants.class.getProtectionDomain().equals(type.getProtectionDomain());
  }

  /** Whether a value of the type may have a part that is compared by its identity. */
  private static boolean mayLackEquals(Type type, Set<Type> seen) {
    if (!seen.add(type)) {
      return false;
    }
    return switch (type) {
      case Class<?> raw when raw.isPrimitive() || raw.isEnum() || raw == Json.class -> false;
      case Class<?> raw ->
          !Singletons.hasEquals(raw)
              || (raw.isInterface() && !ClassLayout.isOfJdk(raw))
              || ClassLayout.fieldsOf(raw).stream()
                  .anyMatch(field -> mayLackEquals(field.getGenericType(), seen));
      case ParameterizedType generic ->
          mayLackEquals(generic.getRawType(), seen)
              || Arrays.stream(generic.getActualTypeArguments())
                  .anyMatch(each -> mayLackEquals(each, seen));
      default -> true;
    };
  }

  /** Throws {@link UnfitValue} if the value is a constant, and would not equal its copy. */
  @SuppressWarnings("ReferenceEquality")
  void requireEqualCopy(Object value, DeclaredType type) {
    for (Field holder : holders) {
      if (Singletons.heldBy(holder) == value) {
        requireEqualCopy(value, type, holder);
        return;
      }
    }
  }

  private void requireEqualCopy(Object value, DeclaredType type, Field holder) {
    if (withEqualCopies.contains(holder)
        || (ON_TRIAL.isBound() && ON_TRIAL.get().equals(holder))
        || singletons.nameOf(value) != null) {
      return;
    }
    var codec = new ValueCodec(type);
    Object copy =
        ScopedValue.where(ON_TRIAL, holder)
            .call(() -> codec.decode(codec.encode(value, ValueCodec.FIRST_VERSION)));
    if (!value.equals(copy)) {
      throw new UnfitValue(
          "the constant %s.%s would come back as a copy that does not equal it; give %s an equals that compares contents, or store a new instance"
              .formatted(nameOf(holder.getDeclaringClass()), holder.getName(), type));
    }
    withEqualCopies.add(holder);
  }
}
