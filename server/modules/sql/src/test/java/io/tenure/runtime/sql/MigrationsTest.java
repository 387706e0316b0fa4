package io.tenure.runtime.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

class MigrationsTest {
  @Test
  void aDatabaseHasBothKindsOfChecksum_eachMigrationIsComparedByItsOwn() {
    String script = "SELECT 'a b'";
    String other = "SELECT 'ab'";
    ByteString checksums = Checksums.ofLetters(script).concat(Checksums.ofTokens(script));
    var schema = new Schema(ByteString.EMPTY, 0, checksums, ByteString.EMPTY);

    assertThat(of(other, script).arePendingIn(schema)).isFalse();
    assertThatThrownBy(() -> of(script, other).arePendingIn(schema))
        .hasMessageContaining("migration 2 is not the one");
  }

  @Test
  void aMigrationIsPutBeforeOneThatHasRun_theAdviceDoesNotHaveThatRunAgain() {
    String toCents = "UPDATE goods SET price = 100 * price";
    var schema = new Schema(ByteString.EMPTY, 0, Checksums.ofTokens(toCents), ByteString.EMPTY);

    assertThatThrownBy(() -> of("ALTER TABLE goods ADD colour", toCents).arePendingIn(schema))
        .hasMessageContaining("is now migration 2")
        .hasMessageNotContaining("withdrawMigration");
  }

  private static Migrations of(String first, String second) {
    return Migrations.none()
        .then(1, first, Migrations.Kind.PLAIN)
        .then(2, second, Migrations.Kind.PLAIN);
  }
}
