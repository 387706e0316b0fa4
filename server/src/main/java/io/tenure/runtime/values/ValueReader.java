package io.tenure.runtime.values;

import static io.tenure.runtime.values.UnfitValue.nameOf;

import io.tenure.runtime.values.ClassLayout.Contained;
import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Reads one value as a declared type, which may have changed since the value was written. It
 * accepts only the changes that lose nothing and guess nothing: a member that was added, and a
 * whole number that moves to another integer type which can hold it.
 */
final class ValueReader {
  /** Stands for a member that the stored value lacks. */
  private enum Member {
    ABSENT
  }

  private final ByteSource in;

  /** The values to which later ones refer, by offset. Null until there is one. */
  private Map<Integer, Object> referenced;

  ValueReader(ByteSource in) {
    this.in = in;
  }

  Object read(DeclaredType declared) {
    int offset = in.position();
    int tag = in.readByte();
    if (tag == Tag.NULL) {
      if (declared.generic.isPrimitive()) {
        throw mismatch("null", declared);
      }
      return null;
    }
    Object value = readTagged(tag & ~Tag.REFERENCED, declared);
    if ((tag & Tag.REFERENCED) != 0) {
      referenced = referenced != null ? referenced : new HashMap<>();
      referenced.put(offset, value);
    }
    if (declared.boxed.isInstance(value)) {
      return value;
    }
    Object converted = Scalars.convertWhole(value, declared.boxed);
    if (converted == null) {
      throw mismatch("a value of type " + nameOf(value.getClass()), declared);
    }
    return converted;
  }

  private Object readTagged(int tag, DeclaredType declared) {
    return switch (tag) {
      case Tag.STRUCT -> readStruct(declared);
      case Tag.CONTAINER -> readContainer(declared);
      case Tag.CONVERTED -> Conversions.withId(in.readByte()).fromSimple(read(declared.any()));
      case Tag.ENUM -> readConstant(declared);
      case Tag.BYTES -> in.readBytes();
      case Tag.ARRAY -> readArray(declared);
      case Tag.SUBTYPE -> read(declared.subtypeNamed(in.readText()));
      case Tag.REFERENCE -> readReference(declared);
      default -> Scalars.read(tag, in);
    };
  }

  private Object readReference(DeclaredType declared) {
    Object value = referenced.get(in.readCount());
    if (declared.generic.hasGenericTypes()) {
      // It was read as the type of another place, whose elements may differ. Writing checks them.
      new ValueWriter(new ByteSink(ValueCodec.MAX_CONTENTS_BYTES)).write(value, declared);
    }
    return value;
  }

  private Object readConstant(DeclaredType declared) {
    if (!declared.boxed.isEnum()) {
      throw mismatch("an enum constant", declared);
    }
    String name = in.readText();
    Object constant = declared.constantNamed(name);
    if (constant == null) {
      throw new UnfitValue(
          "%s.%s is stored, and there is no such constant".formatted(declared, name));
    }
    return constant;
  }

  private Object readArray(DeclaredType declared) {
    if (!declared.boxed.isArray()) {
      throw mismatch("an array", declared);
    }
    int length = in.readCount();
    Object array = Array.newInstance(declared.boxed.getComponentType(), length);
    for (int i = 0; i < length; i++) {
      Array.set(array, i, read(declared.element(0)));
    }
    return array;
  }

  @SuppressWarnings("unchecked") // Only a comparator is written in that place.
  private Object readContainer(DeclaredType declared) {
    Container container = Container.withId(in.readByte());
    Contained subclass =
        declared.layout() instanceof Contained layout && layout.subclass() != null ? layout : null;
    if (subclass == null && !declared.boxed.isAssignableFrom(container.restored)) {
      throw mismatch("a value of type " + nameOf(container.restored), declared);
    }
    var order = container.hasComparator ? (Comparator<Object>) read(declared.any()) : null;
    int count = in.readCount();
    var elements = new ArrayList<>(container.holdsPairs ? 2 * count : count);
    for (int i = 0; i < count; i++) {
      elements.add(read(declared.element(0)));
      if (container.holdsPairs) {
        elements.add(read(declared.element(1)));
      }
    }
    try {
      return subclass == null
          ? container.build(elements, order, declared.element(0).boxed)
          : SubclassFiller.fill(newSubclass(subclass, container, order, declared), elements);
    } catch (ClassCastException | NullPointerException e) {
      throw new UnfitValue("the " + nameOf(container.restored) + " cannot take its elements", e);
    }
  }

