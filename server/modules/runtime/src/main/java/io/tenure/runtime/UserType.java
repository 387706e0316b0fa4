package io.tenure.runtime;

import static java.util.stream.Collectors.toUnmodifiableSet;

import io.tenure.api.KeepsInstance;
import io.tenure.api.YjsRoom;
import io.tenure.payload.YjsCalls;
import io.tenure.runtime.binding.ArgumentMismatch;
import io.tenure.runtime.binding.Exposures;
import io.tenure.runtime.binding.UserMethod;
import io.tenure.runtime.fields.Fields;
import io.tenure.runtime.loading.Signatures;
import io.tenure.runtime.outgoing.EffectRun;
import io.tenure.runtime.outgoing.Effects;
import io.tenure.runtime.outgoing.Invocations;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** One of the user's classes, inspected once. */
final class UserType implements TypeServices {
  private final Class<?> type;
  private final Environment environment;
  private final MethodHandle constructor;
  private final Map<String, UserMethod> methods = new HashMap<>();
  private final boolean mayHavePlainFields;
  private final Set<String> methodNames;
  private final Set<String> readOnlyNames;
  private final Exposure exposure;
  private final Fields fields;
  private final SqlEngine.Databases sql;
  private final Invocations invocations;
  private final Effects effects;
  private final InstanceLife instanceLife;
  private final RoomDocument.Factory documents;

  /** Null unless the class has the hook that is told of those. */
  final ClientCalls clientCalls;

  /** {@code siblings} are all the classes that were loaded with it, by their type names. */
  UserType(
      String name,
      Class<?> type,
      Environment environment,
      Map<String, Class<?>> siblings,
      Map<String, ObjectType> scripts) {
    this.invocations = new Invocations(siblings, scripts);
    this.environment = environment;
    this.type = type;
    this.constructor = constructorOf(type);
    this.fields = new Fields(type);
    this.sql = SqlEngine.INSTALLED.map(engine -> engine.databasesOf(type)).orElse(null);
    this.effects = new Effects(name, type.getClassLoader(), environment);
    for (Method method : Signatures.callableMethods(type)) {
      methods.put(method.getName(), new UserMethod(name, type, method));
    }
    exposure = Exposures.of(type);
    documents = YjsRoom.class.isAssignableFrom(type) ? RoomDocument.Factory.load() : null;
    KeepsInstance keeps = type.getAnnotation(KeepsInstance.class);
    instanceLife = InstanceLife.of(keeps != null, keeps != null && keeps.resumesSockets());
    mayHavePlainFields = instanceLife.isKept() || PlainFields.mayBeIn(type);
    methodNames = Set.copyOf(methods.keySet());
    readOnlyNames =
        methodNames.stream().filter(m -> methods.get(m).readOnly()).collect(toUnmodifiableSet());
    Signatures.HOOKS.forEach(
        (hookName, hook) -> {
          if (Signatures.overrides(type, hook)) {
            methods.put(hookName, new UserMethod(name, type, hook, hookName));
          }
        });
    for (String hookName : ClientCalls.impliedHooks(methods::containsKey)) {
      methods.put(
          hookName, new UserMethod(name, type, Signatures.HOOKS.get(CONNECT_HOOK), hookName));
    }
    if (documents != null && methods.containsKey(CLIENT_CALL_HOOK)) {
      methods.put(
          EDIT_HOOK, new UserMethod(name, type, Signatures.HOOKS.get(EDIT_HOOK), EDIT_HOOK));
    }
    if (instanceLife.isKept()) {
      methods.put(TIMER, KeptJavaObject.timerMethod(name));
    }
    clientCalls = methods.containsKey(CLIENT_CALL_HOOK) ? new ClientCalls(this) : null;
  }

  @Override
  public Set<String> methods() {
    return methodNames;
  }

  @Override
  public Set<String> readOnlyMethods() {
    return readOnlyNames;
  }

  @Override
  public ParameterForm formOf(String method, String parameter) {
    UserMethod found = methods.get(method);
    return found == null ? ParameterForm.EITHER : found.formOf(parameter);
  }

  @Override
  public Exposure exposure() {
    return exposure;
  }

  @Override
  public boolean mayHavePlainFields() {
    return mayHavePlainFields;
  }

  @Override
  public boolean hasHook(String hook) {
    return methods.containsKey(hook);
  }

  @Override
  public Outcome runEffect(EffectRun run) {
    return effects.run(run);
  }

  @Override
  public Optional<Outcome.BadArguments> check(String methodName, Arguments arguments) {
    if (YjsCalls.includes(methodName)) {
      return Optional.empty();
    }
    UserMethod method = method(methodName);
    try {
      method.bind(arguments);
      return Optional.empty();
    } catch (ArgumentMismatch misfit) {
      return Optional.of(new Outcome.BadArguments(misfit.getMessage()));
    } catch (Throwable _) {
      // That is the user's code at fault, not the arguments, and the turn will report it.
      return Optional.empty();
    }
  }

  @Override
  public Instance newInstance(String object) {
    return completed(
        instanceLife.isKept() ? new KeptJavaObject(this, object) : new JavaObject(this, object),
        object);
  }

  @Override
  public RoomDocument.Factory documents() {
    return documents;
  }

  @Override
  public InstanceLife instanceLife() {
    return instanceLife;
  }

  UserMethod method(String name) {
    UserMethod method = methods.get(name);
    if (method == null) {
      throw new IllegalArgumentException(className() + " has no method " + name);
    }
    return method;
  }

  Object construct() throws Throwable {
    return (Object) constructor.invokeExact();
  }

  @Override
  public Fields fields() {
    return fields;
  }

  @Override
  public SqlEngine.Databases sql() {
    return sql;
  }

  @Override
  public Invocations invocations() {
    return invocations;
  }

  Effects effects() {
    return effects;
  }

  @Override
  public Environment environment() {
    return environment;
  }

  ClassLoader loader() {
    return type.getClassLoader();
  }

  Class<?> javaClass() {
    return type;
  }

  String className() {
    return type.getName();
  }

  private static MethodHandle constructorOf(Class<?> type) {
    if (Modifier.isAbstract(type.getModifiers())) {
      throw new ApplicationException(type.getName() + " is abstract");
    }
    try {
      Constructor<?> constructor = type.getDeclaredConstructor();
      constructor.setAccessible(true);
      return MethodHandles.lookup()
          .unreflectConstructor(constructor)
          .asType(MethodType.methodType(Object.class));
    } catch (NoSuchMethodException | IllegalAccessException e) {
      throw new ApplicationException(type.getName() + " needs a constructor without parameters", e);
    }
  }
}
