package io.tenure.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.google.protobuf.ByteString;
import io.tenure.api.Cell;
import io.tenure.api.DurableLog;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.Effect;
import io.tenure.api.Json;
import io.tenure.api.Rejected;
import io.tenure.api.spi.JsonMapping;
import io.tenure.runtime.Arguments.Reading;
import io.tenure.runtime.binding.JsonEncoder;
import io.tenure.runtime.outgoing.CallAnswer;
import io.tenure.runtime.outgoing.CallJournal;
import io.tenure.runtime.values.DeclaredTypes;
import io.tenure.runtime.values.ValueCodec;
import java.lang.reflect.Type;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** An older jar reads what a newer one has stored or sent, and never erases a part of it. */
@SuppressWarnings("UnusedVariable")
class RollbackTest {
  record Note(String text) {}

  record Folder(List<Note> notes) {}

  record Flat(@JsonUnwrapped Note note, @JsonUnwrapped Renamed more) {}

  record Archive(Note note) implements Effect {
    @Override
    public Object run(Context context) {
      return null;
    }
  }

  public static final class Older extends DurableObject {
    private final Cell<Note> cell = cell("cell", Note.class);
    private final Cell<Folder> folder = cell("folder", Folder.class);
    private final Cell<Json> any = cell("any", Json.class);
    private final DurableMap<Note> notes = map("notes", Note.class);
    private final DurableLog<Note> log = log("log", Note.class);

    public String read() {
      return cell.get().text()
          + notes.all().get("a").text()
          + log.get(0).text()
          + folder.get().notes().getFirst().text();
    }

    public void write(String way) {
      switch (way) {
        case "set" -> cell.set(new Note("b"));
        case "update" -> cell.update(old -> new Note(old.text() + "b"));
        case "put" -> notes.put("a", new Note("b"));
        case "nested" -> folder.set(new Folder(List.of(new Note("b"))));
        case "other key" -> notes.put("b", notes.get("a"));
        case "append" -> log.append(folder.get().notes().getFirst());
        case "message" -> object(Older.class, "x").send(Older::take, cell.get());
        case "message by name" -> object("other", "x").send("take", Map.of("all", notes.all()));
        case "unwrapped" ->
            object("other", "x")
                .send("take", Map.of("flat", new Flat(cell.get(), new Renamed("t"))));
        case "as Json" -> any.set(Json.of(notes.all()));
        case "effect" -> startEffect(new Archive(cell.get()));
        default -> throw new IllegalArgumentException(way);
      }
    }

    public Note pop() {
      Note note = notes.get("a");
      notes.remove("a");
      return note;
    }

    public String pull(boolean keep) {
      Note note = object(Older.class, "x").call(Older::pop);
      if (keep) {
        notes.put("a", note);
      }
      return note.text();
    }

    public void pullByName() {
      any.set(object("other", "x").call("pop", Map.of()));
    }

    public void reject() {
      if (cell.get() != null) {
        throw new Rejected("taken", "it is taken", cell.get());
      }
    }

    public String take(Note note) {
      return note.text();
    }
  }

  record Primitives(int count, String text, boolean done, double weight) {}

  record With<T>(T added, String text) {}

  record Renamed(String title) {}

  static final class Plain {
    String text = "a";
    boolean enabled = true;
  }

  static final class Tagged {
    List<String> tags = new ArrayList<>();
    String text = "a";
    long count;
  }

  private static final List<String> WAYS =
      List.of(
          "set",
          "update",
          "put",
          "nested",
          "other key",
          "append",
          "message",
          "message by name",
          "unwrapped",
          "as Json",
          "effect");

  static Stream<Object> leftEmpty() {
    record WithOptional(String text, Optional<Integer> priority) {}
    return Stream.of(
        new WithOptional("a", Optional.empty()),
        new With<>(null, "a"),
        new Primitives(0, "a", false, 0),
        new Tagged());
  }

