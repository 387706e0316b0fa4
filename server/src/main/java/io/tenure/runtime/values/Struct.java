package io.tenure.runtime.values;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.api.spi.ClassFiles;
import io.tenure.api.spi.Initializers;
import io.tenure.api.spi.KotlinClasses;
import io.tenure.api.spi.KotlinValueClass;
import io.tenure.api.spi.Singletons;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import org.objenesis.ObjenesisStd;
import org.objenesis.instantiator.ObjectInstantiator;

/**
 * A record or a plain class, stored as its fields by name: all of them, private and inherited ones
 * too, unless they are transient. Getters, setters and annotations play no part.
 */
final class Struct implements ClassLayout {
  /** Stands for a member that the stored value lacks. */
  static final Object ABSENT = new Object();

  /** One stored field. */
  static final class Member {
    final String name;
    final byte[] nameBytes;
    final Field field;

    /** What the field holds before anything is assigned to it. */
    final Object zero;

    /** What a record's component is if it is not stored. */
    final Object ifAbsent;

    /** Whether it holds an object that its owner made for itself, so that a copy does as well. */
    final boolean isLock;

    /** See {@link KotlinValueClass#meaningOf}. It is null unless a Kotlin class declares it. */
    final String meaning;

    private Member(String name, Field field) {
      this.meaning =
          KotlinClasses.includes(field.getDeclaringClass())
              ? KotlinValueClass.meaningOf(field)
              : null;
      this.name = name;
      this.nameBytes = name.getBytes(UTF_8);
      this.field = field;
      this.zero = zeroOf(field.getType());
      this.ifAbsent = field.getType() == Optional.class ? Optional.empty() : zero;
      this.isLock = !field.getDeclaringClass().isRecord() && ClassFiles.holdsOwnObject(field);
      field.setAccessible(true);
    }

    Object get(Object owner) {
      try {
        return field.get(owner);
      } catch (IllegalAccessException impossible) {
        throw new IllegalStateException(impossible);
      }
    }

    void set(Object owner, Object value) {
      try {
        field.set(owner, value);
      } catch (IllegalAccessException impossible) {
        throw new IllegalStateException(impossible);
      }
    }
  }

  final Class<?> type;
  final Member[] members;
  final boolean isRecord;

  /** Whether making an instance runs code of the user's, which might fail or change a member. */
  final boolean runsUserCode;

  /**
   * Whether releases up to 0.3.0 missed defaults of such a class, since they ran no constructor of
   * it or passed over its builder. They took a null, zero or false in it for unset, even if that
   * member's default was another.
   */
  final boolean hadUnseenDefaults;

  /** A record's canonical constructor, or a class's without parameters. Null if it has none. */
  private final Constructor<?> constructor;

  /** Null unless some instances of the class may be told by their identity. */
  final Singletons singletons;

  final PartialCopies partialCopies = new PartialCopies();

  /** Null unless the class has lazy properties, and its primary constructor can restore it. */
  private final KotlinConstruction kotlin;

  /** Whether the class has no constructor without parameters, or has a primary one of Kotlin's. */
  private final boolean needsArguments;

  /** Null until needed. */
  private volatile AddedMembers addedMembers;

  private final List<LazyProperty> lazyProperties;

  private volatile ObjectInstantiator<?> allocator;

  /**
   * A new instance, which shows what a plain class's absent members would be. Null until needed.
   */
  private volatile Object fresh;

