package io.tenure.runtime.values;

import static io.tenure.runtime.values.UnfitValue.nameOf;

import io.tenure.api.spi.Singletons;
import io.tenure.runtime.values.ClassLayout.Contained;
import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Reads one value as a declared type, which may have changed since the value was written. It
 * accepts only the changes that guess nothing: members that the value lacks, members that the type
 * lacks, and a whole number that moves to another integer type which can hold it. A value with both
 * kinds of member is refused, since one of them may have been renamed or moved.
 *
 * <p>Members that the type lacks are skipped. {@link #droppedMember} then says whether anything of
 * worth was in them.
 */
final class ValueReader {
  private static final byte[] NULL = {Tag.NULL};
  private static final byte[] EMPTY_OPTIONAL = {
    Tag.CONTAINER, (byte) Container.OPTIONAL.id(), 1, Tag.NULL
  };

  private final ByteSource in;

  /** Whether the type is a migration's old one, by which its author says what was stored. */
  private final boolean isMigrating;

  /** The values to which later ones refer, by offset. Null until there is one. */
  private Map<Integer, Object> referenced;

  private final int start;

  /** Null until they are needed. */
  private Notes notes;

  /** The last member, if any, that the value lacked. */
  private String absentMember;

  /** The names of all members that the classes have, and that were not stored. */
  private Set<String> absentNames = Set.of();

  /** The last member, if any, that its class lacked. */
  private String unknownMember;

  /** The last of the unknown members that were not unset, and their number. */
  private String droppedMember;

  private int droppedCount;

  /** The offsets of the bytes of unknown members. Null until there is one. */
  private BitSet skipped;

  /** Whether a known member has referred to a part of an unknown one, which is now being read. */
  private boolean isInSkippedPart;

  ValueReader(ByteSource in) {
    this(in, /* isMigrating= */ false);
  }

  ValueReader(ByteSource in, boolean isMigrating) {
    this.isMigrating = isMigrating;
    this.in = in;
    this.start = in.position();
  }

  /** Writes the value and reads it, without the checks and notes of a value that is stored. */
  static Object copyOf(Object value, DeclaredType declared) {
    var bytes = new ByteSink(ValueCodec.MAX_CONTENTS_BYTES);
    new ValueWriter(bytes).write(value, declared);
    return new ValueReader(new ByteSource(bytes.toByteArray())).read(declared);
  }

  /** A member that was skipped, and would be lost if the value were written back. Else null. */
  String droppedMember() {
    return droppedMember;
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
    Object value =
        (tag & Tag.REFERENCED) == 0 ? readTagged(tag, declared) : readShared(offset, tag, declared);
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
    int offset = in.readCount();
    Object value = referenced == null ? null : referenced.get(offset);
    if (value == null) {
      return readSkipped(offset, declared);
    }
    if (declared.generic.hasGenericTypes()) {
      // It was read as the type of another place, whose elements may differ. Writing checks them.
      new ValueWriter(new ByteSink(ValueCodec.MAX_CONTENTS_BYTES)).write(value, declared);
    }
    return value;
  }

  /** Reads a part to which others refer. One of those may have had it read already. */
  private Object readShared(int offset, int tag, DeclaredType declared) {
    referenced = referenced != null ? referenced : new HashMap<>();
    if (referenced.containsKey(offset)) {
      in.seek(offset);
      ValueSkipper.skip(in);
    } else {
      Object value = readTagged(tag & ~Tag.REFERENCED, declared);
      referenced.put(offset, value);
    }
    return referenced.get(offset);
  }

  /**
   * Reads a part that was first written inside an unknown member. Only that member's type said
   * which class the part has, so this type must have a place for all of it.
   */
  private Object readSkipped(int offset, DeclaredType declared) {
    int position = in.position();
    if (skipped == null || !skipped.get(offset)) {
      throw new UnfitValue("it refers to a part that it does not have");
    }
    boolean wasInSkippedPart = isInSkippedPart;
    isInSkippedPart = true;
    in.seek(offset);
    Object value = read(declared);
    in.seek(position);
    isInSkippedPart = wasInSkippedPart;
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

  @SuppressWarnings("ReferenceEquality")
  private Object readStruct(DeclaredType declared) {
    if (!(declared.layout() instanceof Struct struct)) {
      throw mismatch("a record or a class", declared);
    }
    if (struct.type == Object.class && in.peek() != 0) {
      throw mismatch("a record or a class that is not named", declared);
    }
    DeclaredType[] types = declared.members(struct);
    var values = new Object[types.length];
    Arrays.fill(values, Struct.ABSENT);
    int offset = in.position() - 1;
    int droppedBefore = droppedCount;
    int known = 0;
    for (int count = in.readCount(); count > 0; count--) {
      int index =
          known < types.length && in.skipText(struct.members[known].nameBytes)
              ? known
              : findOrSkip(struct);
      if (index >= 0) {
        values[index] = readMember(struct, index, types[index]);
        known++;
      }
    }
    if (known < types.length) {
      absentMember =
          nameOf(struct.type)
              + "."
              + struct.members[Arrays.asList(values).indexOf(Struct.ABSENT)].name;
      refuseIfRenamed();
      noteAbsentMembers(struct, values);
      // A constant has its added members already, even those that no copy could be given.
      String name = struct.singletons == null ? null : notes().singletonAt(offset);
      if (name != null) {
        Object constant = constantFor(struct, struct.fill(struct.allocate(), values), name);
        if (struct.singletons.nameOf(constant) != null) {
          return constant;
        }
      }
    }
    Object value =
        struct.isRecord ? newRecord(struct, types, values) : newPlainObject(struct, types, values);
    Object restored =
        struct.singletons == null ? value : constantFor(struct, value, notes().singletonAt(offset));
    if (droppedCount > droppedBefore && restored == value) {
      struct.partialCopies.add(value, droppedMember);
    }
    return restored;
  }

  private void noteAbsentMembers(Struct struct, Object[] values) {
    absentNames = absentNames.isEmpty() ? new HashSet<>() : absentNames;
    for (int i = 0; i < values.length; i++) {
      if (Struct.ABSENT.equals(values[i])) {
        absentNames.add(Singletons.memberName(struct.type, struct.members[i].name));
      }
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private Object constantFor(Struct struct, Object copy, String name) {
    Object restored = struct.singletons.restore(copy, name, absentNames);
    if (restored == copy && name != null && struct.singletons.hasOnlyConstants()) {
      throw new UnfitValue(
          "%s has no constant %s with the stored contents; write a migration"
              .formatted(nameOf(struct.type), name));
    }
    return restored;
  }

  private Object readMember(Struct struct, int index, DeclaredType type) {
    try {
      int offset = in.position();
      Object value = read(type);
      if (struct.members[index].meaning != null && value instanceof Number number) {
        requireSameMeaning(number, notes().meaningAt(offset), struct.members[index].meaning);
      }
      return value;
    } catch (UnfitValue e) {
      throw e.within(struct.type, struct.members[index].name);
    }
  }

  /** A number that is not negative is the same whether its type is signed or not. */
  private void requireSameMeaning(Number number, String stored, String declared) {
    boolean mayDiffer =
        number.doubleValue() < 0 || "Duration".equals(stored) || declared.equals("Duration");
    if (stored == null) {
      if (mayDiffer && !declared.isEmpty() && number.doubleValue() != 0 && !isMigrating) {
        throw new UnfitValue(
            "an earlier release did not note whether this number is a %s; write a migration, whose old type says what it is"
                .formatted(declared));
      }
    } else if (mayDiffer && !stored.equals(declared)) {
      throw new UnfitValue(
          "a %s is stored, which does not fit a %s"
              .formatted(
                  stored.isEmpty() ? "number" : stored, declared.isEmpty() ? "number" : declared));
    }
  }

  /** Returns the position of the next member. If the class lacks it, skips it and returns -1. */
  private int findOrSkip(Struct struct) {
    String name = in.readText();
    int index = struct.indexOf(name);
    if (index >= 0) {
      return index;
    } else if (isInSkippedPart) {
      throw new UnfitValue("it is stored, and the class has no such member")
          .within(struct.type, name);
    }
    unknownMember = nameOf(struct.type) + "." + name;
    refuseIfRenamed();
    int offset = in.position();
    // An empty list that another member shares would no longer be shared.
    boolean isShared = in.peek() == Tag.REFERENCE || (in.peek() & Tag.REFERENCED) != 0;
    ValueSkipper.skip(in);
    skipped = skipped != null ? skipped : new BitSet();
    skipped.set(offset, in.position());
    if (isShared || !isUnset(offset, struct)) {
      droppedMember = unknownMember;
      droppedCount++;
    }
    return -1;
  }

  private boolean isUnset(int offset, Struct owner) {
    if (notes().isEmpty()) {
      // Early releases wrote no notes, but a record's null or empty Optional needs none.
      return owner.isRecord && (in.hasAt(offset, NULL) || in.hasAt(offset, EMPTY_OPTIONAL));
    }
    return notes().isUnset(offset) && (isMigrating || isBelieved(notes().writer(), owner));
  }

  /** Earlier releases took some zeros for unset whose members had other defaults. */
  private static boolean isBelieved(Notes.Writer writer, Struct owner) {
    return switch (writer) {
      case ASSUMED_ZEROS -> owner.isJavaRecord;
      case INFERRED_DEFAULTS -> owner.defaults().areImplied();
      case KNEW_DEFAULTS -> true;
    };
  }

  private void refuseIfRenamed() {
    if (unknownMember != null && absentMember != null) {
      throw new UnfitValue(
          "%s is stored, and the class has no such member, while %s is not stored. Was it renamed?"
              .formatted(unknownMember, absentMember));
    }
  }

  private Notes notes() {
    if (notes == null) {
      int position = in.position();
      in.seek(start);
      ValueSkipper.skip(in);
      notes = Notes.read(in);
      in.seek(position);
    }
    return notes;
  }

  /**
   * A record can be made only by its constructor. That may copy a member, or give a default to one
   * that is absent or null, but it must not change what was stored.
   */
  private static Object newRecord(Struct struct, DeclaredType[] types, Object[] values) {
    byte[][] contents = struct.runsUserCode ? new byte[values.length][] : null;
    for (int i = 0; contents != null && i < values.length; i++) {
      if (values[i] != null && !Struct.ABSENT.equals(values[i])) {
        contents[i] = ValueWriter.contentsOf(values[i], types[i]);
      }
    }
    Object record = struct.newInstance(struct.withDefaults(values, types));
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

  /** Kotlin's constructor is given the members themselves, and must leave them as they are. */
  private static Object newPlainObject(Struct struct, DeclaredType[] types, Object[] values) {
    if (!struct.passesMembersToConstructor(values)) {
      return struct.newPlainObject(values, types);
    }
    var contents = new byte[values.length][];
    Arrays.setAll(
        contents,
        i -> Struct.ABSENT.equals(values[i]) ? null : ValueWriter.contentsOf(values[i], types[i]));
    Object object = struct.newPlainObject(values, types);
    for (int i = 0; i < values.length; i++) {
      if (contents[i] != null
          && !Arrays.equals(contents[i], ValueWriter.contentsOf(values[i], types[i]))) {
        throw new UnfitValue("the class's constructor changes it each time that it is read")
            .within(struct.type, struct.members[i].name);
      }
    }
    return object;
  }

  private static UnfitValue mismatch(String stored, DeclaredType declared) {
    return new UnfitValue("%s is stored, which does not fit %s".formatted(stored, declared));
  }
}
