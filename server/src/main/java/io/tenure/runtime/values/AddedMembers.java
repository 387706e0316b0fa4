package io.tenure.runtime.values;

import io.tenure.api.spi.Expression;
import io.tenure.api.spi.Initializers;
import io.tenure.api.spi.KotlinClasses;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Gives values to the members that a class has gained since an instance was stored. Nothing says
 * which constructor made that instance. So each one that has a say must give the member the same
 * value, from inputs that are known, or else the instance is refused.
 */
final class AddedMembers {
  private final Struct struct;
  private final List<Reconstruction> constructors;

  /** Null unless it is a Kotlin class that has a primary constructor. */
  private final Reconstruction primary;

  /**
   * For each member, the method to which Lombok's {@code Builder.Default} has moved its
   * initializer.
   */
  private final List<Optional<Method>> movedInitializers;

  /** For each member, what every instance that lacks only it is given, if that takes no run. */
  private final List<Optional<Expression>> defaults;

  /** For each member, whether all constructors start it alike, even if that takes a run. */
  private final List<Boolean> hasDefault;

  /** For each member, whether a builder may have given it a value that no constructor shows. */
  private final List<Boolean> hasDefaultInBuilder;

  AddedMembers(Struct struct) {
    this.struct = struct;
    this.hasDefaultInBuilder =
        Arrays.stream(struct.members)
            .map(it -> Initializers.hasDefaultInBuilder(struct.type, it.field))
            .toList();
    this.constructors =
        Arrays.stream(struct.type.getDeclaredConstructors())
            .filter(each -> !each.isSynthetic())
            .map(each -> new Reconstruction(struct, each))
            .toList();
    this.primary =
        KotlinClasses.primaryConstructorOf(struct.type)
            .map(it -> new Reconstruction(struct, (Constructor<?>) it.function()))
            .orElse(null);
    this.movedInitializers =
        Arrays.stream(struct.members).map(member -> movedInitializerOf(member.field)).toList();
    this.defaults = IntStream.range(0, struct.members.length).mapToObj(this::findDefault).toList();
    this.hasDefault =
        IntStream.range(0, struct.members.length).mapToObj(this::startsAlike).toList();
  }

  /** Whether the constructors' answer is only the lack of one, where a builder has a default. */
  boolean isLeftToBuilder(int member, Object answer) {
    return hasDefaultInBuilder.get(member) && Objects.equals(struct.members[member].zero, answer);
  }

  private boolean isPassedByBuilder(int member, Object[] values) {
    return hasDefaultInBuilder.get(member)
        && decidersOf(member, values).stream().anyMatch(it -> it.lacksArgumentFor(member, values));
  }

  /** Whether the member comes back as null, zero or false if it is absent. */
  boolean leaveZero(int member) {
    return movedInitializers.get(member).isEmpty()
        && !hasDefaultInBuilder.get(member)
        && Expression.ZERO.equals(defaults.get(member).orElse(null));
  }

  /** Whether every instance that lacks the member is given what a new instance starts with. */
  boolean haveDefault(int member) {
    // A constructor that is written by hand may leave out the initializer that Lombok has moved.
    return movedInitializers.get(member).isPresent()
        ? constructors.stream().noneMatch(each -> each.sourceOf(member).isLiteral())
        : hasDefault.get(member);
  }

  /**
   * Returns a copy of the members in which none is absent.
   *
   * @throws UnfitValue if the value of one cannot be known
   */
  Object[] addTo(Object[] stored) {
    Object[] known = stored.clone();
    for (int i : absentIn(stored)) {
      movedInitializers.get(i).ifPresent(initializer -> known[i] = run(initializer));
    }
    Object[] values = known.clone();
    Map<Reconstruction, Object> remade = new HashMap<>();
    for (int i : absentIn(known)) {
      try {
        values[i] = valueOf(i, known, remade);
        if (isLeftToBuilder(i, values[i]) || isPassedByBuilder(i, known)) {
          throw new UnfitValue("what its builder would have given it cannot be told");
        }
      } catch (UnfitValue e) {
        throw new UnfitValue("it is not stored, and " + e.getMessage() + "; write a migration", e)
            .within(struct.type, struct.members[i].name);
      }
    }
    if (!struct.isRecord) {
      // An added member may refer to the instance that made it.
      remade.values().forEach(each -> struct.fill(each, values));
    }
    return values;
  }

