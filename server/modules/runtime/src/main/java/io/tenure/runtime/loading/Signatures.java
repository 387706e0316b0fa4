package io.tenure.runtime.loading;

import io.tenure.api.DurableObject;
import io.tenure.api.YjsRoom;
import io.tenure.payload.WebCalls;
import io.tenure.runtime.ApplicationException;
import io.tenure.runtime.ObjectType;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.TypeKind;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Parameter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Which methods of a class can be called, and what their parameters are named. */
public final class Signatures {
  /** The methods that a host calls by itself, by the names that it calls them. */
  public static final Map<String, Method> HOOKS =
      Map.ofEntries(
          Map.entry(ObjectType.PRESENCE_HOOK, hookNamed("onPresence")),
          Map.entry(ObjectType.ALARM_HOOK, hookNamed("onAlarm")),
          Map.entry(ObjectType.CONNECT_HOOK, hookNamed("onConnect")),
          Map.entry(ObjectType.UNDELIVERED_HOOK, hookNamed("onUndelivered")),
          Map.entry(ObjectType.EFFECT_HOOK, hookNamed("onEffect")),
          Map.entry(ObjectType.TEXT_HOOK, hookNamed("onText")),
          Map.entry(ObjectType.BYTES_HOOK, hookNamed("onBytes")),
          Map.entry(ObjectType.SOCKET_CLOSE_HOOK, hookNamed("onSocketClose")),
          Map.entry(ObjectType.CLIENT_CALL_HOOK, hookNamed("onClientCall")),
          Map.entry(ObjectType.EDIT_HOOK, hookNamed("onEdit")),
          Map.entry(WebCalls.WRITE, hookNamed("onRequest")),
          Map.entry(WebCalls.READ, hookNamed("onRequest")));

  /** Methods that clients or objects call could have these names before the hooks had them. */
  private static final Set<String> ALWAYS_PROTECTED = Set.of("onText", "onBytes", "onSocketClose");

  private Signatures() {}

  private static Method hookNamed(String name) {
    return Stream.of(DurableObject.class, YjsRoom.class)
        .flatMap(base -> Arrays.stream(base.getDeclaredMethods()))
        .filter(method -> method.getName().equals(name))
        .findAny()
        .orElseThrow();
  }

  public static boolean overrides(Class<?> type, Method hook) {
    Class<?> base = hook.getDeclaringClass();
    return base.isAssignableFrom(type)
        && Stream.<Class<?>>iterate(type, each -> each != base, Class::getSuperclass)
            .flatMap(each -> declaredLike(hook, each).stream())
            .anyMatch(method -> isOverride(type, method));
  }

  /** A jar that is older than a hook may have a method of its own with that name. */
  private static boolean isOverride(Class<?> type, Method method) {
    int modifiers = method.getModifiers();
    if (Modifier.isPublic(modifiers) && ALWAYS_PROTECTED.contains(method.getName())) {
      throw new ApplicationException(
          "%s.%s is public, but that is a hook's name. To have the hook, make it protected. Otherwise rename it"
              .formatted(type.getName(), method.getName()));
    }
    return !Modifier.isStatic(modifiers)
        && (Modifier.isPublic(modifiers) || Modifier.isProtected(modifiers));
  }

  /** The public instance methods, inherited ones too, except the hooks and those of Object. */
  public static Collection<Method> callableMethods(Class<?> type) {
    var byName = new TreeMap<String, Method>();
    Method[] all = type.getMethods();
    for (Method method : all) {
      if (Modifier.isStatic(method.getModifiers())
          || declaredLike(method, Object.class).isPresent()
          || declaredLike(method, DurableObject.class).filter(HOOKS::containsValue).isPresent()
          || (YjsRoom.class.isAssignableFrom(type)
              && declaredLike(method, YjsRoom.class).filter(HOOKS::containsValue).isPresent())
          || (method.isBridge() && bridgesToSibling(method, all))) {
        continue;
      }
      if (byName.put(method.getName(), asWritten(method)) != null) {
        throw new ApplicationException(
            "%s has more than one public method named '%s'; calls go by name, so rename one"
                .formatted(type.getName(), method.getName()));
      }
    }
    return byName.values();
  }

  public static List<String> parameterNames(Method method) {
    if (Arrays.stream(method.getParameters()).allMatch(Parameter::isNamePresent)) {
      return Arrays.stream(method.getParameters()).map(Parameter::getName).toList();
    }
    // Maven and Gradle leave out parameters' names by default, but put in the debugger's.
    Map<Integer, String> locals = localsAtEntry(method);
    var names = new ArrayList<String>();
    int slot = 1;
    for (Class<?> parameter : method.getParameterTypes()) {
      if (!locals.containsKey(slot)) {
        throw new ApplicationException(
            "the parameters of %s.%s have no names; compile it with javac -parameters"
                .formatted(method.getDeclaringClass().getName(), method.getName()));
      }
      names.add(locals.get(slot));
      slot += TypeKind.from(parameter).slotSize();
    }
    return names;
  }

  /** The compiler adds such a bridge for an override with narrower types. */
  private static boolean bridgesToSibling(Method bridge, Method[] all) {
    return Arrays.stream(all)
        .anyMatch(
            other ->
                !other.isBridge()
                    && other.getName().equals(bridge.getName())
                    && other.getParameterCount() == bridge.getParameterCount());
  }

  /** A method inherited from a class that is not public shows as a bridge, without its generics. */
  private static Method asWritten(Method method) {
    Method found = method;
    for (Class<?> type = method.getDeclaringClass();
        found.isBridge() && type != null;
        type = type.getSuperclass()) {
      found = declaredLike(method, type).orElse(found);
    }
    return found;
  }

  private static Optional<Method> declaredLike(Method method, Class<?> type) {
    try {
      return Optional.of(type.getDeclaredMethod(method.getName(), method.getParameterTypes()));
    } catch (NoSuchMethodException _) {
      return Optional.empty();
    }
  }

  private static Map<Integer, String> localsAtEntry(Method method) {
    String descriptor =
        MethodType.methodType(method.getReturnType(), method.getParameterTypes())
            .toMethodDescriptorString();
    Class<?> owner = method.getDeclaringClass();
    var locals = new HashMap<Integer, String>();
    try (InputStream in =
        owner.getResourceAsStream("/" + owner.getName().replace('.', '/') + ".class")) {
      ClassFile.of().parse(in.readAllBytes()).methods().stream()
          .filter(model -> model.methodName().equalsString(method.getName()))
          .filter(model -> model.methodType().equalsString(descriptor))
          .flatMap(model -> model.code().stream())
          .flatMap(code -> code.findAttributes(Attributes.localVariableTable()).stream())
          .flatMap(table -> table.localVariables().stream())
          .filter(local -> local.startPc() == 0)
          .forEach(local -> locals.put(local.slot(), local.name().stringValue()));
    } catch (IOException e) {
      throw new ApplicationException("cannot read " + owner.getName() + ": " + e.getMessage(), e);
    }
    return locals;
  }
}
