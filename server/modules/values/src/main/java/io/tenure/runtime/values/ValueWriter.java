package io.tenure.runtime.values;

import static io.tenure.runtime.values.UnfitValue.nameOf;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.runtime.values.ClassLayout.ArrayOf;
import io.tenure.runtime.values.ClassLayout.Constants;
import io.tenure.runtime.values.ClassLayout.Contained;
import io.tenure.runtime.values.ClassLayout.Converted;
import io.tenure.runtime.values.ClassLayout.Unstorable;
import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/**
 * Writes one value, going by the class that each part of it really has.
 *
 * <p>Where the user's code has a say in what comes back (a constructor, {@code equals}, a
 * comparator), writing alone cannot tell whether the value is safe. {@link #needsReadBack} then
 * asks the caller to try reading it.
 */
final class ValueWriter {
  /** Reading takes about a kilobyte of stack for each level, so this leaves a wide margin. */
  static final int MAX_DEPTH = 500;

  /** Marks an object whose members are still being written. */
  private static final int IN_PROGRESS = -1;

  private final ByteSink out;

  /** If true, only the contents count: not a container's class, nor the order in a set or map. */
  private final boolean contentsOnly;

  /** Where each mutable object was written. Null until there is one. */
  private IdentityHashMap<Object, Integer> offsets;

  private int references;

  /** Null until there is one. */
  private Views views;

  /** The parts for which a read-only wrapper is written as the part itself, and not as a copy. */
  private Set<Object> wrappedParts = Set.of();

  /** False if the bytes are written only to check or to compare a value. */
  private boolean isStoring;

  private boolean hasTrees;

  /** Whether JSON trees are written node by node, so that a node can be pointed to. */
  private boolean splitsTrees;

  /** Null until there is one. */
  private Notes notes;

  /** What the latest member that is a lock holds. Null until there is one. */
  private Object lastLock;

  private int depth;
  private boolean needsReadBack;
  private boolean hasUndeclaredClass;

  ValueWriter(ByteSink out) {
    this(out, false, 0);
  }

  private ValueWriter(ByteSink out, boolean contentsOnly, int depth) {
    this.out = out;
    this.contentsOnly = contentsOnly;
    this.depth = depth;
  }

  /** Bytes that are equal for two values exactly if they have the same contents. */
  static byte[] contentsOf(Object value, DeclaredType declared) {
    var sink = new ByteSink(ValueCodec.MAX_CONTENTS_BYTES);
    new ValueWriter(sink, true, 0).write(value, declared);
    return sink.toByteArray();
  }

  /** How often the value, as it would be stored, refers to a part that it has already. */
  static int referencesIn(Object value, DeclaredType declared) {
    var writer = new ValueWriter(new ByteSink(ValueCodec.MAX_CONTENTS_BYTES));
    writer.writeWhole(value, declared);
    return writer.references;
  }

  boolean needsReadBack() {
    return needsReadBack;
  }

  /** Whether some part has a class that is neither the declared one nor one of its variants. */
  boolean hasUndeclaredClass() {
    return hasUndeclaredClass;
  }

  /** Writes a value that is not a part of another. */
  void writeWhole(Object value, DeclaredType declared) {
    isStoring = true;
    int start = out.size();
    write(value, declared);
    if (views != null && offsets != null) {
      wrappedParts = views.wrappedAmong(offsets.keySet());
    }
    splitsTrees = hasTrees && JsonTrees.shareANode(offsets.keySet());
    if (splitsTrees || !wrappedParts.isEmpty()) {
      out.truncate(start);
      offsets = null;
      notes = null;
      write(value, declared);
    }
    if (notes != null) {
      notes.write(out);
    }
  }

  void write(Object value, DeclaredType declared) {
    if (value == null) {
      out.writeByte(Tag.NULL);
      return;
    }
    if (!declared.boxed.isInstance(value)) {
      throw new UnfitValue("a %s is not a %s".formatted(nameOf(value.getClass()), declared));
    }
    if (Scalars.write(value, out)) {
      return;
    }
    if (++depth > MAX_DEPTH) {
      throw new UnfitValue("the %s is nested more than %d deep".formatted(declared, MAX_DEPTH));
    }
    Class<?> actual = value.getClass();
    ClassLayout layout = actual == declared.boxed ? declared.layout() : ClassLayout.of(actual);
    if (contentsOnly) {
      writeComposite(value, layout, declared);
    } else if (layout instanceof Contained contained && contained.mayBeView()) {
      writeView(Wrapped.of(value), declared);
    } else {
      writeOnce(value, layout, declared);
    }
    depth--;
  }

