package io.tenure.api.spi;

import java.lang.classfile.Attributes;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tools.jackson.databind.type.TypeBindings;
import tools.jackson.databind.type.TypeFactory;
import tools.jackson.databind.util.ClassUtil;

/**
 * What Kotlin says about the parameters of a constructor or a method, and Java cannot: which may be
 * null, and which have a default.
 *
 * <p>For a function with defaults, the compiler writes a second one. That takes the same arguments
 * and a mask, in which a set bit asks for the default of the parameter at that position.
 */
public final class KotlinParameters {
  private static final String NULLABLE = "Lorg/jetbrains/annotations/Nullable;";
  private static final String NOT_NULL = "Lorg/jetbrains/annotations/NotNull;";

  private final Executable function;
  private final List<String> names;
  private final List<KotlinType> kotlinTypes;
  private final BitSet nullable = new BitSet();
  private final BitSet notNull = new BitSet();
  private final BitSet defaulted = new BitSet();
  private final BitSet defaultedToZero = new BitSet();

  /** Null if no parameter has a default. */
  private final Executable withDefaults;

  private KotlinParameters(Executable function) {
    this.function = function;
    this.names = ClassFiles.parameterNames(function);
    this.kotlinTypes = KotlinClasses.parameterTypesOf(function);
    this.withDefaults = versionWithDefaults(function);
    function.trySetAccessible();
    findNullability();
    if (withDefaults != null) {
      withDefaults.trySetAccessible();
      findDefaults();
    }
  }

  /** Empty unless the function is written in Kotlin. */
  public static Optional<KotlinParameters> of(Executable function) {
    return KotlinClasses.includes(function.getDeclaringClass())
        ? Optional.of(new KotlinParameters(function))
        : Optional.empty();
  }

  /** An element is null if that name is not known. */
  public List<String> names() {
    return names;
  }

  public List<Class<?>> types() {
    return List.of(function.getParameterTypes());
  }

  public boolean isNullable(int index) {
    return nullable.get(index);
  }

  /** A parameter whose type is a type variable is neither this nor nullable. */
  public boolean refusesNull(int index) {
    return notNull.get(index);
  }

  /**
   * Whether the argument has a null where the parameter's type has elements that are never null.
   */
  public boolean refusesAnElementOf(int index, Object argument) {
    return !kotlinTypes.isEmpty() && kotlinTypes.get(index).refusesAnElementOf(argument);
  }

  boolean hasDefaults() {
    return withDefaults != null;
  }

  public boolean hasDefault(int index) {
    return defaulted.get(index);
  }

  /** Whether the default is written as null, 0 or false. */
  public boolean defaultsToZero(int index) {
    return defaultedToZero.get(index);
  }

  public Executable function() {
    return function;
  }

  /**
   * Calls the function.
   *
   * @param receiver null for a constructor
   * @param absent the positions that take their defaults, whatever {@code arguments} has there
   */
  public Object call(Object receiver, Object[] arguments, BitSet absent)
      throws InvocationTargetException {
    try {
      Executable chosen = absent.isEmpty() ? function : withDefaults;
      Object[] all = absent.isEmpty() ? arguments : withMasks(receiver, arguments, absent);
      return chosen instanceof Method method
          ? method.invoke(receiver, all)
          : ((Constructor<?>) chosen).newInstance(all);
    } catch (InstantiationException | IllegalAccessException e) {
      throw new IllegalStateException("cannot call " + function, e);
    }
  }

  private Object[] withMasks(Object receiver, Object[] arguments, BitSet absent) {
    List<Object> all = new ArrayList<>(receiver == null ? List.of() : List.of(receiver));
    Class<?>[] types = function.getParameterTypes();
    var masks = new int[Math.ceilDiv(types.length, Integer.SIZE)];
    for (int i = 0; i < types.length; i++) {
      if (absent.get(i)) {
        masks[i / Integer.SIZE] |= 1 << (i % Integer.SIZE);
        all.add(types[i].isPrimitive() ? ClassUtil.defaultValue(types[i]) : null);
      } else {
        all.add(arguments[i]);
      }
    }
    Arrays.stream(masks).forEach(all::add);
    all.add(null);
    return all.toArray();
  }

  private static Executable versionWithDefaults(Executable function) {
    Class<?> owner = function.getDeclaringClass();
    List<Class<?>> types = List.of(function.getParameterTypes());
    if (!(function instanceof Method method)) {
      return withMasksAfter(types, types.size(), Arrays.stream(owner.getDeclaredConstructors()))
          .orElse(null);
    }
    // An override may not name defaults. It has those of the function that it overrides.
    return ancestryOf(owner)
        .flatMap(type -> Arrays.stream(type.getDeclaredMethods()))
        .filter(each -> isOrOverrides(method, each))
        .flatMap(each -> ownVersionWithDefaults(each).stream())
        .findFirst()
        .orElse(null);
  }

