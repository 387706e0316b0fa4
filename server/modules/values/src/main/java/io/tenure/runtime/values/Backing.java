package io.tenure.runtime.values;

import static io.tenure.runtime.values.UnfitValue.nameOf;

import io.tenure.api.spi.KotlinClasses;
import io.tenure.api.spi.Unread;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;

/**
 * Finds what a view of the JDK's or Kotlin's shows, such as the list behind a {@code subList}. No
 * method tells that, and most views have no serial form for {@link SerialFields} to read. So this
 * reads their private fields through {@code Unsafe}. It never writes one.
 */
final class Backing {
  /** These keep their elements in a map, which may be a part of another set's. */
  private static final List<Class<?>> SETS_ON_MAPS =
      List.of(TreeSet.class, ConcurrentSkipListSet.class);

  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          return Stream.<Class<?>>iterate(type, each -> each != null, Class::getSuperclass)
              .filter(Backing::isView)
              .flatMap(each -> Arrays.stream(each.getDeclaredFields()))
              .filter(field -> !Modifier.isStatic(field.getModifiers()))
              .filter(field -> holdsElements(field.getType()))
              .toList();
        }
      };

  private Backing() {}

  /** The collections, maps and arrays to which a view refers. Empty if it is no view. */
  static List<Object> of(Object view) {
    var sources = new ArrayList<>();
    for (Field field : FIELDS.get(view.getClass())) {
      Object source = read(view, field);
      if (source != null) {
        sources.add(Unread.decoded(source));
      }
    }
    return sources;
  }

  static boolean isSetOnMap(Object value) {
    return value instanceof TreeSet || value instanceof ConcurrentSkipListSet;
  }

  private static boolean isView(Class<?> type) {
    return SETS_ON_MAPS.contains(type)
        || type == ConcurrentHashMap.KeySetView.class
        || KotlinClasses.isView(type)
        || (ClassLayout.isOfJdk(type) && !Modifier.isPublic(type.getModifiers()));
  }

  private static boolean holdsElements(Class<?> type) {
    return Collection.class.isAssignableFrom(type)
        || Map.class.isAssignableFrom(type)
        || type.isArray();
  }

  private static Object read(Object view, Field field) {
    try {
      // The compiler warns of any mention of this class, although the JDK exports it.
      Class<?> type = Class.forName("sun.misc.Unsafe");
      Field instance = type.getDeclaredField("theUnsafe");
      instance.setAccessible(true);
      Object unsafe = instance.get(null);
      Object offset = type.getMethod("objectFieldOffset", Field.class).invoke(unsafe, field);
      return type.getMethod("getObject", Object.class, long.class).invoke(unsafe, view, offset);
    } catch (ReflectiveOperationException e) {
      throw new UnfitValue(
          "this JDK does not show what is behind a " + nameOf(view.getClass()) + "; copy it", e);
    }
  }
}
