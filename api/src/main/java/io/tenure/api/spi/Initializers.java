package io.tenure.api.spi;

import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tells where one constructor gets each field's first value from. It reads the constructor, and the
 * constructors, methods and lambdas that this runs on the new object, and the static methods that
 * it hands that to. Any other code is assumed to mix all that it is given. None of the class's code
 * is run.
 */
public final class Initializers {
  /**
   * Where a field's first value comes from.
   *
   * @param expression null unless that is all that it is given
   * @param statement the code that assigns it, only for comparison. Null if other code has a part
   * @param parameter the position of the parameter that it is given unchanged, or -1
   * @param parameters the positions of those that it may depend on
   * @param fields the other fields that it may depend on
   * @param isCopied whether this is a copy constructor, which takes it from the original
   * @param isDelegated whether it is left to the constructor that this one calls by {@code this}
   * @param isExposed whether code that was not read may change it besides
   */
  public record Source(
      Expression expression,
      String statement,
      int parameter,
      List<Integer> parameters,
      List<Field> fields,
      boolean isCopied,
      boolean isDelegated,
      boolean isExposed) {
    public boolean isLiteral() {
      return expression != null && expression.isLiteral();
    }
  }

  /** A method that has code, and its class. */
  record Callee(Class<?> author, MethodModel method) {}

  /** Further calls, such as those of a recursion, count as calls of unknown code. */
  private static final int MOST_CALLS = 200;

  /** The new object. */
  final Flow self = new Flow(/* isMutable= */ true);

  /** The new object, in the hands of code that can only look at it. */
  final Flow contents = new Flow(/* isMutable= */ false);

  /** Stands for each literal null, zero and false. */
  final Flow zero = Flow.of(Expression.ZERO);

  private final List<Class<?>> lineage;
  private final List<Class<?>> parameterTypes;
  private final List<String> names;
  private final List<Flow> parameters;
  private final Map<Field, Flow> fields = new HashMap<>();
  private final Map<Field, Flow> lastAssigned = new HashMap<>();
  private final Map<Field, String> statements = new HashMap<>();
  private final Map<Flow, Set<Flow>> knownOrigins = new HashMap<>();
  private final Set<Field> everRead = new HashSet<>();
  private final Set<Field> usedSinceDelegation = new HashSet<>();
  private final Map<Class<?>, List<MethodModel>> methods = new HashMap<>();

  /** The fields that were read from a builder, or from the original of a copy. */
  private final Map<Field, Flow> ofTemplate = new HashMap<>();

  /** How much had flowed into the new object when {@code this(...)} returned, or -1. */
  private int exposureAtDelegation = -1;

  private int calls;

  public Initializers(Constructor<?> constructor) {
    Class<?> type = constructor.getDeclaringClass();
    lineage = lineageOf(type);
    names = ClassFiles.parameterNames(constructor);
    parameterTypes = List.of(constructor.getParameterTypes());
    parameters = parameterTypes.stream().map(Initializers::flowOf).toList();
    lineage.stream()
        .flatMap(each -> Arrays.stream(each.getDeclaredFields()))
        .forEach(field -> fields.put(field, flowOf(field.getType())));
    contents.dependOn(fields.values());
    List<Flow> slots = new ArrayList<>(List.of(self));
    List<Integer> starts = ClassFiles.parameterSlots(constructor);
    for (int i = 0; i < starts.size(); i++) {
      while (slots.size() <= starts.get(i)) {
        slots.add(parameters.get(i));
      }
    }
    ClassFiles.modelOf(constructor)
        .ifPresentOrElse(
            code -> new FlowReader(this, new Callee(type, code), slots, List.of()).read(),
            () -> self.dependOn(slots));
  }

  /** An element is null if that name is not known. */
  public List<String> parameterNames() {
    return names;
  }

  public Source sourceOf(Field field) {
    Flow flow = fields.get(field);
    Set<Flow> origins = originsOf(originsOf(flow).contains(self) ? contents : flow);
    int exposure = originsOf(self).size();
    // Code that reads the field may change what it holds.
    boolean mayBeChanged =
        flow.isMutable && everRead.contains(field) && lastAssigned.containsKey(field);
    return new Source(
        mayBeChanged ? null : expressionOf(lastAssigned.getOrDefault(field, zero), field),
        mayBeChanged ? null : statements.get(field),
        parameters.indexOf(lastAssigned.getOrDefault(field, zero)),
        IntStream.range(0, parameters.size())
            .filter(i -> origins.contains(parameters.get(i)))
            .boxed()
            .toList(),
        fields.keySet().stream()
            .filter(other -> !other.equals(field) && origins.contains(fields.get(other)))
            .toList(),
        isCopied(field) && isCopyConstructor(),
        exposure == exposureAtDelegation && !usedSinceDelegation.contains(field),
        exposure > 1 && (flow.isMutable || !Modifier.isFinal(field.getModifiers())));
  }

