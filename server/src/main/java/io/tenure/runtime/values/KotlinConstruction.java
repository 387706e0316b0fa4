package io.tenure.runtime.values;

import io.tenure.api.spi.KotlinClasses;
import io.tenure.api.spi.KotlinParameters;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Makes a stored value of a Kotlin class by its primary constructor. Only that gives an added
 * property its default, and sets up those that are declared {@code by lazy}, which are not stored.
 */
final class KotlinConstruction {
  private final KotlinParameters parameters;

  /** For each parameter, the position of its member, or -1 if it takes its default. */
  private final List<Integer> positions;

  private final boolean hasLazyProperty;

  KotlinConstruction(KotlinParameters parameters, List<Integer> positions, Class<?> type) {
    this.parameters = parameters;
    this.positions = positions;
    this.hasLazyProperty =
        ClassLayout.fieldsOf(type).stream().anyMatch(KotlinClasses::isLazyProperty);
  }

  /** Null unless the class has a primary constructor whose parameters are all among the fields. */
  static KotlinConstruction of(Class<?> type, List<Field> fields) {
    KotlinParameters parameters = KotlinClasses.primaryConstructorOf(type).orElse(null);
    if (parameters == null) {
      return null;
    }
    List<String> names = fields.stream().map(Field::getName).toList();
    List<Integer> positions = parameters.names().stream().map(names::indexOf).toList();
    boolean fits =
        !positions.contains(-1)
            && parameters
                .types()
                .equals(positions.stream().map(i -> fields.get(i).getType()).toList());
    return fits ? new KotlinConstruction(parameters, positions, type) : null;
  }

  /** Otherwise the constructor is not run, as for any other class. */
  boolean isNeededFor(Object[] values) {
    return hasLazyProperty || Arrays.asList(values).contains(Struct.ABSENT);
  }

  /** Whether an absent member comes back as null, or as zero if its type is primitive. */
  boolean leavesZero(int member) {
    int index = positions.indexOf(member);
    return index >= 0 && (!parameters.hasDefault(index) || parameters.defaultsToZero(index));
  }

  Object newInstance(Struct struct, Object[] values) {
    var arguments = new Object[positions.size()];
    var absent = new BitSet();
    for (int i = 0; i < arguments.length; i++) {
      if (positions.get(i) < 0) {
        absent.set(i);
        continue;
      }
      Struct.Member member = struct.members[positions.get(i)];
      arguments[i] = values[positions.get(i)];
      if (Struct.ABSENT.equals(arguments[i])) {
        if (!parameters.hasDefault(i) && parameters.refusesNull(i)) {
          throw new UnfitValue("it is not stored, and may not be null; give it a default")
              .within(struct.type, member.name);
        }
        absent.set(i, parameters.hasDefault(i));
        arguments[i] = member.zero;
      }
    }
    try {
      return parameters.call(null, arguments, absent);
    } catch (InvocationTargetException e) {
      throw Struct.failureOfConstructor(struct.type, e);
    }
  }
}
