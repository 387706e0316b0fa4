package io.tenure.api.spi;

import java.io.Serializable;
import java.lang.invoke.SerializedLambda;
import java.lang.reflect.Method;
import java.util.Arrays;

/**
 * The shapes of method references such as {@code Counter::add}. They let the compiler check a call.
 * A reference is never invoked: it is serializable only so that its method can be looked up.
 */
public final class MethodReferences {
  @FunctionalInterface
  public interface Returning0<T, R> extends Serializable {
    R apply(T object) throws Exception;
  }

  @FunctionalInterface
  public interface Void0<T> extends Serializable {
    void apply(T object) throws Exception;
  }

  @FunctionalInterface
  public interface Returning1<T, A, R> extends Serializable {
    R apply(T object, A a) throws Exception;
  }

  @FunctionalInterface
  public interface Void1<T, A> extends Serializable {
    void apply(T object, A a) throws Exception;
  }

  @FunctionalInterface
  public interface Returning2<T, A, B, R> extends Serializable {
    R apply(T object, A a, B b) throws Exception;
  }

  @FunctionalInterface
  public interface Void2<T, A, B> extends Serializable {
    void apply(T object, A a, B b) throws Exception;
  }

  @FunctionalInterface
  public interface Returning3<T, A, B, C, R> extends Serializable {
    R apply(T object, A a, B b, C c) throws Exception;
  }

  @FunctionalInterface
  public interface Void3<T, A, B, C> extends Serializable {
    void apply(T object, A a, B b, C c) throws Exception;
  }

  private MethodReferences() {}

  /** The public method of this type that the reference names. */
  public static Method resolve(Serializable reference, Class<?> type) {
    SerializedLambda lambda;
    try {
      Method describe = reference.getClass().getDeclaredMethod("writeReplace");
      describe.setAccessible(true);
      lambda = (SerializedLambda) describe.invoke(reference);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("this is not a method reference", e);
    }
    String name = methodNameOf(lambda, reference.getClass().getNestHost());
    return Arrays.stream(type.getMethods())
        .filter(method -> method.getName().equals(name) && !method.isBridge())
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "give a reference to a public method, as in %s::method, and not a lambda"
                        .formatted(type.getSimpleName())));
  }

  /** Kotlin refers to {@code save} through an adapter, named {@code caller$save$0} or the like. */
  private static String methodNameOf(SerializedLambda lambda, Class<?> caller) {
    String name = lambda.getImplMethodName();
    return KotlinClasses.includes(caller)
        ? name.replaceFirst("(__proxy)?(\\$\\d+)*$", "").replaceFirst(".*\\$", "")
        : name;
  }
}
