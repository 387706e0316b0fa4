package io.tenure.runtime.sql;

import io.tenure.api.SqlException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;

/** Makes instances of one class from rows: a record from columns by name, or one column's value. */
final class RowType {
  private record Part(String name, Class<?> type, Function<Object, ?> reader) {}

  /** The column of each part, in a result that has these columns. */
  private record Match(List<String> columns, List<Integer> indexes) {}

  private final Class<?> type;
  private final List<Part> parts;

  /** Null unless the type is a record. */
  private final MethodHandle constructor;

  private volatile Match lastMatch;

  RowType(Class<?> type) {
    this.type = type;
    this.constructor = type.isRecord() ? constructorOf(type) : null;
    this.parts =
        type.isRecord()
            ? Arrays.stream(type.getRecordComponents())
                .map(it -> partOf(it.getName(), it.getType()))
                .toList()
            : List.of(partOf("", type));
  }

  private static Part partOf(String name, Class<?> type) {
    return new Part(name, type, SqlValues.readerOf(type));
  }

  private static MethodHandle constructorOf(Class<?> type) {
    Class<?>[] parameters =
        Arrays.stream(type.getRecordComponents())
            .map(RecordComponent::getType)
            .toArray(Class<?>[]::new);
    try {
      Constructor<?> canonical = type.getDeclaredConstructor(parameters);
      canonical.setAccessible(true);
      return MethodHandles.lookup()
          .unreflectConstructor(canonical)
          .asFixedArity()
          .asSpreader(Object[].class, parameters.length)
          .asType(MethodType.methodType(Object.class, Object[].class));
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException(type.getName() + " cannot be constructed", e);
    }
  }

  List<Object> read(SqlResult result, String statement) {
    if (result.columns().isEmpty()) {
      return new ArrayList<>();
    }
    Match match = lastMatch;
    if (match == null || !match.columns.equals(result.columns())) {
      List<String> columns = result.columns();
      match =
          new Match(columns, parts.stream().map(it -> columnOf(it, columns, statement)).toList());
      lastMatch = match;
    }
    List<Object> instances = new ArrayList<>(result.rows().size());
    for (Object[] row : result.rows()) {
      var values = new Object[parts.size()];
      for (int i = 0; i < values.length; i++) {
        int index = match.indexes.get(i);
        values[i] = convert(row[index], parts.get(i), match.columns.get(index), statement);
      }
      instances.add(constructor == null ? values[0] : construct(values));
    }
    return instances;
  }

  private int columnOf(Part part, List<String> columns, String statement) {
    if (part.reader == null) {
      throw misfit("no column can be read as " + part.type.getName(), statement);
    } else if (constructor == null && columns.size() != 1) {
      throw misfit("it has " + columns.size() + " columns, so read it into a record", statement);
    } else if (constructor == null) {
      return 0;
    }
    List<String> names = columns.stream().map(RowType::plain).toList();
    int index = names.indexOf(plain(part.name));
    if (index < 0 || index != names.lastIndexOf(plain(part.name))) {
      throw misfit(
          "%s.%s needs exactly one column of that name, among %s"
              .formatted(type.getSimpleName(), part.name, columns),
          statement);
    }
    return index;
  }

  private static String plain(String name) {
    return name.replace("_", "").toLowerCase(Locale.ROOT);
  }

  private static Object convert(Object value, Part part, String column, String statement) {
    if (value == null && !part.type.isPrimitive()) {
      return null;
    }
    try {
      if (value != null) {
        return part.reader.apply(value);
      }
    } catch (RuntimeException _) {
      // Its message may quote the value, which the caller is not meant to see.
    }
    String kind =
        switch (value) {
          case null -> "NULL";
          case Long _ -> "an integer";
          case Double _ -> "a real number";
          case String _ -> "a text";
          default -> "a blob";
        };
    throw misfit(
        "the column %s has %s that does not fit into %s"
            .formatted(column, kind, part.type.getSimpleName()),
        statement);
  }

  private Object construct(Object[] values) {
    try {
      return (Object) constructor.invokeExact(values);
    } catch (Throwable thrown) {
      throw Native.unchecked(thrown);
    }
  }

  private static SqlException misfit(String reason, String statement) {
    return new SqlException(reason, statement, Sqlite.MISMATCH);
  }
}
