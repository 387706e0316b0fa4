package io.tenure.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.api.DurableObject;
import io.tenure.runtime.outgoing.EffectRun;
import io.tenure.runtime.outgoing.Outgoing;
import io.tenure.runtime.values.Description;
import io.tenure.runtime.values.TypeGenerator;
import io.tenure.runtime.values.TypeGenerator.Change;
import io.tenure.runtime.values.TypeGenerator.Generated;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * Compiles random types with awkward values, and sends them through storage, through JSON, and
 * through random changes of the type. {@code -Dtenure.types=N} tries more of them.
 */
class GeneratedValuesTest {
  private static final int TYPES = Integer.getInteger("tenure.types", 120);
  private static final int DEPTH = 3;

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storedValue_comesBackAsWritten(boolean hasRareKinds) throws Exception {
    ClassLoader jar = compile(seed -> generator(seed, false, hasRareKinds), true);
    for (int seed = 0; seed < TYPES; seed++) {
      var subject = new Subject(jar, seed);
      subject.object.call("store");
      subject.object.call("load");
      assertThat(Description.of(subject.seen()))
          .as("seed %d", seed)
          .isEqualTo(Description.of(subject.sample()));
    }
  }

  @Test
  void effect_runsWithWhatItWasGiven_orItsTurnFails() throws Exception {
    ClassLoader jar = compile(seed -> generator(seed, seed % 4 == 0, true), true);
    int started = 0;
    for (int seed = 0; seed < TYPES; seed++) {
      var subject = new Subject(jar, seed);
      if (subject.object.run("start") instanceof Outcome.Failed(String detail)) {
        assertThat(detail).as("seed %d", seed).contains("cannot be sent as JSON");
        continue;
      }
      started++;
      var effect = (Outgoing.Effect) subject.object.state.outbox.getFirst();
      assertThat(TestObject.typeOf(subject.type).runEffect(new EffectRun("a/b", effect, 1, null)))
          .as("seed %d", seed)
          .isInstanceOf(Outcome.Returned.class);
      assertThat(Description.of(subject.seen()))
          .as("seed %d", seed)
          .isEqualTo(Description.of(subject.sample()));
    }
    assertThat(started).isGreaterThan(TYPES / 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resultOrEvent_sentBackAsAnArgument_isTheSameValue(boolean hasRareKinds) throws Exception {
    ClassLoader jar = compile(seed -> generator(seed, true, hasRareKinds), true);
    for (int seed = 0; seed < TYPES; seed++) {
      var subject = new Subject(jar, seed);
      Outcome sent = subject.object.run("send");
      assertThat(sent).as("seed %d", seed).isInstanceOf(Outcome.Returned.class);
      String json = ((Outcome.Returned) sent).json().toStringUtf8();
      assertThat(subject.object.state.events).containsExactly(json);

      var arguments = new Arguments(ByteString.copyFromUtf8("{\"value\":" + json + "}"), false);
      assertThat(subject.object.run("take", arguments))
          .as("seed %d: %s", seed, json)
          .isInstanceOf(Outcome.Returned.class);
      assertThat(Description.of(subject.seen()))
          .as("seed %d: %s", seed, json)
          .isEqualTo(Description.of(subject.sample()));
    }
  }

  @Test
  void changedType_readsAllThatIsStoredOrRefuses() throws Exception {
    List<Change> changes = List.of(Change.values()).subList(1, Change.values().length);
    IntFunction<Change> changeOf = seed -> changes.get(seed % changes.size());
    ClassLoader first = compile(seed -> new TypeGenerator(seed, false, Change.NONE), true);
    ClassLoader next = compile(seed -> new TypeGenerator(seed, false, changeOf.apply(seed)), false);
    Map<Change, Integer> refusals = new EnumMap<>(Change.class);
    for (int seed = 0; seed < TYPES; seed++) {
      var writer = new Subject(first, seed);
      var reader = new Subject(next, seed);
      writer.object.call("store");
      reader.object.state = writer.object.state;
      if (reader.object.run("rewrite") instanceof Outcome.Failed(String detail)) {
        assertThat(detail).as("seed %d", seed).containsPattern("needs a migration.* T\\d+\\.m\\d");
        // Only a type that merely lacks a member may still read the value.
        assertThat(reader.object.run("load") instanceof Outcome.Returned)
            .as("seed %d", seed)
            .isEqualTo(detail.contains("to replace this value"));
        refusals.merge(changeOf.apply(seed), 1, Integer::sum);
      } else {
        // A reader that lacks a member cannot show that it has kept it, so the writer's jar must.
        var witness =
            changeOf.apply(seed) == Change.REMOVE_MEMBER ? new Subject(first, seed) : reader;
        witness.object.state = reader.object.state;
        witness.object.call("load");
        assertThat(Description.ofAnyIntegerWidth(witness.seen()))
            .as("seed %d", seed)
            .containsAll(Description.ofAnyIntegerWidth(writer.sample()));
      }
    }
    assertThat(refusals).doesNotContainKey(Change.ADD_MEMBER).hasSize(changes.size() - 1);
  }

  @Test
  void jsonThatAnEarlyReleaseCouldReadBack_isStillRead() throws Exception {
    JsonMapper early =
        JsonMapper.builder().disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES).build();
    ClassLoader jar = compile(seed -> new TypeGenerator(seed, true, Change.NONE), true);
    int readable = 0;
    for (int seed = 0; seed < TYPES; seed++) {
      var subject = new Subject(jar, seed);
      Object sample = subject.sample();
      byte[] json = early.writeValueAsBytes(sample);
      if (comesBack(early, json, sample)) {
        readable++;
        subject.object.state.put(ByteString.copyFromUtf8("\1cell"), ByteString.copyFrom(json));
        subject.object.call("load");
        assertThat(Description.of(subject.seen()))
            .as("seed %d", seed)
            .isEqualTo(Description.of(sample));
      }
    }
    assertThat(readable).isGreaterThan(TYPES / 5);
  }

  private static TypeGenerator generator(int seed, boolean forJson, boolean hasRareKinds) {
    var generator = new TypeGenerator(seed, forJson, Change.NONE);
    return hasRareKinds ? generator.withRareKinds() : generator;
  }

  private static boolean comesBack(JsonMapper mapper, byte[] json, Object value) {
    try {
      return Description.of(mapper.readValue(json, value.getClass())).equals(Description.of(value));
    } catch (JacksonException _) {
      return false;
    }
  }

  private ClassLoader compile(IntFunction<TypeGenerator> generators, boolean withValues)
      throws IOException {
    var source = new StringBuilder(TypeGenerator.PRELUDE);
    for (int seed = 0; seed < TYPES; seed++) {
      TypeGenerator generator = generators.apply(seed);
      Generated root = generator.root(DEPTH);
      String sample = withValues ? root.values().get() : "null";
      source.append(objectSource(seed, generator.declarations(), root.name(), sample));
    }
    Path classes = Jars.classes(folder, "App", source.toString(), "-parameters", "-nowarn");
    return new URLClassLoader(
        new URL[] {classes.toUri().toURL()}, DurableObject.class.getClassLoader());
  }

  private static String objectSource(int seed, String declarations, String type, String sample) {
    return """
      public static class Subject%1$d extends DurableObject {
        %2$s
        public static Object seen;
        private final Cell<%3$s> cell = cell("cell", %3$s.class);
        public static %3$s sample() { return %4$s; }
        public void store() { cell.set(sample()); }
        public void load() { seen = cell.get(); }
        public void rewrite() { cell.set(cell.get()); }
        public %3$s send() { emit(sample()); return sample(); }
        public void take(%3$s value) { seen = value; }
        record Show(%3$s input) implements Effect {
          public Object run(Context context) { seen = input; return null; }
        }
        public void start() { startEffect(new Show(sample())); }
      }
      """
        .formatted(seed, declarations, type, sample);
  }

  private static final class Subject {
    final Class<?> type;
    final TestObject object;

    Subject(ClassLoader jar, int seed) throws ClassNotFoundException {
      type = jar.loadClass("App$Subject" + seed);
      object = TestObject.of(type);
    }

    Object sample() throws ReflectiveOperationException {
      return type.getMethod("sample").invoke(null);
    }

    Object seen() throws ReflectiveOperationException {
      return type.getField("seen").get(null);
    }
  }
}
