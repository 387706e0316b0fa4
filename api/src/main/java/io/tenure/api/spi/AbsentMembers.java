package io.tenure.api.spi;

import java.lang.reflect.Field;
import java.util.List;
import java.util.function.Supplier;
import tools.jackson.databind.DeserializationContext;

/**
 * Decides what the members are that an object's JSON lacks, and that have no declared default. A
 * reading has this as the attribute of this class.
 */
public interface AbsentMembers {
  /**
   * One absent member.
   *
   * @param isArgument whether Jackson passes it to a constructor, and so makes a value up
   */
  record Absent(Field field, boolean isArgument) {}

  /**
   * Returns the value, with the absent members set.
   *
   * @param reading makes the value of the members that are there
   * @throws RefusedMember if one of them cannot be known
   */
  Object read(
      Class<?> type, List<Absent> absent, Supplier<Object> reading, DeserializationContext context);
}
