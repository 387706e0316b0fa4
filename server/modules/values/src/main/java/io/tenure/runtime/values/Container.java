package io.tenure.runtime.values;

import java.lang.reflect.Modifier;
import java.util.AbstractMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Hashtable;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.Stack;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.Vector;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The JDK's classes that hold other values. A container comes back with the same elements in the
 * same order, and goes on ordering new ones in the same way. One that was immutable, or a view,
 * comes back as the ordinary mutable class of its kind.
 *
 * <p>A constant's position is its stored id, so add new ones at the end.
 */
@SuppressWarnings({"JdkObsolete", "EnumOrdinal"})
enum Container {
  LIST(ArrayList.class),
  SET(LinkedHashSet.class),
  MAP(LinkedHashMap.class),
  ACCESS_ORDERED_MAP(LinkedHashMap.class),
  TREE_SET(TreeSet.class),
  TREE_MAP(TreeMap.class),
  ENUM_SET(EnumSet.class),
  ENUM_MAP(EnumMap.class),
  LINKED_LIST(LinkedList.class),
  ARRAY_DEQUE(ArrayDeque.class),
  PRIORITY_QUEUE(PriorityQueue.class),
  VECTOR(Vector.class),
  STACK(Stack.class),
  HASHTABLE(Hashtable.class),
  CONCURRENT_MAP(ConcurrentHashMap.class),
  CONCURRENT_SET(ConcurrentHashMap.KeySetView.class),
  SKIP_LIST_MAP(ConcurrentSkipListMap.class),
  SKIP_LIST_SET(ConcurrentSkipListSet.class),
  CONCURRENT_QUEUE(ConcurrentLinkedQueue.class),
  CONCURRENT_DEQUE(ConcurrentLinkedDeque.class),
  COPY_ON_WRITE_LIST(CopyOnWriteArrayList.class),
  COPY_ON_WRITE_SET(CopyOnWriteArraySet.class),
  OPTIONAL(Optional.class),
  ATOMIC_REFERENCE(AtomicReference.class),
  ENTRY(AbstractMap.SimpleEntry.class),
  IMMUTABLE_ENTRY(AbstractMap.SimpleImmutableEntry.class);

  private static final Container[] ALL = values();

  /** The class that comes back. */
  final Class<?> restored;

  /** Whether keys and values alternate among the elements. */
  final boolean holdsPairs;

  final boolean hasComparator;

  /** Whether the container itself decides where an element goes, and so may merge two. */
  final boolean isKeyed;

  Container(Class<?> restored) {
    this.restored = restored;
    this.holdsPairs =
        Map.class.isAssignableFrom(restored) || Map.Entry.class.isAssignableFrom(restored);
    this.hasComparator =
        SortedSet.class.isAssignableFrom(restored)
            || SortedMap.class.isAssignableFrom(restored)
            || restored == PriorityQueue.class;
    this.isKeyed = Map.class.isAssignableFrom(restored) || Set.class.isAssignableFrom(restored);
  }

  int id() {
    return ordinal();
  }

  static Container withId(int id) {
    if (id >= ALL.length) {
      throw new UnfitValue("it was written by a newer version of Tenure");
    }
    return ALL[id];
  }

  /** How a class of the JDK is stored, or null if it is not a container that can be. */
  static Container forClass(Class<?> type) {
    for (Container container : ALL) {
      if (container.restored == type) {
        return container;
      }
    }
    if (type == HashMap.class || type == HashSet.class) {
      return type == HashMap.class ? MAP : SET;
    }
    return Modifier.isPublic(type.getModifiers()) ? null : forHiddenClass(type);
  }

  /** The classes behind List.of, subList, keySet and the like are known by their interfaces. */
  private static Container forHiddenClass(Class<?> type) {
    if (EnumSet.class.isAssignableFrom(type)) {
      return ENUM_SET;
    } else if (SortedSet.class.isAssignableFrom(type)) {
      return TREE_SET;
    } else if (SortedMap.class.isAssignableFrom(type)) {
      return TREE_MAP;
    } else if (Set.class.isAssignableFrom(type)) {
      return SET;
    } else if (Map.class.isAssignableFrom(type)) {
      return MAP;
    } else if (Map.Entry.class.isAssignableFrom(type)) {
      return IMMUTABLE_ENTRY;
    }
    return Collection.class.isAssignableFrom(type) && !Queue.class.isAssignableFrom(type)
        ? LIST
        : null;
  }

  static Comparator<?> comparatorOf(Object container) {
    return switch (container) {
      case SortedSet<?> set -> set.comparator();
      case SortedMap<?, ?> map -> map.comparator();
      default -> ((PriorityQueue<?>) container).comparator();
    };
  }

