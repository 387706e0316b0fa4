package io.tenure.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.google.protobuf.ByteString;
import io.tenure.api.Json;
import io.tenure.api.spi.JsonMapping;
import io.tenure.runtime.binding.JsonEncoder;
import io.tenure.runtime.values.DeclaredTypes;
import io.tenure.runtime.values.SentValues;
import io.tenure.runtime.values.ValueCodec;
import java.io.Serializable;
import java.time.LocalDate;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Classes of many shapes go by every {@link Route}, and arrive whole or are refused. */
@SuppressWarnings({"UnusedVariable", "UnusedMethod", "EffectivelyPrivate"})
class ValueShapesTest {
  record Order(List<Integer> prices, Set<String> tags) {
    public double getTotal() {
      return prices.stream().mapToInt(price -> price).sum();
    }

    public Set<String> getLabels() {
      return Set.copyOf(tags);
    }

    public Delay getDelay() {
      return new Delay(7000);
    }

    public String getNothing() {
      return null;
    }

    @JsonFormat(pattern = "dd.MM.yyyy")
    public LocalDate getDay() {
      return LocalDate.EPOCH;
    }
  }

  record Delay(@JsonAlias("seconds") long millis) {
    public long getSeconds() {
      return millis / 1000;
    }
  }

  static final class Counts {
    @JsonAnyGetter @JsonAnySetter final Map<String, Integer> all = new TreeMap<>();

    public int getTotal() {
      return all.values().stream().mapToInt(count -> count).sum();
    }
  }

  static final class Task {
    private final boolean isUrgent;

    public Task(boolean isUrgent) {
      this.isUrgent = isUrgent;
    }

    public boolean isUrgent() {
      return isUrgent;
    }
  }

  static final class Lamp {
    private boolean isOn = true;

    public boolean isOn() {
      return isOn;
    }

    public void setOn(boolean on) {
      isOn = on;
    }
  }

  record Tree(List<Tree> children, Map<String, Integer> more) {
    public int getSize() {
      return children.size();
    }
  }

  record Flat(String id, @JsonUnwrapped Tree tree) {}

  record Prefixed(String id, @JsonUnwrapped(prefix = "t_") Tree tree) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
  @JsonSubTypes(@JsonSubTypes.Type(Circle.class))
  interface Figure {}

  @JsonPropertyOrder({"area", "radius"})
  record Circle(int radius) implements Figure {
    public int getArea() {
      return 3 * radius * radius;
    }
  }

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Point(int x, int y) {}

  sealed interface Door {}

  record Ajar(int degrees) implements Door {
    public boolean isWide() {
      return degrees > 45;
    }
  }

  static final class Locked implements Door {
    static final Locked INSTANCE = new Locked();

    private Locked() {}
  }

  static final class Stuck implements Door {
    private Stuck() {}

    private static final class Holder {
      static final Door ONLY = new Stuck();
    }
  }

  static final class Resolved implements Serializable {
    static final List<Resolved> ALL = List.of(new Resolved());

    private Object readResolve() {
      return ALL.getFirst();
    }
  }

  static final class Suit {
    static final Suit CLUBS = new Suit("clubs");
    static final Suit HEARTS = new Suit("hearts");
    private final String name;

    @JsonCreator
    private Suit(@JsonProperty("name") String name) {
      this.name = name;
    }
  }

  record House(List<Door> doors, Figure window, Point corner) {}

  @TestFactory
  Stream<DynamicTest> classWithGetters_arrivesWhole() {
    var counts = new Counts();
    counts.all.putAll(Map.of("a", 2, "b", 3));
    var leaf = new Tree(List.of(), Map.of("size", 9));
    var tree = new Tree(List.of(leaf, new Tree(List.of(leaf), Map.of())), Map.of());
    return byEveryRoute(
        (value, copy) -> assertThat(copy).usingRecursiveComparison().isEqualTo(value),
        new Order(List.of(1, 2), Set.of("a", "b", "c")),
        new Delay(5500),
        counts,
        new Task(true),
        new Lamp(),
        tree,
        new Flat("x", tree),
        new Prefixed("x", tree),
        new Ajar(50),
        new Circle(2),
        new House(List.of(new Ajar(1), Locked.INSTANCE), new Circle(1), new Point(1, 2)));
  }

  @TestFactory
  Stream<DynamicTest> singleton_arrivesAsItself() {
    return byEveryRoute(
        (value, copy) -> assertThat(copy).isSameAs(value),
        Locked.INSTANCE,
        Stuck.Holder.ONLY,
        Resolved.ALL.getFirst(),
        Suit.HEARTS);
  }