  static Stream<Object> filledIn() {
    var disabled = new Plain();
    disabled.enabled = false;
    var tagged = new Tagged();
    tagged.tags.add("x");
    Stream<Object> added =
        Stream.of(
            0,
            false,
            "",
            List.of(),
            Optional.of(5),
            new byte[1],
            new long[2],
            Instant.EPOCH,
            Thread.State.NEW,
            "\ud83d",
            new Plain(),
            new TreeMap<>(Map.of("k", new Note("n"))));
    return Stream.concat(
        Stream.of(
            disabled,
            tagged,
            new Primitives(0, "a", false, -0.0),
            new Primitives(1, "a", false, 0)),
        added.map(each -> new With<>(each, "a")));
  }

  @ParameterizedTest
  @MethodSource("leftEmpty")
  void addedMemberIsAsItWouldBeIfAbsent_theValueIsReadAndWritten(Object newer) {
    for (String way : WAYS) {
      TestObject older = afterRollback(newer);
      assertThat(older.call("read")).isEqualTo("'aaaa'");
      assertThat(older.call("write", "{'way':'" + way + "'}")).isEqualTo("null");
    }
  }

  @ParameterizedTest
  @MethodSource("filledIn")
  void addedMemberSaysSomething_theValueIsReadButNeitherReplacedNorPassedOn(Object newer) {
    for (String way : WAYS) {
      TestObject older = afterRollback(newer);
      assertThat(older.call("read")).isEqualTo("'aaaa'");
      assertThat(older.run("write", "{'way':'" + way + "'}"))
          .as(way)
          .isInstanceOf(Outcome.Failed.class)
          .asString()
          .contains("Note.", "Another jar may succeed");
    }
  }

  @Test
  void valueIsTheResultOfACall_theCallerMayReadItButStoresItOnlyIfItIsWhole() {
    assertThat(pull(new With<>(null, "a"), true)).isEqualTo(TestObject.returned("'a'"));
    assertThat(pull(new With<>(5, "a"), false)).isEqualTo(TestObject.returned("'a'"));
    assertThat(pull(new With<>(5, "a"), true))
        .isInstanceOf(Outcome.Failed.class)
        .asString()
        .contains("was read without", "Another jar may succeed");
  }

  @Test
  void valueIsTheResultOfACallByName_itArrivesOnlyIfItIsWhole() {
    assertThat(pull(new With<>(null, "a"), "pullByName", "{}"))
        .isEqualTo(TestObject.returned("null"));
    assertThat(pull(new With<>(5, "a"), "pullByName", "{}"))
        .isInstanceOf(Outcome.Failed.class)
        .asString()
        .contains("lacks a member", "Another jar may succeed");
  }

  @Test
  void valueLacksAStoredMember_aRejectionMayShowIt() {
    assertThat(afterRollback(new With<>(5, "a")).run("reject"))
        .isInstanceOf(Outcome.Rejected.class);
  }

  private static Outcome pull(Object newer, boolean keep) {
    return pull(newer, "pull", "{'keep':" + keep + "}");
  }

  private static Outcome pull(Object newer, String method, String body) {
    var asCall =
        new Arguments(
            ByteString.EMPTY,
            false,
            Optional::empty,
            0,
            "a/b",
            true,
            null,
            List.of(),
            Reading.AS_STORED);
    var popped = (Outcome.Returned) afterRollback(newer).run("pop", asCall);
    var journal = new CallJournal();
    var state =
        new MemoryState() {
          @Override
          public CallJournal callJournal() {
            return journal;
          }
        };
    var caller = TestObject.of(Older.class).instance;
    Arguments arguments = TestObject.body(body);
    caller.run(method, arguments, state);
    journal.answer(new CallAnswer.Returned(popped.json()));
    return caller.run(method, arguments, state);
  }

  @Test
  void memberIsUnknownAndAnotherIsAbsent_theValueIsNotRead() {
    for (String title : Arrays.asList("a", null)) {
      assertThat(afterRollback(new Renamed(title)).run("read"))
          .asString()
          .contains("Note.title", "Note.text", "renamed");
    }
  }