  private void writeView(Wrapped view, DeclaredType declared) {
    views().add(view);
    Object collection = view.collection();
    ClassLayout layout = ClassLayout.of(collection.getClass());
    if (view.isReadOnly() && (wrappedParts.isEmpty() || !wrappedParts.contains(collection))) {
      writeComposite(collection, layout, declared);
    } else {
      writeOnce(collection, layout, declared);
    }
  }

  private Views views() {
    views = views != null ? views : new Views();
    return views;
  }

  /** A mutable object that has been written before is only pointed to. */
  private void writeOnce(Object value, ClassLayout layout, DeclaredType declared) {
    if (!hasIdentity(layout)) {
      writeComposite(value, layout, declared);
    } else if (!writeReference(value)) {
      refuseBareObject(value);
      int offset = out.size();
      writeComposite(value, layout, declared);
      offsets.put(value, offset);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void refuseBareObject(Object value) {
    if (value.getClass() == Object.class && isStoring && value != lastLock) {
      throw new UnfitValue(
          "a bare Object is nothing but its identity; use an enum as a marker, and give a lock a private field and a new Object() of its own");
    }
  }

  /** Whether a change through one reference to such a value would show through another. */
  private static boolean hasIdentity(ClassLayout layout) {
    return switch (layout) {
      case Struct struct -> !struct.isRecord;
      case Converted converted -> converted.conversion().isMutable();
      case Contained contained -> contained.hasIdentity();
      default -> layout instanceof ArrayOf;
    };
  }

  /** Points to the object if it has been written before, and says whether it has. */
  private boolean writeReference(Object value) {
    offsets = offsets != null ? offsets : new IdentityHashMap<>(4);
    Integer offset = offsets.putIfAbsent(value, IN_PROGRESS);
    if (offset == null) {
      return false;
    } else if (offset == IN_PROGRESS) {
      throw new UnfitValue("the " + nameOf(value.getClass()) + " contains itself");
    }
    out.setBits(offset, Tag.REFERENCED);
    references++;
    out.writeByte(Tag.REFERENCE);
    out.writeUnsigned(offset);
    needsReadBack = true;
    return true;
  }

  private void writeComposite(Object value, ClassLayout layout, DeclaredType declared) {
    switch (layout) {
      case Struct struct -> writeStruct(value, struct, nameSubtype(struct.type, declared));
      case Contained contained -> writeContainer(value, contained, declared);
      case Converted(Conversion<?, ?> conversion) -> {
        out.writeByte(Tag.CONVERTED);
        out.writeByte(conversion.id());
        write(simplified(value, conversion), declared.any());
      }
      case Constants(Class<?> enumClass) -> {
        nameSubtype(enumClass, declared);
        out.writeByte(Tag.ENUM);
        out.writeBytes(((Enum<?>) value).name().getBytes(UTF_8));
      }
      case ArrayOf _ -> writeArray(value, declared);
      case Unstorable(String reason) -> throw new UnfitValue(reason);
      case ClassLayout.Scalar _ -> throw new AssertionError("scalars are written already");
    }
  }

  private Object simplified(Object value, Conversion<?, ?> conversion) {
    if (value instanceof JsonNode tree && tree.isContainer()) {
      hasTrees = true;
      if (splitsTrees) {
        return JsonTrees.split(tree);
      }
    }
    return conversion.toSimple(value);
  }

  /** Names the value's class unless it is the declared one, and returns it as a type. */
  private DeclaredType nameSubtype(Class<?> actual, DeclaredType declared) {
    if (actual == declared.boxed) {
      return declared;
    }
    DeclaredType.Subtype subtype = declared.subtype(actual);
    hasUndeclaredClass |= !subtype.isVariant();
    out.writeByte(Tag.SUBTYPE);
    out.writeBytes(subtype.name().getBytes(UTF_8));
    return subtype.type();
  }

  private void writeStruct(Object value, Struct struct, DeclaredType type) {
    needsReadBack |= struct.runsUserCode;
    DeclaredType[] memberTypes = type.members(struct);
    if (isStoring) {
      struct.partialCopies.requireWhole(value);
      struct.requireLazyPropertiesFollow(value);
      noteSingleton(value, struct);
      if (struct.constants != null) {
        struct.constants.requireEqualCopy(value, type);
      }
    }
    out.writeByte(Tag.STRUCT);
    out.writeUnsigned(memberTypes.length);
    for (int i = 0; i < memberTypes.length; i++) {
      Struct.Member member = struct.members[i];
      out.writeBytes(member.nameBytes);
      try {
        Object part = member.get(value);
        if (isStoring && struct.isUnset(i, memberTypes[i], part)) {
          notes().addUnset(out.size());
        }
        if (isStoring && part instanceof Number) {
          notes().addMeaning(out.size(), member.meaning == null ? "" : member.meaning);
        }
        if (member.isLock) {
          lastLock = part;
        }
        write(part, memberTypes[i]);
      } catch (UnfitValue e) {
        throw e.within(struct.type, member.name);
      }
    }
  }

  private void noteSingleton(Object value, Struct struct) {
    if (struct.singletons == null) {
      return;
    } else if (struct.singletons.isMutableSingleton(value)) {
      throw new UnfitValue(
          nameOf(struct.type)
              + " is a singleton that can change, so it could not come back as itself");
    }
    String name = struct.singletons.nameOf(value);
    if (name != null) {
      notes().addSingleton(out.size(), name);
    }
  }

  private Notes notes() {
    notes = notes != null ? notes : new Notes();
    return notes;
  }

  private void writeArray(Object array, DeclaredType declared) {
    if (array instanceof byte[] bytes) {
      out.writeByte(Tag.BYTES);
      out.writeBytes(bytes);
      return;
    }
    DeclaredType elementType = nameSubtype(array.getClass(), declared).element(0);
    int length = Array.getLength(array);
    out.writeByte(Tag.ARRAY);
    out.writeUnsigned(length);
    for (int i = 0; i < length; i++) {
      write(Array.get(array, i), elementType);
    }
  }

  private void writeContainer(Object value, Contained layout, DeclaredType declared) {
    Container container = layout.container();
    Collection<?> elements = Container.elementsOf(value);
    if (contentsOnly) {
      writeContents(elements, container, declared);
      return;
    }
    if (Backing.isSetOnMap(value)) {
      views().addSortedSet(value);
    }
    DeclaredType type =
        layout.subclass() == null ? declared : nameSubtype(value.getClass(), declared);
    if (value instanceof LinkedHashMap<?, ?> map && Container.isAccessOrdered(map)) {
      container = Container.ACCESS_ORDERED_MAP;
    }
    needsReadBack |= layout.subclass() != null || container != Container.LIST;
    out.writeByte(Tag.CONTAINER);
    out.writeByte(container.id());
    if (container.hasComparator) {
      write(Container.comparatorOf(value), type.any());
    }
    int remaining = elements.size();
    out.writeUnsigned(remaining);
    for (Object element : elements) {
      writeElement(element, container, type);
      remaining--;
    }
    if (remaining != 0) {
      throw new UnfitValue("the " + nameOf(value.getClass()) + " changed while it was written");
    }
  }

  private void writeContents(Collection<?> elements, Container container, DeclaredType type) {
    List<byte[]> parts = new ArrayList<>();
    for (Object element : elements) {
      var sink = new ByteSink(ValueCodec.MAX_CONTENTS_BYTES);
      new ValueWriter(sink, true, depth).writeElement(element, container, type);
      parts.add(sink.toByteArray());
    }
    if (container.isKeyed) {
      parts.sort(Arrays::compare);
    }
    out.writeByte(Tag.CONTAINER);
    out.writeUnsigned(parts.size());
    parts.forEach(out::writeBytes);
  }

  private void writeElement(Object element, Container container, DeclaredType type) {
    if (container.holdsPairs) {
      var entry = (Map.Entry<?, ?>) element;
      write(entry.getKey(), type.element(0));
      write(entry.getValue(), type.element(1));
    } else {
      write(element, type.element(0));
    }
  }
}