  static Stream<DynamicTest> byEveryRoute(BiConsumer<Object, Object> check, Object... values) {
    List<DynamicTest> tests = new ArrayList<>();
    for (Object value : values) {
      for (Route route : Route.values()) {
        String name = value.getClass().getSimpleName() + " " + route;
        tests.add(
            dynamicTest(
                name,
                () ->
                    assertThatCode(() -> check.accept(value, route.carry(value, value.getClass())))
                        .as(name)
                        .doesNotThrowAnyException()));
      }
    }
    return tests.stream();
  }

  static final class Marker {
    static final Marker FIRST = new Marker();
    static final Marker SECOND = new Marker();
  }

  @Test
  void constantsThatLookAlike_areToldApartInStateAndRefusedInMessages() {
    assertThat(Route.STATE.carry(Marker.SECOND, Marker.class)).isSameAs(Marker.SECOND);
    assertThat(Route.STATE.carry(new Marker(), Marker.class)).isNotIn(Marker.FIRST, Marker.SECOND);
    assertThatThrownBy(() -> Route.TO_AN_OBJECT.carry(Marker.SECOND, Marker.class))
        .hasMessageContaining("Marker.SECOND");
  }

  static final class Registry {
    static final Registry INSTANCE = new Registry();
    int count;

    private Registry() {}
  }

  static final class Level {
    static final Level LOW = new Level();
    final int[] limits = {1};

    private Level() {}
  }

  @Test
  void singletonThatCanChange_isRefused() {
    assertThatThrownBy(() -> Route.STATE.carry(Level.LOW, Level.class))
        .hasMessageContaining("singleton that can change");
    assertThatThrownBy(() -> Route.STATE.carry(new Object(), Object.class))
        .hasMessageContaining("identity");
    assertThatThrownBy(() -> Route.STATE.carry(Registry.INSTANCE, Registry.class))
        .hasMessageContaining("singleton that can change");
  }

  @Test
  void singletonThatAnEarlierReleaseStored_comesBackAsItself() {
    var codec = new ValueCodec(new DeclaredTypes(getClass().getClassLoader()), Locked.class);

    assertThat(codec.decode(ByteString.fromHex("01010f00"))).isSameAs(Locked.INSTANCE);
  }

  @Test
  void constantOfAnEnumLikeClassWasStoredWithoutItsName_itComesBackAsItself() {
    record Unnamed(String name) {}
    var types = new DeclaredTypes(getClass().getClassLoader());
    ByteString stored = new ValueCodec(types, Unnamed.class).encode(new Unnamed("hearts"), 1);

    assertThat(new ValueCodec(types, Suit.class).decode(stored)).isSameAs(Suit.HEARTS);
  }

  record Slots(List<Object> all) {}

  static final class Memo {
    static final Object UNSET = new Object();
    final Object content = UNSET;
  }

  static final class Guarded {
    final Object lock = new Object();
    int count = 1;
  }

  @Test
  void valueHoldsABareObject_itIsRefusedUnlessThatIsItsOwnLock() {
    for (Route route : List.of(Route.STATE, Route.TO_AN_OBJECT, Route.RESULT_OR_EFFECT)) {
      for (Object value : List.of(new Memo(), new Slots(List.of(Memo.UNSET)))) {
        assertThatThrownBy(() -> route.carry(value, value.getClass()))
            .hasMessageContaining("a bare Object");
      }
      var guarded = new Guarded();
      guarded.count = 2;
      assertThat(((Guarded) route.carry(guarded, Guarded.class)).count).isEqualTo(2);
    }
  }

  @Test
  void bareObjectThatAnEarlierReleaseStored_isRead() {
    var codec = new ValueCodec(new DeclaredTypes(getClass().getClassLoader()), Slots.class);

    var slots = (Slots) codec.decode(ByteString.fromHex("01010f01" + "03616c6c" + "1100010f00"));

    assertThat(slots.all()).singleElement().isExactlyInstanceOf(Object.class);
  }

  static final class Limit {
    static final Limit INSTANCE = of(0);
    private final int most;

    private Limit(int most) {
      this.most = most;
    }

    @JsonCreator
    static Limit of(@JsonProperty("most") int most) {
      return new Limit(most);
    }
  }

  @TestFactory
  Stream<DynamicTest> classHasAnInstanceAndAFactory_itsOtherValuesArrive() {
    return byEveryRoute((_, copy) -> assertThat(((Limit) copy).most).isEqualTo(3), Limit.of(3));
  }

  static final class Latest extends AbstractList<Integer> {
    private final List<Integer> all = new ArrayList<>();
    private int limit = 10;

    public int getLimit() {
      return limit;
    }

    @Override
    public boolean add(Integer element) {
      return all.add(element);
    }

    @Override
    public Integer get(int index) {
      return all.get(all.size() - size() + index);
    }

    @Override
    public int size() {
      return Math.min(limit, all.size());
    }
  }

