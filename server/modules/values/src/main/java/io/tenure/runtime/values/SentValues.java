package io.tenure.runtime.values;

import static io.tenure.runtime.values.UnfitValue.nameOf;

import com.google.protobuf.ByteString;
import io.tenure.api.Json;
import io.tenure.api.spi.GetterMarks;
import io.tenure.api.spi.KotlinClasses;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.function.Function;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/**
 * Values that travel between objects as JSON, and become Java values again. The reader refuses a
 * member that its type has no place for. But JSON shows no trace of a comparator, nor of a subclass
 * that adds no member, and a class's own code may change what is written or read. So the writer has
 * to look for those. Any thread may use this.
 */
public final class SentValues {
  /**
   * Ends a call's result that holds one of the {@link PartialCopies}, so that the caller does not
   * store it either. It is white space, which means nothing to any other reader.
   */
  public static final ByteString END_OF_PARTIAL_RESULT =
      ByteString.copyFromUtf8(" " + GetterMarks.END);

  private final DeclaredTypes types = new DeclaredTypes(/* loader= */ null);

  /**
   * Reads the whole of a value. As in a stored one, a member that has been added may be absent.
   *
   * @throws UnfitValue if the type would change or lose any part of it
   */
  public static Object read(ByteString json, Type type) {
    return StoredJson.readSent(json.toStringUtf8(), type);
  }

  /**
   * Checks a value that is to be read as this type.
   *
   * @param json is asked only if the value has a part that might be lost or changed
   * @throws UnfitValue if the reader would get another value, and not notice
   */
  public void checkArrival(Object value, Type type, Supplier<ByteString> json) {
    var traits = new Traits(value, types.of(type));
    Set<String> lost = traits.found;
    if (lost.isEmpty() && !traits.mayBeChanged) {
      return;
    }
    Object copy;
    try {
      copy = read(json.get(), type);
    } catch (UnfitValue _) {
      // The reader will refuse it too.
      return;
    }
    lost.removeAll(new Traits(copy, types.of(type)).found);
    if (!lost.isEmpty()) {
      throw new UnfitValue("JSON cannot show that it has " + lost.iterator().next());
    } else if (SentContents.differ(value, copy, types.of(type))) {
      throw new UnfitValue(
          "its JSON is read as another value. Does a getter, a setter, a constructor or an enum's"
              + " toString change it?");
    }
  }

  /**
   * Reads a call's result. If the callee had read a part of it without a stored member, nothing
   * says which, so every part counts as partial.
   *
   * @throws UnfitValue if such a part may have become plain JSON, which cannot be followed
   */
  public Object readResult(ByteString json, Type type) {
    Object result = read(json, type);
    if (json.endsWith(END_OF_PARTIAL_RESULT)) {
      var traits = new Traits(result, types.of(type));
      if (traits.hasPlainJson) {
        throw UnfitValue.forAnotherJar(
            "it lacks a member that another jar has stored, so it cannot be a Json or an Object");
      }
      for (Object part : traits.visited) {
        if (ClassLayout.of(part.getClass()) instanceof Struct struct
            && (struct.singletons == null || !struct.singletons.include(part))) {
          struct.partialCopies.add(part, "a member");
        }
      }
    }
    return result;
  }

  /**
   * Checks one part of a value that is being sent, but not the parts within it. Returns whether it
   * is one of the {@link PartialCopies}.
   *
   * @throws UnfitValue if it is and may not be, or if it would lose a lazy property
   */
  public static boolean checkPart(Object part, boolean mayBePartial) {
    if (!(ClassLayout.of(part.getClass()) instanceof Struct struct)) {
      return false;
    }
    if (!mayBePartial) {
      struct.partialCopies.requireWhole(part);
    }
    struct.requireLazyPropertiesFollow(part);
    return struct.partialCopies.memberLackedBy(part) != null;
  }

  /** Checks a value whose reader's type is not known, as if each element had its own class. */
  public void checkArrivalAsItself(Object value, Function<Object, ByteString> encoder) {
    // Encoding comes first, because it refuses a value that contains itself.
    if (value != null && !Scalars.CLASSES.contains(value.getClass())) {
      var _ = encoder.apply(value);
      checkElements(value, encoder);
    }
  }

  private void checkElements(Object value, Function<Object, ByteString> encoder) {
    switch (value) {
      case null -> {}
      case Object[] elements -> checkElements(Arrays.asList(elements), encoder);
      case Optional<?> optional -> checkElements(optional.orElse(null), encoder);
      case Collection<?> elements -> {
        checkArrival(value, Collection.class, () -> encoder.apply(value));
        elements.forEach(element -> checkElements(element, encoder));
      }
      case Map<?, ?> map -> {
        checkArrival(value, Map.class, () -> encoder.apply(value));
        map.values().forEach(element -> checkElements(element, encoder));
      }
      default -> checkArrival(value, value.getClass(), () -> encoder.apply(value));
    }
  }

