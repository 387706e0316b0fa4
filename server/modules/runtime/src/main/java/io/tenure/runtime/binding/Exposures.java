package io.tenure.runtime.binding;

import static java.util.stream.Collectors.toSet;

import io.tenure.api.Internal;
import io.tenure.api.Public;
import io.tenure.payload.WebCalls;
import io.tenure.runtime.ApplicationException;
import io.tenure.runtime.Exposure;
import io.tenure.runtime.loading.Signatures;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Reads a class's {@link Internal} and {@link Public} annotations. */
public final class Exposures {
  private Exposures() {}

  public static Exposure of(Class<?> type) {
    Method hook = Signatures.HOOKS.get(WebCalls.WRITE);
    List<Method> declared = withSupertypes(type).flatMap(Exposures::methodsOf).toList();
    // A subclass that overrides an internal method must not open it to clients by accident.
    Set<String> internal =
        declared.stream()
            .filter(it -> it.isAnnotationPresent(Internal.class))
            .map(Method::getName)
            .collect(toSet());
    for (Method method : declared) {
      if (method.isAnnotationPresent(Public.class) && !overrides(method, hook)) {
        throw new ApplicationException(
            "%s.%s is @Public, which only onRequest can be"
                .formatted(type.getName(), method.getName()));
      } else if (method.isAnnotationPresent(Internal.class) && overrides(method, hook)) {
        throw new ApplicationException(
            type.getName() + ".onRequest is for clients, and so cannot be @Internal");
      }
    }
    // Only the override that runs counts, since it may not check what an inherited one does.
    Method handler = declared.stream().filter(it -> overrides(it, hook)).findFirst().orElse(hook);
    Public open = handler.getAnnotation(Public.class);
    return new Exposure(
        internal,
        !handler.equals(hook),
        open == null ? List.of() : List.of(open.paths()),
        open != null && open.creates());
  }

  private static Stream<Method> methodsOf(Class<?> type) {
    return Stream.of(type.getDeclaredMethods());
  }

  private static boolean overrides(Method method, Method hook) {
    return method.getName().equals(hook.getName())
        && Arrays.equals(method.getParameterTypes(), hook.getParameterTypes());
  }

  /** The class itself comes first, and then its superclasses, nearest first. */
  private static Stream<Class<?>> withSupertypes(Class<?> type) {
    Stream<Class<?>> above =
        Stream.concat(Stream.ofNullable(type.getSuperclass()), Stream.of(type.getInterfaces()));
    return Stream.concat(Stream.of(type), above.flatMap(Exposures::withSupertypes));
  }
}
