package io.tenure.api.spi;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedClass;
import tools.jackson.databind.introspect.AnnotatedParameter;
import tools.jackson.databind.introspect.PotentialCreator;
import tools.jackson.databind.util.ClassUtil;

/**
 * Finds how to make a value where Jackson would find no way: by Kotlin's primary constructor, or by
 * a constructor or a factory that takes every field, such as those that Lombok writes.
 */
final class Creators {
  private Creators() {}

  /** Returns null to leave the choice to Jackson. A {@code @JsonCreator} wins in any case. */
  static PotentialCreator choose(
      AnnotatedClass type, List<PotentialCreator> constructors, List<PotentialCreator> factories) {
    if (ClassUtil.isJDKClass(type.getRawType())
        || type.getRawType().isEnum()
        || isWrittenAsOneValue(type)) {
      return null;
    }
    Optional<KotlinParameters> primary = KotlinClasses.primaryConstructorOf(type.getRawType());
    if (primary.isPresent()) {
      return firstOf(
          constructors.stream().filter(each -> functionOf(each).equals(primary.get().function())));
    }
    boolean jacksonHasAWay =
        type.getRawType().isRecord()
            || type.getDefaultConstructor() != null
            || constructors.stream().anyMatch(each -> each.creator().isPublic())
            || factories.stream()
                .anyMatch(each -> each.creator().getName().matches("valueOf|fromString"));
    if (jacksonHasAWay) {
      return null;
    }
    Set<String> fields =
        LossGuard.userFields(type.getRawType()).stream()
            .map(Field::getName)
            .collect(Collectors.toSet());
    // A factory comes first, and a private constructor is left alone, since a factory may check.
    return firstOf(
        Stream.concat(factories.stream(), constructors.stream())
            .filter(
                each -> each.paramCount() > 0 && each.creator().getRawType() == type.getRawType())
            .filter(each -> !Modifier.isPrivate(functionOf(each).getModifiers()))
            .filter(
                each -> fields.equals(new HashSet<>(ClassFiles.parameterNames(functionOf(each))))));
  }

  /**
   * The name of a parameter in a class that was compiled without {@code -parameters}, or null. In
   * handwritten Java a single parameter stays without one, since Jackson then gives it the whole
   * value.
   */
  static String nameOf(AnnotatedParameter parameter) {
    Class<?> type = parameter.getDeclaringClass();
    return parameter.getOwner().getMember() instanceof Executable function
            && !ClassUtil.isJDKClass(type)
            && (function.getParameterCount() > 1
                || KotlinClasses.includes(type)
                || ClassFiles.isByLombok(function))
        ? ClassFiles.parameterNames(function).get(parameter.getIndex())
        : null;
  }

  private static PotentialCreator firstOf(Stream<PotentialCreator> suitable) {
    return suitable
        .findFirst()
        .map(each -> each.overrideMode(JsonCreator.Mode.PROPERTIES))
        .orElse(null);
  }

  private static Executable functionOf(PotentialCreator creator) {
    return (Executable) creator.creator().getMember();
  }

  private static boolean isWrittenAsOneValue(AnnotatedClass type) {
    List<Annotated> parts = new ArrayList<>();
    type.fields().forEach(parts::add);
    type.memberMethods().forEach(parts::add);
    return parts.stream().anyMatch(part -> part.hasAnnotation(JsonValue.class));
  }
}
