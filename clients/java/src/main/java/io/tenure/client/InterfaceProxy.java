package io.tenure.client;

import io.tenure.api.Json;
import io.tenure.api.ReadOnly;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Parameter;
import java.lang.reflect.Proxy;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.type.TypeBindings;

/** Turns calls of an interface's methods into calls of an object's. */
final class InterfaceProxy implements InvocationHandler {
  private final JavaType methods;
  private final RemoteObject object;

  private InterfaceProxy(Class<?> methods, RemoteObject object) {
    this.methods = Encoding.JSON.constructType(methods);
    this.object = object;
  }

  static <T> T of(Class<T> methods, RemoteObject object) {
    if (!methods.isInterface()) {
      throw new IllegalArgumentException(methods.getName() + " is not an interface");
    }
    for (Method method : methods.getMethods()) {
      if (Modifier.isAbstract(method.getModifiers())
          && method.getParameterCount() > 0
          && !method.getParameters()[0].isNamePresent()) {
        throw new IllegalArgumentException(
            "arguments go by name, so compile " + methods.getName() + " with -parameters");
      }
    }
    return methods.cast(
        Proxy.newProxyInstance(
            methods.getClassLoader(),
            new Class<?>[] {methods},
            new InterfaceProxy(methods, object)));
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public Object invoke(Object proxy, Method method, Object[] values) throws Throwable {
    if (method.getDeclaringClass() == Object.class) {
      return method.getName().equals("equals") ? proxy == values[0] : method.invoke(object);
    }
    if (method.isDefault()) {
      return InvocationHandler.invokeDefault(proxy, method, values);
    }
    JavaType declared = resolve(method.getGenericReturnType(), method);
    boolean isAsync = declared.hasRawClass(CompletableFuture.class);
    JavaType result = isAsync ? declared.containedTypeOrUnknown(0) : declared;
    Map<String, Object> arguments = byName(method.getParameters(), values);
    Supplier<Object> call =
        method.isAnnotationPresent(ReadOnly.class)
            ? object.prepareRead(method.getName(), Query.of(arguments, jsonNames(method)), result)
            : object.prepareCall(method.getName(), arguments, result);
    return isAsync ? RemoteObject.inBackground(call) : call.get();
  }

  /** The method may be inherited from a generic interface, whose arguments then apply. */
  private JavaType resolve(Type type, Method method) {
    TypeBindings arguments = methods.findSuperType(method.getDeclaringClass()).getBindings();
    for (TypeVariable<?> own : method.getTypeParameters()) {
      arguments = arguments.withoutVariable(own.getName());
    }
    return Encoding.JSON.getTypeFactory().resolveMemberType(type, arguments);
  }

  private static Map<String, Object> byName(Parameter[] parameters, Object[] values) {
    var arguments = new LinkedHashMap<String, Object>();
    for (int i = 0; i < parameters.length; i++) {
      if (!Optional.empty().equals(values[i])) {
        arguments.put(parameters[i].getName(), values[i]);
      }
    }
    return arguments;
  }

  /** A host reads such parameters from a query as JSON, so a string keeps its quotes. */
  private Set<String> jsonNames(Method method) {
    return Arrays.stream(method.getParameters())
        .filter(parameter -> isJson(resolve(parameter.getParameterizedType(), method)))
        .map(Parameter::getName)
        .collect(Collectors.toSet());
  }

  private static boolean isJson(JavaType type) {
    JavaType content = type.hasRawClass(Optional.class) ? type.containedTypeOrUnknown(0) : type;
    return content.hasRawClass(Json.class);
  }
}
