package io.tenure.runtime.outgoing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.tenure.api.CallFailed;
import io.tenure.api.DurableObject;
import io.tenure.api.Json;
import io.tenure.api.ObjectRef;
import io.tenure.api.Rejected;
import io.tenure.api.Undelivered;
import io.tenure.api.spi.JsonMapping;
import io.tenure.api.spi.MethodReferences;
import io.tenure.api.spi.ObjectContext.Invocation;
import io.tenure.runtime.Application;
import io.tenure.runtime.Arguments;
import io.tenure.runtime.Arguments.Reading;
import io.tenure.runtime.Limits;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.Violation;
import io.tenure.runtime.binding.ArgumentCheck;
import io.tenure.runtime.binding.JsonEncoder;
import io.tenure.runtime.fields.GuardedState;
import io.tenure.runtime.loading.Signatures;
import io.tenure.runtime.values.SentValues;
import io.tenure.runtime.values.UnfitValue;
import java.io.Serializable;
import java.lang.reflect.Method;
import java.lang.reflect.Type;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.type.TypeBindings;
import tools.jackson.databind.type.TypeFactory;

/** The messages and calls of one type's objects, between Java and JSON. Any thread may use it. */
public final class Invocations {
  private static final int MAX_NAME_BYTES = 256;

  /** It leaves out the names of hooks, and of the calls that only an edge may make. */
  private static final Pattern TYPE_OR_METHOD = Pattern.compile("[\\p{L}\\p{N}_$-]{1,256}");

  /** The codes with which a callee says that a call does not fit its jar. */
  private static final Set<String> MISFITS =
      Set.of("bad_request", "unknown_method", "unknown_type");

  private record Reference(Class<?> lambda, Class<?> type) {}

  private record Target(
      Method method, List<String> parameters, List<JavaType> types, ArgumentCheck check) {
    static Target of(Method method, Class<?> receiver) {
      List<String> names = Signatures.parameterNames(method);
      List<JavaType> types = typesOf(method, receiver);
      return new Target(method, names, types, new ArgumentCheck(method, names, types));
    }
  }

  private final Map<Reference, Target> targets = new ConcurrentHashMap<>();

  private final Map<Class<?>, Map<String, Target>> targetsByName = new ConcurrentHashMap<>();

  private final SentValues sent = new SentValues();

  private final Map<Class<?>, String> typeNames = new ConcurrentHashMap<>();

  private final Map<String, Class<?>> classesByTypeName;

  private final Map<String, ObjectType> scripts;

  /** {@code scripts} are the TypeScript types beside these classes. It is full before any turn. */
  public Invocations(Map<String, Class<?>> classesByTypeName, Map<String, ObjectType> scripts) {
    this.scripts = scripts;
    this.classesByTypeName = Map.copyOf(classesByTypeName);
  }

  public String typeNameOf(Class<?> type) {
    return typeNames.computeIfAbsent(type, Application::typeName);
  }

  /** The classes that this type's objects have referred to so far. */
  public Set<Class<?>> referredClasses() {
    return typeNames.keySet();
  }

  public Invocation of(Class<?> type, Serializable methodReference, List<?> values) {
    Target target =
        targets.computeIfAbsent(
            new Reference(methodReference.getClass(), type), _ -> resolve(methodReference, type));
    Map<String, Object> arguments = new LinkedHashMap<>();
    for (int i = 0; i < values.size(); i++) {
      arguments.put(target.parameters.get(i), values.get(i));
      checkArrival(values.get(i), target.types.get(i), target.parameters.get(i));
    }
    return new Invocation(target.method.getName(), arguments, target.types.getLast());
  }

  /** An argument whose parameter is not known here is checked as if that had its own class. */
  public Invocation byName(
      Class<?> named, String typeName, String method, Map<String, ?> arguments) {
    Class<?> type =
        named == DurableObject.class ? classesByTypeName.getOrDefault(typeName, named) : named;
    Target target =
        type == DurableObject.class
            ? null
            : targetsByName.computeIfAbsent(type, Invocations::targetsIn).get(method);
    arguments.forEach(
        (name, value) -> {
          int index = target == null ? -1 : target.parameters.indexOf(name);
          checkArrival(value, index < 0 ? null : target.types.get(index), name);
        });
    return new Invocation(method, arguments, Json.class);
  }

