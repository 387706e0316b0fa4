package io.tenure.system.backup;

import static io.tenure.system.backup.Commands.urlOf;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.system.TestJars;
import io.tenure.system.typescript.TypeScriptProjects;
import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Program;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Values go out as JSON and come back in, in both languages, from this release and an earlier. */
@Order(3)
class ImportedValuesTest {
  private static final Path OLD = Program.repository().resolve("testing/old-releases/exports");

  private final Path work = Clusters.emptyFolder("imported-values-commands");
  private final Commands tenure = new Commands(work, List.of());

  @AutoClose
  private final Cluster cluster =
      Clusters.start(
          "imported-values",
          "--app=" + TestJars.write(work.resolve("app.jar"), Map.of(), Till.class),
          "--app=" + buildCabinet());

  private final Client edge = cluster.edge("b");

  ImportedValuesTest() throws IOException {}

  @Test
  void randomObjectsAreImportedWithAndWithoutTheirStoredBytes_theyReadAsTheOriginals()
      throws IOException {
    List<String> objects = new ArrayList<>(List.of("till/random-0"));
    IntStream.range(0, 30).forEach(i -> objects.add("cabinet/random-" + i));
    objects.forEach(it -> write(it, "fill", "{\"seed\": %d}".formatted(1 + objects.indexOf(it))));
    write("till/random-0", "addSlip", "{}");
    List<String> lines = linesOf(export(), "/random-");

    assertThat(tenure.succeed(importOf(lines))).contains("Created 0 objects", "31 were there");
    tenure.succeed(importOf(edited(lines, it -> it.replace("/random-", "/exact-"))));
    tenure.succeed(importOf(edited(lines, it -> withoutStored(it).replace("/random-", "/plain-"))));

    for (String object : objects) {
      assertThat(List.of("/exact-", "/plain-"))
          .allSatisfy(
              it ->
                  assertThat(read(object.replace("/random-", it), "get"))
                      .isEqualTo(read(object, "get")));
    }
    assertThat(read("till/plain-0", "rows")).isEqualTo(read("till/random-0", "rows"));
    assertThat(tenure.succeed("changes", "--once", "--after=start", urlOf(cluster)))
        .contains(
            "{\"cell\":\"cents\",\"value\":5,\"version\":2}",
            "{\"kind\":\"note\",\"text\":null}",
            "{\"cell\":\"paper\",\"value\":{\"$\":\"Date\",\"v\":5},\"version\":1}")
        .doesNotContain("\"migrated\"", "\"$\":\"Object\"", "\"stored\"");
  }

  @Test
  void anExportOfAnEarlierReleaseIsImported_itReadsAsItDidThere_unlessAnEditHasLostAVersion()
      throws IOException {
    Path export = OLD.resolve("a618a64b/export");
    tenure.succeed("import", export, urlOf(cluster));
    var answers = States.parse(Files.readString(OLD.resolve("a618a64b/answers.json")));
    assertThat(answers.propertyNames())
        .hasSize(5)
        .allSatisfy(it -> assertThat(read(it, "get")).isEqualTo(answers.get(it).toString()));

    UnaryOperator<String> edit = it -> withoutStored(it).replace("till/new", "till/edited");
    assertThat(tenure.fail(importOf(edited(linesOf(export, "till/new"), edit))))
        .contains("line 1 is refused", "map 'sums'", "version 1 or 2");
  }

  @Test
  void aValueCannotBePlacedWithCertainty_itsLineIsRefused_andItsObjectIsNotCreated()
      throws IOException {
    Map<String, String> reasons =
        Map.of(
            "{\"cell\":\"Cents\",\"value\":5,\"version\":2}", "no cell 'Cents'",
            "{\"map\":\"cents\"}", "no map 'cents'",
            "{\"cell\":\"cents\",\"value\":5}", "versions [1, 2]",
            "{\"map\":\"items\",\"key\":\"k\",\"value\":{\"kind\":\"note\",\"text\":5}}",
                "cannot take");
    for (var wrong : reasons.entrySet()) {
      assertThat(tenure.fail(importOf(List.of(line("cabinet/wrong", wrong.getKey())))))
          .contains("line 1 is refused", wrong.getValue());
    }

    String right =
        """
        {"cell":"cents","value":5,"version":1},{"log":"papers","value":null},\
        {"log":"papers","value":{"$":{"id":7},"version":1,"of":"x"}}""";
    assertThat(tenure.succeed(importOf(List.of(line("cabinet/wrong", right)))))
        .contains("Created 1");
    assertThat(read("cabinet/wrong", "get").replace("\\", ""))
        .contains("number \"500\"", "object \"null\"", "string \"id\"", "string \"of\"");
  }

