package io.tenure.runtime.values;

import io.tenure.api.spi.ClassFiles;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * The ways to make an instance that a class declares. Nothing in a stored value says which of them
 * made it. They are told by their signatures alone.
 *
 * @param hasFactory whether a static method or a companion's returns the class
 * @param hasBuilder whether a nested class does so, which may hold defaults of its own. Lombok's
 *     builders hold none
 */
record Makers(List<Constructor<?>> constructors, boolean hasFactory, boolean hasBuilder) {
  static Makers of(Class<?> type) {
    List<Constructor<?>> constructors =
        Arrays.stream(type.getDeclaredConstructors())
            .filter(each -> !each.isSynthetic() && each.trySetAccessible())
            .toList();
    try {
      List<Class<?>> lineage =
          Stream.<Class<?>>iterate(type, each -> !ClassLayout.isOfJdk(each), Class::getSuperclass)
              .toList();
      List<Class<?>> nested =
          lineage.stream()
              .flatMap(each -> Arrays.stream(each.getDeclaredClasses()))
              .filter(each -> !lineage.getLast().isAssignableFrom(each))
              .filter(each -> methodsThatReturn(type, each).findAny().isPresent())
              .toList();
      boolean hasStaticFactory =
          methodsThatReturn(type, type).anyMatch(it -> Modifier.isStatic(it.getModifiers()));
      return new Makers(
          constructors,
          hasStaticFactory || nested.stream().anyMatch(Makers::isCompanion),
          nested.stream().anyMatch(each -> !isCompanion(each)));
    } catch (LinkageError _) {
      // A class or method that is never used may need a library that was not deployed.
      return new Makers(constructors, /* hasFactory= */ true, /* hasBuilder= */ false);
    }
  }

  boolean hasOnlyOne() {
    return constructors.size() == 1 && !hasFactory && !hasBuilder;
  }

  private static boolean isCompanion(Class<?> nested) {
    return nested.getSimpleName().equals("Companion");
  }

  private static Stream<Method> methodsThatReturn(Class<?> type, Class<?> owner) {
    return Stream.of(owner.getDeclaredMethods(), owner.getMethods())
        .flatMap(Arrays::stream)
        .filter(each -> !each.isSynthetic() && !ClassLayout.isOfJdk(each.getReturnType()))
        .filter(each -> each.getReturnType().isAssignableFrom(type))
        .filter(each -> !ClassFiles.isByLombok(each));
  }
}
