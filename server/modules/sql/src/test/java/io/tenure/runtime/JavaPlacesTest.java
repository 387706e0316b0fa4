package io.tenure.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.tenure.runtime.shapes.DeclaredMigration;
import io.tenure.runtime.shapes.Place;
import io.tenure.runtime.shapes.Place.Kind;
import io.tenure.runtime.shapes.Shape;
import io.tenure.runtime.shapes.Shape.IfAbsent;
import io.tenure.runtime.shapes.ShapeBytes;
import io.tenure.runtime.shapes.ShapeHistory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a jar says that it stores and sends. */
class JavaPlacesTest {
  private static final String BANK =
      """
      public static class Account {
        final String id;
        %s final int limit;
        public Account(String id, int limit) { this.id = id; this.limit = limit; }
      }
      public record Old(String name) {}
      public record Notice(String text) implements Effect {
        public Object run(Context context) { return null; }
      }
      public static class Bank extends DurableObject {
        static int made;
        final Sql db = sql().migrate(1, "create table t (n)");
        final Cell<Account> own =
            cell("own", Account.class).migrate(1, Old.class, old -> new Account(old.name(), 1));
        final int rows = db.query(Long.class, "select n from t").size();
        final DurableMap<Long> totals = map("totals", Long.class);
        final DurableLog<String> history = log("history", String.class);
        Bank() { made++; }
        public int open(Account account) { return account.limit; }
        public void pass() { object(Bank.class, "b").send(Bank::open, own.get()); }
        @ReadOnly public int made() { return made; }
      }
      """;

  @TempDir private Path folder;

  @Test
  void jarIsSurveyed_itsFieldsMessagesAndEffectsAreFound_andItsOwnClassesHaveNotRun()
      throws IOException {
    Application application = load(BANK.formatted(""));

    assertThat(application.places())
        .extracting(Place::type, Place::kind, Place::name, Place::version)
        .containsExactly(
            tuple("bank", Kind.CELL, "own", 2),
            tuple("bank", Kind.MAP, "totals", 1),
            tuple("bank", Kind.LOG, "history", 1),
            tuple("bank", Kind.MESSAGE, "open", 1),
            tuple("bank", Kind.MESSAGE, "pass", 0),
            tuple("", Kind.EFFECT, "App$Notice", 1));
    assertThat(application.places().getFirst().shapes()).containsOnlyKeys(1, 2);
    assertThat(application.migrations())
        .extracting(DeclaredMigration::type, DeclaredMigration::version)
        .containsExactly(tuple("bank", 1));
    assertThat(bankOf(application).call("made")).isEqualTo("1");
  }

  @Test
  void memberHasNoDefault_itsShapeSaysSo_andAMessageWithoutItWaits() throws IOException {
    Application application = load(BANK.formatted(""));

    assertThat(limitIn(application)).isEqualTo(IfAbsent.UNKNOWN);
    assertThat(bankOf(application).run("open", messageWithoutLimit()))
        .isInstanceOf(Outcome.Unavailable.class);
  }

  @Test
  void memberHasADeclaredDefault_itsShapeSaysSo_andAMessageWithoutItRuns() throws IOException {
    Application application = load(BANK.formatted("@WhenAbsent(\"100\")"));

    assertThat(limitIn(application)).isEqualTo(IfAbsent.IMPLIED);
    assertThat(bankOf(application).run("open", messageWithoutLimit()))
        .isEqualTo(TestObject.returned("100"));
  }

  @Test
  void declaredDefaultDoesNotFit_theJarIsRefused() throws IOException {
    assertThatThrownBy(load(BANK.formatted("@WhenAbsent(\"'many'\")"))::places)
        .isInstanceOf(ApplicationException.class)
        .hasMessageContainingAll("Account.limit", "'many'");
  }

  @Test
  void initialValueIsAConstantThatWouldNotEqualItsCopy_theJarIsRefused() throws IOException {
    Application application =
        load(
            """
            public static class Board { static final Board EMPTY = new Board(); int moves; }
            public static class Game extends DurableObject {
              final Cell<Board> board = cell("board", Board.EMPTY);
            }
            """);

    assertThatThrownBy(application::places).hasMessageContaining("the constant Board.EMPTY");
  }

  @Test
  void typesDifferOnlyInWhatTheReaderConverts_theyHaveOneShape() throws IOException {
    List<Place> places =
        load("""
                public record A(int n, List<A> more, Set<String> tags) {}
                public record B(HashSet<String> tags, Long n, Collection<B> more) {}
                public record C(double n, List<C> more, Set<String> tags) {}
                public sealed interface S { record X(int n) implements S {} enum Y implements S { ON } }
                public static class Box extends DurableObject {
                  final Cell<A> a = cell("a", A.class);
                  final Cell<C> c = cell("c", C.class);
                  final Cell<S> s = cell("s", S.class);
                  final Cell<B> b = cell("b", B.class);
                }
                """)
            .places();

    assertThat(places.get(3).shapes()).isEqualTo(places.get(0).shapes());
    assertThat(places.get(1).shapes()).isNotEqualTo(places.get(0).shapes());
    assertThat(((Shape.Variants) places.get(2).shapes().get(1).getFirst()).byName())
        .containsOnlyKeys("X", "Y");
  }

