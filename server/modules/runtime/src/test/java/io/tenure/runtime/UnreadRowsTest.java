package io.tenure.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.protobuf.ByteString;
import io.tenure.api.Cell;
import io.tenure.api.DurableLog;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.Json;
import io.tenure.api.spi.Unread;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.ser.std.ToStringSerializer;

/** Whatever code does with rows that are not decoded yet, it gets what decoded ones would give. */
class UnreadRowsTest {
  public record Note(long seq, String text, List<String> tags, Set<String> seenBy, Json extra) {}

  interface Use extends BiFunction<List<Note>, SequencedMap<String, Note>, Object> {}

  private static Use use;
  private static List<?> given;
  private static List<?> seen;

  public static final class Notes extends DurableObject {
    private final DurableLog<Note> log = log("log", Note.class, 10_000);
    private final DurableMap<Note> map = map("map", Note.class);
    private final DurableMap<Json> texts = map("texts", Json.class);
    private final Cell<Object> cell = cell("cell", Object.class);

    public void store() {
      for (Object row : given) {
        var note = (Note) row;
        map.put(keyOf(log.append(note)), note);
        texts.put(keyOf(log.size() - 1), note.extra());
      }
    }

    private static String keyOf(long index) {
      return "%04d \"é\n".formatted(index) + (index % 2 == 0 ? "😀" : "\ud83d");
    }

    public Object show(boolean copies) {
      if (!copies) {
        seen = log.last(10_000);
        return use.apply(log.last(10_000), map.all());
      }
      List<Note> list = new ArrayList<>();
      SequencedMap<String, Note> entries = new LinkedHashMap<>();
      for (long i = 0; i < log.size(); i++) {
        list.add(log.get(i));
        entries.put(keyOf(i), map.get(keyOf(i)));
      }
      return use.apply(list, entries);
    }

    public Object keep(boolean copies) {
      cell.set(show(copies));
      return cell.get();
    }

    public Map<String, Json> texts(boolean copies) {
      Map<String, Json> all = texts.all();
      return copies ? new LinkedHashMap<>(all) : all;
    }
  }

  public record Ignoring(
      @JsonIgnoreProperties("text") List<Note> list,
      @JsonIgnoreProperties("0000 \"é\n😀") Map<String, Note> map) {}

  public record Typed(
      @JsonTypeInfo(use = JsonTypeInfo.Id.CLASS) Object list,
      @JsonTypeInfo(use = JsonTypeInfo.Id.CLASS) Map<String, Note> map) {}

  public record Printed(
      @JsonSerialize(contentUsing = ToStringSerializer.class) List<Note> list,
      @JsonFormat(shape = JsonFormat.Shape.ARRAY) List<Note> arrays) {}

  @JsonInclude(value = JsonInclude.Include.NON_EMPTY, content = JsonInclude.Include.NON_DEFAULT)
  public record Sparse(List<Note> list, @JsonAnyGetter Map<String, Note> map) {}

  public record Bare(@JsonValue @JsonIgnoreProperties("text") List<Note> list) {}

  public static final class Emptied {
    public List<Note> list = new ArrayList<>();

    static Emptied of(List<Note> rows) {
      var emptied = new Emptied();
      rows.clear();
      emptied.list = rows;
      return emptied;
    }
  }

  static Stream<Use> uses() {
    return Stream.of(
        (list, _) -> list,
        (_, map) -> map,
        (list, map) -> List.of(list, list, map, map),
        (list, map) -> Map.of("all", Optional.of(List.of(list, map))),
        (list, map) -> List.of(list.toString(), list.hashCode(), map.toString(), map.hashCode()),
        (list, map) -> List.of(list.equals(List.copyOf(map.values())), map.equals(Map.copyOf(map))),
        (list, map) -> List.of(list.getLast().tags().add("new"), list, map.size(), map),
        (_, map) -> List.of(map.lastEntry().getValue().tags().add("new"), map),
        (_, map) -> List.of(map.firstEntry().getValue().tags().add("new"), map.reversed()),
        (list, _) -> List.of(list.getFirst().tags().add("new"), list.add(list.get(0)), list),
        (list, map) -> List.of(list.removeFirst(), map.pollLastEntry().getKey(), list, map),
        (list, _) -> List.of(list.subList(1, 3).remove(0), list.reversed().removeFirst(), list),
        (list, _) -> List.of(list.removeIf(note -> note.seq() == 1), list),
        (list, _) -> list.parallelStream().sorted(Comparator.comparing(Note::text)).toList(),
        (list, _) -> list.get(3),
        (list, map) -> List.of(list.subList(0, 1), map.keySet(), map.sequencedValues()),
        (list, _) -> List.of(list, list.subList(0, 1)),
        (_, map) -> List.of(map, map.values()),
        (list, _) -> List.of(list, Collections.unmodifiableList(list).reversed()),
        (list, map) -> List.of(Collections.unmodifiableList(list), list, readOnly(map), map),
        (list, map) -> List.of(Json.of(list), Json.of(map)),
        (list, _) -> Collections.nCopies(1_000_000, list),
        (list, _) -> Emptied.of(list),
        Ignoring::new,
        Typed::new,
        (list, _) -> new Printed(list, list),
        (list, _) -> new Printed(null, list),
        Sparse::new,
        (list, _) -> new Bare(list));
  }