  private static Map<String, Target> targetsIn(Class<?> type) {
    Map<String, Target> found = new HashMap<>();
    for (Method method : Signatures.callableMethods(type)) {
      found.put(method.getName(), Target.of(method, type));
    }
    return found;
  }

  /** The type is null if it is not known. */
  private void checkArrival(Object value, Type type, String parameter) {
    try {
      if (type == null) {
        sent.checkArrivalAsItself(value, JsonEncoder.ARGUMENTS::encode);
      } else {
        sent.checkArrival(value, type, () -> JsonEncoder.ARGUMENTS.encode(value));
      }
    } catch (UnfitValue e) {
      throw new Violation(
          Limits.shorten("argument '" + parameter + "' would arrive changed: " + e.getMessage()));
    }
  }

  private static Target resolve(Serializable methodReference, Class<?> type) {
    try {
      return Target.of(MethodReferences.resolve(methodReference, type), type);
    } catch (IllegalArgumentException e) {
      throw new Violation(e.getMessage(), e);
    }
  }

  /** Those of the parameters, and then that of the result, as the receiver's class binds them. */
  private static List<JavaType> typesOf(Method method, Class<?> receiver) {
    TypeFactory types = JsonMapping.VALUES.getTypeFactory();
    TypeBindings generics =
        types.constructType(receiver).findSuperType(method.getDeclaringClass()).getBindings();
    return Stream.concat(
            Stream.of(method.getGenericParameterTypes()), Stream.of(method.getGenericReturnType()))
        .map(type -> types.resolveMemberType(type, generics))
        .toList();
  }

  /** A message by method reference that its method refuses is sent only if it can come back. */
  public Outgoing.Message message(ObjectRef<?> receiver, Invocation message, boolean mayComeBack) {
    String name = nameOf(receiver);
    String method = checked(message.method());
    ByteString json = AcceptedJson.accept(argumentsOf(message), "the input of a message");
    Optional<ArgumentCheck> check = checkFor(receiver, method);
    Optional<RuntimeException> refusal =
        check.flatMap(it -> it.refusalOf(json, Reading.AS_WRITTEN));
    if (refusal.isPresent() && !isByName(message) && !mayComeBack) {
      throw new Violation(
          Limits.shorten(
              "'%s' would refuse this message: %s".formatted(method, refusal.get().getMessage())));
    }
    boolean fits = check.isPresent() ? refusal.isEmpty() : fitsScript(receiver, method, json);
    return new Outgoing.Message(name, method, json, fits);
  }

  private static boolean isByName(Invocation invocation) {
    return invocation.resultType() == Json.class;
  }

  private boolean fitsOwnJar(ObjectRef<?> receiver, String method, ByteString json) {
    return checkFor(receiver, method)
        .map(check -> check.refusalOf(json, Reading.AS_WRITTEN).isEmpty())
        .orElseGet(() -> fitsScript(receiver, method, json));
  }

  /** This takes a trip to one of the receiver's Node processes. */
  private boolean fitsScript(ObjectRef<?> receiver, String method, ByteString json) {
    ObjectType type = scripts.get(receiver.type());
    return type != null
        && type.methods().contains(method)
        && type.check(method, new Arguments(json, /* fromQuery= */ false)).isEmpty();
  }

  /** Empty if this jar lacks the type or the method. */
  private Optional<ArgumentCheck> checkFor(ObjectRef<?> receiver, String method) {
    return Optional.ofNullable(classesByTypeName.get(receiver.type()))
        .map(type -> targetsByName.computeIfAbsent(type, Invocations::targetsIn).get(method))
        .map(Target::check);
  }

  /**
   * A call by name may pass a map for a record, and leave out a member by mistake. The callee would
   * take that for the work of an older jar, so the caller has to refuse it.
   */
  private void requireAllMembers(ObjectRef<?> callee, ObjectCall call) {
    Optional<RuntimeException> refusal =
        checkFor(callee, call.method())
            .flatMap(
                check ->
                    check
                        .refusalOf(call.arguments(), Reading.AS_WRITTEN)
                        .filter(
                            _ -> check.refusalOf(call.arguments(), Reading.AS_STORED).isEmpty()));
    if (refusal.isPresent()) {
      throw failureOf(call, "bad_request", refusal.get().getMessage());
    }
  }

  private static CallFailed failureOf(ObjectCall call, String code, String detail) {
    return new CallFailed(code, Limits.shorten("calling " + call + ": " + detail));
  }

