package io.tenure.runtime.shapes;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.runtime.Application;
import io.tenure.runtime.Jars;
import io.tenure.runtime.script.Projects;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the shapes that the TypeScript build makes of two versions of many fields. */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ChangedShapesTest {
  private final Path project = Projects.build("../typescript/test/wallets");
  private final List<Place> places;

  ChangedShapesTest() throws IOException, InterruptedException {
    var application = Application.load(List.of(project));
    places = ShapeBytes.placesIn(ShapeBytes.of(application.places()));
    application.retireScripts();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "addedOptional",
        "addedWithDefault",
        "madeRequiredWithDefault",
        "removedMember",
        "replacedWithDefault",
        "replacedElsewhere",
        "movedWithDefault",
        "widened",
        "formerTypeKept",
        "addedConstant",
        "removedText",
        "removedVariant",
        "madeJson",
        "namedTexts",
        "addedBesideLikeVariants",
        "addedToALikeVariant",
        "sameVariants",
        "recursive"
      })
  void changeIsCertain_thereIsNoObjection(String field) {
    assertThat(objection("before", "after", field)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          addedRequired      | its 'a[]' has gained 'c', which has no default. Give it ? or /** @ifAbsent
          madeRequired       | its 'a' was stored as undefined
          renamedOptional    | has lost 'a' and gained 'b'
          renamedWithDefault | has lost 'a' and gained 'b'
          renamedBesideIndex | has lost 'a' and gained 'b'
          moved              | has lost 'a' in one part and gained 'a' in another
          renamedText        | has lost the constant b and gained the constant c
          renamedVariant     | has lost the variant b and gained the variant c
          renamedTag         | has lost 'kind' and gained 'type'
          changedVariant     | its 'n' was stored as string, and is now declared as number
          retyped            | add .migrate(1, (old: Former) => …)
          retypedRecursive   | leaf' was stored as string
          longerTuple        | now needs 2 elements
          removedNumber      | has stored C as 2
          swappedTexts       | has stored A as a
          movedIntoVariant   | has lost 'a' in one part and gained 'a' in another
          relabelled         | has stored B as b
          swappedAndRenamed  | which no longer means that
          swappedBesideItsLike | its 'x' has stored
          swappedKeys        | which no longer means that
          renumberedKeys     | which no longer means that
          movedAmongLikeVariants | has lost 'a' in one part and gained 'a' in another
          movedIntoOneOfTwoLists | has lost 'a' in one part and gained 'a' in another
          movedOutOfOneOfTwoLists | has lost 'a' in one part and gained 'a' in another
          movedIntoANewVariant | has lost 'a' in one part and gained 'a' in another
          movedIntoALikeVariant | has lost 'a' in one part and gained 'a' in another
          renumbered         | has stored A as 0
          """)
  void changeIsNotCertain_theObjectionSaysWhatHasChanged(String field, String words) {
    assertThat(objection("before", "after", field)).singleElement().asString().contains(words);
  }

  @ParameterizedTest
  @ValueSource(strings = {"cell", "map", "log"})
  void renamedMemberHasAMigration_thereIsNoObjection(String field) {
    assertThat(objection("first", "renamed", field)).isNotEmpty();
    assertThat(objection("first", "migrated", field)).isEmpty();
  }

  @Test
  void memberOfAnAttachmentIsRenamed_thereIsAnObjection() {
    assertThat(objection("before", "after", Place.ATTACHMENTS))
        .singleElement()
        .asString()
        .contains("A raw socket's attachment in before", "lost 'muted' and gained 'isMuted'");
  }

  @Test
  void onlyTheOtherLanguageSendsToAMethod_itsShapeIsWritten(@TempDir Path folder) throws Exception {
    String meter =
        """
        public static class Meter extends DurableObject {
          public void charge() { object("before", "b").send("ring", java.util.Map.of()); }
          public void reset() {}
        }
        """;
    Path jar = Jars.compile(folder, "App", meter, "-parameters");
    var application = Application.load(List.of(jar, project));
    try {
      assertThat(application.places())
          .filteredOn(it -> it.version() > 0)
          .extracting(Place::label)
          .contains("meter.charge()", "before.ring()")
          .doesNotContain("meter.reset()", "before.isMuted()");
    } finally {
      application.retireScripts();
    }
  }

  private List<String> objection(String before, String after, String field) {
    return Objection.between(Written.by(place(before, field)), place(after, field)).stream()
        .map(Objection::text)
        .toList();
  }

  private Place place(String type, String field) {
    return places.stream()
        .filter(it -> it.type().equals(type) && it.name().equals(field))
        .findFirst()
        .orElseThrow();
  }
}
