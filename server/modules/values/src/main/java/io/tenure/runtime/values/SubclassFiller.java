package io.tenure.runtime.values;

import static io.tenure.runtime.values.UnfitValue.nameOf;
import static java.lang.invoke.MethodType.methodType;
import static java.util.function.Function.identity;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/**
 * Fills a user's subclass of one of the JDK's containers with what was stored. It goes past the
 * subclass's own methods, which have had their say already, and might change an element again.
 */
final class SubclassFiller {
  private static final ClassValue<SubclassFiller> KNOWN =
      new ClassValue<>() {
        @Override
        protected SubclassFiller computeValue(Class<?> type) {
          try {
            return new SubclassFiller(type);
          } catch (ReflectiveOperationException e) {
            throw new UnfitValue("the " + nameOf(type) + " cannot be filled", e);
          }
        }
      };

  private final MethodHandle clear;
  private final MethodHandle add;

  /** Null unless each single addition would copy the container. */
  private final MethodHandle addAll;

  private SubclassFiller(Class<?> type) throws ReflectiveOperationException {
    Class<?> topmost = type;
    while (!ClassLayout.isOfJdk(topmost.getSuperclass())) {
      topmost = topmost.getSuperclass();
    }
    Class<?> parent = topmost.getSuperclass();
    MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(topmost, MethodHandles.lookup());
    boolean isMap = Map.class.isAssignableFrom(type);
    MethodType adding =
        isMap ? MethodType.genericMethodType(2) : methodType(boolean.class, Object.class);
    this.clear = lookup.findSpecial(parent, "clear", methodType(void.class), topmost);
    this.add = lookup.findSpecial(parent, isMap ? "put" : "add", adding, topmost);
    this.addAll =
        parent == CopyOnWriteArrayList.class
            ? lookup.findSpecial(
                parent, "addAll", methodType(boolean.class, Collection.class), topmost)
            : null;
  }

  /** For a map, the keys and the values alternate. */
  static Object fill(Object container, List<Object> elements) {
    try {
      KNOWN.get(container.getClass()).replace(container, elements);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new UnfitValue("the " + nameOf(container.getClass()) + " cannot take its elements", e);
    }
    // Some of the JDK's methods call others, which the subclass may override too.
    if (!countsOf(elements.stream()).equals(countsOf(partsOf(container)))) {
      throw new UnfitValue(
          "the %s would not keep its size, or would change its elements"
              .formatted(nameOf(container.getClass())));
    }
    return container;
  }

  private void replace(Object container, List<Object> elements) throws Throwable {
    clear.invoke(container);
    if (addAll != null) {
      addAll.invoke(container, elements);
      return;
    }
    for (var each = elements.iterator(); each.hasNext(); ) {
      if (container instanceof Map) {
        add.invoke(container, each.next(), each.next());
      } else {
        add.invoke(container, each.next());
      }
    }
  }

  /** A scalar may be replaced by an equal one. Other elements' own equals is not to be trusted. */
  private static Map<Object, Long> countsOf(Stream<?> parts) {
    return parts
        .map(it -> it != null && Scalars.CLASSES.contains(it.getClass()) ? it : new Same(it))
        .collect(groupingBy(identity(), counting()));
  }

  private record Same(Object part) {
    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean equals(Object other) {
      return other instanceof Same same && same.part == part;
    }

    @Override
    public int hashCode() {
      return System.identityHashCode(part);
    }
  }

  private static Stream<?> partsOf(Object container) {
    return container instanceof Map<?, ?> map
        ? map.entrySet().stream().flatMap(it -> Stream.of(it.getKey(), it.getValue()))
        : Container.elementsOf(container).stream();
  }
}