  /** Runs Kotlin's primary constructor again, for what its lazy properties capture. */
  Object remake(Object[] values) {
    Object made = primary.construct(values);
    if (!primary.reproducesArguments(made, values)) {
      throw new UnfitValue(
          "a lazy property of %s may depend on a constructor's argument that is not stored; let it use only properties"
              .formatted(UnfitValue.nameOf(struct.type)));
    }
    return made;
  }

  private Object valueOf(int member, Object[] values, Map<Reconstruction, Object> remade) {
    List<Reconstruction> deciding = decidersOf(member, values);
    List<Reconstruction> alike = withSameCode(deciding, member);
    if (!alike.isEmpty()) {
      return firstAnswerOf(alike, member, values, remade);
    }
    if (sharedExpression(deciding, member, values).isPresent()) {
      deciding = deciding.subList(0, 1);
    }
    List<Object> answers =
        deciding.stream().map(each -> answerOf(each, member, values, remade)).toList();
    if (!struct.members[member].isLock
        && !answers.stream().allMatch(each -> struct.areAlike(answers.getFirst(), each))) {
      throw new UnfitValue("the constructors give it different values");
    }
    return answers.getFirst();
  }

  /** One of them may throw for want of an argument that has nothing to do with the member. */
  private Object firstAnswerOf(
      List<Reconstruction> alike, int member, Object[] values, Map<Reconstruction, Object> remade) {
    try {
      return answerOf(alike.getFirst(), member, values, remade);
    } catch (UnfitValue e) {
      if (alike.size() == 1) {
        throw e;
      }
      return firstAnswerOf(alike.subList(1, alike.size()), member, values, remade);
    }
  }

  private Object answerOf(
      Reconstruction constructor, int index, Object[] values, Map<Reconstruction, Object> remade) {
    Struct.Member member = struct.members[index];
    Expression expression = constructor.expressionOf(index, values);
    // Added members that rest on each other, as a link on a random id, must come from one run.
    boolean isNeededByAnother =
        Arrays.stream(absentIn(values))
            .anyMatch(i -> constructor.sourceOf(i).fields().contains(member.field));
    if (expression != null && !isNeededByAnother) {
      return constructor.evaluate(expression, index);
    }
    Object made = remade.computeIfAbsent(constructor, _ -> constructor.construct(values));
    if (!constructor.isTrusted(index, made, values)
        || (isSetFromOutside(constructor, index, made)
            && !constructor.mayRestOnAnyMember(index, made, values))) {
      throw new UnfitValue(
          "it may depend on an argument or a first value that is not stored either");
    }
    return member.get(made);
  }

  /** Whether code that was handed the new object has changed the member. */
  private boolean isSetFromOutside(Reconstruction constructor, int index, Object made) {
    Struct.Member member = struct.members[index];
    Expression own = constructor.sourceOf(index).expression();
    return constructor.sourceOf(index).isExposed()
        && own != null
        && !member.isLock
        && !struct.areAlike(constructor.evaluate(own, index), member.get(made));
  }