  @Test
  void valueOf0af4bc01HasNoNotes_onlyAnEmptyOptionalOrNullMayBeDropped() {
    String textAndP = "01010f02" + "04746578740a0161" + "0170";
    for (String empty : List.of("00", "11160100")) {
      assertThat(codecOf(Note.class).decode(ByteString.fromHex(textAndP + empty)))
          .isEqualTo(new Note("a"));
    }
    assertThatThrownBy(() -> codecOf(Note.class).decode(ByteString.fromHex(textAndP + "0500")))
        .hasMessageContaining("Note.p");
  }

  @Test
  void memberHasMovedIntoANestedValue_theValueIsNotRead() {
    record Before(With<String> inner) {}
    record After(Note inner, String added) {}
    ByteString stored = codecOf(Before.class).encode(new Before(new With<>("x", "a")), 1);

    assertThatThrownBy(() -> codecOf(After.class).decodeKnownMembers(stored, _ -> {}))
        .hasMessageContaining("renamed");
  }

  @Test
  void knownMemberSharesAnObjectWithAnUnknownOne_itIsReadAndStillShared() {
    record Newer(List<Plain> added, Plain first, List<Plain> all) {}
    record Old(Plain first, List<Plain> all) {}
    List<Plain> all = new ArrayList<>(List.of(new Plain()));
    ByteString stored = codecOf(Newer.class).encode(new Newer(all, all.getFirst(), all), 1);

    var old = (Old) codecOf(Old.class).decodeKnownMembers(stored, _ -> {});

    assertThat(old.all()).singleElement().isSameAs(old.first());
  }

  @Test
  void messageOfANewerJar_isTakenOnlyIfWhatWasAddedIsNull() {
    assertThat(deliver(Map.of("note", new With<>(null, "a"), "added", Optional.empty())))
        .isEqualTo(TestObject.returned("'a'"));
    assertThat(deliver(Map.of("note", new With<>(0, "a"))))
        .asString()
        .contains("'note.added' is unknown");
    assertThat(deliver(Map.of("note", new Note("a"), "added", 0)))
        .asString()
        .contains("unknown argument 'added'");
  }

  private static Outcome deliver(Map<String, Object> arguments) {
    return TestObject.of(Older.class)
        .run("take", asMessage(JsonEncoder.ARGUMENTS.encode(arguments)));
  }

  static Arguments asMessage(ByteString json) {
    return new Arguments(
        json, false, Optional::empty, 0, "a/b", false, null, List.of(), Reading.AS_STORED);
  }

  /** An object whose every field holds the value, as written by a jar that declares its class. */
  private static TestObject afterRollback(Object newer) {
    record NewerFolder<T>(List<T> notes) {}
    TestObject older = TestObject.of(Older.class);
    for (String way : List.of("set", "put", "nested", "append")) {
      older.call("write", "{'way':'" + way + "'}");
    }
    Type folder =
        JsonMapping.VALUES
            .getTypeFactory()
            .constructParametricType(NewerFolder.class, newer.getClass());
    Map<ByteString, ByteString> replacements =
        Map.of(
            codecOf(Note.class).encode(new Note("b"), 1),
                codecOf(newer.getClass()).encode(newer, 1),
            codecOf(Folder.class).encode(new Folder(List.of(new Note("b"))), 1),
                codecOf(folder).encode(new NewerFolder<>(List.of(newer)), 1));
    older.state.entries.replaceAll((_, value) -> replacements.getOrDefault(value, value));
    // A jar with another type deletes the fingerprint of a map that it writes to.
    older.state.delete(ByteString.copyFromUtf8("\20notes"));
    TestObject restarted = TestObject.of(Older.class);
    restarted.state = older.state;
    return restarted;
  }

  private static ValueCodec codecOf(Type type) {
    return new ValueCodec(new DeclaredTypes(RollbackTest.class.getClassLoader()), type);
  }
}
