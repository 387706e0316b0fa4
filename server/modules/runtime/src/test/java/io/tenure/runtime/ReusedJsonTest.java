package io.tenure.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonIdentityInfo;
import com.fasterxml.jackson.annotation.ObjectIdGenerators;
import io.tenure.api.DurableObject;
import io.tenure.api.spi.JsonMapping;
import io.tenure.api.spi.ReusedParser;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonSerialize;

/** A thread keeps its parser and its generator, and no call may leave a trace in either. */
class ReusedJsonTest {
  private static final List<String> TEXTS =
      List.of(
          "",
          " 12 ",
          "-1.5e3",
          "\"text\"",
          "true",
          "{}",
          "{\"a\":1,\"b\":[true,null,\"é😀\\n\"],\n\"c\":{\"a\":2.5,\"b\":{},\"c\":\"x\"}}",
          "{\"a\":1,\"b\":2,\"c\":3,\"a\":4}",
          "{\"long\":\"" + "x".repeat(5_000) + "\"}",
          "[".repeat(499) + "]".repeat(499),
          "[".repeat(600));

  @Test
  void anyText_readsAsWithANewParser_whateverCameBefore() {
    var random = new Random(1);
    int reuses = 0;
    ReusedParser last = null;
    for (int i = 0; i < 20_000; i++) {
      int start = random.nextInt(3);
      byte[] text = ("#".repeat(start) + TEXTS.get(random.nextInt(TEXTS.size()))).getBytes(UTF_8);
      int end = random.nextInt(4) == 0 ? random.nextInt(start, text.length + 1) : text.length;
      if (end > start && random.nextInt(4) == 0) {
        text[random.nextInt(start, end)] = (byte) random.nextInt();
      }
      int steps = random.nextInt(4) == 0 ? random.nextInt(12) : Integer.MAX_VALUE;
      boolean readsStrings = random.nextBoolean();

      ReusedParser reused = ReusedParser.of(text, start, end);
      try (JsonParser fresh = JsonMapping.ARGUMENTS.createParser(text, start, end - start)) {
        assertThat(tokens(reused, steps, readsStrings))
            .isEqualTo(tokens(fresh, steps, readsStrings));
      }
      if (random.nextBoolean()) {
        reused.close();
      }
      reused.release();
      reuses += reused.equals(last) ? 1 : 0;
      last = reused;
    }
    assertThat(reuses).isGreaterThan(5_000);
  }

  @Test
  void namesThatRecur_areMadeOnce_butAThreadKeepsOnlyFew() {
    // Whatever earlier tests have left, a parser that learns names comes within so many texts.
    IntStream.range(0, 10_000).forEach(_ -> nameIn("usual"));
    String usual = nameIn("usual");
    assertThat(nameIn("usual")).isSameAs(usual);

    IntStream.range(0, 40).forEach(i -> nameIn(i + "x".repeat(1000)));

    assertThat(nameIn("usual")).isEqualTo(usual).isNotSameAs(usual);
  }

  private static String nameIn(String name) {
    byte[] text = ("{\"" + name + "\":1}").getBytes(UTF_8);
    ReusedParser in = ReusedParser.of(text, 0, text.length);
    in.nextToken();
    String read = in.nextName();
    while (in.nextToken() != null) {}
    in.release();
    return read;
  }

  private static List<Object> tokens(JsonParser in, int steps, boolean readsStrings) {
    List<Object> seen = new ArrayList<>();
    try {
      for (int i = 0; i < steps; i++) {
        JsonToken token = in.nextToken();
        if (token == null) {
          break;
        }
        seen.add(readsStrings ? token + in.getString() : token);
        seen.add(in.currentTokenLocation().getByteOffset());
      }
    } catch (JacksonException e) {
      seen.add(e.getOriginalMessage().replaceFirst("(?s)\\[Source.*", ""));
    }
    return seen;
  }

  @JsonSerialize(using = OddWriter.class)
  public record Odd() {}

  private static Consumer<JsonGenerator> oddity;

  public static final class OddWriter extends ValueSerializer<Odd> {
    @Override
    public void serialize(Odd value, JsonGenerator out, SerializationContext context) {
      oddity.accept(out);
    }
  }

  public static final class Emitting {
    private final transient LongSupplier emit;

    Emitting(LongSupplier emit) {
      this.emit = emit;
    }

    public long getEvent() {
      return emit.getAsLong();
    }
  }

  @JsonSerialize(using = NoteWriter.class)
  public record Note() {}

  public static final class NoteWriter extends ValueSerializer<Note> {
    @Override
    public void serialize(Note value, JsonGenerator out, SerializationContext context) {
      out.writePOJO(context.getAttribute("note"));
      context.setAttribute("note", "secret");
    }
  }

  @JsonIdentityInfo(generator = ObjectIdGenerators.IntSequenceGenerator.class)
  public static final class Numbered {
    public int value;
  }

  public static final class Writer extends DurableObject {
    private static final Numbered SHARED = new Numbered();

    public Note note() {
      return new Note();
    }

    public Numbered numbered() {
      return SHARED;
    }

    public Odd odd() {
      return new Odd();
    }

    public List<Object> plain() {
      return List.of("é", 1e30);
    }

    public List<Object> emitting() {
      return List.of("before", new Emitting(() -> emit(List.of("inner"))), "after");
    }
  }

  static Stream<Consumer<JsonGenerator>> oddities() {
    return Stream.of(
        out -> out.writeStartArray().writeString("secret"),
        out -> out.writeStartArray().writeString("secret").writeName("misplaced"),
        out -> out.writeString("secret".repeat(4 << 20)),
        out -> out.writeString("secret").close(),
        out -> out.configure(StreamWriteFeature.STRICT_DUPLICATE_DETECTION, true).writeNull(),
        out -> out.writePOJO(List.of("secret")));
  }

  @ParameterizedTest
  @MethodSource("oddities")
  void serializer_leavesNothingForTheNextResult(Consumer<JsonGenerator> each) {
    TestObject object = TestObject.of(Writer.class);
    object.call("plain");
    oddity = each;

    Outcome first = object.run("odd");

    assertThat(object.call("plain")).isEqualTo("['é',1.0E30]");
    assertThat(object.run("odd")).isEqualTo(first);
  }

  @Test
  void attributesAndIdsOfOneResult_areUnknownToTheNext() {
    TestObject object = TestObject.of(Writer.class);
    for (int i = 0; i < 10; i++) {
      assertThat(object.call("note")).isEqualTo("null");
    }
    for (int i = 0; i < 10; i++) {
      assertThat(object.call("numbered")).isEqualTo("{'@id':1,'value':0}");
    }
  }

  @Test
  void getterThatEmits_disturbsNeitherText() {
    TestObject object = TestObject.of(Writer.class);

    assertThat(object.call("emitting")).isEqualTo("['before',{'event':1},'after']");
    assertThat(object.state.events).containsExactly("[\"inner\"]");
  }
}