  /** What a value has that its declared type does not imply. */
  private static final class Traits {
    final Set<String> found = new LinkedHashSet<>();

    /** Whether some part of it is more than a scalar or a container. */
    boolean mayBeChanged;

    /** Whether some part is JSON that no record or class was made of. */
    boolean hasPlainJson;

    private final Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>(4));

    Traits(Object value, DeclaredType declared) {
      visit(value, declared);
    }

    /** A place of type Object asks for JSON's own kinds of value, and gets them. */
    private void visit(Object value, DeclaredType declared) {
      hasPlainJson |=
          value instanceof Json
              || value instanceof JsonNode
              || (declared.boxed == Object.class
                  && (value instanceof Map || value instanceof Collection));
      if (value != null && value.getClass() == Object.class) {
        found.add("a bare Object, which is nothing but its identity");
      }
      // A method that is called by its name may be given a stand-in, such as a map for a record.
      if (declared.boxed == Object.class || !declared.boxed.isInstance(value)) {
        return;
      }
      mayBeChanged |= !ClassLayout.isOfJdk(declared.boxed) && declared.boxed != Json.class;
      switch (value) {
        case Collection<?> elements -> {
          noteOrder(value, declared);
          elements.forEach(element -> visit(element, declared.element(0)));
        }
        case Map<?, ?> map -> {
          noteOrder(value, declared);
          if (KotlinClasses.isMapWithDefault(map.getClass())) {
            found.add("a map made by withDefault");
          }
          map.entrySet().forEach(entry -> visitEntry(entry, declared));
        }
        case Map.Entry<?, ?> entry -> visitEntry(entry, declared);
        case Object[] elements ->
            Arrays.stream(elements).forEach(element -> visit(element, declared.element(0)));
        case Optional<?> optional -> visit(optional.orElse(null), declared.element(0));
        case Enum<?> _ -> mayBeChanged = true;
        default -> {
          mayBeChanged |=
              ClassLayout.of(value.getClass()) instanceof ClassLayout.Converted
                  ? !(value instanceof Json)
                  : !ClassLayout.isOfJdk(value.getClass());
          if (!ClassLayout.isOfJdk(value.getClass()) && visited.add(value)) {
            visitUserClass(value, declared);
          }
        }
      }
    }

    private void visitEntry(Map.Entry<?, ?> entry, DeclaredType declared) {
      visit(entry.getKey(), declared.element(0));
      visit(entry.getValue(), declared.element(1));
    }

    private void visitUserClass(Object value, DeclaredType declared) {
      Class<?> actual = value.getClass();
      ClassLayout layout = ClassLayout.of(actual);
      boolean isSubclass = actual != declared.boxed && !(layout instanceof ClassLayout.Converted);
      if (isSubclass) {
        found.add("a %s in place of a %s".formatted(nameOf(actual), declared));
      }
      if (layout instanceof Struct struct) {
        String constant = struct.singletons == null ? null : struct.singletons.nameOf(value);
        if (constant != null && struct.singletons.areComparedByIdentity()) {
          found.add("the constant %s.%s".formatted(nameOf(actual), constant));
        }
        DeclaredType[] members =
            (isSubclass ? declared.narrowedTo(actual) : declared).members(struct);
        for (int i = 0; i < members.length; i++) {
          if (!struct.members[i].isLock && !IgnoredMembers.has(actual, struct.members[i].name)) {
            visit(struct.members[i].get(value), members[i]);
          }
        }
      }
    }

    /** The reverse of the natural order finds the same keys, so only a sorted copy needs it. */
    private void noteOrder(Object wrapper, DeclaredType declared) {
      Object container = Wrapped.of(wrapper).collection();
      Comparator<?> order = sorts(container.getClass()) ? Container.comparatorOf(container) : null;
      if (order != null
          && !order.equals(Comparator.naturalOrder())
          && (!order.equals(Comparator.reverseOrder()) || sorts(declared.boxed))) {
        found.add("a %s with a comparator".formatted(declared));
      }
      if (container instanceof PriorityQueue && Queue.class.isAssignableFrom(declared.boxed)) {
        found.add("a PriorityQueue in place of a %s".formatted(declared));
      }
    }

    private static boolean sorts(Class<?> type) {
      return SortedSet.class.isAssignableFrom(type)
          || SortedMap.class.isAssignableFrom(type)
          || PriorityQueue.class.isAssignableFrom(type);
    }
  }
}