  private static Object readOnly(SequencedMap<String, Note> map) {
    return Collections.unmodifiableSequencedMap(map);
  }

  @ParameterizedTest
  @MethodSource("uses")
  void resultAndStoredValue_areThoseOfDecodedRows(Use each) {
    TestObject object = notesOf(List.of("one", "two", "three"));
    use = each;

    assertSameOutcome(object, "show");
    assertThat(seen).isInstanceOf(Unread.class);
    Outcome expected = object.run("keep", "{'copies':true}");
    var stored = Map.copyOf(object.state.entries);
    assertThat(object.run("keep", "{'copies':false}")).isEqualTo(expected);
    assertThat(object.state.entries).isEqualTo(stored);
  }

  @Test
  void anyText_isEscapedAsItsStringWouldBe() {
    var random = new Random(1);
    List<String> odd = List.of("\"", "\\", "/", "\0", "\37", " ", "\177", "é", "語", "😀", "\u2028");
    List<String> texts = new ArrayList<>(List.of("", "\ud83d", "😀".repeat(9_000)));
    for (int length = 0; length < 20; length++) {
      for (int at = 0; at <= length; at++) {
        for (String each : odd) {
          texts.add("a".repeat(at) + each + "b".repeat(length - at));
        }
      }
    }
    for (int i = 0; i < 20; i++) {
      var text = new StringBuilder("x".repeat(random.nextInt(20_000)));
      random.ints(i * 500L, 0, odd.size()).mapToObj(odd::get).forEach(text::append);
      texts.add(text.toString());
    }
    TestObject object = notesOf(texts);
    use = (list, _) -> list;

    assertThat(assertSameOutcome(object, "show")).isInstanceOf(Outcome.Returned.class);
    assertThat(assertSameOutcome(object, "texts")).isInstanceOf(Outcome.Returned.class);
  }

  @Test
  void rowWithAnyByteDamaged_hasTheOutcomeThatDecodingGives() {
    TestObject object = notesOf(List.of("text é"));
    use = (list, _) -> list;
    Map.Entry<ByteString, ByteString> row = object.state.entries.lastEntry();
    for (int at = 0; at < row.getValue().size(); at++) {
      for (int value : List.of(0, 1, 2, 5, 6, 10, 15, 0x4f, 0x80, 0xff)) {
        byte[] damaged = row.getValue().toByteArray();
        damaged[at] = (byte) value;
        object.state.entries.put(row.getKey(), ByteString.copyFrom(damaged));
        assertSameOutcome(object, "show");
      }
      object.state.entries.put(row.getKey(), row.getValue().substring(0, at));
      assertSameOutcome(object, "show");
    }
  }

  @Test
  void unreadableRow_failsTheTurn_thoughNobodyLooksAtIt() {
    TestObject object = notesOf(List.of("one", "two"));
    use = (list, _) -> list.size();
    object.state.entries.put(object.state.entries.lastKey(), ByteString.copyFromUtf8("\1\2\0"));

    assertThat(object.run("show", "{'copies':false}").toString()).contains("version 2 is stored");
  }

  @Test
  void rows_canBeLookedAtAfterTheirTurn_byManyThreads() {
    TestObject object = notesOf(IntStream.range(0, 1_000).mapToObj(String::valueOf).toList());
    use = (_, _) -> null;
    object.call("show", "{'copies':false}");

    List<Object> once = IntStream.range(0, 4_000).parallel().mapToObj(this::seenAt).toList();

    IntStream.range(0, 4_000).forEach(i -> assertThat(once.get(i)).isSameAs(seenAt(i)));
    assertThat(seen).isEqualTo(given);
  }

