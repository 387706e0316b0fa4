package io.tenure.code;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.runtime.MemoryState;
import io.tenure.wire.ShapeOffer;
import io.tenure.wire.SqlMigration;
import io.tenure.wire.StoredWork;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each word is a script. A "-" marks a replacement, and a "?" one with an unknown name. */
class RecordedMigrationsTest {
  private static final String ACCEPTED = "";

  private final MemoryState state = new MemoryState();

  @Test
  void migrationsAreAddedAndRolledBack_thatIsAccepted_butNoOtherMayTakeTheirNumbers() {
    accept(code("a"), code("a b"), code("a"));

    assertThat(deploy(code("x"))).contains("migration 1 of notes", "withdrawMigration(1, script)");
    assertThat(deploy(code("a x"))).contains("--forget 'notes:sql-2'");
    assertThat(deploy(code("a x b"))).contains("now migration 3").doesNotContain("withdraw");
    accept(code("a b c"));
  }

  @Test
  void migrationIsWithdrawn_neitherItNorAnotherReplacementMayFollow() {
    accept(code("a b"), code("a -x"), code("a -x c"));

    assertThat(deploy(code("a -y"))).contains("Keep withdrawMigration(2, …) as it was");
    assertThat(deploy(code("a b"))).contains("migration 2 of notes");
    assertThat(deploy(code("a x"))).contains("migration 2 of notes");
    assertThat(start(code("a b"))).as("a host that is not updated yet").isEqualTo(ACCEPTED);
    assertThat(start(code("a z"))).contains("migration 2 of notes");
  }

  @Test
  void noObjectIsStored_orTheOperatorSaysSo_theEarlierScriptNoLongerCounts() {
    accept(code("a"), code("b").setStored(StoredWork.getDefaultInstance()), code("b"));
    accept(code("c").addForgotten("notes:sql-1"), code("c"));
    new RecordedMigrations(state).forget(List.of("notes"));

    accept(code("d").addAllRunningMigrations(migrations("c")));
  }

  @Test
  void theRunningCodeIsOlderThanTheRecord_itsScriptsCount_andMayKeepTheirQuotes() {
    List<SqlMigration> running = migrations("a ?b");

    assertThat(deploy(code("x").addAllRunningMigrations(running))).contains("migration 1");
    accept(code("a ?b c").addAllRunningMigrations(running));
    assertThat(deploy(code("a ?b c ?d"))).contains("migration 4 of notes", "no such column");
    assertThat(deploy(code("a -?e"))).contains("no such column");
    assertThat(start(code("a ?b c ?d"))).isEqualTo(ACCEPTED);
  }

  private void accept(ShapeOffer.Builder... offers) {
    for (ShapeOffer.Builder offer : offers) {
      assertThat(deploy(offer)).isEqualTo(ACCEPTED);
    }
  }

  private String deploy(ShapeOffer.Builder offer) {
    return verdictOf(record -> record.admitDeploy(offer.build()));
  }

  private String start(ShapeOffer.Builder offer) {
    return verdictOf(record -> record.admitStart(offer.build()));
  }

  private String verdictOf(Consumer<RecordedMigrations> admission) {
    try {
      admission.accept(new RecordedMigrations(state));
      return ACCEPTED;
    } catch (CodeRefused e) {
      return e.getMessage();
    }
  }

  private static ShapeOffer.Builder code(String scripts) {
    return ShapeOffer.newBuilder().addAllMigrations(migrations(scripts));
  }

  private static List<SqlMigration> migrations(String scripts) {
    List<String> words = List.of(scripts.split(" "));
    return IntStream.range(0, words.size())
        .mapToObj(
            i ->
                SqlMigration.newBuilder()
                    .setType("notes")
                    .setVersion(i + 1)
                    .setChecksum(ByteString.copyFromUtf8(words.get(i).replace("-", "")))
                    .setIsReplacement(words.get(i).startsWith("-"))
                    .setUnknownName(words.get(i).contains("?") ? "no such column: price" : "")
                    .build())
        .toList();
  }
}
