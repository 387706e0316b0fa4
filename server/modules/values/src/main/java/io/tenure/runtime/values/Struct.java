package io.tenure.runtime.values;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.api.WhenAbsent;
import io.tenure.api.spi.ClassFiles;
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

    final boolean hasWhenAbsent;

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
      this.hasWhenAbsent = field.isAnnotationPresent(WhenAbsent.class);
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

  /** False for Kotlin's records too, whose members have defaults. */
  final boolean isJavaRecord;

  /** Whether making an instance runs code of the user's, which might fail or change a member. */
  final boolean runsUserCode;

  /** A record's canonical constructor, or a class's without parameters. Null if it has none. */
  private final Constructor<?> constructor;

  /** Null unless some instances of the class may be told by their identity. */
  final Singletons singletons;

  /** Null unless a static field may hold an instance that would not equal its copy. */
  final CopiedConstants constants;

  final PartialCopies partialCopies = new PartialCopies();

  /** Null unless the class has lazy properties, and its primary constructor can restore it. */
  private final KotlinConstruction kotlin;

  /** Whether a lazy property may hold an argument that no member keeps. */
  private final boolean mayLoseCaptures;

  /** Null until needed. */
  private volatile Defaults defaults;

  private final List<LazyProperty> lazyProperties;

  private volatile ObjectInstantiator<?> allocator;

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
    this.constants = CopiedConstants.of(type);
    this.members =
        stored.stream()
            .map(field -> new Member(nameAmong(stored, field), field))
            .toArray(Member[]::new);
    boolean hasPrimary = KotlinClasses.primaryConstructorOf(type).isPresent();
    this.isJavaRecord = isRecord && !hasPrimary;
    this.mayLoseCaptures = hasPrimary && kotlin == null && !lazyProperties.isEmpty();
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

  List<Field> fields() {
    return Arrays.stream(members).map(member -> member.field).toList();
  }

  /** Whether a plain class's instance is made from these members by code that could change them. */
  boolean passesMembersToConstructor(Object[] values) {
    return kotlin != null || Arrays.asList(values).contains(ABSENT);
  }

  Defaults defaults() {
    if (defaults == null) {
      defaults = new Defaults(this);
    }
    return defaults;
  }

  /** Throws {@link UnfitValue} if a {@link LazyProperty} holds something that a copy would lack. */
  void requireLazyPropertiesFollow(Object value) {
    if (mayLoseCaptures) {
      var _ = newBareObject();
    }
    for (int i = 0; i < lazyProperties.size(); i++) {
      lazyProperties.get(i).requireSameInACopyOf(value);
    }
  }

  /** Makes a plain class's instance. */
  Object newPlainObject(Object[] stored, DeclaredType[] types) {
    Object[] values = withDefaults(stored, types);
    return fill(kotlin != null ? kotlin.newInstance(this, values) : newBareObject(), values);
  }

  private Object newBareObject() {
    Object bare = newInstance();
    for (int i = 0; mayLoseCaptures && i < lazyProperties.size(); i++) {
      lazyProperties.get(i).requireNoCapturesIn(bare);
    }
    return bare;
  }

  /** Gives absent members their values. It returns the same array if there are none. */
  Object[] withDefaults(Object[] stored, DeclaredType[] types) {
    return Arrays.asList(stored).contains(ABSENT) ? defaults().addTo(stored, types) : stored;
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

  /** A copy of an instance or a member, which shares nothing with it. */
  Object copyOf(Object value) {
    return ValueReader.copyOf(value, new DeclaredTypes(type.getClassLoader()).of(Object.class));
  }

  /** Whether a change to one of the values might show in the other. */
  boolean share(Object one, Object other) {
    DeclaredType any = new DeclaredTypes(type.getClassLoader()).of(Object.class);
    try {
      return ValueWriter.referencesIn(Arrays.asList(one, other), any)
          > ValueWriter.referencesIn(one, any) + ValueWriter.referencesIn(other, any);
    } catch (UnfitValue _) {
      return one != null && other != null;
    }
  }

  /**
   * Whether the member would be read as this same value if it were not stored. Only an empty value
   * counts, since any other that a constructor gives may differ the next time.
   */
  boolean isUnset(int index, DeclaredType type, Object value) {
    Member member = members[index];
    return (isJavaRecord && !member.hasWhenAbsent)
        ? Objects.equals(member.ifAbsent, value)
        : isEmpty(value) && defaults().gives(index, type, value);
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
