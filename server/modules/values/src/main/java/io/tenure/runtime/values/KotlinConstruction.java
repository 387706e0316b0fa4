package io.tenure.runtime.values;

import io.tenure.api.spi.KotlinClasses;
import io.tenure.api.spi.KotlinParameters;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.util.BitSet;
import java.util.List;

/**
 * Makes a stored value of a Kotlin class by its primary constructor. Only that sets up the
 * properties that are declared {@code by lazy}, which are not stored, and knows the defaults.
 */
final class KotlinConstruction {
  final KotlinParameters parameters;

  /** For each parameter, the position of its member. */
  private final List<Integer> positions;

  private KotlinConstruction(KotlinParameters parameters, List<Integer> positions) {
    this.parameters = parameters;
    this.positions = positions;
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
    return fits ? new KotlinConstruction(parameters, positions) : null;
  }

  /** The position of the parameter that the member keeps, or -1. */
  int parameterOf(int member) {
    return positions.indexOf(member);
  }

  /** An absent member is given its default, or zero if it has none. */
  Object newInstance(Struct struct, Object[] values) {
    var arguments = new Object[positions.size()];
    var defaulted = new BitSet();
    for (int i = 0; i < arguments.length; i++) {
      int member = positions.get(i);
      boolean isAbsent = Struct.ABSENT.equals(values[member]);
      arguments[i] = isAbsent ? struct.members[member].zero : values[member];
      defaulted.set(i, isAbsent && parameters.hasDefault(i));
    }
    try {
      return parameters.call(null, arguments, defaulted);
    } catch (InvocationTargetException e) {
      throw Struct.failureOfConstructor(struct.type, e);
    }
  }
}
