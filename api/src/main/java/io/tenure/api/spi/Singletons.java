package io.tenure.api.spi;

import io.tenure.api.Json;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Currency;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.util.ClassUtil;

/**
 * The instances of one class that code tells by their identity: a Kotlin {@code object}, a
 * singleton, or the constants of a class that is used like an enum. A copy of one would be unequal
 * to it, so whoever reads such a value has to return the instance itself.
 *
 * <p>They are found in the static fields of the class, of its supertypes and of the classes nested
 * together with it. For a class without {@code equals}, those of all the application's classes
 * count. Only an instance that cannot change counts, since readers will share it.
 */
public final class Singletons {
  private static final int MAX_DEPTH = 16;

  private static final ClassValue<Singletons> KNOWN =
      new ClassValue<>() {
        @Override
        protected Singletons computeValue(Class<?> type) {
          return new Singletons(type);
        }
      };

  private static final ClassValue<List<Field>> MEMBERS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          return LossGuard.userFields(type).stream().filter(Field::trySetAccessible).toList();
        }
      };

  private static final Set<Class<?>> IMMUTABLE =
      Set.of(
          String.class,
          BigDecimal.class,
          BigInteger.class,
          UUID.class,
          URI.class,
          Locale.class,
          Currency.class,
          Pattern.class,
          Json.class);

  private static final Pattern FIXED_COLLECTIONS =
      Pattern.compile(
          "(java\\.util\\.(ImmutableCollections|Collections\\$(Empty|Singleton))|kotlin\\.collections\\.Empty).*");

  private final Class<?> type;

  private final Set<Class<?>> relatives;

  /** Their values are not kept, since a field may be set only after this is made. */
  private final List<Field> holders;

  /** The hook by which a class names its canonical instance to Java serialization, or null. */
  private final Method readResolve;

  private final boolean hasOnlyPrivateConstructors;
  private final boolean hasStaticProperty;
  private final boolean areComparedByIdentity;
  private final boolean isMadeOnlyByInitialisers;

  /** Whether the class is used like an enum, so that a copy would equal none of its instances. */
  private final boolean hasOnlyConstants;

  private Singletons(Class<?> type) {
    this.type = type;
    boolean isPlain =
        !ClassUtil.isJDKClass(type) && !type.isRecord() && !ClassUtil.isEnumType(type);
    this.relatives = isPlain ? relativesOf(type) : Set.of();
    this.holders = isPlain ? holdersOf(type, relatives) : List.of();
    this.readResolve = isPlain ? readResolveOf(type) : null;
    this.hasOnlyPrivateConstructors =
        Arrays.stream(type.getDeclaredConstructors())
            .allMatch(each -> each.isSynthetic() || Modifier.isPrivate(each.getModifiers()));
    this.hasStaticProperty = isPlain && hasStaticProperty(type);
    this.areComparedByIdentity =
        mayExist()
            && (hasOnlyPrivateConstructors || MEMBERS.get(type).isEmpty())
            && !hasEquals(type);
    this.isMadeOnlyByInitialisers =
        !holders.isEmpty()
            && (hasOnlyPrivateConstructors || areComparedByIdentity)
            && isMadeOnlyByInitialisers(type);
    this.hasOnlyConstants = areComparedByIdentity && isMadeOnlyByInitialisers;
  }

  /** This runs none of the class's code. The other methods may. */
  public static Singletons of(Class<?> type) {
    return KNOWN.get(type);
  }

  /** False for most classes, which need none of the other methods. */
  public boolean mayExist() {
    return !holders.isEmpty() || readResolve != null;
  }

  /** Every static field of the application that may hold an instance, shared by readers or not. */
  public List<Field> findAllHolders() {
    Set<Class<?>> owners = relativesOf(type);
    ConstantOwners.of(type, lineageOf(type)).forEach(owners::add);
    return holdersIn(owners, type).toList();
  }

  /** The name of the static field that holds this very value, if it is immutable. Else null. */
  @SuppressWarnings("ReferenceEquality")
  public String nameOf(Object value) {
    for (Field holder : holders) {
      if (heldBy(holder) == value) {
        return canBeShared(value) ? labelOf(holder) : null;
      }
    }
    return null;
  }

  /** Unrelated classes may each have a constant of one name, so theirs are qualified. */
  private String labelOf(Field holder) {
    Class<?> owner = holder.getDeclaringClass();
    return relatives.contains(owner) ? holder.getName() : owner.getName() + "." + holder.getName();
  }

  /**
   * A copy's collections are mutable, and code may rely on adding to them. So a constant that holds
   * a collection is shared only if its class is built to have particular instances.
   */
  private boolean canBeShared(Object value) {
    return isImmutable(
        value,
        0,
        areComparedByIdentity
            || isMadeOnlyByInitialisers
            || readResolve != null
            || soleInstance() != null);
  }

  /**
   * Whether code has nothing but identity to compare instances by: the class has no {@code equals},
   * and either no fields or no constructor that others can use.
   */
  public boolean areComparedByIdentity() {
    return areComparedByIdentity;
  }

  /** Whether a copy would equal none of the class's instances, as with an enum. */
  public boolean hasOnlyConstants() {
    return hasOnlyConstants;
  }

  /** For an interface, it says whether that demands one. */
  public static boolean hasEquals(Class<?> type) {
    return Arrays.stream(type.getMethods())
        .filter(each -> Arrays.equals(each.getParameterTypes(), new Class<?>[] {Object.class}))
        .anyMatch(
            each -> each.getName().equals("equals") && each.getDeclaringClass() != Object.class);
  }

  /** Whether readers share this very instance. */
  @SuppressWarnings("ReferenceEquality")
  public boolean include(Object value) {
    return nameOf(value) != null || resolved(value) == value;
  }

  /** Whether this is a singleton that can change, so that no reader can restore it. */
  @SuppressWarnings("ReferenceEquality")
  public boolean isMutableSingleton(Object value) {
    boolean isSingleton =
        value == soleInstance()
            || (hasOnlyConstants && holders.stream().anyMatch(each -> heldBy(each) == value));
    return isSingleton && (hasStaticProperty || !canBeShared(value));
  }

  /** Kotlin keeps an object's {@code var} in a static field. */
  private static boolean hasStaticProperty(Class<?> type) {
    int relevant = Modifier.STATIC | Modifier.FINAL | Modifier.TRANSIENT;
    return KotlinClasses.includes(type)
        && fieldsOf(type)
            .anyMatch(
                field ->
                    field.getName().equals("INSTANCE") && Modifier.isFinal(field.getModifiers()))
        && fieldsOf(type)
            .anyMatch(
                field ->
                    (field.getModifiers() & relevant) == Modifier.STATIC && !field.isSynthetic());
  }

  /** Whether the classes that may call a private constructor do so only as they are initialised. */
  private static boolean isMadeOnlyByInitialisers(Class<?> type) {
    return Stream.concat(Arrays.stream(type.getNestMembers()), classesWithin(type))
        .noneMatch(each -> ClassFiles.makesInstancesLater(each, type));
  }

  /** Kotlin names no nest, so a companion, a builder or a lambda has to be found this way. */
  private static Stream<Class<?>> classesWithin(Class<?> type) {
    return ClassFiles.classesWithin(type)
        .flatMap(each -> Stream.concat(Stream.of(each), classesWithin(each)));
  }

  /**
   * The instance that a stored copy stands for. A constant that has since been given other contents
   * is not that instance, unless its class is used like an enum. A constant of another name never
   * is.
   *
   * @param name what {@link #nameOf} said when the value was stored, or null
   * @param addedMembers the members that the stored copy lacked, as {@link #memberName} names them
   */
  public Object restore(Object copy, String name, Set<String> addedMembers) {
    Object sole = soleInstance();
    if (sole != null && name != null && name.equals(nameOf(sole))) {
      return sole;
    }
    List<Object> candidates =
        holders.stream()
            .filter(each -> labelOf(each).equals(name))
            .map(each -> valueOf(each, null))
            .filter(each -> type.isInstance(each) && canBeShared(each))
            .toList();
    return candidates.stream()
        .filter(each -> isAlike(each, copy, addedMembers, 0))
        .findFirst()
        .or(() -> changedConstant(name))
        .or(
            () ->
                Stream.of(sole, resolved(copy)).filter(each -> canStandFor(each, copy)).findFirst())
        .or(() -> hasOnlyConstants && name == null ? onlyConstantLike(copy) : Optional.empty())
        .orElse(copy);
  }

  /** The instance that a copy read from JSON stands for, as far as its contents tell. */
  Object recognise(Object copy) {
    return onlyConstantLike(copy).orElseGet(() -> restore(copy, null, Set.of()));
  }

  private Optional<Object> onlyConstantLike(Object copy) {
    if (hasOnlyPrivateConstructors) {
      Set<Object> alike = Collections.newSetFromMap(new IdentityHashMap<>());
      holders.stream()
          .map(Singletons::heldBy)
          .filter(each -> canStandFor(each, copy))
          .forEach(alike::add);
      if (alike.size() == 1) {
        return alike.stream().findAny();
      }
    }
    return Optional.empty();
  }

  /** Whether this is a copy of a class that has only one instance. */
  @SuppressWarnings("ReferenceEquality")
  boolean isSecondInstance(Object value) {
    Object sole = soleInstance();
    return sole != null && sole != value && nameOf(value) == null && !hasFactory();
  }

  /** A method that makes an instance may only be there to fill a field that is not final. */
  private boolean hasFactory() {
    return !isMadeOnlyByInitialisers
        && holders.stream().allMatch(each -> Modifier.isFinal(each.getModifiers()));
  }

  /** By Kotlin's rule and Java's custom, a class's only instance is in a field of this name. */
  private Object soleInstance() {
    return holders.stream()
        .filter(each -> hasOnlyPrivateConstructors && labelOf(each).equalsIgnoreCase("instance"))
        .map(each -> valueOf(each, null))
        .filter(type::isInstance)
        .findFirst()
        .orElse(null);
  }

  private Object resolved(Object copy) {
    try {
      return readResolve == null ? null : readResolve.invoke(copy);
    } catch (ReflectiveOperationException e) {
      ClassUtil.throwIfError(e.getCause());
      // Some classes throw there to forbid Java serialization, which says nothing about a copy.
      return null;
    }
  }

  /**
   * For a copy whose contents are not those that its field has now. The name decides only beyond
   * doubt. A field that is not given a new instance may be an alias, and code that was not read may
   * call a synthetic constructor.
   */
  private Optional<Object> changedConstant(String name) {
    List<Field> named = holders.stream().filter(each -> labelOf(each).equals(name)).toList();
    boolean decides =
        hasOnlyConstants
            && named.size() == 1
            && ClassFiles.isMadeInPlace(named.getFirst())
            && !hasAccessorOfConstructor();
    return Optional.ofNullable(decides ? heldBy(named.getFirst()) : null)
        .filter(each -> type.isInstance(each) && canBeShared(each));
  }

  /** Kotlin also writes a synthetic constructor for each one with defaults, whoever calls that. */
  private boolean hasAccessorOfConstructor() {
    List<Constructor<?>> all = List.of(type.getDeclaredConstructors());
    long withDefaults =
        all.stream()
            .filter(each -> !each.isSynthetic())
            .flatMap(each -> KotlinParameters.of(each).stream())
            .filter(KotlinParameters::hasDefaults)
            .count();
    return all.stream().filter(Constructor::isSynthetic).count() > withDefaults;
  }

  /** Tells the members of different classes apart. */
  public static String memberName(Class<?> type, String member) {
    return type.getName() + "." + member;
  }

  private boolean canStandFor(Object instance, Object copy) {
    return instance != null && isAlike(instance, copy, Set.of(), 0) && canBeShared(instance);
  }

  private static boolean isAlike(Object one, Object other, Set<String> ignored, int depth) {
    if (one instanceof List<?> list && other instanceof List<?> copy && depth < MAX_DEPTH) {
      return list.size() == copy.size()
          && IntStream.range(0, list.size())
              .allMatch(i -> isAlike(list.get(i), copy.get(i), ignored, depth + 1));
    } else if (one == null || other == null || !hasMembers(one)) {
      return Objects.equals(one, other);
    }
    return depth < MAX_DEPTH
        && one.getClass() == other.getClass()
        && MEMBERS.get(one.getClass()).stream()
            .filter(
                field ->
                    ignored.isEmpty()
                        || !ignored.contains(memberName(one.getClass(), field.getName())))
            .allMatch(
                field -> isAlike(valueOf(field, one), valueOf(field, other), ignored, depth + 1));
  }

  private static boolean isImmutable(Object value, int depth, boolean mayHoldCollections) {
    if (value == null || value instanceof Enum || isImmutableLeaf(value.getClass())) {
      return true;
    }
    Class<?> actual = value.getClass();
    boolean isFixed = mayHoldCollections && FIXED_COLLECTIONS.matcher(actual.getName()).matches();
    Stream<?> parts =
        switch (value) {
          case Optional<?> optional -> optional.stream();
          case Collection<?> elements when isFixed -> elements.stream();
          case Map<?, ?> map when isFixed ->
              Stream.concat(map.keySet().stream(), map.values().stream());
          case Object _ when hasMembers(value) && hasOnlyFinalMembers(actual) ->
              MEMBERS.get(actual).stream().map(field -> valueOf(field, value));
          default -> null;
        };
    return parts != null
        && depth < MAX_DEPTH
        && parts.allMatch(part -> isImmutable(part, depth + 1, mayHoldCollections));
  }

  private static boolean isImmutableLeaf(Class<?> type) {
    return IMMUTABLE.contains(type)
        || ClassUtil.primitiveType(type) != null
        || type.getPackageName().equals("java.time");
  }

  private static boolean hasOnlyFinalMembers(Class<?> type) {
    return MEMBERS.get(type).stream().allMatch(field -> Modifier.isFinal(field.getModifiers()));
  }

  private static boolean hasMembers(Object value) {
    return !ClassUtil.isJDKClass(value.getClass())
        && !value.getClass().isArray()
        && !(value instanceof Enum || value instanceof Collection || value instanceof Map);
  }

  private static Set<Class<?>> relativesOf(Class<?> type) {
    Set<Class<?>> relatives = lineageOf(type);
    relatives.addAll(List.of(type.getNestMembers()));
    return relatives;
  }

  /** The class, and those of its supertypes that are not the JDK's. */
  private static Set<Class<?>> lineageOf(Class<?> type) {
    Set<Class<?>> lineage = new LinkedHashSet<>(List.of(type));
    addSupertypes(type, lineage);
    lineage.removeIf(ClassUtil::isJDKClass);
    return lineage;
  }

  private static List<Field> holdersOf(Class<?> type, Set<Class<?>> relatives) {
    Set<Class<?>> owners = new LinkedHashSet<>(relatives);
    if (hasOnlyFinalMembers(type) && !hasEquals(type)) {
      ConstantOwners.of(type, lineageOf(type)).forEach(owners::add);
    }
    // An alias such as Settings.DEFAULT is the likeliest to change in the next version, so it comes
    // last, and a value is stored under the name that it was made with.
    return holdersIn(owners, type)
        .collect(
            Collectors.groupingBy(Singletons::likenessToAnAlias, TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  private static int likenessToAnAlias(Field holder) {
    return ClassFiles.isMadeInPlace(holder) ? 0 : ClassFiles.isAlias(holder) ? 2 : 1;
  }

  private static Stream<Field> holdersIn(Set<Class<?>> owners, Class<?> type) {
    return owners.stream()
        .filter(owner -> !ClassUtil.isJDKClass(owner))
        .flatMap(Singletons::fieldsOf)
        .filter(field -> Modifier.isStatic(field.getModifiers()))
        .filter(
            field ->
                Modifier.isFinal(field.getModifiers())
                    || field.getName().equalsIgnoreCase("instance"))
        .filter(field -> field.getType().isAssignableFrom(type))
        .filter(
            field ->
                !ClassUtil.isJDKClass(field.getType())
                    || field.getDeclaringClass() == type
                    || MEMBERS.get(type).isEmpty())
        .filter(Field::trySetAccessible);
  }

  private static Stream<Field> fieldsOf(Class<?> owner) {
    try {
      return Arrays.stream(owner.getDeclaredFields());
    } catch (NoClassDefFoundError _) {
      // A neighbour may mention an optional library that the application lacks.
      return Stream.empty();
    }
  }

  private static void addSupertypes(Class<?> type, Set<Class<?>> found) {
    Stream.concat(Stream.ofNullable(type.getSuperclass()), Arrays.stream(type.getInterfaces()))
        .filter(found::add)
        .forEach(parent -> addSupertypes(parent, found));
  }

  /** In a class with a field that can change, the hook may be there to reset it, and is not run. */
  private static Method readResolveOf(Class<?> type) {
    try {
      Method hook = type.getDeclaredMethod("readResolve");
      return hasOnlyFinalMembers(type) && hook.trySetAccessible() ? hook : null;
    } catch (NoSuchMethodException | NoClassDefFoundError _) {
      return null;
    }
  }

  /** Null if the field's class cannot be initialised, and so has given its constants to nobody. */
  public static Object heldBy(Field holder) {
    try {
      return valueOf(holder, null);
    } catch (ExceptionInInitializerError | NoClassDefFoundError _) {
      return null;
    }
  }

  private static Object valueOf(Field field, Object owner) {
    try {
      return field.get(owner);
    } catch (IllegalAccessException impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
