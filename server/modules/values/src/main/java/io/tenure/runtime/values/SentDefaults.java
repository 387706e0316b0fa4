package io.tenure.runtime.values;

import io.tenure.api.spi.AbsentMembers;
import io.tenure.api.spi.RefusedMember;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import tools.jackson.databind.DeserializationContext;

/** Holds the JSON of messages, calls and effects to the same {@link Defaults} as stored values. */
public final class SentDefaults implements AbsentMembers {
  public static final AbsentMembers RULE = new SentDefaults();

  private SentDefaults() {}

  @Override
  public Object read(
      Class<?> type,
      List<Absent> absent,
      Supplier<Object> reading,
      DeserializationContext context) {
    if (!(ClassLayout.of(type) instanceof Struct struct)) {
      return reading.get();
    }
    List<Field> fields = struct.fields();
    List<Absent> stored = absent.stream().filter(it -> fields.contains(it.field())).toList();
    try {
      stored.forEach(it -> struct.defaults().requireKnown(fields.indexOf(it.field())));
      Object value = reading.get();
      Object[] values = Arrays.stream(struct.members).map(it -> it.get(value)).toArray();
      stored.forEach(it -> values[fields.indexOf(it.field())] = Struct.ABSENT);
      Object[] whole =
          struct.withDefaults(
              values, new DeclaredTypes(type.getClassLoader()).of(type).members(struct));
      // Any other member has its first value already, or what a setter of another name gave it.
      stored.stream()
          .filter(it -> it.isArgument() && !struct.isRecord)
          .mapToInt(it -> fields.indexOf(it.field()))
          .forEach(i -> struct.members[i].set(value, whole[i]));
      return value;
    } catch (UnfitValue e) {
      throw new RefusedMember(
          context, type, absent.getFirst().field().getName(), "cannot be read: " + e.getMessage());
    }
  }
}