  Struct(Class<?> type) {
    this.type = type;
    this.isRecord = type.isRecord();
    List<Field> fields =
        ClassLayout.fieldsOf(type).stream()
            .filter(field -> !Modifier.isTransient(field.getModifiers()))
            .toList();
    List<Field> eager =
        fields.stream().filter(field -> !KotlinClasses.isLazyProperty(field)).toList();
    this.kotlin = isRecord || eager.equals(fields) ? null : KotlinConstruction.of(type, eager);
    this.constructor = isRecord ? canonicalConstructor(type) : constructorWithoutParameters(type);
    List<Field> stored = kotlin != null || constructor != null ? eager : fields;
    this.lazyProperties =
        fields.stream().filter(field -> !stored.contains(field)).map(LazyProperty::new).toList();
    this.singletons = Singletons.of(type).mayExist() ? Singletons.of(type) : null;
    this.members =
        stored.stream()
            .map(field -> new Member(nameAmong(stored, field), field))
            .toArray(Member[]::new);
    this.needsArguments =
        constructor == null || KotlinClasses.primaryConstructorOf(type).isPresent();
    this.hadUnseenDefaults =
        (constructor == null && KotlinConstruction.of(type, eager) == null)
            || (!isRecord && Initializers.hasBuilder(type));
    this.runsUserCode = !isRecord || !RecordConstructors.onlyAssignsFields(constructor, fields);
  }

  /** The position of the member with this name, or -1. */
  int indexOf(String name) {
    for (int i = 0; i < members.length; i++) {
      if (members[i].name.equals(name)) {
        return i;
      }
    }
    return -1;
  }

  /** Whether a plain class's instance is made from these members by code that could change them. */
  boolean passesMembersToConstructor(Object[] values) {
    return (needsArguments && !lazyProperties.isEmpty()) || needsAddedMembers(values);
  }

  private boolean needsAddedMembers(Object[] values) {
    return (needsArguments || !isRecord) && Arrays.asList(values).contains(ABSENT);
  }

  private AddedMembers addedMembers() {
    if (addedMembers == null) {
      addedMembers = new AddedMembers(this);
    }
    return addedMembers;
  }

  /** Throws {@link UnfitValue} if a {@link LazyProperty} holds something that a copy would lack. */
  void requireLazyPropertiesFollow(Object value) {
    for (int i = 0; i < lazyProperties.size(); i++) {
      lazyProperties.get(i).requireSameInACopyOf(value);
    }
  }

  /** Makes a plain class's instance. A member that is absent keeps what the constructor gave it. */
  Object newPlainObject(Object[] stored) {
    Object[] values = withAddedMembers(stored);
    if (kotlin != null) {
      return fill(kotlin.newInstance(this, values), values);
    }
    Object bare = newInstance();
    // A lazy property that has captured a parameter would go by that parameter's default.
    boolean hasDefaults =
        needsArguments && lazyProperties.stream().anyMatch(it -> it.hasCapturesIn(bare));
    return fill(hasDefaults ? addedMembers().remake(values) : bare, values);
  }

  /** Gives absent members their values, except in a Java record. */
  Object[] withAddedMembers(Object[] stored) {
    return needsAddedMembers(stored) ? addedMembers().addTo(stored) : stored;
  }

  /** Sets the members that are not absent, and returns the object. */
  Object fill(Object object, Object[] values) {
    for (int i = 0; i < values.length; i++) {
      if (!ABSENT.equals(values[i])) {
        members[i].set(object, values[i]);
      }
    }
    return object;
  }

  /** Whether two values of a member are equal, or would be stored alike. */
  boolean areAlike(Object one, Object other) {
    if (Objects.deepEquals(one, other)) {
      return true;
    }
    DeclaredType any = new DeclaredTypes(type.getClassLoader()).of(Object.class);
    try {
      return Arrays.equals(ValueWriter.contentsOf(one, any), ValueWriter.contentsOf(other, any));
    } catch (UnfitValue _) {
      return false;
    }
  }

  /** Whether a value shares with one of two like values just what it shares with the other. */
  @SuppressWarnings("ReferenceEquality")
  boolean shareAlike(Object value, Object one, Object other) {
    DeclaredType any = new DeclaredTypes(type.getClassLoader()).of(Object.class);
    try {
      return one == other
          || ValueWriter.referencesIn(Arrays.asList(value, one), any)
              == ValueWriter.referencesIn(Arrays.asList(value, other), any);
    } catch (UnfitValue _) {
      return false;
    }
  }