  @ParameterizedTest
  @CsvSource({"Order, true", "List<Event>, true", "Last, false", "Line, false"})
  void onePartLosesAMemberAndAnotherGainsOne_itIsRefusedIfAValueCanHaveBoth(
      String type, boolean isRefused) throws IOException {
    String source =
        """
        public record Line(int cents%2$s) {}
        public record Order(%1$sList<Line> lines, Order parent) {}
        public sealed interface Event {
          record Sent(%1$sint day) implements Event {}
          record Sold(Line line) implements Event {}
        }
        public record Last(Event event) {}
        public static class Box extends DurableObject {
          final Cell<%3$s> c = cell("c", new TypeOf<%3$s>() {}, null);
        }
        """;
    var history =
        ShapeHistory.EMPTY.with(load(source.formatted("String fax, ", "", type)).places());

    var objections = history.objectionsTo(load(source.formatted("", ", int off", type)).places());

    assertThat(objections)
        .hasSize(isRefused ? 1 : 0)
        .allMatch(it -> it.text().contains("lost 'fax' in one part and gained 'off'"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          String unused = "onA";                                                   | 0 | 0
          object("box", kind).send("onA", Map.of());                               | 1 | 0
          var box = object("box", "b"); box.send("onA", Map.of());                 | 1 | 0
          object("box", "b").send("on" + kind, Map.of());                          | 1 | 1
          var box = object("box", "b"); box.send("onA", null); box.send(kind, null); | 1 | 1
          """)
  void messageMayBeSent_itsShapeIsWritten(String code, int first, int second) throws IOException {
    String source =
        """
        public static class Box extends DurableObject {
          public void onA() {}
          public void onB() {}
          public void pass(String kind) { %s }
        }
        """
            .formatted(code);

    assertThat(load(source).places())
        .extracting(Place::name, Place::version)
        .contains(tuple("onA", first), tuple("onB", second));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          int limit = 10; | id = plan;                                           | false
          int limit = 10; | this(); id = plan + limit;                           | false
          int limit = 10; | if (plan == null) { throw new Error(); } name(plan); | false
          int limit = 10; | for (int i = 0; i < 2; i++) { new Account(); }       | false
          int limit = 10; | limit = plan.isEmpty() ? 99 : 10;                    | true
          int limit = 10; | if (plan.isEmpty()) { limit = 99; }                  | true
          int limit = 10; | limit = 11;                                          | true
          int limit = 10; | this(); limit = plan.length();                       | true
          int limit = 10; | name(plan); limit = id.length();                     | true
          int limit = 10; | Optional.of(plan).ifPresent(it -> limit++);          | true
          int limit = 10; void set(int to) { limit = to; } | set(plan.length()); | true
          int limit = 10; void set(int to) { limit = to; } | OptionalInt.of(1).ifPresent(this::set); | true
          int limit = 10; static class Plans { static void on(Account to) { to.limit = 9; } } | Plans.on(this); | true
          @WhenAbsent("10") int limit = 10;            | limit = plan.length();          | false
          java.math.BigDecimal limit = java.math.BigDecimal.ONE; | Objects.requireNonNull(limit); | false
          java.time.Instant limit = java.time.Instant.EPOCH; | id = plan + limit;        | false
          List<String> limit = new ArrayList<>();      | id = plan;                      | false
          List<String> limit = new ArrayList<>();      | limit.add(plan);                | true
          List<String> limit = new ArrayList<>(); List<String> all() { return limit; } | all().add(plan); | true
          """)
  void memberWithAnInitializerIsAdded_itIsDoubtedIfAConstructorMayOverrideThat(
      String member, String body, boolean isDoubted) throws IOException {
    var history = ShapeHistory.EMPTY.with(placesOfAccount("", ""));
    List<Place> added = placesOfAccount(member, body);

    assertThat(history.objectionsTo(added)).isEmpty();
    assertThat(history.doubtsAbout(added))
        .hasSize(isDoubted ? 1 : 0)
        .allSatisfy(it -> assertThat(it.text()).contains("'limit'", "@WhenAbsent"));
  }

  @Test
  void aDoubtedMemberIsDeployedAlready_itsShapeIsAsBefore_andOnlyAFurtherOneIsDoubted()
      throws IOException {
    List<Place> trusted = placesOfAccount("int limit = 10;", "");
    List<Place> doubted = placesOfAccount("int limit = 10;", "limit++;");
    var first = ShapeHistory.EMPTY.with(placesOfAccount("", ""));
    ShapeHistory history = first.with(ShapeBytes.placesIn(ShapeBytes.of(doubted)));

    assertThat(first.doubtsAbout(ShapeBytes.placesIn(ShapeBytes.of(doubted)))).isNotEmpty();
    assertThat(ShapeBytes.of(history)).isEqualTo(ShapeBytes.of(first.with(trusted)));
    assertThat(history.doubtsAbout(doubted)).isEmpty();
    String two = "int limit = 10; int rate = 2;";
    assertThat(history.doubtsAbout(placesOfAccount(two, "limit++;"))).isEmpty();
    assertThat(history.doubtsAbout(placesOfAccount(two, "limit++; rate++;")).getFirst().text())
        .contains("'rate'");
  }

  /** Expected to fail: see journal/bugs/overridden-initializer-is-believed.md. */
  @Test
  void aConstructorOverridesAMemberThroughAnInterface_itIsDoubted_expectedToFail()
      throws IOException {
    String source =
        """
        interface Funded {
          void set(int to);
          default void fund(int to) { set(to); }
        }
        public static class Account implements Funded {
          String id;
          %s
          Account() {}
          Account(String plan) { fund(plan.length()); }
          public void set(int to) { %s }
        }
        public static class Bank extends DurableObject {
          final Cell<Account> account = cell("account", Account.class);
        }
        """;
    var history = ShapeHistory.EMPTY.with(load(source.formatted("", "")).places());
    List<Place> added = load(source.formatted("int limit = 10;", "limit = to;")).places();

    assertThat(history.doubtsAbout(added)).isEmpty();
  }

  private List<Place> placesOfAccount(String members, String body) throws IOException {
    String source =
        """
        public static class Account {
          String id;
          int visits;
          %s
          Account() {}
          Account(String plan) { %s }
          void name(String to) { id = to; }
        }
        public static class Bank extends DurableObject {
          final Cell<Account> account = cell("account", Account.class);
        }
        """
            .formatted(members, body);
    return load(source).places();
  }

  @ParameterizedTest
  @CsvSource({"java.util.UUID.fromString(name()), .migrate(1", "name().substring(99), throws"})
  void constructorThrowsAboveItsCell_aRenamedMemberIsRefusedAllTheSame(String code, String advice)
      throws IOException {
    String source =
        """
        public record Money(long %s) {}
        public static class Purse extends DurableObject {
          final Object owner = %s;
          final Cell<Money> money = cell("money", Money.class);
        }
        """;
    var history = ShapeHistory.EMPTY.with(load(source.formatted("euros", code)).places());

    assertThat(history.objectionsTo(load(source.formatted("cents", code)).places()))
        .singleElement()
        .satisfies(it -> assertThat(it.text()).contains("lost 'euros'", advice));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "points"                           | false
          "points-" + config("SEASON", "no") | true
          "points-" + now().getEpochSecond() | true
          """)
  void nameOfAFieldIsComputed_itsTypeIsKnownForThat(String name, boolean isComputed)
      throws IOException {
    String source =
        """
        public static class Score extends DurableObject {
          final Cell<Long> points = cell(%s, 0L);
          final String greeting = config("GREETING", "hello");
        }
        """
            .formatted(name);

    assertThat(load(source).typesWithComputedFields())
        .isEqualTo(isComputed ? List.of("score") : List.of());
  }

  @Test
  void memberOfAnAttachmentIsRetyped_itIsRefused() throws IOException {
    String source =
        """
        public record Guest(%s mutedFor) {}
        public static class Lounge extends DurableObject {
          public Object guest(String socket) { return attachmentOf(socket, Guest.class); }
        }
        """;
    var history = ShapeHistory.EMPTY.with(load(source.formatted("long")).places());

    assertThat(history.objectionsTo(load(source.formatted("java.time.Duration")).places()))
        .singleElement()
        .satisfies(it -> assertThat(it.text()).contains("attachment in lounge", "'mutedFor'"));
  }

  @Test
  void jarIsLoaded_noTurnHasToSearchItForConstants() throws IOException {
    Application application =
        load(
            """
            public static class Bank extends DurableObject {
              public boolean searches() {
                return io.tenure.api.spi.ConstantOwners.readAhead(
                    (io.tenure.api.spi.ConstantOwners.Source) getClass().getClassLoader());
              }
            }
            """);

    assertThat(bankOf(application).call("searches")).isEqualTo("false");
    assertThat(bankOf(application.copyFor(Environment.EMPTY)).call("searches")).isEqualTo("false");
  }

  private static Arguments messageWithoutLimit() {
    return new Arguments(
        TestObject.body("{'account':{'id':'a'}}").json(),
        false,
        Optional::empty,
        0,
        "bank/a",
        false,
        null,
        List.of(),
        Arguments.Reading.AS_STORED_OR_LATER);
  }

  private static IfAbsent limitIn(Application application) {
    var account = (Shape.Struct) application.places().getFirst().shapes().get(2).getFirst();
    return account.members().get("limit").ifAbsent();
  }

  private static TestObject bankOf(Application application) {
    return new TestObject(application.type("bank").orElseThrow());
  }

  private Application load(String members) throws IOException {
    return Application.load(List.of(Jars.compile(folder, "App", members, "-parameters")));
  }
}