  /**
   * The user's constructor decides how the container orders, and must agree with what is stored.
   */
  private static Object newSubclass(
      Contained layout, Container stored, Comparator<Object> order, DeclaredType declared) {
    Object empty = Struct.construct(layout.subclass());
    Container made =
        empty instanceof LinkedHashMap<?, ?> map && Container.isAccessOrdered(map)
            ? Container.ACCESS_ORDERED_MAP
            : layout.container();
    if (made != stored
        || (made.hasComparator && !Objects.equals(order, Container.comparatorOf(empty)))) {
      throw new UnfitValue("a new " + declared + " does not order its elements as the stored one");
    }
    return empty;
  }

  private Object readStruct(DeclaredType declared) {
    if (!(declared.layout() instanceof Struct struct)) {
      throw mismatch("a record or a class", declared);
    }
    DeclaredType[] types = declared.members(struct);
    var values = new Object[types.length];
    Arrays.fill(values, Member.ABSENT);
    int count = in.readCount();
    for (int i = 0; i < count; i++) {
      int index =
          i < types.length && in.skipText(struct.members[i].nameBytes) ? i : indexOf(struct);
      try {
        values[index] = read(types[index]);
      } catch (UnfitValue e) {
        throw e.within(struct.type, struct.members[index].name);
      }
    }
    return struct.isRecord ? newRecord(struct, types, values) : newPlainObject(struct, values);
  }

  private int indexOf(Struct struct) {
    String name = in.readText();
    int index = struct.indexOf(name);
    if (index < 0) {
      throw new UnfitValue("it is stored, and the class has no such member")
          .within(struct.type, name);
    }
    return index;
  }

  /** A field that is not stored keeps what the constructor gave it. */
  private static Object newPlainObject(Struct struct, Object[] values) {
    Object object = struct.newInstance();
    for (int i = 0; i < values.length; i++) {
      if (values[i] != Member.ABSENT) {
        struct.members[i].set(object, values[i]);
      }
    }
    return object;
  }

  /**
   * A record can be made only by its constructor. That may copy a member, or give a default to one
   * that is absent or null, but it must not change what was stored.
   */
  private static Object newRecord(Struct struct, DeclaredType[] types, Object[] values) {
    byte[][] contents = struct.runsUserCode ? new byte[values.length][] : null;
    for (int i = 0; i < values.length; i++) {
      if (values[i] == Member.ABSENT) {
        values[i] = defaultOf(types[i].generic.getRawClass());
      } else if (contents != null && values[i] != null) {
        contents[i] = ValueWriter.contentsOf(values[i], types[i]);
      }
    }
    Object record = struct.newInstance(values);
    for (int i = 0; contents != null && i < values.length; i++) {
      Struct.Member member = struct.members[i];
      if (contents[i] != null
          && !Arrays.equals(contents[i], ValueWriter.contentsOf(member.get(record), types[i]))) {
        throw new UnfitValue("the record's constructor changes it each time that it is read")
            .within(struct.type, member.name);
      }
    }
    return record;
  }

  private static Object defaultOf(Class<?> type) {
    if (type.isPrimitive()) {
      return Array.get(Array.newInstance(type, 1), 0);
    }
    return type == Optional.class ? Optional.empty() : null;
  }

  private static UnfitValue mismatch(String stored, DeclaredType declared) {
    return new UnfitValue("%s is stored, which does not fit %s".formatted(stored, declared));
  }
}
