package io.tenure.runtime.values;

import io.tenure.api.spi.Expression;
import io.tenure.api.spi.Initializers;
import io.tenure.api.spi.Initializers.Source;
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
 * Runs one constructor again for a stored value, and tells which of the members that it makes can
 * be trusted.
 *
 * <p>A parameter is given the stored member that keeps it. One that was added along with an absent
 * member is given its default or zero. Any other argument is lost, and nothing that depends on its
 * stand-in is trusted.
 */
final class Reconstruction {
  private final Struct struct;
  private final Constructor<?> constructor;

  /** Null for a Java class. */
  private final KotlinParameters kotlin;

  /** An element is null if that name is not known. */
  private final List<String> names;

  private final List<Source> sources;

  Reconstruction(Struct struct, Constructor<?> constructor) {
    this.struct = struct;
    this.constructor = constructor;
    this.kotlin = KotlinParameters.of(constructor).orElse(null);
    var code = new Initializers(constructor);
    this.names = code.parameterNames();
    this.sources = Arrays.stream(struct.members).map(it -> code.sourceOf(it.field)).toList();
    constructor.setAccessible(true);
  }

  Source sourceOf(int member) {
    return sources.get(member);
  }

  List<Class<?>> parameterTypes() {
    return List.of(constructor.getParameterTypes());
  }

  /** The parameters that this constructor had when the value was stored. */
  List<Class<?>> formerParameterTypes(Object[] values) {
    return parameters()
        .filter(i -> !isNew(i, values))
        .<Class<?>>mapToObj(parameterTypes()::get)
        .toList();
  }

  boolean restsOnANewParameter(int member, Object[] values) {
    return sourceOf(member).parameters().stream().anyMatch(i -> isNew(i, values));
  }

  boolean restsOnANewRequiredParameter(int member, Object[] values) {
    return sourceOf(member).parameters().stream().anyMatch(i -> isNew(i, values) && !hasDefault(i));
  }

  /** Whether an argument for the absent member has to be made up. */
  boolean lacksArgumentFor(int member, Object[] values) {
    return restsOnANewRequiredParameter(member, values)
        || parameters().anyMatch(i -> memberFor(i, values) == member && !hasDefault(i));
  }

  /** Whether the member is worked out from a parameter that was there before, too. */
  boolean restsOnAFormerParameter(int member, Object[] values) {
    return sourceOf(member).parameter() < 0
        && sourceOf(member).parameters().stream().anyMatch(i -> !isNew(i, values));
  }

  /** All the code that makes the member. Empty if that needs an argument, or is not known. */
  List<String> statementsBehind(int member) {
    Source source = sourceOf(member);
    List<String> statements =
        IntStream.range(0, sources.size())
            .filter(i -> i == member || source.fields().contains(struct.members[i].field))
            .mapToObj(this::sourceOf)
            .filter(it -> it.statement() != null && it.parameters().isEmpty() && !it.isExposed())
            .map(Source::statement)
            .toList();
    return statements.size() == 1 + source.fields().size() ? statements : List.of();
  }

  /** What an absent member is given whatever the stored ones are. Null if it takes a run. */
  Expression expressionOf(int member, Object[] values) {
    Source source = sourceOf(member);
    int parameter = source.parameter();
    if (source.isExposed()) {
      return null;
    } else if (parameter < 0) {
      return source.expression();
    }
    boolean isZero =
        hasDefault(parameter) ? kotlin.defaultsToZero(parameter) : !refusesNull(parameter);
    return isZero && storedBehind(parameter, values).findAny().isEmpty() ? Expression.ZERO : null;
  }

