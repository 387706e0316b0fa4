package io.tenure.runtime.values;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import org.objenesis.ObjenesisStd;
import org.objenesis.instantiator.ObjectInstantiator;

/**
 * A record or a plain class, stored as its fields by name: all of them, private and inherited ones
 * too, unless they are transient. Getters, setters and annotations play no part.
 */
final class Struct implements ClassLayout {
  /** One stored field. */
  static final class Member {
    final String name;
    final byte[] nameBytes;
    final Field field;

    private Member(String name, Field field) {
      this.name = name;
      this.nameBytes = name.getBytes(UTF_8);
      this.field = field;
      field.setAccessible(true);
    }

    Object get(Object owner) {
      try {
        return field.get(owner);
      } catch (IllegalAccessException impossible) {
        throw new IllegalStateException(impossible);
      }
    }

    void set(Object owner, Object value) {
      try {
        field.set(owner, value);
      } catch (IllegalAccessException impossible) {
        throw new IllegalStateException(impossible);
      }
    }
  }

  final Class<?> type;
  final Member[] members;
  final boolean isRecord;

  /** Whether making an instance runs code of the user's, which might fail or change a member. */
  final boolean runsUserCode;

  /** A record's canonical constructor, or a class's without parameters. Null if it has none. */
  private final Constructor<?> constructor;

  private volatile ObjectInstantiator<?> allocator;

  Struct(Class<?> type) {
    this.type = type;
    this.isRecord = type.isRecord();
    List<Field> fields =
        ClassLayout.fieldsOf(type).stream()
            .filter(field -> !Modifier.isTransient(field.getModifiers()))
            .toList();
    this.members =
        fields.stream()
            .map(field -> new Member(nameAmong(fields, field), field))
            .toArray(Member[]::new);
    this.constructor = isRecord ? canonicalConstructor(type) : constructorWithoutParameters(type);
    this.runsUserCode = !isRecord || !RecordConstructors.onlyAssignsFields(constructor, fields);
  }

  /** The position of the member with this name, or -1. */
  int indexOf(String name) {
    for (int i = 0; i < members.length; i++) {
      if (members[i].name.equals(name)) {
        return i;
      }
    }
    return -1;
  }

  /** Calls the constructor. A class that has no suitable one is made with every field zero. */
  Object newInstance(Object... arguments) {
    if (constructor != null) {
      return construct(constructor, arguments);
    }
    if (allocator == null) {
      allocator = new ObjenesisStd(/* useCache= */ false).getInstantiatorOf(type);
    }
    return allocator.newInstance();
  }

  static Object construct(Constructor<?> constructor, Object... arguments) {
    try {
      return constructor.newInstance(arguments);
    } catch (InvocationTargetException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw new UnfitValue(
          "the constructor of %s threw %s"
              .formatted(
                  UnfitValue.nameOf(constructor.getDeclaringClass()),
                  UnfitValue.nameOf(e.getCause().getClass())),
          e.getCause());
    } catch (ReflectiveOperationException impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  /** Null if there is none. */
  static Constructor<?> constructorWithoutParameters(Class<?> type) {
    return constructorOf(type);
  }

  private static Constructor<?> canonicalConstructor(Class<?> type) {
    return constructorOf(
        type,
        Arrays.stream(type.getRecordComponents())
            .map(RecordComponent::getType)
            .toArray(Class<?>[]::new));
  }

  private static Constructor<?> constructorOf(Class<?> type, Class<?>... parameters) {
    try {
      Constructor<?> constructor = type.getDeclaredConstructor(parameters);
      constructor.setAccessible(true);
      return constructor;
    } catch (NoSuchMethodException _) {
      return null;
    }
  }

  /** Where one field hides another, both carry the name of their class. */
  private static String nameAmong(List<Field> fields, Field field) {
    String name = field.getName();
    boolean isUnique = fields.stream().filter(other -> other.getName().equals(name)).count() == 1;
    return isUnique ? name : field.getDeclaringClass().getName() + "." + name;
  }
}