  /** The elements in order. For a map, each is an entry. */
  static Collection<?> elementsOf(Object container) {
    return switch (container) {
      case Collection<?> collection -> collection;
      case Map<?, ?> map -> map.entrySet();
      case Optional<?> optional -> Collections.singleton(optional.orElse(null));
      case AtomicReference<?> reference -> Collections.singleton(reference.get());
      default -> List.of(container);
    };
  }

  /** A LinkedHashMap does not say whether a lookup reorders it, so this tries one. */
  @SuppressWarnings({"NonApiType", "ReferenceEquality"})
  static <K, V> boolean isAccessOrdered(LinkedHashMap<K, V> map) {
    if (map.size() < 2) {
      @SuppressWarnings("unchecked")
      var probe = (LinkedHashMap<Object, Object>) map.clone();
      probe.put(new Object(), null);
      probe.put(new Object(), null);
      return probe.size() >= 2 && isAccessOrdered(probe);
    }
    Map.Entry<K, V> first = map.firstEntry();
    var _ = map.get(first.getKey());
    boolean moved = map.firstEntry().getKey() != first.getKey();
    if (moved) {
      map.putFirst(first.getKey(), first.getValue());
    }
    return moved;
  }

  /**
   * Makes a container of these elements. If a list is wanted, it is the one given.
   *
   * @param keyType the declared class of the elements or keys, which an EnumSet or EnumMap needs
   */
  @SuppressWarnings({"unchecked", "rawtypes"})
  Object build(List<Object> elements, Comparator<Object> order, Class<?> keyType) {
    return switch (this) {
      case LIST -> elements;
      case SET -> fill(LinkedHashSet.newLinkedHashSet(elements.size()), elements);
      case MAP -> fill(LinkedHashMap.newLinkedHashMap(elements.size() / 2), elements);
      case ACCESS_ORDERED_MAP -> fill(new LinkedHashMap<>(16, 0.75f, true), elements);
      case TREE_SET -> fill(new TreeSet<>(order), elements);
      case TREE_MAP -> fill(new TreeMap<>(order), elements);
      case ENUM_SET -> fill(EnumSet.noneOf((Class) enumOf(keyType, elements)), elements);
      case ENUM_MAP -> fill(new EnumMap(enumOf(keyType, elements)), elements);
      case LINKED_LIST -> new LinkedList<>(elements);
      case ARRAY_DEQUE -> new ArrayDeque<>(elements);
      case PRIORITY_QUEUE -> fill(new PriorityQueue<>(order), elements);
      case VECTOR -> new Vector<>(elements);
      case STACK -> fill(new Stack<>(), elements);
      case HASHTABLE -> fill(new Hashtable<>(), elements);
      case CONCURRENT_MAP -> fill(new ConcurrentHashMap<>(), elements);
      case CONCURRENT_SET -> fill(ConcurrentHashMap.newKeySet(), elements);
      case SKIP_LIST_MAP -> fill(new ConcurrentSkipListMap<>(order), elements);
      case SKIP_LIST_SET -> fill(new ConcurrentSkipListSet<>(order), elements);
      case CONCURRENT_QUEUE -> new ConcurrentLinkedQueue<>(elements);
      case CONCURRENT_DEQUE -> new ConcurrentLinkedDeque<>(elements);
      case COPY_ON_WRITE_LIST -> new CopyOnWriteArrayList<>(elements);
      case COPY_ON_WRITE_SET -> fill(new CopyOnWriteArraySet<>(), elements);
      case OPTIONAL -> Optional.ofNullable(elements.getFirst());
      case ATOMIC_REFERENCE -> new AtomicReference<>(elements.getFirst());
      case ENTRY -> new AbstractMap.SimpleEntry<>(elements.get(0), elements.get(1));
      case IMMUTABLE_ENTRY ->
          new AbstractMap.SimpleImmutableEntry<>(elements.get(0), elements.get(1));
    };
  }

  /** Adds the elements to an empty collection or map, which must keep every one of them. */
  @SuppressWarnings("unchecked")
  private static Object fill(Object container, List<Object> elements) {
    int kept;
    if (container instanceof Map<?, ?> map) {
      for (int i = 0; i < elements.size(); i += 2) {
        ((Map<Object, Object>) map).put(elements.get(i), elements.get(i + 1));
      }
      kept = 2 * map.size();
    } else {
      var collection = (Collection<Object>) container;
      collection.addAll(elements);
      kept = collection.size();
    }
    if (kept != elements.size()) {
      throw new UnfitValue(
          "the %s would not keep its size, because some of its keys or elements count as equal"
              .formatted(UnfitValue.nameOf(container.getClass())));
    }
    return container;
  }

  private static Class<?> enumOf(Class<?> declared, List<Object> elements) {
    if (declared.isEnum()) {
      return declared;
    } else if (!elements.isEmpty() && elements.getFirst() instanceof Enum<?> constant) {
      return constant.getDeclaringClass();
    }
    throw new UnfitValue("an empty EnumSet or EnumMap needs its enum in the declared type");
  }
}
