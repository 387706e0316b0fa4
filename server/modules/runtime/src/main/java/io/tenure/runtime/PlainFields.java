package io.tenure.runtime;

import io.tenure.api.Cell;
import io.tenure.api.DurableLog;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.Sql;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Set;

/** Finds out whether an object's instance can hold anything beside its durable state. */
final class PlainFields {
  private static final Set<Class<?>> DURABLE =
      Set.of(Cell.class, DurableMap.class, DurableLog.class, Sql.class);

  private PlainFields() {}

  static boolean mayBeIn(Class<?> type) {
    try {
      for (Class<?> each = type; each != DurableObject.class; each = each.getSuperclass()) {
        for (Field field : each.getDeclaredFields()) {
          if (!Modifier.isStatic(field.getModifiers()) && !DURABLE.contains(field.getType())) {
            return true;
          }
        }
      }
      return false;
    } catch (LinkageError _) {
      // The jar lacks the class of some field, which does no harm until that is used.
      return true;
    }
  }
}
