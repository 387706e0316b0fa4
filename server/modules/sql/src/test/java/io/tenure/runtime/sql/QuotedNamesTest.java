package io.tenure.runtime.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.runtime.MemoryState;
import io.tenure.runtime.shapes.DeclaredMigration;
import java.io.IOException;
import java.io.InputStream;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The files in drizzle-kit/ are what its version 0.31.11 generates for the bookshop's changes. */
class QuotedNamesTest {
  private static final InstantSource CLOCK = InstantSource.system();
  private static final String STOCK = "INSERT INTO books (title, stock) VALUES ('Emma', 1)";

  private final MemoryState state = new MemoryState();
  private final String tables = generated("0000_tables");
  private final String price = generated("0001_price");
  private final String guest = generated("0002_guest");

  QuotedNamesTest() throws IOException {}

  @Test
  void drizzleCopiesAColumnThatTheOldTableLacks_theRowsStay_untilTheScriptIsMended() {
    migrate(tables, STOCK);

    assertThatThrownBy(() -> migrate(tables, STOCK, price))
        .hasMessageContaining("no such column: price");
    assertThat(query("SELECT count(*) FROM books WHERE stock = 1")).containsExactly(1L);

    migrate(tables, STOCK, price.replace(", \"price\"", ""), guest);
    assertThat(query("SELECT price FROM books")).containsExactly(999L);
  }

  @Test
  void theTableHasNoRows_theSameScriptWorks() {
    migrate(tables);
    migrate(tables, price, STOCK);

    assertThat(query("SELECT price FROM books")).containsExactly(999L);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE books SET title = \"name\"",
        "; /* a */ update books set title = (SELECT 1 WHERE 1) || \"name\" where id = 1",
        "WITH a AS (SELECT \"name\" AS n FROM books) INSERT INTO orders SELECT 1, n FROM a",
        "INSERT INTO orders SELECT 1, 'a' WHERE 0 UNION SELECT 2, \"name\" FROM books",
        "INSERT INTO books VALUES (1, 'a', 1) ON CONFLICT DO UPDATE SET title = \"name\"",
        "CREATE TABLE copy AS SELECT \"name\" FROM books"
      })
  void aScriptWouldSaveAnUnknownNameFromStoredRows_itFails(String script) {
    migrate(tables, STOCK);

    assertThatThrownBy(() -> migrate(tables, STOCK, script))
        .hasMessageContaining("no such column: name");
    assertThat(query("SELECT title FROM books")).containsExactly("Emma");
  }

  @Test
  void earlierScriptsHaveTextsInDoubleQuotes_theyWorkOnAStoredDatabase() {
    String lax =
        """
        ALTER TABLE books ADD state TEXT DEFAULT "new" CHECK (state IN ("new", "old"));
        INSERT INTO books (title, stock) VALUES ("Persuasion", 1);
        UPDATE books SET "stock" = 7 WHERE title = "Emma";
        """;
    migrate(tables, STOCK);
    migrate(tables, STOCK, lax);

    assertThat(query("SELECT title || stock || state FROM books ORDER BY id"))
        .containsExactly("Emma7new", "Persuasion1new");
  }

  @Test
  void anEarlierScriptChangesTheRowsOfAnother_itWorksOnANewDatabase() {
    migrate(tables, STOCK, "UPDATE books SET title = \"Sanditon\"");

    assertThat(query("SELECT title FROM books")).containsExactly("Sanditon");
  }

  @Test
  void scriptsAreRehearsed_eachSaysWhetherItTakesANameForAText_upToOneThatCannotRun() {
    String condition = "DELETE FROM books WHERE \"shelf\" <> 'top'";

    assertThat(of(tables, price, guest, condition, "CREATE TABEL", STOCK).rehearse("shop", CLOCK))
        .extracting(DeclaredMigration::unknownName)
        .containsExactly("", "no such column: price", "", "no such column: shelf");
  }

  private void migrate(String... scripts) {
    of(scripts).applyAsUpkeep(state, CLOCK);
  }

  private List<Object> query(String statement) {
    try (var turn = new SqlTurn(state, null, CLOCK, CLOCK)) {
      List<Object> values = new ArrayList<>();
      turn.run(statement, Connection.NO_VALUES, 10, false).rows().forEach(it -> values.add(it[0]));
      return values;
    }
  }

  private static Migrations of(String... scripts) {
    SqliteLibrary.require();
    Migrations all = Migrations.none();
    for (int i = 0; i < scripts.length; i++) {
      all = all.then(i + 1, scripts[i], Migrations.Kind.PLAIN);
    }
    return all;
  }

  private static String generated(String name) throws IOException {
    try (InputStream in =
        QuotedNamesTest.class.getResourceAsStream("/drizzle-kit/" + name + ".sql")) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }
}
