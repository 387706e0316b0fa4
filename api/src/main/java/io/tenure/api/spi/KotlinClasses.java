package io.tenure.api.spi;

import java.lang.annotation.Annotation;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Recognises what Kotlin's compiler makes. Kotlin's libraries belong to the application, which may
 * have any version of them, so nothing here links to them.
 */
public final class KotlinClasses {
  private static final String METADATA = "kotlin.Metadata";

  // The numbers of fields in Kotlin's metadata.proto.
  private static final int CLASS_FLAGS = 1;
  private static final int CLASS_PROPERTY = 10;
  private static final int PROPERTY_NAME = 2;
  private static final int PROPERTY_TYPE = 3;
  private static final int PROPERTY_JVM_SIGNATURE = 100;
  private static final int SIGNATURE_GETTER = 3;
  static final int TYPE_CLASS = 6;
  private static final int CLASS_CONSTRUCTOR = 8;
  private static final int CLASS_FUNCTION = 9;
  private static final int CONSTRUCTOR_FLAGS = 1;
  private static final int CONSTRUCTOR_PARAMETER = 2;
  private static final int FUNCTION_NAME = 2;
  private static final int FUNCTION_RESULT = 3;
  private static final int FUNCTION_PARAMETER = 6;
  private static final int FUNCTION_JVM_SIGNATURE = 100;
  private static final int SIGNATURE_NAME = 1;
  private static final int PARAMETER_TYPE = 3;

  private static final int IS_SECONDARY = 0x10;
  private static final int IS_DATA = 0x400;

  /** The classes behind emptyList(), buildMap, asList() and the like, which are only elements. */
  private static final Pattern COLLECTIONS =
      Pattern.compile(
          "kotlin\\.(collections\\.(Empty(List|Set|Map)|ArrayDeque|builders\\..*|Reversed.*"
              + "|.*\\$asList\\$\\d+)|enums\\.EnumEntriesList)");

  private static final ClassValue<Optional<KotlinParameters>> PRIMARY_CONSTRUCTORS =
      new ClassValue<>() {
        @Override
        protected Optional<KotlinParameters> computeValue(Class<?> type) {
          if (!includes(type) || type.isEnum() || Modifier.isAbstract(type.getModifiers())) {
            return Optional.empty();
          }
          List<Constructor<?>> found =
              Arrays.stream(type.getDeclaredConstructors())
                  .filter(each -> !each.isSynthetic() && ClassFiles.callsSuper(each))
                  .toList();
          return found.size() == 1 && found.getFirst().getParameterCount() > 0
              ? KotlinParameters.of(found.getFirst())
              : Optional.empty();
        }
      };

  private KotlinClasses() {}

  public static boolean includes(Class<?> type) {
    return metadataOf(type).isPresent();
  }

  /** Empty unless the class is Kotlin's, and has a primary constructor with parameters. */
  public static Optional<KotlinParameters> primaryConstructorOf(Class<?> type) {
    return PRIMARY_CONSTRUCTORS.get(type);
  }

  public static boolean isData(Class<?> type) {
    return metadataOf(type).stream()
        .flatMap(metadata -> messageOf(metadata).numbers(CLASS_FLAGS))
        .anyMatch(flags -> (flags & IS_DATA) != 0);
  }

  public static boolean isStandardCollection(Class<?> type) {
    return (Collection.class.isAssignableFrom(type) || Map.class.isAssignableFrom(type))
        && COLLECTIONS.matcher(type.getName()).matches();
  }

  /** Whether this is a class behind asReversed() or asList(), which show a list or an array. */
  public static boolean isView(Class<?> type) {
    return isStandardCollection(type)
        && (type.getName().contains(".Reversed") || type.getName().contains("$asList$"));
  }

  public static boolean isMapWithDefault(Class<?> type) {
    return type.getName().startsWith("kotlin.") && type.getName().endsWith("MapWithDefaultImpl");
  }

  /** Whether the field is the cache of a property that is declared {@code by lazy}. */
  public static boolean isLazyProperty(Field field) {
    return field.getName().endsWith("$delegate") && field.getType().getName().equals("kotlin.Lazy");
  }

