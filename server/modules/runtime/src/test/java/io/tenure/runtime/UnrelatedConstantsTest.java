package io.tenure.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A class without {@code equals} has constants in classes that are not nested with it. */
class UnrelatedConstantsTest {
  /** The first brace ends the outer class, so each class after it stands alone. */
  private static final String SOURCE =
      """
      public static class Painter extends DurableObject {
        private final Cell<Colour> colour = cell("colour", Colour.class);

        public void paint() { colour.set(Paints.RED); }
        public void ink() { colour.set(Inks.RED); }
        public void mix() { colour.set(new Colour(1)); }
        public String which() {
          return Paints.RED.equals(colour.get()) ? "paint" : Inks.RED.equals(colour.get()) ? "ink" : "mix";
        }
      }
      }
      interface Shade {}
      final class Colour implements Shade { final int rgb; Colour(int rgb) { this.rgb = rgb; } }
      class Paints { static final Colour RED = new Colour(1); }
      interface Inks { Shade SHADE = new Colour(1); Colour RED = (Colour) SHADE; }
      class NeverUsed { static final Colour BROKEN = new Colour(Integer.parseInt("red"));
      """;

  @Test
  void constantsOfOneNameLookAlike_eachComesBackAsItself(@TempDir Path folder) throws IOException {
    Path jar = Jars.compile(folder, "App", SOURCE, "-parameters");
    for (String method : List.of("paint", "ink", "mix")) {
      var writer = painterOf(jar);
      writer.call(method);
      var reader = painterOf(jar);
      reader.state = writer.state;

      assertThat(reader.call("which")).contains(method);
    }
  }

  @Test
  void anotherNameOfTheConstantIsGoneInTheNextJar_itStillComesBackAsItself(@TempDir Path folder)
      throws IOException {
    String alias = "} class Defaults { static final Colour PEN = Paints.RED;";
    var writer = painterOf(Jars.compile(folder, "App", SOURCE + alias));
    writer.call("paint");
    var reader = painterOf(Jars.compile(folder, "App", SOURCE));
    reader.state = writer.state;

    assertThat(reader.call("which")).contains("paint");
  }

  private static TestObject painterOf(Path jar) {
    return new TestObject(Application.load(List.of(jar)).type("painter").orElseThrow());
  }

  public static final class Ruler extends DurableObject {
    private final Cell<UnitOfLength> unit = cell("unit", UnitOfLength.class);

    static final UnitOfLength INCH = new UnitOfLength(254);

    public void choose() {
      unit.set(INCH);
    }

    public boolean isInInches() {
      return INCH.equals(unit.get());
    }
  }

  @Test
  void classesComeFromATestsClassPath_theConstantComesBackAsItself() {
    var writer = TestObject.of(Ruler.class);
    writer.call("choose");
    var reader = TestObject.of(Ruler.class);
    reader.state = writer.state;

    assertThat(reader.call("isInInches")).isEqualTo("true");
  }
}

final class UnitOfLength {
  final int tenthsOfMillimetres;

  UnitOfLength(int tenthsOfMillimetres) {
    this.tenthsOfMillimetres = tenthsOfMillimetres;
  }
}