  private static Optional<Executable> ownVersionWithDefaults(Method method) {
    Class<?> owner = method.getDeclaringClass();
    List<Class<?>> types = new ArrayList<>(List.of(method.getParameterTypes()));
    types.addFirst(owner);
    // Kotlin may put an interface's code into a class within it.
    Stream<Class<?>> helpers =
        Arrays.stream(owner.getDeclaredClasses())
            .filter(each -> each.getSimpleName().equals("DefaultImpls"));
    return withMasksAfter(
        types,
        method.getParameterCount(),
        Stream.concat(Stream.of(owner), helpers)
            .flatMap(each -> Arrays.stream(each.getDeclaredMethods()))
            .filter(each -> each.getName().equals(method.getName() + "$default")));
  }

  private static Optional<Executable> withMasksAfter(
      List<Class<?>> types, int parameters, Stream<? extends Executable> candidates) {
    List<Class<?>> expected = new ArrayList<>(types);
    expected.addAll(Collections.nCopies(Math.ceilDiv(parameters, Integer.SIZE), int.class));
    return candidates
        .filter(each -> each.isSynthetic() && each.getParameterCount() == expected.size() + 1)
        .filter(
            each -> List.of(each.getParameterTypes()).subList(0, expected.size()).equals(expected))
        .findAny()
        .map(Executable.class::cast);
  }

  private static Stream<Class<?>> ancestryOf(Class<?> type) {
    Stream<Class<?>> parents =
        Stream.concat(Stream.ofNullable(type.getSuperclass()), Arrays.stream(type.getInterfaces()));
    return Stream.concat(Stream.of(type), parents.flatMap(KotlinParameters::ancestryOf));
  }

  private static boolean isOrOverrides(Method method, Method other) {
    Class<?> owner = method.getDeclaringClass();
    return other.getName().equals(method.getName())
        && typesWithin(owner, other).equals(typesWithin(owner, method));
  }

  /** With the type arguments that this subclass gives. An Int may be boxed in only one of two. */
  private static List<Class<?>> typesWithin(Class<?> subclass, Method method) {
    TypeFactory types = JsonMapping.VALUES.getTypeFactory();
    TypeBindings bindings =
        types.constructType(subclass).findSuperType(method.getDeclaringClass()).getBindings();
    return Arrays.stream(method.getGenericParameterTypes())
        .map(type -> types.resolveMemberType(type, bindings).getRawClass())
        .<Class<?>>map(type -> type.isPrimitive() ? ClassUtil.wrapperType(type) : type)
        .toList();
  }

  /** A private constructor's parameters have no annotations, but their fields do. */
  private void findNullability() {
    var ofParameters =
        ClassFiles.modelOf(function)
            .flatMap(
                model -> model.findAttribute(Attributes.runtimeInvisibleParameterAnnotations()))
            .map(attribute -> attribute.parameterAnnotations())
            .filter(all -> all.size() == names.size());
    for (int i = 0; i < names.size(); i++) {
      for (var annotation :
          ofParameters.isPresent() ? ofParameters.get().get(i) : annotationsOfField(names.get(i))) {
        nullable.set(i, nullable.get(i) || annotation.className().equalsString(NULLABLE));
        notNull.set(i, notNull.get(i) || annotation.className().equalsString(NOT_NULL));
      }
    }
  }

  private List<java.lang.classfile.Annotation> annotationsOfField(String name) {
    return ClassFiles.modelOf(function.getDeclaringClass()).stream()
        .filter(_ -> function instanceof Constructor)
        .flatMap(type -> type.fields().stream())
        .filter(field -> field.fieldName().stringValue().equals(name))
        .flatMap(field -> field.findAttribute(Attributes.runtimeInvisibleAnnotations()).stream())
        .flatMap(attribute -> attribute.annotations().stream())
        .toList();
  }

  /** The second function assigns to just those parameters that have a default. */
  private void findDefaults() {
    int first = function instanceof Method ? 1 : 0;
    List<Integer> slots =
        ClassFiles.parameterSlots(withDefaults)
            .subList(first, first + function.getParameterCount());
    List<Instruction> code = ClassFiles.instructionsOf(withDefaults);
    for (int at = 2; at < code.size(); at++) {
      int index = code.get(at) instanceof StoreInstruction store ? slots.indexOf(store.slot()) : -1;
      if (index >= 0) {
        defaulted.set(index);
        boolean followsTheMask = code.get(at - 2).opcode() == Opcode.IFEQ;
        defaultedToZero.set(index, followsTheMask && ClassFiles.isZero(code.get(at - 1)));
      }
    }
  }
}
