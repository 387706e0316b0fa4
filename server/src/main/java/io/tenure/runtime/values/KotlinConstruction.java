package io.tenure.runtime.values;

import io.tenure.api.spi.KotlinClasses;
import io.tenure.api.spi.KotlinParameters;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.util.BitSet;
import java.util.List;

/**
 * Makes a stored value of a Kotlin class by its primary constructor. Only that sets up the
 * properties that are declared {@code by lazy}, which are not stored.
 */
final class KotlinConstruction {
  private final KotlinParameters parameters;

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

  Object newInstance(Struct struct, Object[] values) {
    try {
      return parameters.call(null, positions.stream().map(i -> values[i]).toArray(), new BitSet());
    } catch (InvocationTargetException e) {
      throw Struct.failureOfConstructor(struct.type, e);
    }
  }
}