  @Test
  void ownCollectionShowsAFieldThatItsElementsDoNot_itIsSentOnlyIfThatArrivesToo() {
    var latest = new Latest();
    latest.add(1);
    assertThat(Route.TO_AN_OBJECT.carry(latest, Latest.class)).isEqualTo(latest);

    latest.limit = 3;

    assertThat(Route.TO_AN_OBJECT.carry(latest, List.class)).isEqualTo(List.of(1));
    assertThatThrownBy(() -> Route.TO_AN_OBJECT.carry(latest, Latest.class))
        .hasMessageContaining("read as another value");
  }

  record Offer(String id) {
    private static final AtomicLong CLOCK = new AtomicLong();

    public long getAge() {
      return CLOCK.incrementAndGet();
    }
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "BACK_FROM_A_CLIENT")
  void getterReadsTheClock_theValueStillArrives(Route route) {
    assertThat(route.carry(new Offer("a"), Offer.class)).isEqualTo(new Offer("a"));
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "BACK_FROM_A_CLIENT")
  void suchAGetterSharesItsNameWithAMemberOrAKey_theValueStillArrives(Route route) {
    record Deal(Offer offer, int age, Map<String, List<String>> notes) {}
    var deal = new Deal(new Offer("a"), -1, Map.of("age", List.of("old")));

    assertThat(route.carry(deal, Deal.class)).isEqualTo(deal);
  }

  @Test
  void oneMemberOfANameIsMarked_anotherIsStillCompared() {
    record Next(int degrees, boolean wide) {}
    record Sent(Ajar first, Next second) {}
    record Read(Ajar first, Ajar second) {}
    for (int degrees : List.of(1, 90)) {
      ByteString json =
          JsonEncoder.ARGUMENTS.encode(new Sent(new Ajar(degrees), new Next(1, true)));

      assertThatThrownBy(() -> Route.read(JsonMapping.SENT_ARGUMENTS, json, Read.class))
          .hasMessageContaining("'wide' follows");
    }
  }

  @Test
  void anotherJarHasAMemberWhereThisHasAGetter_itIsRefusedUnlessTheyAgree() {
    record Next(int degrees, boolean wide) {}
    ByteString same = JsonEncoder.ARGUMENTS.encode(new Next(1, false));
    ByteString other = JsonEncoder.ARGUMENTS.encode(new Next(1, true));

    assertThat(Route.read(JsonMapping.SENT_ARGUMENTS, same, Ajar.class)).isEqualTo(new Ajar(1));
    assertThatThrownBy(() -> Route.read(JsonMapping.SENT_ARGUMENTS, other, Ajar.class))
        .hasMessageContaining("'wide' follows");
    assertThatThrownBy(() -> SentValues.read(other, Ajar.class)).hasMessageContaining("Ajar.wide");
  }

  @Test
  void flagIsShownUnderTwoNames_aClientMaySendEitherButNotAContradiction() {
    assertThat(lamp("{'on':false}").isOn()).isFalse();
    assertThat(lamp("{'isOn':false}").isOn()).isFalse();
    assertThatThrownBy(() -> lamp("{'isOn':false,'on':true}")).hasMessageContaining("'on' follows");
  }

  private static Lamp lamp(String json) {
    return (Lamp) Route.read(JsonMapping.ARGUMENTS, TestObject.body(json).json(), Lamp.class);
  }

  static class Span extends AbstractList<Integer> {
    private final int from;
    private final int to;

    Span(int from, int to) {
      this.from = from;
      this.to = to;
    }

    @Override
    public Integer get(int index) {
      return from + index;
    }

    @Override
    public int size() {
      return to - from;
    }
  }

  static final class Page extends Span {
    private final List<String> errors = List.of("late");

    Page() {
      super(1, 3);
    }
  }

  static final class Evens extends java.util.AbstractCollection<Integer> {
    private final List<Integer> all = List.of(1, 2);
    private int divisor = 2;

    @Override
    public Iterator<Integer> iterator() {
      return new Iterator<>() {
        private final Iterator<Integer> rest =
            all.stream().filter(each -> each % divisor == 0).iterator();

        @Override
        public boolean hasNext() {
          return rest.hasNext();
        }

        @Override
        public Integer next() {
          return rest.next();
        }
      };
    }

    @Override
    public int size() {
      return 1;
    }
  }

  @Test
  void ownCollection_isWrittenOnlyIfAllItsFieldsGoIntoItsElements() {
    assertThat(Json.of(new Span(1, 3))).hasToString("[1,2]");
    assertThat(Json.of(new Evens())).hasToString("[2]");
    assertThatThrownBy(() -> Json.of(new Page())).hasMessageContaining("no place for errors");
  }
}
