package io.tenure.runtime.binding;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.api.spi.ClassFiles;
import java.lang.classfile.Instruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.util.ClassUtil;

/**
 * A record whose JSON is certain to be its fields, under their names and in their order. It has no
 * annotation, interface, getter, second constructor or accessor of its own that could change that.
 */
final class PlainRecord {
  private static final Pattern GETTER = Pattern.compile("(get|is).+");
  private static final Pattern PLAIN_NAME = Pattern.compile("[a-z]\\w{0,99}");

  private static final ClassValue<PlainRecord> BY_CLASS =
      new ClassValue<>() {
        @Override
        protected PlainRecord computeValue(Class<?> type) {
          return isPlain(type) ? new PlainRecord(type) : null;
        }
      };

  /** What comes before each member's value: a comma if one is due, its name, and a colon. */
  final byte[][] prefixes;

  private final Field[] fields;

  private PlainRecord(Class<?> type) {
    fields =
        Arrays.stream(type.getRecordComponents()).map(PlainRecord::fieldOf).toArray(Field[]::new);
    prefixes = new byte[fields.length][];
    Arrays.setAll(
        prefixes, i -> ((i == 0 ? "\"" : ",\"") + fields[i].getName() + "\":").getBytes(UTF_8));
  }

  /** Returns null for any other class. */
  static PlainRecord of(Class<?> type) {
    return BY_CLASS.get(type);
  }

  Object member(Object record, int index) {
    try {
      return fields[index].get(record);
    } catch (IllegalAccessException impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  private static Field fieldOf(RecordComponent component) {
    try {
      Field field = component.getDeclaringRecord().getDeclaredField(component.getName());
      field.setAccessible(true);
      return field;
    } catch (NoSuchFieldException impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  private static boolean isPlain(Class<?> type) {
    return type.isRecord()
        && !ClassUtil.isJDKClass(type)
        && !type.getModule().isNamed()
        && type.getInterfaces().length == 0
        && type.getDeclaredConstructors().length == 1
        && !hasAnnotations(type)
        && Arrays.stream(type.getDeclaredMethods()).noneMatch(PlainRecord::mayBeGetter)
        && Arrays.stream(type.getRecordComponents()).allMatch(PlainRecord::showsItsField);
  }

  private static boolean hasAnnotations(Class<?> type) {
    Constructor<?> constructor = type.getDeclaredConstructors()[0];
    return Stream.<AnnotatedElement[]>of(
            new AnnotatedElement[] {type, constructor},
            constructor.getParameters(),
            type.getRecordComponents(),
            type.getDeclaredFields(),
            type.getDeclaredMethods())
        .flatMap(Arrays::stream)
        .anyMatch(part -> part.getAnnotations().length > 0);
  }

  private static boolean mayBeGetter(Method method) {
    return method.getParameterCount() == 0 && GETTER.matcher(method.getName()).matches();
  }

  /** The compiler's accessor loads {@code this}, reads the field, and returns. */
  private static boolean showsItsField(RecordComponent component) {
    List<Instruction> code = ClassFiles.instructionsOf(component.getAccessor());
    return PLAIN_NAME.matcher(component.getName()).matches()
        && code.size() == 3
        && code.get(1) instanceof FieldInstruction read
        && read.name().equalsString(component.getName());
  }
}
