package io.tenure.runtime.values;

import io.tenure.api.spi.KotlinClasses;
import io.tenure.api.spi.KotlinParameters;
import java.util.BitSet;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Gives the properties of Kotlin's primary constructor their defaults, in a class that is like a
 * record: a data class, or one that has no other members. In any other class the parameter may have
 * been there before it was a property, and the value may have been made with another argument.
 */
final class KotlinDefaults implements Defaults.Implied {
  private final Struct struct;
  private final KotlinConstruction primary;
  private final KotlinParameters parameters;

  /** For the members that are no parameters. */
  private final ConstructorDefaults others;

  private KotlinDefaults(Struct struct, KotlinConstruction primary, ConstructorDefaults others) {
    this.struct = struct;
    this.primary = primary;
    this.parameters = primary.parameters;
    this.others = others;
  }

  /** Returns {@code others} unless it is such a class. */
  static Defaults.Implied of(Struct struct, ConstructorDefaults others) {
    KotlinConstruction primary = KotlinConstruction.of(struct.type, struct.fields());
    boolean isLikeARecord =
        primary != null
            && (KotlinClasses.isData(struct.type)
                || primary.parameters.names().size() == struct.members.length);
    return isLikeARecord ? new KotlinDefaults(struct, primary, others) : others;
  }

  @Override
  public boolean applies() {
    return !others.makers.hasBuilder();
  }

  @Override
  public Optional<String> whyUnknown(int member) {
    int parameter = primary.parameterOf(member);
    if (parameter < 0) {
      return others.whyUnknown(member);
    } else if (parameters.hasDefault(parameter)) {
      return Optional.empty();
    } else if (parameters.refusesNull(parameter)) {
      return Optional.of("it has no default, and may not be null");
    }
    return others.makers.hasOnlyOne()
        ? Optional.empty()
        : Optional.of("it has no default, while another constructor or a factory may pass one");
  }

  @Override
  public BitSet overridable() {
    BitSet members = others.overridable();
    IntStream.range(0, struct.members.length)
        .filter(it -> primary.parameterOf(it) >= 0)
        .forEach(members::clear);
    return members;
  }

  @Override
  public Object certainValueOf(int member) {
    int parameter = primary.parameterOf(member);
    if (parameter < 0) {
      return others.certainValueOf(member);
    }
    boolean isZero =
        parameters.hasDefault(parameter)
            ? parameters.defaultsToZero(parameter)
            : whyUnknown(member).isEmpty();
    return isZero ? struct.members[member].zero : Struct.ABSENT;
  }

  @Override
  public Object instanceFor(Object[] stored) {
    Object[] values = stored.clone();
    Object made = primary.newInstance(struct, values);
    for (int i : Defaults.absentIn(values)) {
      values[i] = primary.parameterOf(i) < 0 ? Struct.ABSENT : struct.members[i].get(made);
    }
    return Defaults.absentIn(values).length == 0
        ? made
        : struct.fill(others.instanceFor(values), values);
  }
}
