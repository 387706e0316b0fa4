package io.tenure.runtime.values;

import static io.tenure.runtime.values.UnfitValue.nameOf;

import io.tenure.api.Cell;
import io.tenure.api.DurableLog;
import io.tenure.api.DurableObject;
import io.tenure.api.Range;
import io.tenure.api.spi.ClassFiles;
import io.tenure.api.spi.KotlinClasses;
import io.tenure.api.spi.Unread;
import java.io.Externalizable;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** How the instances of one class are stored. Working that out runs none of the class's code. */
sealed interface ClassLayout
    permits ClassLayout.Scalar,
        ClassLayout.Converted,
        ClassLayout.Constants,
        ClassLayout.ArrayOf,
        ClassLayout.Contained,
        ClassLayout.Unstorable,
        Struct {

  /** A string or a boxed primitive. */
  record Scalar() implements ClassLayout {}

  record Converted(Conversion<?, ?> conversion) implements ClassLayout {}

  record Constants(Class<?> enumClass) implements ClassLayout {}

  record ArrayOf() implements ClassLayout {}

  /**
   * A collection, a map or the like.
   *
   * @param subclass makes the user's own subclass of the container; null for the JDK's classes
   * @param hasIdentity whether it comes back mutable as it is now, so that sharing it matters
   * @param mayBeView whether it may show the elements of another container
   */
  record Contained(
      Container container, Constructor<?> subclass, boolean hasIdentity, boolean mayBeView)
      implements ClassLayout {}

  record Unstorable(String reason) implements ClassLayout {}

  ClassValue<ClassLayout> KNOWN =
      new ClassValue<>() {
        @Override
        protected ClassLayout computeValue(Class<?> type) {
          return inspect(type);
        }
      };

  static ClassLayout of(Class<?> type) {
    return KNOWN.get(type);
  }

  /** Unread rows count as the collection for which they stand. */
  static boolean isOfJdk(Class<?> type) {
    return ClassFiles.isOfJdk(type) || Unread.class.isAssignableFrom(type);
  }

  /** The instance fields that the user's classes declare, those of superclasses first. */
  static List<Field> fieldsOf(Class<?> type) {
    var fields = new ArrayList<Field>();
    for (Class<?> each = type; !isOfJdk(each); each = each.getSuperclass()) {
      fields.addAll(0, ownFields(each).toList());
    }
    return fields;
  }

  private static ClassLayout inspect(Class<?> type) {
    Conversion<?, ?> conversion = Conversions.forClass(type);
    if (Scalars.CLASSES.contains(type)) {
      return new Scalar();
    } else if (conversion != null) {
      return new Converted(conversion);
    } else if (type.isArray()) {
      return new ArrayOf();
    } else if (Enum.class.isAssignableFrom(type)) {
      // A constant with a body has a class of its own.
      return new Constants(type.isEnum() ? type : type.getSuperclass());
    } else if (Unread.class.isAssignableFrom(type)) {
      Container container = Map.class.isAssignableFrom(type) ? Container.MAP : Container.LIST;
      return new Contained(container, null, /* hasIdentity= */ true, /* mayBeView= */ true);
    } else if (KotlinClasses.isStandardCollection(type)) {
      return inspectKotlinCollection(type);
    } else if (type.isHidden() || type.isAnonymousClass()) {
      return unstorable(type, "is a lambda or an anonymous class; use a named class");
    } else if (isOfJdk(type) && type != Object.class) {
      return inspectJdkClass(type);
    }
    return inspectUserClass(type);
  }

  /** They come back as the JDK's, except for ArrayDeque, which Kotlin code names as a type. */
  private static ClassLayout inspectKotlinCollection(Class<?> type) {
    Container container =
        Map.class.isAssignableFrom(type)
            ? Container.MAP
            : Set.class.isAssignableFrom(type) ? Container.SET : Container.LIST;
    boolean isDeque = type.getSimpleName().equals("ArrayDeque");
    boolean isView = KotlinClasses.isView(type);
    return new Contained(
        container,
        isDeque ? Struct.constructorWithoutParameters(type) : null,
        /* hasIdentity= */ isDeque || isView,
        /* mayBeView= */ isView);
  }

  private static ClassLayout inspectJdkClass(Class<?> type) {
    Container container = Container.forClass(type);
    if (container == null) {
      return unstorable(type, "is not among the JDK's classes that can be stored");
    }
    boolean isPublic = Modifier.isPublic(type.getModifiers());
    boolean isFromFactory = type.getNestHost() == List.of().getClass().getNestHost();
    // The classes of Collections are immutable, or are wrappers and stored as what they wrap.
    boolean isImmutable =
        isFromFactory
            || type.getNestHost() == Collections.class
            || container == Container.OPTIONAL
            || (container == Container.IMMUTABLE_ENTRY && !isPublic);
    boolean mayBeView =
        container == Container.CONCURRENT_SET
            || (!isPublic && !isFromFactory && container != Container.IMMUTABLE_ENTRY);
    return new Contained(container, null, !isImmutable, mayBeView);
  }

  private static ClassLayout inspectUserClass(Class<?> type) {
    List<Field> fields = fieldsOf(type);
    List<Class<?>> ancestry =
        Stream.<Class<?>>iterate(type, each -> each != null, Class::getSuperclass).toList();
    if (Stream.of(DurableObject.class, Cell.class, Range.class, DurableLog.class)
        .anyMatch(api -> api.isAssignableFrom(type))) {
      return unstorable(type, "is an object or one of its fields, and not a value");
    } else if (fields.stream().anyMatch(Field::isSynthetic)) {
      return unstorable(type, "refers to what encloses it; make it a static class");
    } else if (type.isRecord()) {
      return new Struct(type);
    } else if (Collection.class.isAssignableFrom(type) || Map.class.isAssignableFrom(type)) {
      return inspectUserCollection(type, ancestry, fields);
    }
    for (Class<?> ancestor : ancestry) {
      if (isOfJdk(ancestor) && ownFields(ancestor).findAny().isPresent()) {
        return unstorable(type, "extends " + nameOf(ancestor) + ", whose fields are out of reach");
      } else if (keepsStateInTransientFields(ancestor)) {
        return unstorable(type, "keeps state in transient fields, for Java serialization");
      }
    }
    return new Struct(type);
  }

  /** Only a mere alias, such as {@code class Tags extends ArrayList<String>}, is understood. */
  private static ClassLayout inspectUserCollection(
      Class<?> type, List<Class<?>> ancestry, List<Field> fields) {
    Container container =
        Container.forClass(
            ancestry.stream().filter(ClassLayout::isOfJdk).findFirst().orElseThrow());
    Constructor<?> constructor = Struct.constructorWithoutParameters(type);
    return container != null && constructor != null && fields.isEmpty()
        ? new Contained(container, constructor, /* hasIdentity= */ true, /* mayBeView= */ false)
        : unstorable(type, "is a collection with state of its own; copy it into one of the JDK's");
  }

  /** Libraries mark a field transient when their own methods serialize it. It is not a cache. */
  private static boolean keepsStateInTransientFields(Class<?> type) {
    Set<String> hooks = Set.of("writeObject", "writeReplace");
    return ownFields(type).anyMatch(field -> Modifier.isTransient(field.getModifiers()))
        && (Externalizable.class.isAssignableFrom(type)
            || Arrays.stream(type.getDeclaredMethods())
                .anyMatch(method -> hooks.contains(method.getName())));
  }

  private static Stream<Field> ownFields(Class<?> type) {
    return Arrays.stream(type.getDeclaredFields())
        .filter(field -> !Modifier.isStatic(field.getModifiers()));
  }

  private static Unstorable unstorable(Class<?> type, String why) {
    return new Unstorable(nameOf(type) + " " + why);
  }
}