  /**
   * Whether the member would be read as this same value if it were not stored. In a plain class
   * only an empty value counts, since any other that a constructor gives may differ the next time.
   */
  boolean isUnset(int index, Object value) {
    Member member = members[index];
    if (isRecord && !needsArguments) {
      return Objects.equals(member.ifAbsent, value);
    } else if (!isEmpty(value)) {
      return false;
    } else if (needsArguments) {
      return Objects.equals(member.zero, value) && addedMembers().leaveZero(index);
    } else if (!addedMembers().haveDefault(index) || addedMembers().isLeftToBuilder(index, value)) {
      return false;
    }
    if (fresh == null) {
      fresh = newInstance();
    }
    Object initial = member.get(fresh);
    return Objects.equals(value, initial)
        && (value == null
            || Container.forClass(value.getClass()) == Container.forClass(initial.getClass()));
  }

  private static boolean isEmpty(Object value) {
    return switch (value) {
      case null -> true;
      case String text -> text.isEmpty();
      case Boolean flag -> !flag;
      case Object _ when !ClassLayout.isOfJdk(value.getClass()) -> false;
      case Number number -> number.doubleValue() == 0;
      case Character letter -> letter == 0;
      case Optional<?> optional -> optional.isEmpty();
      // Even an empty one has a comparator to lose.
      case SortedSet<?> _, SortedMap<?, ?> _ -> false;
      case Collection<?> elements -> elements.isEmpty();
      case Map<?, ?> map -> map.isEmpty();
      default -> false;
    };
  }

  /** Calls the constructor. A class that has no suitable one is made with every field zero. */
  Object newInstance(Object... arguments) {
    return constructor != null ? construct(constructor, arguments) : allocate();
  }

  static Object zeroOf(Class<?> type) {
    return Array.get(Array.newInstance(type, 1), 0);
  }

  /** Makes an instance with every field zero, by no constructor. */
  Object allocate() {
    if (allocator == null) {
      allocator = new ObjenesisStd(/* useCache= */ false).getInstantiatorOf(type);
    }
    return allocator.newInstance();
  }

  static Object construct(Constructor<?> constructor, Object... arguments) {
    try {
      return constructor.newInstance(arguments);
    } catch (InvocationTargetException e) {
      throw failureOfConstructor(constructor.getDeclaringClass(), e);
    } catch (ReflectiveOperationException impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  static UnfitValue failureOfConstructor(Class<?> type, InvocationTargetException e) {
    if (e.getCause() instanceof Error error) {
      throw error;
    }
    return new UnfitValue(
        "the constructor of %s threw %s"
            .formatted(UnfitValue.nameOf(type), UnfitValue.nameOf(e.getCause().getClass())),
        e.getCause());
  }

  /** Null if there is none. */
  static Constructor<?> constructorWithoutParameters(Class<?> type) {
    return constructorOf(type);
  }

  private static Constructor<?> canonicalConstructor(Class<?> type) {
    return constructorOf(
        type,
        Arrays.stream(type.getRecordComponents())
            .map(RecordComponent::getType)
            .toArray(Class<?>[]::new));
  }

  private static Constructor<?> constructorOf(Class<?> type, Class<?>... parameters) {
    try {
      Constructor<?> constructor = type.getDeclaredConstructor(parameters);
      constructor.setAccessible(true);
      return constructor;
    } catch (NoSuchMethodException _) {
      return null;
    }
  }

  /** Where one field hides another, both carry the name of their class. */
  private static String nameAmong(List<Field> fields, Field field) {
    String name = field.getName();
    boolean isUnique = fields.stream().filter(other -> other.getName().equals(name)).count() == 1;
    return isUnique ? name : field.getDeclaringClass().getName() + "." + name;
  }
}