  /**
   * The direct subtypes of a sealed type, or none if it is not sealed. Unless it compiles for Java
   * 17 or later, Kotlin lists them only among the strings of its own metadata.
   */
  static List<Class<?>> sealedSubtypesOf(Class<?> type) {
    boolean isSealed = metadataOf(type).filter(KotlinClasses::saysSealed).isPresent();
    return isSealed
        ? classesNamedBy(type)
            .filter(
                each ->
                    each.getSuperclass() == type || List.of(each.getInterfaces()).contains(type))
            .toList()
        : List.of();
  }

  /** The classes that the declarations of a Kotlin class mention. Any other class has none. */
  static Stream<Class<?>> classesNamedBy(Class<?> type) {
    return metadataOf(type).stream()
        .flatMap(metadata -> Arrays.stream(stringsOf(metadata, "d2")))
        .flatMap(text -> classOf(text, type.getClassLoader()).stream());
  }

  /** The class that a property has in the source, unless that is one of Kotlin's basic types. */
  static Optional<Class<?>> classOfProperty(Class<?> owner, String name) {
    return metadataOf(owner)
        .flatMap(
            metadata -> {
              String[] strings = stringsOf(metadata, "d2");
              return messageOf(metadata)
                  .messages(CLASS_PROPERTY)
                  .filter(
                      each -> each.numbers(PROPERTY_NAME).anyMatch(at -> strings[at].equals(name)))
                  .flatMap(property -> property.messages(PROPERTY_TYPE))
                  .flatMap(type -> type.numbers(TYPE_CLASS))
                  .findFirst()
                  .flatMap(at -> classOf(strings[at], owner.getClassLoader()));
            });
  }

  /** The same, for a parameter of the primary constructor. */
  static Optional<Class<?>> classOfParameter(Class<?> owner, int index) {
    return metadataOf(owner)
        .flatMap(
            metadata ->
                classesOf(
                        messageOf(metadata)
                            .messages(CLASS_CONSTRUCTOR)
                            .filter(KotlinClasses::isPrimary)
                            .flatMap(
                                primary ->
                                    primary.messages(CONSTRUCTOR_PARAMETER).skip(index).limit(1))
                            .flatMap(parameter -> parameter.messages(PARAMETER_TYPE)),
                        metadata,
                        owner)
                    .findFirst());
  }

  /** Empty unless the metadata has just these parameters for a method or a primary constructor. */
  static List<KotlinType> parameterTypesOf(Executable function) {
    List<KotlinType> types =
        metadataOf(function.getDeclaringClass()).stream()
            .flatMap(metadata -> parametersOf(function, metadata))
            .flatMap(parameter -> parameter.messages(PARAMETER_TYPE))
            .map(KotlinType::of)
            .toList();
    return types.size() == function.getParameterCount() ? types : List.of();
  }

  private static Stream<KotlinMessage> parametersOf(Executable function, Annotation metadata) {
    if (function instanceof Constructor<?> constructor) {
      return messageOf(metadata)
          .messages(CLASS_CONSTRUCTOR)
          .filter(each -> isPrimary(each) && ClassFiles.callsSuper(constructor))
          .flatMap(each -> each.messages(CONSTRUCTOR_PARAMETER));
    }
    return messageOf(metadata)
        .messages(CLASS_FUNCTION)
        .filter(each -> jvmNameOf(each, metadata).equals(function.getName()))
        .flatMap(each -> each.messages(FUNCTION_PARAMETER));
  }

  /** Whether the source declares this constructor in the head of its class. */
  static boolean isPrimary(Constructor<?> constructor) {
    Class<?> owner = constructor.getDeclaringClass();
    return primaryConstructorOf(owner).filter(it -> it.function().equals(constructor)).isPresent()
        && metadataOf(owner).stream()
            .flatMap(metadata -> messageOf(metadata).messages(CLASS_CONSTRUCTOR))
            .anyMatch(KotlinClasses::isPrimary);
  }

  private static boolean isPrimary(KotlinMessage constructor) {
    return constructor.numbers(CONSTRUCTOR_FLAGS).noneMatch(flags -> (flags & IS_SECONDARY) != 0);
  }