  /** Only for use once all code has been read. */
  private Set<Flow> originsOf(Flow flow) {
    return knownOrigins.computeIfAbsent(flow, Flow::origins);
  }

  private Expression expressionOf(Flow value, Field field) {
    return ofTemplate.keySet().stream()
        .filter(it -> ofTemplate.get(it).equals(value) && !fields.containsKey(it))
        .filter(it -> it.getName().equals(field.getName()) && isOnlyIn(field, value))
        .findAny()
        .map(Initializers::defaultInBuilder)
        .orElseGet(value::expression);
  }

  private boolean isOnlyIn(Field field, Flow value) {
    return fields.keySet().stream()
        .noneMatch(other -> !other.equals(field) && originsOf(fields.get(other)).contains(value));
  }

  /**
   * Whether a builder that is nested in the type or a superclass may start its field of the
   * member's name with something other than null, zero or false.
   */
  public static boolean hasDefaultInBuilder(Class<?> type, Field member) {
    return lineageOf(type).stream()
        .flatMap(each -> buildersIn(each).stream())
        .anyMatch(
            builder ->
                lineageOf(builder).stream()
                    .flatMap(each -> Arrays.stream(each.getDeclaredFields()))
                    .filter(field -> field.getName().equals(member.getName()))
                    .flatMap(field -> firstValuesOf(field, builder).stream())
                    .anyMatch(first -> first == null || !first.isZeroFor(member)));
  }

  /** Whether a builder of the type is nested in it or in a superclass. */
  public static boolean hasBuilder(Class<?> type) {
    return lineageOf(type).stream().anyMatch(each -> !buildersIn(each).isEmpty());
  }

  private static List<Class<?>> buildersIn(Class<?> type) {
    try {
      return Arrays.stream(type.getDeclaredClasses())
          .filter(Initializers::isBuilder)
          .filter(
              builder ->
                  Stream.of(builder.getDeclaredMethods(), builder.getMethods())
                      .flatMap(Arrays::stream)
                      .map(Method::getReturnType)
                      .anyMatch(
                          made ->
                              made != Object.class
                                  && (made.isAssignableFrom(type) || type.isAssignableFrom(made))))
          .toList();
    } catch (LinkageError _) {
      // A nested class that is never used may need a library that was not deployed.
      return List.of();
    }
  }

  /** What a builder's field holds if the caller says nothing about it. Null if that is unknown. */
  private static Expression defaultInBuilder(Field field) {
    Set<Expression> found = firstValuesOf(field, field.getDeclaringClass());
    return found.size() == 1 ? found.iterator().next() : null;
  }

  /** What the builder's constructors give the field. An element is null if that is unknown. */
  private static Set<Expression> firstValuesOf(Field field, Class<?> builder) {
    Set<Expression> found = new HashSet<>();
    for (Constructor<?> constructor : builder.getDeclaredConstructors()) {
      var code = new Initializers(constructor);
      Flow value = code.lastAssigned.getOrDefault(field, code.zero);
      // A constructor that takes an instance to start from says nothing about the default.
      if (code.parameterTypes.stream()
          .noneMatch(it -> it == builder.getEnclosingClass() || isBuilder(it))) {
        boolean isGiven = code.parameters.contains(value) && code.isOnlyIn(field, value);
        found.add(isGiven ? Expression.ZERO : code.sourceOf(field).expression());
      }
    }
    return found;
  }

  /** Whether the only parameter is another instance, which serves for nothing but to be copied. */
  private boolean isCopyConstructor() {
    return parameters.size() == 1
        && fields.keySet().stream()
            .allMatch(
                it ->
                    isCopied(it)
                        || isMadeOfOriginal(it)
                        || !originsOf(fields.get(it)).containsAll(parameters));
  }

  private boolean isMadeOfOriginal(Field field) {
    return fields.get(field).isMutable
        && originsOf(fields.get(field)).contains(ofTemplate.get(field));
  }

  /** Whether the field is given the original's value, or a copy of that. */
  private boolean isCopied(Field field) {
    Flow original = ofTemplate.get(field);
    Class<?> type = field.getType();
    boolean hasElements =
        type.isArray() || Iterable.class.isAssignableFrom(type) || Map.class.isAssignableFrom(type);
    Flow value = lastAssigned.getOrDefault(field, zero);
    return value.equals(original)
        || (isMadeOfOriginal(field)
            && (hasElements || originsOf(value).stream().allMatch(Flow::mayServeACopy)));
  }

