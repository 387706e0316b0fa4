package io.tenure.api.spi;

import java.lang.annotation.Annotation;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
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
                  .filter(each -> !each.isSynthetic() && callsSuper(each))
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

  public static boolean isStandardCollection(Class<?> type) {
    return (Collection.class.isAssignableFrom(type) || Map.class.isAssignableFrom(type))
        && COLLECTIONS.matcher(type.getName()).matches();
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
    boolean isSealed =
        metadataOf(type)
            .filter(each -> saysSealed(String.join("", stringsOf(each, "d1"))))
            .isPresent();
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

  /**
   * The text has one byte in each character: a zero, a protobuf message with its length in front,
   * and then the class's message. That begins with its flags, unless they are the usual ones.
   */
  private static boolean saysSealed(String bytes) {
    int flagsTag = 0x08;
    int sealedBits = 0x30;
    int at = 1;
    int length = 0;
    for (int shift = 0; at < bytes.length(); shift += 7) {
      char next = bytes.charAt(at++);
      length |= (next & 0x7f) << shift;
      if (next < 0x80) {
        break;
      }
    }
    at += length;
    return bytes.startsWith("\0")
        && at + 1 < bytes.length()
        && bytes.charAt(at) == flagsTag
        && (bytes.charAt(at + 1) & sealedBits) == sealedBits;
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

  private static boolean callsSuper(Constructor<?> constructor) {
    String parent = constructor.getDeclaringClass().getSuperclass().getName().replace('.', '/');
    return ClassFiles.instructionsOf(constructor).stream()
        .anyMatch(
            each ->
                each instanceof InvokeInstruction call
                    && call.name().equalsString("<init>")
                    && call.owner().asInternalName().equals(parent));
  }
}