  private Object seenAt(int index) {
    return seen.get(index % seen.size());
  }

  public record Secret(String name, @JsonIgnore String password) {}

  public record Masked(String password) {
    @Override
    public String password() {
      return "***";
    }
  }

  public record Computed(String name) {
    public int getLength() {
      return name.length();
    }
  }

  public record Defaulted(String name) {
    public Defaulted {
      name = name == null ? "nobody" : name;
    }
  }

  public sealed interface Step {}

  public enum Move implements Step {
    LEFT {
      @Override
      public String toString() {
        return "to the left";
      }
    }
  }

  public record Say(Map<String, Optional<Move>> words) implements Step {}

  public record Tree(List<Tree> children) {}

  public record Old(String name) {}

  public record Renamed(String title) {}

  public static final class Shaped extends DurableObject {
    private final DurableLog<Secret> secrets = log("secrets", Secret.class, 9);
    private final DurableLog<Masked> masked = log("masked", Masked.class, 9);
    private final DurableLog<Computed> computed = log("computed", Computed.class, 9);
    private final DurableLog<Defaulted> names = log("names", Defaulted.class, 9);
    private final DurableLog<Tree> trees = log("trees", Tree.class, 9);
    private final DurableLog<Step> steps = log("steps", Step.class, 9);

    public List<Step> walk() {
      steps.append(Move.LEFT);
      steps.append(new Say(Map.of("go", Optional.of(Move.LEFT))));
      List<Step> rows = steps.last(9);
      seen = rows;
      return rows;
    }

    public List<Object> show() {
      secrets.append(new Secret("ada", "hidden"));
      masked.append(new Masked("hidden"));
      computed.append(new Computed("ada"));
      trees.append(new Tree(List.of(new Tree(List.of()))));
      return List.of(
          secrets.last(1), masked.last(1), computed.last(1), names.last(1), trees.last(1));
    }
  }

  public static final class Early extends DurableObject {
    private final DurableLog<Old> names = log("names", Old.class, 9);

    public void add(Optional<String> name) {
      names.append(new Old(name.orElse(null)));
    }
  }

  public static final class Migrated extends DurableObject {
    private final DurableLog<Renamed> names =
        log("names", Renamed.class, 9).migrate(1, Old.class, old -> new Renamed(old.name() + "!"));

    public List<Renamed> show() {
      names.append(new Renamed("new"));
      return names.last(9);
    }
  }

  @Test
  void authorsCodeAndAnnotations_shapeTheRows() {
    assertThat(after("{}", Shaped.class, object -> object.call("show")))
        .isEqualTo(
            "[[{'name':'ada'}],[{'password':'***'}],[{'name':'ada','length':3}],[{'name':'nobody'}],"
                + "[{'children':[{'children':[]}]}]]");
  }

  @Test
  void variantsAndConstants_haveTheirUsualNames_thoughNotDecoded() {
    assertThat(TestObject.of(Shaped.class).call("walk"))
        .isEqualTo("['to the left',{'@type':'Say','words':{'go':'to the left'}}]");
    assertThat(((Unread) seen).isDecoded()).isFalse();
  }

  @Test
  void rowsOfAnOlderVersion_areMigratedAmongTheOthers() {
    assertThat(after("{'name':'old'}", Migrated.class, object -> object.call("show")))
        .isEqualTo("[{'title':'old!'},{'title':'new'}]");
  }

  private static String after(String added, Class<?> type, Function<TestObject, String> read) {
    TestObject early = TestObject.of(Early.class);
    early.call("add", added);
    TestObject later = TestObject.of(type);
    later.state = early.state;
    return read.apply(later);
  }

  private static TestObject notesOf(List<String> texts) {
    given =
        IntStream.range(0, texts.size())
            .mapToObj(
                i -> new Note(i, texts.get(i), List.of("tag"), Set.of("ada"), extra(texts.get(i))))
            .toList();
    TestObject object = TestObject.of(Notes.class);
    object.call("store");
    return object;
  }

  private static Json extra(String text) {
    return Json.of(List.of(text));
  }

  private static Outcome assertSameOutcome(TestObject object, String method) {
    Outcome expected = object.run(method, "{'copies':true}");
    assertThat(object.run(method, "{'copies':false}")).isEqualTo(expected);
    return expected;
  }
}
