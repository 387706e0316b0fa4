package io.tenure.api.spi;

import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.introspect.AccessorNamingStrategy;
import tools.jackson.databind.introspect.AnnotatedField;
import tools.jackson.databind.introspect.AnnotatedMethod;

/**
 * Gives each property of a Kotlin class one member in JSON, under the name that its author wrote.
 * The field has that name, whereas the accessors of {@code isOpen} are {@code isOpen} and {@code
 * setOpen}, and those of a value class or an internal property end in a suffix.
 */
final class KotlinNaming extends AccessorNamingStrategy {
  private final AccessorNamingStrategy standard;
  private final List<String> fields;
  private final List<String> hiddenFields;

  KotlinNaming(AccessorNamingStrategy standard, Class<?> type) {
    this.standard = standard;
    this.fields = LossGuard.userFields(type).stream().map(Field::getName).toList();
    this.hiddenFields =
        LossGuard.userFields(type).stream()
            .filter(field -> KotlinClasses.isLazyProperty(field) || isShownDelegate(field))
            .map(Field::getName)
            .toList();
  }

  @Override
  public String findNameForIsGetter(AnnotatedMethod method, String name) {
    return standard.findNameForIsGetter(method, name) == null ? null : withoutSuffix(name);
  }

  @Override
  public String findNameForRegularGetter(AnnotatedMethod method, String name) {
    String member = standard.findNameForRegularGetter(method, withoutSuffix(name));
    return member == null ? null : fieldLike(member).orElse(member);
  }

  @Override
  public String findNameForMutator(AnnotatedMethod method, String name) {
    String member = standard.findNameForMutator(method, withoutSuffix(name));
    return member == null
        ? null
        : fieldLike(member).or(() -> fieldLike("is" + member)).orElse(member);
  }

  @Override
  public String modifyFieldName(AnnotatedField field, String name) {
    return hiddenFields.contains(name) ? null : name;
  }

  /**
   * A delegated property is shown by its getter, and not by the object that it delegates to. A
   * private one has no such getter, so hiding its delegate would lose it.
   */
  private static boolean isShownDelegate(Field field) {
    return field.getName().endsWith("$delegate")
        && Arrays.stream(field.getDeclaringClass().getMethods())
            .map(method -> withoutSuffix(method.getName()) + "$delegate")
            .anyMatch(
                name ->
                    name.equals(field.getName()) || name.equalsIgnoreCase("get" + field.getName()));
  }

  private Optional<String> fieldLike(String member) {
    return fields.contains(member)
        ? Optional.of(member)
        : fields.stream().filter(member::equalsIgnoreCase).findFirst();
  }

  private static String withoutSuffix(String accessor) {
    return accessor.replaceFirst("[-$].*", "");
  }
}
