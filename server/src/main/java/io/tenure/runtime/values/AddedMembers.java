package io.tenure.runtime.values;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.tenure.api.spi.KotlinClasses;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Gives values to the members that a class has gained since an instance was stored, if that takes a
 * constructor with parameters. In Kotlin it is the primary one. In Java nothing says which made the
 * instance, so those that the stored members fit best have to agree.
 */
final class AddedMembers {
  private final Struct struct;
  private final List<Reconstruction> constructors;

  /**
   * For each member, the method to which Lombok's {@code Builder.Default} has moved its
   * initializer.
   */
  private final List<Optional<Method>> movedInitializers;

  private final BitSet zero = new BitSet();

  AddedMembers(Struct struct) {
    this.struct = struct;
    List<Constructor<?>> usable =
        KotlinClasses.primaryConstructorOf(struct.type)
            .map(primary -> List.<Constructor<?>>of((Constructor<?>) primary.function()))
            .orElseGet(() -> List.of(struct.type.getDeclaredConstructors()));
    this.constructors =
        usable.stream()
            .filter(each -> !each.isSynthetic())
            .map(each -> new Reconstruction(struct, each))
            .toList();
    this.movedInitializers =
        Arrays.stream(struct.members).map(member -> movedInitializerOf(member.field)).toList();
    IntStream.range(0, struct.members.length)
        .filter(i -> movedInitializers.get(i).isEmpty())
        .filter(i -> constructors.stream().allMatch(each -> each.leavesZero(i)))
        .forEach(zero::set);
  }

  /** Whether the member comes back as null, zero or false if it is absent. */
  boolean leaveZero(int member) {
    return zero.get(member);
  }

  /**
   * Returns a copy of the members in which none is absent.
   *
   * @throws UnfitValue if the value of one cannot be known
   */
  Object[] addTo(Object[] stored) {
    Object[] values = stored.clone();
    for (int i : absentIn(stored)) {
      movedInitializers.get(i).ifPresent(initializer -> values[i] = run(initializer));
    }
    int[] absent = absentIn(values);
    List<Object> instances = instancesLike(values);
    for (int i : absent) {
      Struct.Member member = struct.members[i];
      values[i] = member.get(instances.getFirst());
      if (!member.isLock
          && !instances.stream().allMatch(each -> struct.areAlike(values[i], member.get(each)))) {
        throw refusalOf(i, "the constructors give it different values", null);
      }
    }
    return values;
  }

  /** At least one. A constructor that rejects the stored members is passed over. */
  private List<Object> instancesLike(Object[] values) {
    UnfitValue failure = null;
    for (List<Reconstruction> equallyFit : byFitness(values)) {
      List<Object> instances = new ArrayList<>();
      for (Reconstruction constructor : equallyFit) {
        try {
          instances.add(constructor.newInstance(values));
        } catch (UnfitValue e) {
          failure = e;
          continue;
        }
        int doubtful =
            constructor.doubtfulMembersOf(instances.getLast(), values).findFirst().orElse(-1);
        if (doubtful >= 0) {
          throw refusalOf(
              doubtful,
              "it may depend on a constructor's argument that is not stored either",
              null);
        }
      }
      if (!instances.isEmpty()) {
        // An added member may refer to the instance that made it.
        instances.forEach(each -> struct.fill(each, values));
        return instances;
      }
    }
    int member =
        Arrays.stream(absentIn(values)).filter(i -> !zero.get(i)).findFirst().orElseThrow();
    throw refusalOf(
        member, "no constructor gives it a value (" + failure.getMessage() + ")", failure);
  }

  private Collection<List<Reconstruction>> byFitness(Object[] values) {
    return constructors.stream()
        .collect(groupingBy(each -> each.countUnknownArguments(values), TreeMap::new, toList()))
        .values();
  }

  private static int[] absentIn(Object[] values) {
    return IntStream.range(0, values.length).filter(i -> Struct.ABSENT.equals(values[i])).toArray();
  }

  private UnfitValue refusalOf(int member, String why, Throwable cause) {
    return new UnfitValue("it is not stored, and " + why + "; write a migration", cause)
        .within(struct.type, struct.members[member].name);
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
