package io.tenure.runtime.values;

import io.tenure.api.spi.ClassFiles;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Calendar;
import java.util.Date;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Gives an absent member what the class's constructor without parameters gives it. No value comes
 * from anywhere else. The rest of this class refuses that answer where the class shows that it is
 * not the member's default.
 */
final class ConstructorDefaults implements Defaults.Implied {
  /** Stands for the parameter of a copy constructor. */
  private static final int ORIGINAL = -2;

  /** A constructor with parameters, and the member that each is named after, or -1. */
  private record Other(Constructor<?> constructor, List<Integer> members) {}

  /** The members that are made of a random value or of the clock, and those that share a part. */
  private record Traits(BitSet varying, BitSet sharing) {}

  final Makers makers;

  private final Struct struct;

  /** Null if there is none. */
  private final Constructor<?> plain;

  /** Whether that one only passes made-up arguments to another. */
  private final boolean delegates;

  /** One that takes every member is like a record's, has no defaults, and is not among these. */
  private final List<Other> others;

  /** These are null until they are needed, since they run the class's code. */
  private volatile Object fresh;

  private volatile Traits traits;

  ConstructorDefaults(Struct struct) {
    this.struct = struct;
    this.makers = Makers.of(struct.type);
    this.plain = struct.isRecord ? null : Struct.constructorWithoutParameters(struct.type);
    this.delegates = plain != null && !ClassFiles.callsSuper(plain);
    this.others =
        makers.constructors().stream()
            .filter(each -> each.getParameterCount() > 0)
            .map(each -> new Other(each, membersTakenBy(each)))
            .filter(each -> !takesEveryMember(each))
            .toList();
  }

  @Override
  public boolean applies() {
    return plain != null && !makers.hasBuilder();
  }

  @Override
  public Optional<String> whyUnknown(int member) {
    return whyNoDefault(member)
        .or(
            () ->
                traits().sharing().get(member)
                        || (varies(member) && traits().varying().cardinality() > 1)
                    ? Optional.of("the constructor may make it of another member")
                    : Optional.empty());
  }

  @Override
  public BitSet overridable() {
    var members = new BitSet();
    List<ConstructorCode> rivals =
        others.stream()
            .filter(each -> plain != null && !each.members().equals(List.of(ORIGINAL)))
            .map(each -> new ConstructorCode(each.constructor()))
            .toList();
    if (!rivals.isEmpty()) {
      var own = new ConstructorCode(plain);
      for (int i = 0; i < struct.members.length; i++) {
        Field field = struct.members[i].field;
        members.set(i, !rivals.stream().allMatch(it -> it.agreesWith(own, field)));
      }
    }
    return members;
  }

  private Optional<String> whyNoDefault(int member) {
    if (plain == null) {
      return Optional.of("the class has no constructor without parameters");
    } else if (makers.hasBuilder()) {
      return Optional.of("the class's builder may have a default of its own");
    } else if (others.stream().anyMatch(each -> each.members().contains(member))) {
      return Optional.of("a constructor takes it, and may have been given any value");
    }
    boolean isDoubted =
        (makers.hasFactory() && isLeftZero(member))
            || (!isInitialized(member)
                && others.stream().anyMatch(it -> it.members().contains(-1)));
    return isDoubted
        ? Optional.of("a factory or another constructor may give it another value")
        : Optional.empty();
  }

  @Override
  public Object certainValueOf(int member) {
    boolean isCertain =
        whyNoDefault(member).isEmpty()
            && (isInitialized(member)
                || others.stream().allMatch(each -> each.members().equals(List.of(ORIGINAL))));
    return isCertain ? struct.members[member].get(fresh()) : Struct.ABSENT;
  }

  @Override
  public Object instanceFor(Object[] values) {
    Object made = Struct.construct(plain);
    for (Other other : others) {
      Object again = remake(other, values);
      for (int i : Defaults.absentIn(values)) {
        Struct.Member member = struct.members[i];
        boolean agrees =
            (again == null || varies(i))
                ? isInitialized(i)
                : struct.areAlike(member.get(made), member.get(again));
        if (!agrees) {
          throw Defaults.unknown(struct, i, "the constructors may give it different values");
        }
      }
    }
    return made;
  }

  /** Null unless the constructor takes only members, and accepts what those hold. */
  private Object remake(Other other, Object[] values) {
    if (other.members().contains(-1)) {
      return null;
    }
    try {
      // It gets copies, since it may sort or otherwise change what it is given.
      Object[] arguments =
          other.members().stream()
              .map(i -> i == ORIGINAL ? struct.fill(Struct.construct(plain), values) : values[i])
              .map(struct::copyOf)
              .toArray();
      return Struct.construct(other.constructor(), arguments);
    } catch (UnfitValue _) {
      return null;
    }
  }

  /** Whether somebody has written this member's first value down, with no argument in it. */
  private boolean isInitialized(int member) {
    return !delegates && !isLeftZero(member);
  }

  private boolean isLeftZero(int member) {
    return Objects.equals(struct.members[member].zero, struct.members[member].get(fresh()));
  }

  private boolean varies(int member) {
    return traits().varying().get(member);
  }

  private Object fresh() {
    if (fresh == null) {
      fresh = Struct.construct(plain);
    }
    return fresh;
  }

  /** Compares two new instances, between which the clock has moved. */
  private Traits traits() {
    if (traits != null) {
      return traits;
    }
    Object first = fresh();
    for (long start = System.currentTimeMillis(); System.currentTimeMillis() == start; ) {
      Thread.onSpinWait();
    }
    Object second = Struct.construct(plain);
    var found = new Traits(new BitSet(), new BitSet());
    for (int i = 0; i < struct.members.length; i++) {
      Struct.Member member = struct.members[i];
      Object value = member.get(first);
      boolean isTime =
          value instanceof Temporal || value instanceof Date || value instanceof Calendar;
      found.varying().set(i, isTime || !struct.areAlike(value, member.get(second)));
      found.sharing().set(i, !member.isLock && sharesAPart(i, first));
    }
    traits = found;
    return found;
  }

  private boolean sharesAPart(int member, Object instance) {
    return IntStream.range(0, struct.members.length)
        .filter(i -> i != member && !struct.members[i].isLock)
        .anyMatch(
            i ->
                struct.share(
                    struct.members[member].get(instance), struct.members[i].get(instance)));
  }

  private List<Integer> membersTakenBy(Constructor<?> constructor) {
    Class<?>[] types = constructor.getParameterTypes();
    if (Arrays.equals(types, new Class<?>[] {struct.type})) {
      return List.of(ORIGINAL);
    }
    List<Integer> members = new ArrayList<>();
    for (String name : ClassFiles.parameterNames(constructor)) {
      int member = struct.indexOf(name);
      boolean fits =
          member >= 0
              && types[members.size()].isAssignableFrom(struct.members[member].field.getType());
      members.add(fits ? member : -1);
    }
    return members;
  }

  private boolean takesEveryMember(Other other) {
    return other.members().size() == struct.members.length
        && other.members().stream().allMatch(i -> i >= 0);
  }
}