  /** The constructors that have a say in the member's value. There is at least one. */
  private List<Reconstruction> decidersOf(int member, Object[] values) {
    List<Reconstruction> makers =
        constructors.stream().filter(each -> !onlyCopies(each, member, values)).toList();
    // One constructor states a new parameter's default by passing it to another.
    boolean mayBePassed =
        primary == null
            ? makers.stream().anyMatch(it -> it.restsOnANewParameter(member, values))
            : isPassedToPrimary(member, values);
    List<Reconstruction> deciding =
        makers.stream()
            .filter(
                each ->
                    mayBePassed
                        ? !isNewOverload(each, member, values)
                        : !each.sourceOf(member).isDelegated())
            .toList();
    return deciding.isEmpty() ? constructors : deciding;
  }

  /**
   * Whether Kotlin has no default for it, and a secondary constructor has the former parameters.
   */
  private boolean isPassedToPrimary(int member, Object[] values) {
    List<Class<?>> former = primary.formerParameterTypes(values);
    return primary.restsOnANewRequiredParameter(member, values)
        && constructors.stream().anyMatch(it -> it.parameterTypes().equals(former));
  }

  private boolean onlyCopies(Reconstruction constructor, int member, Object[] values) {
    return constructor.sourceOf(member).isCopied()
        && constructors.stream()
            .flatMapToInt(each -> each.basisOf(member, values))
            .allMatch(i -> constructor.sourceOf(i).isCopied());
  }

  /** Whether the member is this constructor's argument, and another serves those who give none. */
  private boolean isNewOverload(Reconstruction constructor, int member, Object[] values) {
    List<Class<?>> former = constructor.formerParameterTypes(values);
    return constructor.restsOnANewParameter(member, values)
        && constructors.stream()
            .map(Reconstruction::parameterTypes)
            .anyMatch(
                types ->
                    types.equals(former)
                        || (types.isEmpty()
                            && !constructor.restsOnAFormerParameter(member, values)));
  }

  /**
   * If all of these make the member by the same code, every constructor that has it, simplest
   * first.
   */
  private List<Reconstruction> withSameCode(List<Reconstruction> deciding, int member) {
    List<List<String>> codes =
        deciding.stream().map(it -> it.statementsBehind(member)).distinct().toList();
    if (codes.size() != 1 || codes.getFirst().isEmpty()) {
      return List.of();
    }
    return constructors.stream()
        .filter(it -> codes.contains(it.statementsBehind(member)))
        .sorted(Comparator.comparingInt(it -> it.parameterTypes().size()))
        .toList();
  }

  private boolean startsAlike(int member) {
    return defaults.get(member).isPresent()
        || withSameCode(decidersOf(member, lackingOnly(member)), member).stream()
            .anyMatch(it -> it.sourceOf(member).fields().isEmpty());
  }

  private Optional<Expression> findDefault(int member) {
    Object[] values = lackingOnly(member);
    return sharedExpression(decidersOf(member, values), member, values);
  }

  private Object[] lackingOnly(int member) {
    Object[] values = Arrays.stream(struct.members).map(each -> each.zero).toArray();
    values[member] = Struct.ABSENT;
    return values;
  }

  private static Optional<Expression> sharedExpression(
      List<Reconstruction> deciding, int member, Object[] values) {
    Set<Expression> all = new HashSet<>();
    deciding.forEach(each -> all.add(each.expressionOf(member, values)));
    return Optional.ofNullable(all.size() == 1 ? all.iterator().next() : null);
  }

  private static int[] absentIn(Object[] values) {
    return IntStream.range(0, values.length).filter(i -> Struct.ABSENT.equals(values[i])).toArray();
  }

  private static Optional<Method> movedInitializerOf(Field field) {
    try {
      return Optional.of(field.getDeclaringClass().getDeclaredMethod("$default$" + field.getName()))
          .filter(Method::trySetAccessible);
    } catch (NoSuchMethodException | NoClassDefFoundError _) {
      return Optional.empty();
    }
  }

  private Object run(Method initializer) {
    try {
      return initializer.invoke(null);
    } catch (InvocationTargetException e) {
      throw Struct.failureOfConstructor(struct.type, e);
    } catch (IllegalAccessException impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
