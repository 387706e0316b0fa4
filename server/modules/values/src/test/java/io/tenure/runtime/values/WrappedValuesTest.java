package io.tenure.runtime.values;

import static java.lang.String.CASE_INSENSITIVE_ORDER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.api.spi.JsonMapping;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DayOfWeek;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.LongNode;
import tools.jackson.databind.node.ObjectNode;

/** Values whose class does not show all that they mean: wrappers, views, patterns and trees. */
@SuppressWarnings({"unchecked", "JdkObsolete"})
class WrappedValuesTest {
  record Pair(Object one, Object other) {}

  private static final DeclaredTypes TYPES = new DeclaredTypes(Pair.class.getClassLoader());

  static Stream<UnaryOperator<Map<String, Integer>>> mapWrappers() {
    return Stream.of(
        Collections::unmodifiableMap,
        Collections::synchronizedMap,
        map -> Collections.checkedMap(map, String.class, Integer.class),
        map -> Collections.unmodifiableSequencedMap((TreeMap<String, Integer>) map),
        map -> Collections.unmodifiableMap(Collections.synchronizedMap(map)));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("mapWrappers")
  void wrappedSortedMap_keepsItsComparator(UnaryOperator<Map<String, Integer>> wrapper) {
    var sorted = new TreeMap<String, Integer>(CASE_INSENSITIVE_ORDER);
    sorted.put("Ada", 1);
    assertThat(inside(wrapper.apply(sorted)).get("ada")).isEqualTo(1);
    assertThat(inside(wrapper.apply(sorted).keySet()).contains("ada")).isTrue();
  }

  static Stream<Collection<Integer>> rankings() {
    Comparator<Integer> best = Comparator.reverseOrder();
    return Stream.of(
        Collections.synchronizedSet(new TreeSet<>(best)),
        Collections.synchronizedCollection(new TreeSet<>(best)),
        Collections.checkedSet(new TreeSet<>(best), Integer.class),
        Collections.newSetFromMap(new TreeMap<>(best)));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("rankings")
  void wrappedSortedSet_goesOnSorting(Collection<Integer> scores) {
    scores.add(10);
    Collection<Integer> copy = inside(scores);
    copy.addAll(List.of(99, 10));
    assertThat(copy).containsExactly(99, 10);
  }

  @Test
  void wrappedAccessOrderedMap_goesOnReordering() {
    var recent = new LinkedHashMap<String, Integer>(4, 1, /* accessOrder= */ true);
    recent.put("a", 1);
    recent.put("b", 2);
    Map<String, Integer> copy = inside(Collections.synchronizedMap(recent));
    assertThat(copy.get("a")).isEqualTo(1);
    assertThat(copy.keySet()).containsExactly("b", "a");
  }

  static Stream<Pair> connected() {
    var list = new ArrayList<String>();
    List<String> locked = Collections.synchronizedList(new ArrayList<>());
    Set<String> fromMap = Collections.newSetFromMap(new HashMap<>());
    return Stream.of(
        new Pair(locked, locked),
        new Pair(fromMap, fromMap),
        new Pair(list, Collections.synchronizedList(list)),
        new Pair(list, Collections.unmodifiableList(list)),
        new Pair(Collections.unmodifiableList(locked), locked));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("connected")
  void membersThatShareACollection_stillDo(Pair pair) {
    Pair copy = copy(pair);
    assertThat(copy.one).isSameAs(copy.other);
  }

  @Test
  void readOnlyWrapperInTwoPlaces_becomesTwoLists() {
    List<String> none = Collections.unmodifiableList(new ArrayList<>());
    Pair copy = copy(new Pair(none, none));
    assertThat(copy.one).isNotSameAs(copy.other);
  }

  static Stream<Pair> unstorable() {
    var map = new TreeMap<>(Map.of("a", 1));
    var concurrent = new ConcurrentHashMap<>(map);
    var list = new ArrayList<>(List.of(1));
    String[] array = {"a"};
    var linked = new LinkedList<>(list);
    var copied = new CopyOnWriteArrayList<>(list);
    var sorted = new TreeSet<>(list);
    var skipping = new ConcurrentSkipListSet<>(list);
    var ordered = new LinkedHashSet<>(list);
    return Stream.of(
        new Pair(list, list.subList(0, 1)),
        new Pair(list.subList(0, 0), list),
        new Pair(list, Collections.unmodifiableList(list).subList(0, 1).reversed()),
        new Pair(linked, linked.subList(0, 1)),
        new Pair(linked, linked.reversed()),
        new Pair(copied, copied.subList(0, 1)),
        new Pair(array, Arrays.asList(array).subList(0, 1)),
        new Pair(sorted, sorted.headSet(5)),
        new Pair(sorted.descendingSet(), sorted),
        new Pair(skipping, skipping.tailSet(0)),
        new Pair(ordered, ordered.reversed()),
        new Pair(map, map.descendingKeySet()),
        new Pair(map, map.headMap("b").values()),
        new Pair(map, map.keySet()),
        new Pair(Collections.unmodifiableCollection(map.values()), map),
        new Pair(map, map.headMap("b")),
        new Pair(concurrent, concurrent.keySet()),
        new Pair(list, list.reversed()),
        new Pair(array, Arrays.asList(array)),
        new Pair(Collections.unmodifiableMap(new IdentityHashMap<>()), null),
        new Pair(Collections.newSetFromMap(new IdentityHashMap<>()), null),
        new Pair(Collections.newSetFromMap(new LinkedHashMap<>(4, 1, true)), null),
        new Pair(Collections.synchronizedMap(new LinkedHashMap<>() {}), null),
        new Pair(Collections.unmodifiableSet(new TreeSet<Integer>((a, b) -> b - a)), null));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("unstorable")
  void viewThatWouldBehaveDifferently_isRefused(Pair pair) {
    assertThatThrownBy(() -> copy(pair)).isInstanceOf(UnfitValue.class);
  }

  @Test
  void everydayViews_areAccepted() {
    var map = new HashMap<>(Map.of("a", 1));
    for (Object view :
        List.of(
            Collections.unmodifiableMap(map),
            Collections.unmodifiableMap(map).entrySet(),
            Collections.unmodifiableSet(new HashSet<>(map.keySet())),
            Collections.emptySortedSet(),
            Collections.nCopies(2, "a"),
            new TreeMap<>(map).headMap("b"),
            Arrays.asList(1, 2).reversed(),
            map.keySet())) {
      assertThat(copy(new Pair(view, new ArrayList<>())).one).isEqualTo(view);
    }
  }

  @Test
  void viewsOfWhatTheValueDoesNotHold_areAccepted() {
    var list = new ArrayList<>(List.of(1, 1));
    var sorted = new TreeSet<>(Set.of(1, 2));
    for (Pair pair :
        List.of(
            new Pair(new ArrayList<>(list), list.subList(0, 1)),
            new Pair(list.subList(0, 1), list.subList(1, 2)),
            new Pair(sorted.headSet(2), sorted.tailSet(2)),
            new Pair(sorted, new TreeSet<>(sorted)),
            new Pair(EnumSet.allOf(DayOfWeek.class), ConcurrentHashMap.newKeySet()),
            new Pair(sorted, Collections.unmodifiableSet(sorted)))) {
      assertThat(copy(pair)).isEqualTo(pair);
    }
  }

  @Test
  void nodeThatTwoPlacesShare_isStillShared() {
    ObjectNode tree = JsonMapping.VALUES.createObjectNode().put("count", 5L);
    ArrayNode items = tree.putObject("order").putArray("items").add(1.5).addNull();
    for (Pair pair : List.of(new Pair(tree, items), new Pair(items, tree))) {
      Pair copy = copy(pair);
      assertThat(copy).isEqualTo(pair);
      var whole = (JsonNode) (copy.one instanceof ObjectNode ? copy.one : copy.other);
      assertThat((Object) whole.at("/order/items"))
          .isSameAs(whole.equals(copy.one) ? copy.other : copy.one);
    }
    JsonNode twice = copy(tree.set("again", items));
    assertThat((Object) twice.get("again")).isSameAs(twice.at("/order/items"));
  }

  @Test
  void pattern_hasTheFlagsThatItWasGiven() {
    assertThat(inside(Pattern.compile("ADMIN-(?i)[a-z]+")).matcher("admin-eve").matches())
        .isFalse();
    assertThat(inside(Pattern.compile("a(?-i)b", Pattern.CASE_INSENSITIVE)).matcher("Ab").matches())
        .isTrue();
  }

  @Test
  void jsonTree_keepsTheKindOfEachNumber() {
    JsonNode tree =
        JsonMapping.VALUES
            .createArrayNode()
            .add(5L)
            .add((short) 5)
            .add(1.5)
            .add(0.1f)
            .add(-0.0)
            .add(BigInteger.ONE)
            .add(BigDecimal.TEN)
            .add(JsonMapping.VALUES.createObjectNode().put("t", "x").put("b", true).putNull("n"));
    assertThat((Object) inside(tree)).isEqualTo(tree);
    assertThat((Object) copy(LongNode.valueOf(5))).isEqualTo(LongNode.valueOf(5));
  }

  private static <T> T inside(T value) {
    return (T) copy(new Pair(value, null)).one;
  }

  private static <T> T copy(T value) {
    var codec = new ValueCodec(TYPES, value.getClass());
    return (T) codec.decode(codec.encode(value, ValueCodec.FIRST_VERSION));
  }
}
