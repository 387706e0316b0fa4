package io.tenure.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One jar stores a constant, and the next jar has changed its class. */
class ChangedConstantsTest {
  private static final String SOURCE =
      """
      public static class Member extends DurableObject {
        private final Cell<Standing> standing = cell("standing", Standing.class);

        public void ban() { standing.set(Standing.BANNED); }
        public String show() { return standing.get().equals(Standing.BANNED) + " " + standing.get().label; }
      }
      static final class Standing {
        static final Standing WELCOME = new Standing("welcome");
        static final Standing BANNED = new Standing("banned");
        final String label;
        /* more */
        private Standing(String label) { this.label = label; /* set */ }
      }
      """;
  private static final String WITH_EQUALS =
      SOURCE.replace(
          "/* more */",
          "/* more */ public boolean equals(Object o) {"
              + " return o instanceof Standing s && label.equals(s.label) /* and */; }");

  @TempDir Path folder;

  @Test
  void aMemberIsAdded_theConstantComesBackAsItself() throws IOException {
    for (String source : List.of(SOURCE, WITH_EQUALS)) {
      String next =
          source
              .replace("/* more */", "final int rank;")
              .replace("/* set */", "rank = label.length();")
              .replace("/* and */", "&& rank == s.rank");

      assertThat(readerAfter(source, next).call("show")).contains("true banned");
    }
  }

  @Test
  void itsContentsChange_itIsStillThatConstant_unlessItsClassComparesContents() throws IOException {
    assertThat(readerAfter(SOURCE, SOURCE.replace("banned", "barred")).call("show"))
        .contains("true barred");
    assertThat(readerAfter(WITH_EQUALS, WITH_EQUALS.replace("banned", "barred")).call("show"))
        .contains("false banned");
  }

  @Test
  void othersCanMakeInstancesOfItsClass_theStoredContentsStay() throws IOException {
    String open = SOURCE.replace("private Standing(", "public Standing(");

    assertThat(readerAfter(open, open.replace("banned", "barred")).call("show"))
        .contains("false banned");
  }

  @Test
  void anAliasIsPointedAtAnotherConstant_theStoredOneStays() throws IOException {
    String aliased =
        SOURCE
                .replace("private Standing(", "Standing(")
                .replace("= new Standing(\"banned\")", "= All.BANNED")
                .replace("equals(Standing.BANNED)", "equals(All.BANNED)")
            + "static class All { static final Standing BANNED = new Standing(\"banned\"); }";
    String source = aliased.replace("All.BANNED", "All.OUT").replace("BANNED = new", "OUT = new");

    assertThat(readerAfter(source, source.replace("= All.OUT", "= WELCOME")).call("show"))
        .contains("true banned");
  }

  @Test
  void aMethodPointsAnAliasAtAnotherConstant_theStoredOneStays() throws IOException {
    String source =
        SOURCE
                .replace("= new Standing(\"banned\")", "= java.util.List.of(All.OUT).getFirst()")
                .replace("equals(Standing.BANNED)", "equals(All.OUT)")
            + "static class All { static final Standing OUT = new Standing(\"banned\"); }";

    assertThat(readerAfter(source, source.replace("of(All.OUT)", "of(WELCOME)")).call("show"))
        .contains("true banned");
  }

  @Test
  void anotherConstantGetsItsContents_itIsStillThatConstant() throws IOException {
    String next = SOURCE.replace("banned", "barred").replace("welcome", "banned");

    assertThat(readerAfter(SOURCE, next).call("show")).contains("true barred");
  }

  @Test
  void anotherClassGainsAMemberOfTheSameName_theStoredContentsStay() throws IOException {
    String source =
        WITH_EQUALS
                .replace("Cell<Standing>", "Cell<Entry>")
                .replace("Standing.class", "Entry.class")
                .replace("set(Standing.BANNED)", "set(new Entry(new Note(1), Standing.BANNED))")
                .replace("get()", "get().standing()")
            + "record Entry(Note note, Standing standing) {} record Note(int day) {}";
    String next =
        source
            .replace("banned", "barred")
            .replace("Note(int day)", "Note(int day, String label)")
            .replace("Note(1)", "Note(1, null)");

    assertThat(readerAfter(source, next).call("show")).contains("false banned");
  }

  @Test
  void theConstantIsGone_theValueIsRefused() throws IOException {
    String next = SOURCE.replace("BANNED", "MUTED").replace("banned", "muted");

    assertThat(readerAfter(SOURCE, next).run("show").toString()).contains("no constant BANNED");
  }

  @Test
  void theConstantIsGoneOrInDoubt_anotherWithItsContentsDoesNotTakeItsPlace() throws IOException {
    String registered =
        SOURCE.replaceAll("= (new Standing\\(.*\\));", "= java.util.Objects.requireNonNull($1);");
    UnaryOperator<String> shift = it -> it.replace("banned", "barred").replace("welcome", "banned");

    assertThat(readerAfter(registered, shift.apply(registered)).run("show").toString())
        .contains("no constant BANNED");
    assertThat(
            readerAfter(SOURCE, shift.apply(SOURCE).replace("BANNED", "MUTED"))
                .run("show")
                .toString())
        .contains("no constant BANNED");
  }

  @Test
  void aReferenceToItsConstructorMakesOtherInstances_theStoredContentsStay() throws IOException {
    String open =
        SOURCE.replace(
            "/* more */",
            "static final java.util.function.Function<String, Standing> OF = Standing::new;");

    assertThat(readerAfter(open, open.replace("banned", "barred")).call("show"))
        .contains("false banned");
  }

  private TestObject readerAfter(String source, String next) throws IOException {
    TestObject writer = memberOf(source);
    writer.call("ban");
    TestObject reader = memberOf(next);
    reader.state = writer.state;
    return reader;
  }

  private TestObject memberOf(String source) throws IOException {
    Path jar = Jars.compile(folder, "App", source, "-parameters");
    return new TestObject(Application.load(List.of(jar)).type("member").orElseThrow());
  }
}
