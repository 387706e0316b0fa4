package io.tenure.runtime.values;

import io.tenure.api.spi.JsonMapping;
import java.lang.reflect.Field;
import java.lang.reflect.Type;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.type.ResolvedRecursiveType;
import tools.jackson.databind.type.TypeFactory;

/** The declared types of one application's values. It goes when the classes are reloaded. */
public final class DeclaredTypes {
  static final TypeFactory GENERICS = JsonMapping.VALUES.getTypeFactory();

  private final ClassLoader loader;
  private final Map<JavaType, DeclaredType> known = new ConcurrentHashMap<>();

  /** The type of a place that may hold anything. */
  final DeclaredType any = of(Object.class);

  /** The loader finds the classes that stored values name. */
  public DeclaredTypes(ClassLoader loader) {
    this.loader = loader;
  }

  /**
   * Checks what can be checked without a value, and without running any of the user's code.
   *
   * @throws UnfitValue if the type, or that of a member at any depth, can never be stored
   */
  public void checkStorable(Type type) {
    new StorabilityCheck().check(of(type));
  }

  /**
   * The T of a field that is declared as {@code Cell<T>} or the like, in a subclass of its class.
   */
  public static Type typeArgumentOf(Field field, Class<?> subclass) {
    JavaType owner = GENERICS.constructType(subclass).findSuperType(field.getDeclaringClass());
    return GENERICS
        .resolveMemberType(field.getGenericType(), owner.getBindings())
        .containedTypeOrUnknown(0);
  }

  /** Drops what is remembered of any application's classes, so that they can be unloaded. */
  public static void forgetClasses() {
    StoredJson.clearCaches();
  }

  DeclaredType of(Type type) {
    JavaType resolved = GENERICS.constructType(type);
    JavaType key =
        resolved instanceof ResolvedRecursiveType self ? self.getSelfReferencedType() : resolved;
    return known.computeIfAbsent(key, _ -> new DeclaredType(this, key));
  }

  /** Null if the application has no such class. */
  Class<?> classNamed(String name) {
    try {
      return Class.forName(name, /* initialize= */ false, loader);
    } catch (ClassNotFoundException _) {
      return null;
    }
  }
}
