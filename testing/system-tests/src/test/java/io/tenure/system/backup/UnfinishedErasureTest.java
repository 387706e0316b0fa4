package io.tenure.system.backup;

import static io.tenure.system.backup.Commands.urlOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.system.TestJars;
import io.tenure.system.apps.Archive;
import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Patience;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Restores, copies and imports of a moment at which deleted data had yet to be erased. */
@Order(3)
class UnfinishedErasureTest {
  private final Path work = Clusters.emptyFolder("unfinished-erasure-commands");
  private final Commands tenure = new Commands(work, List.of());

  @AutoClose
  private final Cluster cluster =
      Clusters.start(
          "unfinished-erasure",
          "--app=" + TestJars.write(work.resolve("app.jar"), Map.of(), Archive.class));

  private final Client edge = cluster.edge("a");
  private final Path archive = cluster.folder().resolve("archive");

  UnfinishedErasureTest() throws IOException {}

  @Test
  void aDatabaseHasOnlyBeenSwept_aRestoreOfItsTypeLeavesItAlone_andTakesOneThatWasAlsoChanged() {
    Name swept = withDeletedWord();
    Name changed = withDeletedWord();
    String past = "--at=" + Instant.now();
    // Until the words are gone, each of these calls stores the result of its key.
    List.of(swept, changed).forEach(this::awaitErasureOfWord);
    run(changed, "INSERT INTO papers VALUES (1, 'new')");

    assertThat(tenure.succeed("restore", archive, past, "--type=archive", urlOf(cluster)))
        .contains("Restored " + pathOf(changed))
        .doesNotContain(pathOf(swept));
    assertThat(run(changed, "SELECT id FROM papers")).isEmpty();
    awaitErasureOfWord(changed);
  }

  @Test
  void aDatabaseAndARoomAreCopied_theCopiesEraseWhatWasDeleted() {
    Name database = withDeletedWord();
    Name room = withDeletedText();
    String past = "--at=" + Instant.now();
    for (Name original : List.of(database, room)) {
      String object = "--object=" + pathOf(original);
      tenure.succeed(
          "restore", archive, past, object, "--as=" + pathOf(copyOf(original)), urlOf(cluster));
    }

    awaitErasureOfWord(copyOf(database));
    awaitErasureOfText(copyOf(room));
  }

  @Test
  void theyAreImported_theyEraseWhatWasDeleted_andARepeatTellsThatFromAChange() throws IOException {
    Name large = Name.fresh("archive");
    run(large, "CREATE VIRTUAL TABLE notes USING fts5(text)");
    for (int i = 0; i < 3; i++) {
      run(large, "INSERT INTO papers (text) VALUES (hex(randomblob(400000)))");
    }
    List<Name> databases = List.of(withDeletedWord(), deleteAWordIn(large));
    Name room = withDeletedText();
    Path folder = work.resolve("export");
    tenure.succeed("export", archive, folder, "--at=" + Instant.now());
    List<String> lines = Files.readAllLines(folder.resolve("objects.jsonl"));
    Path copies =
        Files.write(
            folder.resolve("copies.jsonl"),
            List.of(
                lineOfCopy(databases.get(0), lines),
                lineOfCopy(large, lines),
                lineOfCopy(room, lines)));
    tenure.succeed("import", copies, urlOf(cluster));

    databases.forEach(it -> awaitEndOfSweep(copyOf(it)));
    awaitErasureOfText(copyOf(room));
    assertThat(tenure.succeed("import", copies, urlOf(cluster))).doesNotContain("-copy");
    run(copyOf(large), "DELETE FROM papers");
    assertThat(tenure.fail("import", copies, urlOf(cluster)))
        .contains(pathOf(copyOf(large)), "2 were there already");
    databases.forEach(it -> awaitErasureOfWord(copyOf(it)));
  }

  private static String lineOfCopy(Name original, List<String> lines) {
    String line =
        lines.stream().filter(it -> it.contains(pathOf(original))).findAny().orElseThrow();
    return line.replace(pathOf(original), pathOf(copyOf(original)));
  }

  private Name withDeletedWord() {
    Name database = Name.fresh("archive");
    run(database, "CREATE VIRTUAL TABLE notes USING fts5(text)");
    return deleteAWordIn(database);
  }

  private Name deleteAWordIn(Name database) {
    run(database, "INSERT INTO notes (rowid, text) VALUES (1, 'kept'), (2, 'secret')");
    run(database, "DELETE FROM notes WHERE rowid = 2");
    return database;
  }

  /** The author 1 puts the letter "a" into the text "t", and deletes it. */
  private Name withDeletedText() {
    Name room = Name.fresh("yjs");
    for (String update : List.of("AQEBAAQBAXQBYQA=", "AAEBAQAB")) {
      edge.insist(room.post("edit", "{\"update\": \"" + update + "\"}").withKey(Keys.timed()))
          .value();
    }
    return room;
  }

  private void awaitErasureOfWord(Name database) {
    String query = "SELECT id FROM notes_data WHERE instr(block, CAST('secret' AS BLOB))";
    Patience.await("the word to go").until(() -> run(database, query).isEmpty());
  }

  private void awaitErasureOfText(Name room) {
    Patience.await("a pass").until(() -> stateOf(room).contains("dropped-events"));
  }

  /** It commits nothing. */
  private void awaitEndOfSweep(Name object) {
    Patience.await("the sweep's end").until(() -> !stateOf(object).contains("erasing SQL data"));
  }

  private String stateOf(Name object) {
    return edge.insist(Call.of("GET", object.adminPath() + "/state")).body();
  }

  private JsonNode run(Name database, String statement) {
    String arguments = "{\"statement\": \"" + statement + "\"}";
    return edge.insist(database.post("run", arguments).withKey(Keys.timed())).value();
  }

  private static Name copyOf(Name original) {
    return new Name(original.type(), original.name() + "-copy");
  }

  private static String pathOf(Name object) {
    return object.type() + "/" + object.name();
  }
}