  Flow read(Flow owner, FieldInstruction use) {
    Field field = fieldOf(lineageOf(owner), use).orElse(null);
    if (field == null) {
      return Flow.ofType(use.typeSymbol()).madeOf(List.of(owner));
    } else if (!owner.equals(self)) {
      Flow value = ofTemplate.computeIfAbsent(field, _ -> flowOf(field.getType()));
      value.dependOn(List.of(owner));
      return value;
    }
    everRead.add(field);
    usedSinceDelegation.add(field);
    return fields.get(field);
  }

  void assign(FieldInstruction use, Flow value, List<Flow> conditions, String statement) {
    fieldOf(lineage, use)
        .ifPresent(
            field -> {
              fields.get(field).madeOf(List.of(value)).dependOn(conditions);
              lastAssigned.put(field, conditions.isEmpty() ? value : fields.get(field));
              statements.put(
                  field, conditions.isEmpty() && !everRead.contains(field) ? statement : null);
              usedSinceDelegation.add(field);
            });
  }

  void returnedFrom(Callee callee) {
    if (callee.author() == lineage.getFirst()
        && callee.method().methodName().equalsString("<init>")) {
      usedSinceDelegation.clear();
      exposureAtDelegation = self.origins().size();
    }
  }

  /** What runs if this is called on the receiver. Empty if that is not known. */
  Optional<Callee> calleeOf(Flow receiver, DirectMethodHandleDesc call) {
    List<Class<?>> classes = lineageOf(receiver);
    if (classes.isEmpty() || ++calls > MOST_CALLS) {
      return Optional.empty();
    }
    boolean isVirtual =
        call.kind() == DirectMethodHandleDesc.Kind.VIRTUAL
            || call.kind() == DirectMethodHandleDesc.Kind.INTERFACE_VIRTUAL;
    return find(call, from(call.owner(), classes))
        .filter(it -> !isVirtual || it.method().flags().has(AccessFlag.PRIVATE))
        .or(() -> isVirtual ? find(call, classes.stream()) : Optional.empty())
        .filter(it -> it.method().code().isPresent());
  }

  /** The static method that is called, if it is handed the new object and is not the JDK's. */
  Optional<Callee> helperOf(List<Flow> arguments, DirectMethodHandleDesc call) {
    if (!arguments.contains(self) || ++calls > MOST_CALLS) {
      return Optional.empty();
    }
    try {
      Class<?> owner =
          MethodType.fromMethodDescriptorString(
                  MethodTypeDesc.of(call.owner()).descriptorString(),
                  lineage.getFirst().getClassLoader())
              .returnType();
      return find(call, lineageOf(owner).stream()).filter(it -> it.method().code().isPresent());
    } catch (TypeNotPresentException | LinkageError _) {
      return Optional.empty();
    }
  }

  private Optional<Callee> find(DirectMethodHandleDesc call, Stream<Class<?>> owners) {
    MethodTypeDesc type = MethodTypeDesc.ofDescriptor(call.lookupDescriptor());
    return owners
        .flatMap(
            owner ->
                methods.computeIfAbsent(owner, Initializers::methodsOf).stream()
                    .filter(method -> method.methodName().equalsString(call.methodName()))
                    .filter(method -> method.methodTypeSymbol().equals(type))
                    .map(method -> new Callee(owner, method)))
        .findFirst();
  }

  /** Empty unless the value is the new object, or a builder or other instance that it is given. */
  private List<Class<?>> lineageOf(Flow value) {
    if (value.equals(self)) {
      return lineage;
    }
    Class<?> type =
        parameters.contains(value) ? parameterTypes.get(parameters.indexOf(value)) : Object.class;
    return lineage.contains(type) || isBuilder(type) ? lineageOf(type) : List.of();
  }

  private static List<Class<?>> lineageOf(Class<?> type) {
    return Stream.<Class<?>>iterate(
            type, each -> each != null && !ClassFiles.isOfJdk(each), Class::getSuperclass)
        .toList();
  }

  private static boolean isBuilder(Class<?> type) {
    return type.getName().endsWith("Builder");
  }

  private static Optional<Field> fieldOf(List<Class<?>> classes, FieldInstruction use) {
    return from(use.owner().asSymbol(), classes)
        .flatMap(each -> Arrays.stream(each.getDeclaredFields()))
        .filter(field -> use.name().equalsString(field.getName()))
        .findFirst();
  }

  private static List<MethodModel> methodsOf(Class<?> type) {
    return ClassFiles.modelOf(type).map(model -> model.methods()).orElse(List.of());
  }

  private static Stream<Class<?>> from(ClassDesc first, List<Class<?>> classes) {
    return classes.stream()
        .dropWhile(it -> !it.descriptorString().equals(first.descriptorString()));
  }

  private static Flow flowOf(Class<?> type) {
    return Flow.ofType(ClassDesc.ofDescriptor(type.descriptorString()));
  }
}