  /** The classes that a method takes and returns in the source, other than Kotlin's basic types. */
  static Stream<Class<?>> classesInSignatureOf(Method method) {
    Class<?> owner = method.getDeclaringClass();
    return metadataOf(owner).stream()
        .flatMap(
            metadata ->
                classesOf(
                    messageOf(metadata)
                        .messages(CLASS_FUNCTION)
                        .filter(function -> jvmNameOf(function, metadata).equals(method.getName()))
                        .flatMap(KotlinClasses::typesInSignatureOf),
                    metadata,
                    owner));
  }

  /** The class that a getter returns in the source, unless that is one of Kotlin's basic types. */
  static Optional<Class<?>> classReturnedBy(Method getter) {
    Class<?> owner = getter.getDeclaringClass();
    return metadataOf(owner)
        .flatMap(
            metadata ->
                classesOf(resultsOf(getter.getName(), metadata), metadata, owner).findFirst());
  }

  private static Stream<KotlinMessage> resultsOf(String getter, Annotation metadata) {
    String[] strings = stringsOf(metadata, "d2");
    return Stream.concat(
        messageOf(metadata)
            .messages(CLASS_PROPERTY)
            .filter(
                each ->
                    each.messages(PROPERTY_JVM_SIGNATURE)
                        .flatMap(it -> it.messages(SIGNATURE_GETTER))
                        .flatMap(it -> it.numbers(SIGNATURE_NAME))
                        .anyMatch(at -> strings[at].equals(getter)))
            .flatMap(each -> each.messages(PROPERTY_TYPE)),
        messageOf(metadata)
            .messages(CLASS_FUNCTION)
            .filter(each -> jvmNameOf(each, metadata).equals(getter))
            .filter(each -> each.messages(FUNCTION_PARAMETER).findAny().isEmpty())
            .flatMap(each -> each.messages(FUNCTION_RESULT)));
  }

  private static Stream<KotlinMessage> typesInSignatureOf(KotlinMessage function) {
    return Stream.concat(
        function.messages(FUNCTION_RESULT),
        function.messages(FUNCTION_PARAMETER).flatMap(each -> each.messages(PARAMETER_TYPE)));
  }

  private static String jvmNameOf(KotlinMessage function, Annotation metadata) {
    return Stream.concat(
            function.messages(FUNCTION_JVM_SIGNATURE).flatMap(it -> it.numbers(SIGNATURE_NAME)),
            function.numbers(FUNCTION_NAME))
        .findFirst()
        .map(at -> stringsOf(metadata, "d2")[at])
        .orElse("");
  }

  private static Stream<Class<?>> classesOf(
      Stream<KotlinMessage> types, Annotation metadata, Class<?> owner) {
    String[] strings = stringsOf(metadata, "d2");
    return types
        .flatMap(type -> type.numbers(TYPE_CLASS))
        .flatMap(at -> classOf(strings[at], owner.getClassLoader()).stream());
  }

  private static boolean saysSealed(Annotation metadata) {
    int sealedBits = 0x30;
    return messageOf(metadata)
        .numbers(CLASS_FLAGS)
        .anyMatch(flags -> (flags & sealedBits) == sealedBits);
  }

  private static KotlinMessage messageOf(Annotation metadata) {
    return KotlinMessage.ofClass(String.join("", stringsOf(metadata, "d1")));
  }

  private static Optional<Class<?>> classOf(String descriptor, ClassLoader loader) {
    String name = descriptor.replace('/', '.');
    if (!name.startsWith("L") || !name.endsWith(";")) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          Class.forName(name.substring(1, name.length() - 1), /* initialize= */ false, loader));
    } catch (ClassNotFoundException | NoClassDefFoundError _) {
      return Optional.empty();
    }
  }

  private static Optional<Annotation> metadataOf(Class<?> type) {
    return Arrays.stream(type.getDeclaredAnnotations())
        .filter(each -> each.annotationType().getName().equals(METADATA))
        .findAny();
  }

  private static String[] stringsOf(Annotation metadata, String element) {
    try {
      return (String[]) metadata.annotationType().getMethod(element).invoke(metadata);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Kotlin's metadata lacks " + element, e);
    }
  }
}