  @Test
  void aToolHasBrokenADatabasesForeignKeys_itIsRefusedUntilTheyAreMended() throws IOException {
    write("team/source", "fill", "{\"seed\": 1}");
    write("team/source", "fill", "{\"seed\": 2}");
    Path export = export();
    List<String> lines = linesOf(export, "team/source");
    Path file = Files.write(export.resolve("one"), lines);
    assertThat(tenure.succeed("import", file, urlOf(cluster))).contains("1 were there");

    Files.write(file, edited(lines, it -> it.replace("team/source", "team/copy")));
    Path database = export.resolve(States.parse(lines.getFirst()).findValue("database").asString());
    String content = Files.readString(database, ISO_8859_1);
    Files.writeString(database, content.replaceFirst("(?s)(.*)person 2", "$1person 9"), ISO_8859_1);
    assertThat(tenure.fail("import", file, urlOf(cluster))).contains("a row of tasks");

    Files.writeString(database, content.replace("person 2", "person 9"), ISO_8859_1);
    tenure.succeed("import", file, urlOf(cluster));
    assertThat(read("team/copy", "get")).contains("person 9").doesNotContain("person 2");
  }

  @Test
  void aLargeObjectExists_itCountsAsThereOnlyWhileItHasTheStateOfItsLine() throws IOException {
    String text = "{\"cell\":\"paper\",\"value\":\"%s\"}".formatted("x".repeat((2 << 20) - 2));
    String sum = ",{\"map\":\"sums\",\"key\":\"%d\",\"value\":{},\"version\":2}";
    String sums = String.join("", IntStream.range(0, 9000).mapToObj(sum::formatted).toList());
    Object[] load = importOf(List.of(line("till/large", text + sums)));
    tenure.succeed(load);
    assertThat(tenure.succeed(load)).contains("1 were there");

    write("till/large", "addSlip", "{}");
    assertThat(tenure.fail(load)).contains("till/large exists with another state");
  }

  @Test
  void anotherClustersObjectWasErasedThere_anErasureHereStillOutranksItsLine() throws IOException {
    String line =
        line("till/once-erased", "{\"cell\":\"paper\",\"value\":1}")
            .replace("\"object\"", "\"erasures\":3,\"object\"");
    String foreign = line.replace("\"object\"", "\"cluster\":\"another\",\"object\"");
    tenure.succeed(importOf(List.of(foreign)));
    assertThat(tenure.succeed(importOf(List.of(foreign)))).contains("1 were there");

    tenure.succeed("erase", "till/once-erased", "--url=" + edge.url());
    assertThat(List.of(line, foreign, foreign.replace(":3,", ":9,")))
        .allSatisfy(
            it -> assertThat(tenure.fail(importOf(List.of(it)))).contains("has been erased"));
  }

  @Test
  void aYjsRoomIsDeletedAndAnotherDocumentImported_theDeletedOnesEditorsAreRefused()
      throws IOException {
    // The authors 1 and 2 each put the letter "a" into the text "t".
    write("yjs/template", "edit", "{\"update\": \"AQEBAAQBAXQBYQA=\"}");
    String deleted = "{\"update\": \"AQECAAQBAXQBYQA=\"}";
    write("yjs/room", "edit", deleted);
    var room = new Name("yjs", "room");
    edge.insist(Call.of("DELETE", room.adminPath()).withKey("delete")).value();

    List<String> lines = linesOf(export(), "yjs/template");
    tenure.succeed(importOf(edited(lines, it -> it.replace("yjs/template", "yjs/room"))));
    assertThat(edge.insist(room.post("restore", deleted).withKey("back")).body())
        .contains("use a new Y.Doc");
  }

  private static String line(String object, String entries) {
    return "{\"entries\":[%s],\"object\":\"%s\"}".formatted(entries, object);
  }

  private static String withoutStored(String line) {
    return line.replaceAll(",\"stored\":\"[^\"]*\"", "");
  }

  private static List<String> edited(List<String> lines, UnaryOperator<String> edit) {
    return lines.stream().map(edit).toList();
  }

  private static List<String> linesOf(Path export, String part) throws IOException {
    return Files.readAllLines(export.resolve("objects.jsonl")).stream()
        .filter(it -> it.contains(part))
        .toList();
  }

  private Path export() {
    Path folder = work.resolve("export-" + UUID.randomUUID());
    tenure.succeed("export", cluster.folder().resolve("archive"), folder, "--at=" + Instant.now());
    return folder;
  }

  private Object[] importOf(List<String> lines) throws IOException {
    Path file = Files.write(work.resolve(UUID.randomUUID() + ".jsonl"), lines);
    return new Object[] {"import", file, urlOf(cluster)};
  }

  private void write(String object, String method, String arguments) {
    edge.insist(nameOf(object).post(method, arguments).withKey(Keys.timed())).value();
  }

  private String read(String object, String method) {
    return edge.insist(nameOf(object).get(method)).value().toString();
  }

  private static Name nameOf(String object) {
    String[] parts = object.split("/", 2);
    return new Name(parts[0], parts[1]);
  }

  private static String buildCabinet() throws IOException {
    Path project = Clusters.emptyFolder("imported-values-project");
    Path settings = Program.repository().resolve("typescript/tsconfig.project.json");
    Files.writeString(project.resolve("package.json"), "{}");
    Files.writeString(
        project.resolve("tsconfig.json"), "{\"extends\": \"%s\"}".formatted(settings));
    Path sources = Files.createDirectory(project.resolve("src"));
    Files.copy(OLD.resolve("cabinet.ts"), sources.resolve("index.ts"));
    return TypeScriptProjects.build(project.toString(), "imported-values-build");
  }
}