  Object construct(Object[] values) {
    var arguments = new Object[constructor.getParameterCount()];
    var defaulted = new BitSet();
    for (int i = 0; i < arguments.length; i++) {
      int member = memberFor(i, values);
      if (member >= 0 && isStored(member, values)) {
        arguments[i] = values[member];
      } else if (hasDefault(i)) {
        defaulted.set(i);
      } else if (member >= 0 && refusesNull(i)) {
        throw new UnfitValue(
            struct.members[member].name + " may not be null, so give it a default");
      } else {
        arguments[i] = member >= 0 ? zeroFor(i) : standInFor(i, values);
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

  /** Whether an absent member of what {@link #construct} has made rests only on known inputs. */
  boolean isTrusted(int member, Object made, Object[] values) {
    return sourceOf(member).parameters().stream().allMatch(i -> isKnown(i, values))
        && basisOf(member, values).allMatch(i -> canStandFor(i, member, made, values))
        && (!sourceOf(member).isExposed() || reproducesArguments(made, values));
  }

  /** Whether it would do no harm if the absent member rested on every stored one. */
  boolean mayRestOnAnyMember(int member, Object made, Object[] values) {
    return stored(values).allMatch(i -> canStandFor(i, member, made, values));
  }

  /** Whether every argument was a member or new, and those members have come out as stored. */
  boolean reproducesArguments(Object made, Object[] values) {
    return parameters().allMatch(i -> memberFor(i, values) >= 0 || isNew(i, values))
        && parameters()
            .flatMap(i -> witnessesOf(i, values))
            .allMatch(i -> isReproduced(i, made, values));
  }

  /** The stored members that have to come out as they are stored, if this one is to be right. */
  IntStream basisOf(int member, Object[] values) {
    Source source = sourceOf(member);
    return IntStream.concat(
        stored(values).filter(i -> source.fields().contains(struct.members[i].field)),
        source.parameters().stream().flatMapToInt(i -> witnessesOf(i, values)));
  }

  /** The stored members that would show that a parameter was given the wrong argument. */
  private IntStream witnessesOf(int parameter, Object[] values) {
    int member = memberFor(parameter, values);
    return member >= 0 && isStored(member, values)
        ? IntStream.of(member)
        : storedBehind(parameter, values);
  }

  /** Whether the remade input has served the added member as the stored one would have. */
  private boolean canStandFor(int input, int added, Object made, Object[] values) {
    // A variable that starts as a literal did so in the stored instance too.
    return struct.members[input].isLock
        || (sourceOf(input).isLiteral() && !isFinal(input))
        || (isReproduced(input, made, values)
            && struct.shareAlike(
                struct.members[added].get(made), struct.members[input].get(made), values[input]));
  }

  private boolean isReproduced(int member, Object made, Object[] values) {
    return struct.areAlike(values[member], struct.members[member].get(made));
  }

  /** A {@code var} of Kotlin's constructor counts with its present value, as it does in a copy. */
  private boolean isKnown(int parameter, Object[] values) {
    if (isNew(parameter, values)) {
      return !(hasDefault(parameter) && kotlin.defaultReadsOthers(parameter))
          || IntStream.range(0, parameter).allMatch(i -> isKnown(i, values));
    }
    int member = memberFor(parameter, values);
    return member >= 0
        && sourceOf(member).parameter() == parameter
        && (isFinal(member) || (kotlin != null && isNamesake(parameter, member)));
  }

  private boolean isNew(int parameter, Object[] values) {
    int member = memberFor(parameter, values);
    return member >= 0
        ? !isStored(member, values)
        : hasDefault(parameter) && storedBehind(parameter, values).findAny().isEmpty();
  }

  /** A member that keeps the parameter or has its name, or -1. A stored and final one is best. */
  private int memberFor(int parameter, Object[] values) {
    int best = -1;
    for (int i = 0; i < values.length; i++) {
      if (sourceOf(i).parameter() != parameter && !isNamesake(parameter, i)) {
        continue;
      }
      if (!isStored(i, values)) {
        best = best < 0 ? i : best;
      } else if (fits(parameter, values[i])) {
        best = i;
        if (isFinal(i) && sourceOf(i).parameter() == parameter) {
          break;
        }
      }
    }
    return best;
  }

  /** A member that was made of the parameter is likely to pass the constructor's checks. */
  private Object standInFor(int parameter, Object[] values) {
    return storedBehind(parameter, values)
        .mapToObj(i -> values[i])
        .filter(value -> value != null && fits(parameter, value))
        .findFirst()
        .orElseGet(() -> zeroFor(parameter));
  }

  /** The stored members that may be made of the parameter, and do not merely keep another. */
  private IntStream storedBehind(int parameter, Object[] values) {
    return stored(values)
        .filter(i -> sourceOf(i).parameters().contains(parameter))
        .filter(i -> sourceOf(i).parameter() < 0 || sourceOf(i).parameter() == parameter);
  }

  Object evaluate(Expression expression, int member) {
    try {
      return expression.valueFor(struct.members[member].field);
    } catch (InvocationTargetException e) {
      throw Struct.failureOfConstructor(struct.type, e);
    }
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

  private boolean isNamesake(int parameter, int member) {
    return struct.members[member].field.getName().equals(names.get(parameter));
  }

  private boolean isFinal(int member) {
    return Modifier.isFinal(struct.members[member].field.getModifiers());
  }

  private static boolean isStored(int member, Object[] values) {
    return !Struct.ABSENT.equals(values[member]);
  }

  private static IntStream stored(Object[] values) {
    return IntStream.range(0, values.length).filter(i -> isStored(i, values));
  }

  private IntStream parameters() {
    return IntStream.range(0, constructor.getParameterCount());
  }
}
