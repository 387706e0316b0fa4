package io.tenure.runtime.values;

import io.tenure.api.spi.ClassFiles;
import io.tenure.api.spi.Initializers;
import io.tenure.api.spi.Initializers.Source;
import io.tenure.api.spi.KotlinClasses;
import io.tenure.api.spi.KotlinParameters;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Gives an added property its default, in a Kotlin class whose constructor has parameters that are
 * not its properties. Such a parameter is given the stored member of its name, or else the only
 * other one of its type. That counts only if the constructor then gives that member the same value.
 */
final class KotlinDefaults {
  private final Class<?> type;
  private final List<String> names;
  private final List<Source> sources;

  /** Null unless the class has a primary constructor with parameters. */
  private final KotlinParameters parameters;

  /** The members that are null, zero or false if they are absent. */
  private final BitSet zero = new BitSet();

  KotlinDefaults(Class<?> type, List<Field> fields) {
    this.type = type;
    this.names = fields.stream().map(Field::getName).toList();
    this.sources = fields.stream().map(Initializers::sourceOf).toList();
    this.parameters = KotlinClasses.primaryConstructorOf(type).orElse(null);
    for (int i = 0; i < fields.size(); i++) {
      int index = parameters == null ? -1 : parameters.names().indexOf(names.get(i));
      zero.set(i, index < 0 ? !ClassFiles.isSetByAConstructor(fields.get(i)) : takesZero(index));
    }
  }

  private boolean takesZero(int parameter) {
    return parameters.hasDefault(parameter)
        ? parameters.defaultsToZero(parameter)
        : !parameters.refusesNull(parameter);
  }

  boolean haveParameters() {
    return parameters != null;
  }

  boolean leaveZero(int member) {
    return zero.get(member);
  }

  boolean areNeededFor(Object[] values) {
    return inNeed(values).findAny().isPresent();
  }

  private IntStream inNeed(Object[] values) {
    return IntStream.range(0, values.length)
        .filter(i -> Struct.ABSENT.equals(values[i]) && !zero.get(i));
  }

  /** Empty if the stored members do not say what to give the constructor. */
  Optional<Object> newInstance(Struct struct, Object[] values) {
    if (parameters == null) {
      return Optional.empty();
    }
    List<Integer> positions = membersFor(values);
    for (int i = 0; i < positions.size(); i++) {
      if (positions.get(i) < 0 && !parameters.hasDefault(i)) {
        return Optional.empty();
      }
    }
    Object made;
    try {
      made = new KotlinConstruction(parameters, positions, type).newInstance(struct, values);
    } catch (UnfitValue e) {
      if (areNeededFor(values)) {
        throw e;
      }
      return Optional.empty();
    }
    boolean isAlike =
        positions.stream()
            .filter(at -> at >= 0 && !Struct.ABSENT.equals(values[at]))
            .allMatch(at -> Objects.deepEquals(values[at], struct.members[at].get(made)));
    if (isAlike && positions.contains(-1)) {
      requireDefaultsFit(struct, values, made);
    }
    return isAlike ? Optional.of(made) : Optional.empty();
  }

  /**
   * Checks an instance that was made with defaults for unknown arguments. Throws {@link UnfitValue}
   * if a stored member shows that those were others, and an absent member may depend on them.
   */
  void requireDefaultsFit(Struct struct, Object[] values, Object made) {
    if (parameters == null) {
      return;
    }
    int dependent = inNeed(values).filter(this::dependsOnOtherArguments).findFirst().orElse(-1);
    if (dependent >= 0
        && IntStream.range(0, values.length)
            .filter(i -> !Struct.ABSENT.equals(values[i]) && sources.get(i) != Source.NO_INPUT)
            .anyMatch(i -> !Objects.deepEquals(values[i], struct.members[i].get(made)))) {
      throw refusalOf(dependent);
    }
  }

  private boolean dependsOnOtherArguments(int member) {
    int own = parameters.names().indexOf(names.get(member));
    return switch (sources.get(member)) {
      case NO_INPUT -> false;
      case PARAMETER -> own < 0 || parameters.defaultReadsOthers(own);
      case COMPUTED -> true;
    };
  }

  /** The member for each parameter, or -1. A member that fits two parameters tells of neither. */
  private List<Integer> membersFor(Object[] values) {
    List<Integer> found =
        IntStream.range(0, parameters.names().size()).mapToObj(i -> memberFor(i, values)).toList();
    return found.stream().map(at -> Collections.frequency(found, at) == 1 ? at : -1).toList();
  }

  /** Returns -1 if there is none. */
  private int memberFor(int parameter, Object[] values) {
    Class<?> wanted = MethodType.methodType(parameters.types().get(parameter)).wrap().returnType();
    int named = names.indexOf(parameters.names().get(parameter));
    if (named >= 0) {
      boolean fits =
          values[named] == null
              ? parameters.isNullable(parameter)
              : wanted.isInstance(values[named]);
      return fits || Struct.ABSENT.equals(values[named]) ? named : -1;
    }
    int[] others =
        IntStream.range(0, values.length)
            .filter(i -> !Struct.ABSENT.equals(values[i]) && wanted.isInstance(values[i]))
            .filter(i -> !parameters.names().contains(names.get(i)))
            .toArray();
    return others.length == 1 ? others[0] : -1;
  }

  UnfitValue refusalOf(Object[] values) {
    return refusalOf(inNeed(values).findFirst().orElseThrow());
  }

  private UnfitValue refusalOf(int member) {
    return new UnfitValue(
            "it is not stored, and only a constructor can give it a value; name each parameter of"
                + " the primary constructor as its property, or write a migration")
        .within(type, names.get(member));
  }
}