  /** Returns the result, or throws what the object's code is to see. */
  public Object call(
      GuardedState state,
      ObjectRef<?> callee,
      Invocation invocation,
      Duration timeout,
      boolean isIndependent,
      String name) {
    ObjectCall call = callOf(state, callee, invocation, timeout, isIndependent).named(name);
    if (isByName(invocation)) {
      requireAllMembers(callee, call);
    }
    ByteString json = resultOf(state, callee, call, /* isKnownToFit= */ false);
    return decode(state, json, invocation.resultType(), call);
  }

  public static ObjectCall callOf(
      GuardedState state,
      ObjectRef<?> callee,
      Invocation invocation,
      Duration timeout,
      boolean isIndependent) {
    ByteString arguments = argumentsOf(invocation);
    return new ObjectCall(
        nameOf(callee),
        checked(invocation.method()),
        arguments,
        MarkedSets.encode(invocation.arguments(), arguments),
        state.isWritable(),
        isIndependent,
        /* name= */ "",
        timeout);
  }

  /**
   * Makes the call, and returns its result as JSON.
   *
   * @param isKnownToFit the caller has found that its own version of the method takes the arguments
   */
  public ByteString resultOf(
      GuardedState state, ObjectRef<?> callee, ObjectCall call, boolean isKnownToFit) {
    return switch (state.answerTo(call)) {
      case CallAnswer.Returned(var json) -> json;
      case CallAnswer.Rejected(Outcome.Rejected(var detail, var code, var data)) ->
          throw state
              .callJournal()
              .failedWith(new Rejected(code.isEmpty() ? null : code, detail, Json.parse(data)));
      case CallAnswer.Failed(var code, _) when code.equals(CallAnswer.NOT_READ_ONLY) ->
          throw new Violation(
              Limits.shorten(
                  "%s is not @ReadOnly, so a @ReadOnly method may not call it".formatted(call)));
      case CallAnswer.Failed(var code, var detail) -> {
        CallFailed failure = failureOf(call, code, detail);
        if (detail.endsWith(CallAnswer.NEEDS_OTHER_JAR)
            || (MISFITS.contains(code)
                && (isKnownToFit || fitsOwnJar(callee, call.method(), call.arguments())))) {
          failure.initCause(Violation.jarMismatch("the callee's host has another jar", null));
        }
        throw state.callJournal().failedWith(failure);
      }
    };
  }

  /** What the hook hears of a message that was not applied. */
  public static Undelivered undelivered(Outgoing.Message message, CallAnswer answer) {
    String[] receiver = message.receiver().split("/", 2);
    Map<String, Json> arguments = AcceptedJson.members(message.json());
    return new Undelivered(receiver[0], receiver[1], message.method(), arguments, answer.failure());
  }

  /** Sorted, because a repeat of a call must have the same bytes whatever the map's order. */
  private static ByteString argumentsOf(Invocation invocation) {
    return JsonEncoder.ARGUMENTS.encode(new TreeMap<>(invocation.arguments()));
  }

  /**
   * A result that cannot be read fails the turn even if its code catches that. The call has
   * succeeded, so it would be saved with a turn that takes it for failed.
   */
  public Object decode(GuardedState state, ByteString json, Type type, ObjectCall call) {
    if (type instanceof JavaType resolved && resolved.hasRawClass(void.class)) {
      return null;
    }
    try {
      return sent.readResult(json, type);
    } catch (UnfitValue e) {
      String why =
          e.needsAnotherJar() ? " is refused: " + e.getMessage() : " does not fit its type";
      throw state.remember(Violation.jarMismatch(Limits.shorten("the result of " + call + why), e));
    }
  }

  private static String nameOf(ObjectRef<?> object) {
    byte[] name = object.name().getBytes(UTF_8);
    if (name.length == 0
        || name.length > MAX_NAME_BYTES
        || !new String(name, UTF_8).equals(object.name())) {
      throw new Violation("an object's name must be 1 to " + MAX_NAME_BYTES + " bytes of UTF-8");
    }
    return checked(object.type()) + "/" + object.name();
  }

  private static String checked(String typeOrMethod) {
    if (!TYPE_OR_METHOD.matcher(typeOrMethod).matches()) {
      throw new Violation("'" + Limits.shorten(typeOrMethod) + "' cannot name a type or a method");
    }
    return typeOrMethod;
  }
}
