package io.tenure.runtime.values;

import io.tenure.api.spi.Initializers;
import io.tenure.api.spi.KotlinParameters;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Works out what one constructor would have given the members that a stored value lacks.
 *
 * <p>A parameter stands for the member of its name, or else for a final member that keeps it
 * unchanged. It is given that member if it is stored, and otherwise its default or zero. The
 * argument of any other parameter is lost. The constructor then gets a stand-in, and no absent
 * member may depend on that.
 */
final class Reconstruction {
  /**
   * What the constructor does with one member.
   *
   * @param parameter the one that it is given unchanged, or -1
   * @param inputs the parameters that it may depend on
   */
  private record Source(boolean isLeftAlone, int parameter, List<Integer> inputs) {}

  private final Struct struct;
  private final Constructor<?> constructor;

  /** Null for a Java class. */
  private final KotlinParameters kotlin;

  /** An element is null if that name is not known. */
  private final List<String> names;

  private final List<Source> sources;

  /** For each parameter, the members that it may stand for, the best first. */
  private final List<List<Integer>> candidates;

  Reconstruction(Struct struct, Constructor<?> constructor) {
    this.struct = struct;
    this.constructor = constructor;
    this.kotlin = KotlinParameters.of(constructor).orElse(null);
    var code = new Initializers(constructor);
    this.names = code.parameterNames();
    this.sources =
        Arrays.stream(struct.members)
            .map(member -> member.field)
            .map(
                it ->
                    new Source(
                        code.givesNoValueTo(it), code.parameterIn(it), code.parametersBehind(it)))
            .toList();
    this.candidates = parameters().mapToObj(i -> candidatesFor(i, names.get(i))).toList();
    constructor.setAccessible(true);
  }

  private List<Integer> candidatesFor(int parameter, String name) {
    IntStream named = members().filter(i -> struct.members[i].field.getName().equals(name));
    IntStream keepers = members().filter(i -> sources.get(i).parameter() == parameter);
    return IntStream.concat(named, keepers).distinct().boxed().toList();
  }

  /** How many of the parameters stand for no stored member. */
  long countUnknownArguments(Object[] values) {
    return parameters().filter(i -> storedMemberFor(i, values) < 0).count();
  }

  /** Whether the member would be null, zero or false if it alone were absent. */
  boolean leavesZero(int member) {
    int parameter = sources.get(member).parameter();
    return sources.get(member).isLeftAlone()
        || (parameter >= 0 && candidates.get(parameter).size() == 1 && takesZero(parameter));
  }

  private boolean takesZero(int parameter) {
    return hasDefault(parameter) ? kotlin.defaultsToZero(parameter) : !refusesNull(parameter);
  }

  /** Runs the constructor, unless it has nothing to give to the absent members. */
  Object newInstance(Object[] values) {
    if (inNeed(values).findAny().isEmpty()) {
      return struct.allocate();
    }
    var arguments = new Object[constructor.getParameterCount()];
    var defaulted = new BitSet();
    for (int i = 0; i < arguments.length; i++) {
      int stored = storedMemberFor(i, values);
      int absent = absentMemberFor(i, values);
      if (stored >= 0) {
        arguments[i] = values[stored];
      } else if (hasDefault(i)) {
        defaulted.set(i);
      } else if (absent >= 0 && refusesNull(i)) {
        throw new UnfitValue(
            struct.members[absent].name + " may not be null, so give it a default");
      } else {
        arguments[i] = absent >= 0 ? zeroFor(i) : standInFor(i, values);
      }
    }
    try {
      return kotlin == null
          ? Struct.construct(constructor, arguments)
          : kotlin.call(null, arguments, defaulted);
    } catch (InvocationTargetException e) {
      throw Struct.failureOfConstructor(struct.type, e);
    }
  }

  /** The absent members of a {@link #newInstance} that may rest on a wrong argument. */
  IntStream doubtfulMembersOf(Object made, Object[] values) {
    var lost = new BitSet();
    for (int i = 0; i < constructor.getParameterCount(); i++) {
      int stored = storedMemberFor(i, values);
      if (stored >= 0) {
        lost.set(i, differs(stored, made, values));
      } else if (hasDefault(i) && kotlin.defaultReadsOthers(i) && !lost.isEmpty()) {
        lost.set(i);
      } else if (absentMemberFor(i, values) < 0) {
        // A parameter with a default counts as new, unless a stored member was made of it.
        lost.set(i, !hasDefault(i) || storedBehind(i, values).findAny().isPresent());
      }
    }
    return inNeed(values).filter(i -> sources.get(i).inputs().stream().anyMatch(lost::get));
  }

  private boolean differs(int member, Object made, Object[] values) {
    return !struct.areAlike(values[member], struct.members[member].get(made));
  }

  /** Returns -1 if there is none. A member that can change tells only of its namesake. */
  private int storedMemberFor(int parameter, Object[] values) {
    return candidates.get(parameter).stream()
        .filter(i -> isStored(i, values) && fits(parameter, values[i]))
        .filter(
            i ->
                isNamesake(parameter, i)
                    || Modifier.isFinal(struct.members[i].field.getModifiers()))
        .findFirst()
        .orElse(-1);
  }

  /** The member that the parameter was added for, or -1. */
  private int absentMemberFor(int parameter, Object[] values) {
    return candidates.get(parameter).stream()
        .filter(i -> !isStored(i, values))
        .filter(
            i -> isNamesake(parameter, i) || storedBehind(parameter, values).findAny().isEmpty())
        .findFirst()
        .orElse(-1);
  }

  /**
   * In a class that was compiled without names, a parameter is named by the member that keeps it.
   */
  private boolean isNamesake(int parameter, int member) {
    String name = names.get(parameter);
    return name == null
        ? candidates.get(parameter).size() == 1
        : name.equals(struct.members[member].field.getName());
  }

  /** A member that was made of the parameter is likely to pass the constructor's checks. */
  private Object standInFor(int parameter, Object[] values) {
    return storedBehind(parameter, values)
        .mapToObj(i -> values[i])
        .filter(value -> value != null && fits(parameter, value))
        .findFirst()
        .orElseGet(() -> zeroFor(parameter));
  }

  private Object zeroFor(int parameter) {
    return Struct.zeroOf(constructor.getParameterTypes()[parameter]);
  }

  private boolean fits(int parameter, Object value) {
    Class<?> type = constructor.getParameterTypes()[parameter];
    return value == null
        ? !type.isPrimitive() && !refusesNull(parameter)
        : MethodType.methodType(type).wrap().returnType().isInstance(value);
  }

  private boolean hasDefault(int parameter) {
    return kotlin != null && kotlin.hasDefault(parameter);
  }

  private boolean refusesNull(int parameter) {
    return kotlin != null && kotlin.refusesNull(parameter);
  }

  /** The stored members that may depend on the parameter. */
  private IntStream storedBehind(int parameter, Object[] values) {
    return members()
        .filter(i -> isStored(i, values) && sources.get(i).inputs().contains(parameter));
  }

  /** The absent members that only the constructor can give their values. */
  private IntStream inNeed(Object[] values) {
    return members().filter(i -> !isStored(i, values) && !leavesZero(i));
  }

  private static boolean isStored(int member, Object[] values) {
    return !Struct.ABSENT.equals(values[member]);
  }

  private IntStream members() {
    return IntStream.range(0, struct.members.length);
  }

  private IntStream parameters() {
    return IntStream.range(0, constructor.getParameterCount());
  }
}
